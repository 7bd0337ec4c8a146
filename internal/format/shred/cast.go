package shred

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"math/big"
	"strconv"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Fill with Cast gives the column that has a field's name the values of a version of another type.

const (
	microsPerMilli = 1000
	nanosPerMicro  = 1000
	// fromNanos is the one Factor that divides.
	fromNanos = -nanosPerMicro
)

// castsSoundly checks what copying relies on, because a Layout is read from storage.
func (f *fill) castsSoundly() bool {
	to, from := f.to, f.from
	switch {
	case f.ReadAs != "":
		return HoldsIntegers(to.Column) && HoldsIntegers(from.Column)
	case f.Exact:
		return IsFloating(to.Kind) && IsInteger(from.Kind)
	case f.Factor != 0:
		return (f.Factor == 1 || f.Factor == microsPerMilli || f.Factor == fromNanos) && IsTime(to.Kind) && IsNumber(from.Kind)
	case to.Kind == column.String, to.Kind == column.Double && from.Kind == column.Decimal, IsTime(to.Kind) && from.Kind == column.Date:
		return true
	case IsInteger(to.Kind) && (from.Kind == column.Boolean || from.Kind == column.String && f.Symbols != nil):
		return true
	case to.Kind == column.List && from.Kind == column.List:
		return true
	case to.Kind == column.Map && from.Kind == column.Map:
		return to.Children[0].Type() == from.Children[0].Type()
	}
	return Converts(to.Column, from.Column)
}

// addCast is addConverted for the further pairs of types that mix.holds allows, other than text.
func addCast(to *column.Vector, rep uint8, from *column.Vector, value int, f *Fill) (fits bool) {
	switch kind, factor := to.Leaf.Kind, f.Factor; {
	case f.Cast && f.ReadAs != "":
		return addUnscaled(to, rep, f.ReadAs.read(unscaledAt(from, value)))
	case f.Exact && !isExactIn(kind, from.Numbers[value]):
		return false
	case f.Cast && IsInteger(kind) && from.Leaf.Kind == column.String: // an enum's symbol, or its digits
		symbol := string(from.At(value))
		n, err := strconv.ParseInt(cmp.Or(f.Symbols[symbol], symbol), 10, 32)
		if err == nil {
			to.AddNumber(rep, n)
		}
		return err == nil
	case factor == fromNanos:
		micros, _ := floorDivide(from.Numbers[value], nanosPerMicro)
		to.AddNumber(rep, micros)
		return true
	case factor != 0:
		n, perSecond := from.Numbers[value], 1e6/factor
		if kind == column.Date {
			fits = firstDay <= n && n <= lastDay
		} else {
			fits = minTimestampSeconds*perSecond <= n && n < (maxTimestampSeconds+1)*perSecond
		}
		if fits {
			to.AddNumber(rep, n*factor)
		}
		return fits
	case from.Leaf.Kind == column.Date && kind != column.Date:
		to.AddNumber(rep, from.Numbers[value]*microsPerDay)
		return true
	case kind == column.Double && from.Leaf.Kind == column.Decimal:
		f, _ := new(big.Rat).SetFrac(unscaledAt(from, value), bigPowersOfTen[from.Leaf.Scale]).Float64()
		to.AddFloat(rep, f)
		return true
	}
	return addConverted(to, rep, from, value)
}

// copyAsText gives a string column the text of each of the row's instances of a field. That of a
// struct, a list or a map is JSON, and that of a union is its branch's.
func (s *Shredder) copyAsText(to *column.Vector, f *fill) {
	from := f.source
	p := cellPrinter{vectors: s.vectors, lo: from.node.Lo, room: maxTextBytes}
	for leaf := from.node.Lo; leaf < from.node.Hi; leaf++ {
		p.at = append(p.at, lastRow(&s.vectors[leaf]))
	}
	to.Undo(0)
	for _, l := range s.instances(from.node, levels{from.node.Rep, from.node.Def}) {
		p.out = s.scratch[:0]
		p.value(from, true)
		s.scratch = p.out
		p.room -= len(p.out)
		l.def = f.level(l.def)
		symbol, isRecoded := f.Symbols[string(p.out)]
		switch {
		case l.def < to.Leaf.Def:
			s.addAbsent(to, l, f)
		case f.isUnset(&s.vectors[p.lo], p.at[0].Value-1):
			to.AddLevels(l.rep, l.def-1)
		case p.room < 0:
			to.AddLevels(l.rep, l.def-1)
			s.noteLack(from.path, "too long as text")
		case !utf8.Valid(p.out): // the bytes of a union's branch
			to.AddLevels(l.rep, l.def-1)
			s.noteLack(from.path, "not UTF-8")
		case isRecoded:
			to.AddBytes(l.rep, []byte(symbol))
			p.room -= len(symbol)
		default:
			to.AddBytes(l.rep, s.asSymbol(p.out, from, to.Leaf.ID))
		}
	}
	s.entries += (maxTextBytes - p.room) / echoBytesPerEntry
}

