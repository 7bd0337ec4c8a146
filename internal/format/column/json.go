package column

import (
	"encoding/hex"
	"encoding/json"
	"math"
	"math/big"
	"strconv"
	"time"
)

// AppendJSON appends the first row of some top-level columns as a JSON object,
// for a person to read. vectors has one for each leaf of their Tree. Times are
// RFC 3339, binary is hexadecimal, and a map's keys become strings.
//
// It breaks off soon after dst has more than maxBytes: each element of a list repeats
// its fields' names, so the text can be thousands of times the value.
func AppendJSON(dst []byte, columns []*Node, vectors []Vector, maxBytes int) []byte {
	p := printer{out: dst, maxBytes: maxBytes, vectors: vectors, at: make([]Position, len(vectors))}
	p.fields(columns)
	return p.out
}

// AppendScalarJSON appends one of a vector's values as AppendJSON spells it.
func AppendScalarJSON(dst []byte, v *Vector, value int) []byte {
	p := printer{out: dst}
	p.primitive(v, value)
	return p.out
}

type printer struct {
	out      []byte
	maxBytes int
	vectors  []Vector
	at       []Position
}

func (p *printer) full() bool { return len(p.out) > p.maxBytes }

func (p *printer) fields(nodes []*Node) {
	p.out = append(p.out, '{')
	for i, n := range nodes {
		if p.full() {
			return
		}
		if i > 0 {
			p.out = append(p.out, ',')
		}
		p.text(n.Name)
		p.out = append(p.out, ':')
		p.value(n)
	}
	p.out = append(p.out, '}')
}

// value reads a node's nesting from its first leaf, since all its leaves agree on it.
func (p *printer) value(n *Node) {
	first, at := &p.vectors[n.Lo], &p.at[n.Lo]
	switch def := first.Def[at.Entry]; {
	case def < n.Def:
		p.skip(n)
		p.out = append(p.out, "null"...)
	case n.Kind == Struct:
		p.fields(n.Children)
	case n.Nested():
		brackets := map[Kind]string{List: "[]", Map: "{}"}[n.Kind]
		p.out = append(p.out, brackets[0])
		if def == n.Def {
			p.skip(n)
		}
		for more := def > n.Def; more && !p.full(); {
			p.element(n)
			if more = at.Entry < len(first.Rep) && first.Rep[at.Entry] == n.Rep+1; more {
				p.out = append(p.out, ',')
			}
		}
		p.out = append(p.out, brackets[1])
	default:
		p.primitive(first, at.Value)
		at.Entry, at.Value = at.Entry+1, at.Value+1
	}
}

func (p *printer) element(n *Node) {
	start := len(p.out)
	if p.value(n.Children[0]); n.Kind == List {
		return
	}
	if key := string(p.out[start:]); key[0] != '"' {
		p.out = p.out[:start]
		p.text(key)
	}
	p.out = append(p.out, ':')
	p.value(n.Children[1])
}

// skip passes the one entry that a null or an empty list leaves in each leaf.
func (p *printer) skip(n *Node) {
	for leaf := n.Lo; leaf < n.Hi; leaf++ {
		p.at[leaf].Entry++
	}
}

func (p *printer) primitive(v *Vector, i int) {
	switch v.Leaf.Kind {
	case String:
		p.text(string(v.At(i)))
	case Binary:
		p.text(hex.EncodeToString(v.At(i)))
	case Boolean:
		p.out = strconv.AppendBool(p.out, v.Numbers[i] != 0)
	case Date:
		p.text(time.Unix(v.Numbers[i]*24*60*60, 0).UTC().Format(time.DateOnly))
	case Timestamp:
		p.text(time.UnixMicro(v.Numbers[i]).UTC().Format("2006-01-02T15:04:05.999999"))
	case TimestampTZ:
		p.text(time.UnixMicro(v.Numbers[i]).UTC().Format(time.RFC3339Nano))
	case Float:
		p.float(v.Numbers[i], 32)
	case Double:
		p.float(v.Numbers[i], 64)
	case Decimal:
		p.decimal(v, i)
	default:
		p.out = strconv.AppendInt(p.out, v.Numbers[i], 10)
	}
}

func (p *printer) float(bits int64, size int) {
	f := math.Float64frombits(uint64(bits))
	if text := strconv.FormatFloat(f, 'g', -1, size); math.IsNaN(f) || math.IsInf(f, 0) {
		p.text(text)
	} else {
		p.out = append(p.out, text...)
	}
}

func (p *printer) decimal(v *Vector, i int) {
	unscaled := new(big.Int)
	if !v.Leaf.HoldsBytes {
		unscaled.SetInt64(v.Numbers[i])
	} else if b := v.At(i); unscaled.SetBytes(b).Bit(8*len(b)-1) == 1 {
		unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(v.Leaf.Scale)), nil)
	p.out = append(p.out, new(big.Rat).SetFrac(unscaled, unit).FloatString(v.Leaf.Scale)...)
}

func (p *printer) text(s string) {
	quoted, _ := json.Marshal(s) // a string cannot fail
	p.out = append(p.out, quoted...)
}
