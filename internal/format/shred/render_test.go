package shred_test

import (
	"bytes"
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
		for leaf := tb.tree.Node(column.RawTimestampID).Hi; leaf < len(tb.vectors); leaf++ {
			tb.renderer.Seek(leaf, 0)
		}
		tb.renderer.Render(nil, shape)
	})
}