// maxTextBytes bounds the text of one field in one row. Each element of a list repeats its members' names.
const maxTextBytes = 16 << 20

// A cellPrinter reads the cells of a row's field, and spells them.
type cellPrinter struct {
	vectors []column.Vector
	lo      int               // the first leaf under the field
	at      []column.Position // in each leaf from there on
	out     []byte
	room    int
}

// firstLeaf returns a leaf that value reads for each instance of f.
func firstLeaf(f *field) int {
	for _, child := range f.children {
		if child.Wire != WireNull && child.Wire != WireSpare {
			return firstLeaf(child)
		}
	}
	return f.node.Lo
}

// value spells f's next instance, and passes it. unquoted leaves the quotes off a scalar.
func (p *cellPrinter) value(f *field, unquoted bool) {
	leaf := firstLeaf(f)
	v, at := &p.vectors[leaf], &p.at[leaf-p.lo]
	def := v.Def[at.Entry]
	switch {
	case def < f.node.Def:
		p.skip(f)
		p.write("null")
	case f.Wire == WireOptional:
		for _, branch := range f.children {
			if branch.Wire != WireNull {
				p.value(branch, unquoted)
			}
		}
	case f.Kind == column.Struct:
		p.members(f, unquoted)
	case f.repeated:
		brackets := "[]"
		if f.Kind == column.Map {
			brackets = "{}"
		}
		p.write(brackets[:1])
		if def == f.node.Def {
			p.skip(f)
		}
		for more := def > f.node.Def; more; {
			p.entry(f)
			more = at.Entry < len(v.Rep) && v.Rep[at.Entry] == f.node.Rep+1
			if more {
				p.write(",")
			}
		}
		p.write(brackets[1:])
	case f.Wire == WireEmpty:
		p.write("{}")
		at.Entry++
		at.Value++
	default:
		p.scalar(v, at.Value, unquoted)
		at.Entry++
		at.Value++
	}
}

func (p *cellPrinter) members(f *field, unquoted bool) {
	isUnion := f.Wire == WireUnion
	separator := "{"
	for _, child := range f.children {
		if child.Wire == WireNull && isUnion || child.Wire == WireSpare {
			continue
		}
		leaf := firstLeaf(child)
		isNull := p.vectors[leaf].Def[p.at[leaf-p.lo].Entry] < child.node.Def
		if isUnion && isNull {
			p.skip(child)
			continue
		}
		if !isUnion {
			p.write(separator + string(appendEscaped(nil, []byte(child.Name), 0)) + ":")
			separator = ","
		}
		p.value(child, unquoted && isUnion)
	}
	if !isUnion {
		p.write("}")
	}
}

func (p *cellPrinter) entry(f *field) {
	if f.Kind == column.Map {
		start := len(p.out)
		p.value(f.children[0], true)
		key := string(p.out[start:])
		p.out = p.out[:start]
		p.write(string(appendEscaped(nil, []byte(key), 0)) + ":")
	}
	p.value(f.children[len(f.children)-1], false)
}

func (p *cellPrinter) scalar(v *column.Vector, value int, unquoted bool) {
	if unquoted && (v.Leaf.Kind == column.String || v.Leaf.Kind == column.Binary) {
		p.write(string(v.At(value)))
		return
	}
	if v.Leaf.Kind == column.Binary { // as _kafka_extra has bytes
		p.write(`"` + base64.StdEncoding.EncodeToString(v.At(value)) + `"`)
		return
	}
	spelled := column.AppendScalarJSON(nil, v, value)
	var text string
	if unquoted && json.Unmarshal(spelled, &text) == nil {
		p.write(text)
		return
	}
	p.write(string(spelled))
}

// skip passes the one entry that a null or an empty list leaves in each leaf.
func (p *cellPrinter) skip(f *field) {
	for leaf := f.node.Lo; leaf < f.node.Hi; leaf++ {
		p.at[leaf-p.lo].Entry++
	}
}

// write drops what comes once there is no room, since the text will not be used.
func (p *cellPrinter) write(text string) {
	if len(p.out) <= p.room {
		p.out = append(p.out, text...)
	}
}
