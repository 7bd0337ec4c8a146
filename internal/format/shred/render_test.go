package shred_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestShapeOfAnotherVersionIsNotRendered(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.JSON, "all.json"))
	if _, ok := tb.renderer.Render(nil, []byte{shred.ShapeVersion + 1}); ok {
		t.Error("rendered it")
	}
}

func FuzzRender(f *testing.F) {
	tb := newTable(f, schemaFile(f, 1, shred.JSON, "all.json"), schemaFile(f, 2, shred.Protobuf, "all.proto"))
	for _, e := range jsonExamples[:10] {
		f.Add(bytes.Clone(tb.shredder.Shred([]byte(e.value)).Shape))
	}
	for _, e := range protobufExamples {
		f.Add(bytes.Clone(tb.shredder.Shred(append(frame(2, 0), e.value...)).Shape))
	}
	f.Fuzz(func(t *testing.T, shape []byte) {
		checkBothWaysAgree(t, tb, shape)
	})
}

// checkBothWaysAgree renders any bytes as a shape, from each column's first value on.
func checkBothWaysAgree(t *testing.T, tb *table, shape []byte) {
	rewind := func() (were []int) {
		for leaf := tb.tree.Node(column.RawTimestampID).Hi; leaf < len(tb.vectors); leaf++ {
			were = append(were, tb.renderer.Next(leaf))
			tb.renderer.Seek(leaf, 0)
		}
		return were
	}
	rewind()
	want, wantOK := tb.renderer.RenderBySteps(shape)
	wantNext := rewind()
	got, ok := tb.renderer.Render(nil, shape)
	if ok != wantOK || ok && (!bytes.Equal(got, want) || !slices.Equal(rewind(), wantNext)) {
		t.Fatalf("the shape %x gives %q (%v), and step by step %q (%v)", shape, got, ok, want, wantOK)
	}
}

func TestTheShortWayRendersAnyShapeAsItsStepsDo(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.JSON, "all.json"), schemaFile(t, 2, shred.Protobuf, "all.proto"))
	var shapes [][]byte
	for range 20 { // so that values lie far enough from the ends of their vectors
		for _, e := range jsonExamples {
			shapes = append(shapes, bytes.Clone(tb.shredder.Shred([]byte(e.value)).Shape))
		}
		for _, e := range protobufExamples {
			shapes = append(shapes, bytes.Clone(tb.shredder.Shred(append(frame(2, 0), e.value...)).Shape))
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, shape := range shapes {
		checkBothWaysAgree(t, tb, shape)
		for at := range shape {
			checkBothWaysAgree(t, tb, shape[:at])
			changed := bytes.Clone(shape)
			changed[at] = byte(random.Uint32())
			checkBothWaysAgree(t, tb, changed)
		}
	}
}

func TestIntegersOfEveryLengthComeBack(t *testing.T) {
	tb := newTable(t, shred.Schema{ID: 1, Type: shred.JSON, Text: `{"properties":{"n":{"type":"integer"},"last":{"type":"boolean"}}}`})
	random := rand.New(rand.NewPCG(1, 2))
	for power := int64(1); power <= 1e17; power *= 10 {
		numbers := []int64{power - 1, power, power + 1, -power, 10*power - 1}
		for range 500 {
			numbers = append(numbers, random.Int64N(10*power))
		}
		for _, n := range numbers {
			value := fmt.Appendf(nil, `{"n":%d,"last":true}`, n)
			if got, ok := tb.renderer.Render(nil, tb.shredder.Shred(value).Shape); !ok || !bytes.Equal(got, value) {
				t.Fatalf("got %s for %s", got, value)
			}
		}
	}
}
