package tablefile

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	maxTypeDepth = 4
	// maxValueParts bounds the fields and elements of a JSON or Protobuf value.
	maxValueParts = 200
)

// A randomType can be spelled, and given values, in Avro, JSON Schema and Protobuf.
// A language that lacks a kind has something near it.
type randomType struct {
	kind    string
	members []member // of a struct or a union; or the one element of a list, a map or an option
	size    int      // of a fixed, or the precision of a decimal
	variant int      // chooses among the spellings of its kind
}

type member struct {
	*randomType
	name    string
	inOneof bool
}

func (t *randomType) element() *randomType { return t.members[0].randomType }

func primitive(kind string) *randomType { return &randomType{kind: kind} }

func container(kind string, types ...*randomType) *randomType {
	t := &randomType{kind: kind}
	for _, inner := range types {
		t.members = append(t.members, member{randomType: inner})
	}
	return t
}

var primitiveKinds = []string{
	"bool", "int", "long", "float", "double", "string", "bytes", "enum", "date", "time",
	"decimal", "fixed", "null", "empty", "uint64", "sint32", "any",
}

// fieldNames are few, so that versions collide. Most are names that Tarn itself
// gives to columns whose type has changed, or to the parts of lists and maps.
var fieldNames = []string{"a", "b", "c", "d", "e", "a_long", "a_double", "string", "int", "value", "key", "element"}

// A generator makes random types and their values.
type generator struct {
	*rand.Rand
	names int  // counts those that must be unique
	calm  bool // every value fits its schema
	style int  // makes most numbers and texts alike, so that their columns get each encoding
}

func newGenerator(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1))}
	g.calm = g.oneIn(3)
	g.style = g.IntN(30)
	return g
}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) uniqueName(prefix string) string {
	g.names++
	return fmt.Sprint(prefix, g.names)
}

func (g *generator) anyType(depth int) *randomType {
	if depth <= 0 || g.IntN(5) < 2 {
		return &randomType{kind: pick(g, primitiveKinds...), size: 1 + g.IntN(38), variant: g.IntN(6)}
	}
	switch kind := pick(g, "struct", "struct", "list", "list", "map", "option", "union"); kind {
	case "struct":
		return g.record(depth)
	case "union":
		branches := []*randomType{primitive("null"), primitive("string"), g.record(depth - 1), container("list", g.anyType(depth-2))}
		return container(kind, branches[g.IntN(2):3+g.IntN(2)]...)
	default:
		return container(kind, g.anyType(depth-1))
	}
}

func (g *generator) record(depth int) *randomType {
	t := &randomType{kind: "struct"}
	for range 1 + g.IntN(4) {
		name := pick(g, fieldNames...)
		if g.oneIn(2) {
			name = pick(g, fieldNames[:3]...)
		}
		if !slices.ContainsFunc(t.members, func(m member) bool { return m.name == name }) {
			t.members = append(t.members, member{g.anyType(depth - 1), name, g.oneIn(3)})
		}
	}
	return t
}

// vary returns a near relative of t: with wider types, other types, or other fields.
func (g *generator) vary(t *randomType, depth int) *randomType {
	if depth < maxTypeDepth && g.oneIn(8) {
		return g.anyType(depth)
	}
	next := *t
	next.members = slices.Clone(t.members)
	wider := map[string]string{"int": "long", "float": "double", "long": "double"}[t.kind]
	if wider != "" && g.oneIn(2) {
		next.kind = wider
	}
	for i, m := range t.members {
		varied := g.vary(m.randomType, depth-1)
		// The branches of an Avro union must stay of different kinds.
		if t.kind != "union" || m.kind == "struct" && varied.kind == "struct" {
			next.members[i].randomType = varied
		}
	}
	if t.kind == "struct" && g.oneIn(2) {
		next.members = append(next.members, member{randomType: g.anyType(depth - 1), name: g.uniqueName("n")})
		if g.oneIn(3) {
			next.members = next.members[1:]
		}
	}
	return &next
}

// habit returns one of n ways to make a value, and mostly the same one.
func (g *generator) habit(n int) int {
	if g.oneIn(4) {
		return g.IntN(n)
	}
	return g.style % n
}

func (g *generator) number() int64 {
	switch g.habit(6) {
	case 0:
		return int64(g.IntN(4))
	case 1:
		return int64(g.Uint64())
	case 2:
		return pick[int64](g, math.MinInt64, math.MaxInt64, math.MinInt32, math.MaxInt32, -1, 0)
	case 3:
		return int64(int32(g.Uint32()))
	}
	return int64(g.Uint64()) >> g.IntN(64)
}

func (g *generator) text() string {
	switch g.habit(5) {
	case 0: // around the lengths at which values are copied or compared in strides
		return pick(g, "", "a", "b", "é", "\x00", "a\x00", "0123456789abcde", "0123456789abcdef")
	case 1:
		return fmt.Sprintf("%x", g.Uint64())
	case 2:
		return strings.Repeat("z", g.IntN(70))
	case 3: // a steep alphabet makes long Huffman codes
		text := make([]byte, g.IntN(40))
		for i := range text {
			text[i] = byte('0' + min(int(g.ExpFloat64()*3), 70))
		}
		return string(text)
	}
	return fmt.Sprint("k", g.IntN(300))
}

// length is that of a list or a map.
func (g *generator) length() int { return pick(g, 0, 0, 1, 1, 1, 2, 2, 3, 3, 20) }

// repeats is how often a field occurs that should occur once.
func (g *generator) repeats() int { return pick(g, 0, 1, 1, 1, 1, 1, 1, 1, 1, 2) }

// damage makes up to three changes to a value, and leaves its schema id alone.
func (g *generator) damage(value []byte) []byte {
	const frameBytes = 5
	for range 1 + g.IntN(3) {
		if len(value) < frameBytes+2 {
			break
		}
		place := func() int { return frameBytes + g.IntN(len(value)-frameBytes) }
		switch at := place(); g.IntN(5) {
		case 0:
			value = value[:at]
		case 1:
			value[at] ^= 1 << g.IntN(7)
		case 2:
			value = slices.Delete(value, at, at+1)
		case 3:
			value = append(value, value[at:]...)
		case 4:
			value[at] = value[place()]
		}
	}
	return value
}
