package index

import (
	"bytes"
	"math"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestTheLargestProposalFitsATransaction(t *testing.T) {
	p := newModel(t).next(0, threeEach)
	const huge = math.MaxInt32 << 8
	for i := range 200_000 {
		p.Info.Splits = append(p.Info.Splits, huge+int64(i))
	}
	bound := bytes.Repeat([]byte{0xf0}, 64)
	for id := range column.MaxID {
		p.Info.Stats = append(p.Info.Stats, column.Stats{ID: id + 1, Bytes: huge, Values: huge, Nulls: huge, NaNs: huge, Lower: bound, Upper: bound})
	}
	value := p.encode()
	if len(value) > catalog.MaxBytes*3/4 {
		t.Fatalf("it takes %d bytes", len(value))
	}
	stored, err := decodeProposal(value)
	must(t, err)
	if TypingOf(&stored.Info) != TypingOf(&p.Info) || len(stored.Info.Stats) != column.MaxID {
		t.Error("it has lost counts that the table needs")
	}
	if p.Info.Stats[0].Lower == nil {
		t.Error("encoding changed the caller's statistics")
	}
}
