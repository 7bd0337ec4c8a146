package tablefile

import (
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"testing"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
	pinned "github.com/tarnhq/tarn/test/golden"
	"github.com/tarnhq/tarn/test/knownbug"
)

// Engines round a filter's constant to the type that a file has, so no file may have floats under a double's name.
func TestAFloatThatBecomesADoubleIsADoubleInEveryFile(t *testing.T) {
	const tenthAsFloat, tenthAsDouble = "\xcd\xcc\xcc\x3d", "\x9a\x99\x99\x99\x99\x99\xb9\x3f"
	x := newNamedTable(t, avroField("rate", `"float"`)).fold("\x01"+tenthAsFloat).
		register(avroField("rate", `"double"`)).fold("\x02"+tenthAsDouble).want("rate", "unavailable")
	for i, want := range []bool{true, false} {
		if _, _, gained := rewrite(t, x.layout, x.files[i].data, RewriteOptions{Refill: true}); (gained > 0) != want {
			t.Errorf("whether a backfill replaces file %d is %v", i, !want)
		}
	}
	x.backfill().want("rate", "double: 0.10000000149011612 0.1")
	if kind := readRows(t, x.files[0].data)[0].cells[0].steps[0].column.Kind; kind != column.Double {
		t.Errorf("the older file has a %s", kind)
	}
}

func TestARetypedProtobufFieldShowsWhatItsDecoderGives(t *testing.T) {
	for _, alike := range [][]string{{"int32", "int64", "uint32", "uint64"}, {"sint32", "sint64"}, {"fixed32", "sfixed32"}, {"fixed64", "sfixed64"}} {
		for _, label := range []string{"", "optional ", "repeated "} {
			for _, writer := range alike {
				for _, reader := range alike {
					t.Run(label+writer+" to "+reader, func(t *testing.T) {
						compareIntegers(t, protobufVersion(label+writer+" n = 1;"), protobufVersion(label+reader+" n = 1; optional bool b = 2;"))
					})
				}
			}
		}
	}
}

func compareIntegers(t *testing.T, writer, reader shred.Schema) {
	var values []string
	var want []float64
	written, read := messageTypeOf(t, writer), messageTypeOf(t, reader)
	for _, n := range []int64{5, -1, 1<<32 + 5, -(1<<32 + 5), math.MaxInt32, math.MinInt32, math.MaxInt64, math.MinInt64 + 1} {
		m, field := dynamicpb.NewMessage(written), written.Fields().ByNumber(1)
		if field.IsList() {
			m.Mutable(field).List().Append(integerFor(field, n))
		} else {
			m.Set(field, integerFor(field, n))
		}
		data := must(proto.Marshal(m))
		values = append(values, "\x01\x00"+string(data))

		m, field = dynamicpb.NewMessage(read), read.Fields().ByNumber(1)
		check(t, proto.Unmarshal(data, m))
		decoded := m.Get(field)
		if field.IsList() {
			decoded = decoded.List().Get(0)
		}
		want = append(want, must(strconv.ParseFloat(decoded.String(), 64)))
	}
	x := newNamedTable(t, writer).fold(values...).register(reader).backfill()
	if got := x.integersOf("n"); !slices.Equal(got, want) {
		t.Errorf("got %v, and the decoder %v", got, want)
	}
}

func messageTypeOf(t *testing.T, s shred.Schema) protoreflect.MessageDescriptor {
	files := protocompile.SourceAccessorFromMap(map[string]string{"r.proto": s.Text})
	compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{Accessor: files}}
	return must(compiler.Compile(t.Context(), "r.proto"))[0].Messages().Get(0)
}

func integerFor(field protoreflect.FieldDescriptor, n int64) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return protoreflect.ValueOfInt32(int32(n))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(n))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(uint64(n))
	}
	return protoreflect.ValueOfInt64(n)
}

// integersOf returns all values that a name shows.
func (x *namedTable) integersOf(name string) (numbers []float64) {
	shown, _ := x.layout.Shown(x.layout.Naming(progressOf(x.layout, x.files, x.outgrown)))
	i := slices.IndexFunc(shown, func(c column.Column) bool { return c.Name == name })
	if i < 0 {
		return nil
	}
	for _, f := range x.files {
		for _, row := range readRows(x.t, f.data) {
			for _, c := range row.cells {
				if c.steps[0].column.ID != shown[i].ID {
					continue
				}
				n, isNumber := c.value.(float64)
				if !isNumber {
					n = wideDecimal(c.value.(string))
				}
				numbers = append(numbers, n)
			}
		}
	}
	return numbers
}

func wideDecimal(stored string) float64 {
	n := new(big.Int).SetBytes([]byte(stored))
	if int8(stored[0]) < 0 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(stored))))
	}
	f, _ := n.Float64()
	return f
}

func TestAStoredFillReadsAnIntegerAsItsNewestType(t *testing.T) {
	x := newNamedTable(t, protobufVersion("int64 n = 1;"), protobufVersion("int32 n = 1;"))
	made := must(json.Marshal(x.layout))
	x.layout = Layout{}
	check(t, json.Unmarshal(pinned.File(t, "read-as-v6.layout", made), &x.layout))
	x.fold("\x01\x00\x08\x85\x80\x80\x80\x10").want("n", "long: 5")
}

func TestTheRetypedKeysOfAProtobufMapAreWhatItsDecoderGives(t *testing.T) {
	// One entry, whose key is 2^32 + 5.
	x := newNamedTable(t, protobufVersion("map<int64, int32> m = 1;")).fold("\x01\x00\x0a\x08\x08\x85\x80\x80\x80\x10\x10\x07").
		register(protobufVersion("map<uint32, int32> m = 1;")).backfill()
	shown, _ := x.layout.Shown(x.layout.Naming(progressOf(x.layout, x.files, x.outgrown)))
	var verdict error
	// A name that is withheld gives no wrong answer.
	if i := slices.IndexFunc(shown, func(c column.Column) bool { return c.Name == "m" }); i >= 0 {
		data := x.files[0].data
		footer := must(Open(data))
		b := must(decoders.New().(*decoder).decode(footer, 0, footer.Groups[0].Of(data)))
		if keys := b.vectors[b.tree.Node(shown[i].Children[0].ID).Lo].Numbers; len(keys) != 1 || keys[0] != 5 {
			verdict = fmt.Errorf("the keys are %v, and the decoder gives 5", keys)
		}
	}
	knownbug.Shows(t, verdict)
}
