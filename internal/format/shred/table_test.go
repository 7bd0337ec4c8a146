package shred_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"os"
	"reflect"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// failer is what testing's and rapid's types share.
type failer interface {
	Helper()
	Fatalf(string, ...any)
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

func schemaFile(t failer, id int, typ shred.Type, name string) shred.Schema {
	text, err := os.ReadFile("testdata/" + name)
	check(t, err)
	return shred.Schema{ID: id, Type: typ, Text: string(text)}
}

func frame(id int, rest ...byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(id)), rest...)
}

// A table shreds values and reads their columns back as SQL would see them:
// structs and maps as map[string]any without their nulls, and lists as []any.
type table struct {
	tree     *column.Tree
	vectors  []column.Vector
	shredder *shred.Shredder
	renderer *shred.Renderer
	at       []column.Position
	header   []byte // the SchemaHeader of each value
}

// newTable returns one without _kafka_extra, as format level 1 has them.
func newTable(t failer, schemas ...shred.Schema) *table {
	t.Helper()
	return evolvedTable(t, shred.Layout{}, schemas...)
}

// evolvedTable takes the layout through JSON, as a stored one goes.
func evolvedTable(t failer, old shred.Layout, schemas ...shred.Schema) *table {
	t.Helper()
	evolved, err := evolve.Evolve(old, schemas)
	check(t, err)
	stored, err := json.Marshal(evolved)
	check(t, err)
	var layout shred.Layout
	check(t, json.Unmarshal(stored, &layout))
	tree, err := column.NewTree(layout.Columns())
	check(t, err)
	tb := &table{tree: tree, vectors: column.NewVectors(tree), at: make([]column.Position, len(tree.Leaves))}
	tb.renderer = shred.NewRenderer(tree, layout.Enums, tb.vectors)
	tb.shredder, err = shred.NewShredder(layout, tree, tb.vectors)
	check(t, err)
	return tb
}

type row = map[string]any

// shred checks what must hold for any value at all: it adds one whole row to
// each column, and a shape gives back its bytes.
func (tb *table) shred(t failer, value []byte) (shred.Row, row) {
	t.Helper()
	first := tb.tree.Node(column.RawTimestampID).Hi
	if len(tb.vectors[len(tb.vectors)-1].Def) > 1000 {
		for i := range tb.vectors {
			tb.vectors[i].Reset()
		}
		clear(tb.at)
	}
	result := tb.shredder.ShredNamed(value, tb.header)
	if result.AuditFailed {
		t.Fatalf("%q fails its audit", value)
	}
	if result.Shape != nil {
		for leaf := first; leaf < len(tb.vectors); leaf++ {
			tb.renderer.Seek(leaf, tb.at[leaf].Value)
		}
		if got, ok := tb.renderer.Render(nil, result.Shape); !ok || !bytes.Equal(got, value) || result.Unfit != nil {
			t.Fatalf("%q renders as %q (unfit: %q)", value, got, result.Unfit)
		}
		if tb.renderer.SkipAll() {
			t.Fatalf("the shape of %q leaves a value of its row to the next", value)
		}
	}
	columns := row{}
	for _, n := range tb.tree.Root.Children {
		switch {
		case n.ID >= column.FirstTypedID:
			put(columns, n.Name, tb.read(t, n, 0))
		case n.ID == column.ExtraID:
			extra, _ := tb.read(t, n, 0).(string)
			if extra != string(result.Extra) || extra != "" && !(json.Valid(result.Extra) && utf8.Valid(result.Extra)) {
				t.Fatalf("%q has the extra %q, and its Row says %q", value, extra, result.Extra)
			}
		}
	}
	for leaf := first; leaf < len(tb.vectors); leaf++ {
		if v := &tb.vectors[leaf]; tb.at[leaf] != (column.Position{Entry: len(v.Def), Value: v.Values()}) {
			t.Fatalf("%q leaves more than a row in column %s", value, v.Leaf.Name)
		}
	}
	return result, columns
}

func put(r row, name string, v any) {
	if v != nil {
		r[name] = v
	}
}

// read assembles one instance of n, and checks that all its leaves agree.
func (tb *table) read(t failer, n *column.Node, rep uint8) any {
	v, at := &tb.vectors[n.Lo], &tb.at[n.Lo]
	def := v.Def[at.Entry]
	if repeated := n.Kind == column.List || n.Kind == column.Map; def < n.Def || repeated && def == n.Def || !n.Nested() {
		for leaf := n.Lo; leaf < n.Hi; leaf++ {
			v, entry := &tb.vectors[leaf], tb.at[leaf].Entry
			if v.Def[entry] != def || v.Leaf.Rep > 0 && v.Rep[entry] != rep || def+1 < n.Def || def < n.Def && n.Required {
				t.Fatalf("column %s has the wrong levels", v.Leaf.Name)
			}
			tb.at[leaf].Entry++
		}
		switch {
		case def < n.Def:
			return nil
		case n.Kind == column.List:
			return []any{}
		case n.Kind == column.Map:
			return row{}
		}
		if (n.Kind == column.Int || n.Kind == column.Date) && v.Numbers[at.Value] != int64(int32(v.Numbers[at.Value])) {
			t.Fatalf("column %s holds more than the 32 bits that a file keeps", n.Name)
		}
		at.Value++
		return primitive(v, at.Value-1)
	}
	members, elements := row{}, []any{}
	if n.Kind == column.Struct {
		for _, child := range n.Children {
			put(members, child.Name, tb.read(t, child, rep))
		}
		return members
	}
	for more := true; more; more, rep = at.Entry < len(v.Rep) && v.Rep[at.Entry] == n.Rep+1, n.Rep+1 {
		if elements = append(elements, tb.read(t, n.Children[0], rep)); n.Kind == column.Map {
			members[fmt.Sprint(elements[len(elements)-1])] = tb.read(t, n.Children[1], rep)
		}
	}
	if n.Kind == column.List {
		return elements
	}
	if len(members) != len(elements) {
		t.Fatalf("map %s repeats a key", n.Name)
	}
	return members
}

// primitive gives times as integers, and decimals as their unscaled digits.
func primitive(v *column.Vector, i int) any {
	switch kind := v.Leaf.Kind; {
	case v.Leaf.Width > 0:
		n := new(big.Int).SetBytes(v.At(i))
		if v.At(i)[0] >= 0x80 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*v.Leaf.Width)))
		}
		return n.String()
	case v.Leaf.HoldsBytes:
		return string(v.At(i))
	case kind == column.Decimal:
		return fmt.Sprint(v.Numbers[i])
	case kind == column.Boolean:
		return v.Numbers[i] == 1
	case kind == column.Float || kind == column.Double:
		return double(math.Float64frombits(uint64(v.Numbers[i])))
	}
	return v.Numbers[i]
}

// double makes NaN equal to itself.
func double(f float64) any {
	if math.IsNaN(f) {
		return "NaN"
	}
	return f
}

func wantColumns(t failer, value []byte, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%q\nhas columns %#v\n       want %#v", value, got, want)
	}
}

// An example is a value, how it is kept, and what SQL sees of it.
type example struct {
	name, value string
	kept        string // "typed", "raw", or why it does not fit
	columns     row
}

func (e example) run(t failer, tb *table) {
	t.Helper()
	result, columns := tb.shred(t, []byte(e.value))
	kept := string(result.Unfit)
	if result.Shape != nil {
		kept = "typed"
	} else if result.Unfit == nil {
		kept = "raw"
	}
	if kept != e.kept {
		t.Fatalf("%s: kept as %q, want %q", e.name, kept, e.kept)
	}
	if result.Extra != nil {
		columns["_kafka_extra"] = string(result.Extra)
	}
	for name, want := range e.columns {
		wantColumns(t, []byte(e.name+": "+name), columns[name], want)
	}
}
