package fold

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

func TestATombstoneDoesNotCountAsUnfit(t *testing.T) {
	layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: 1, Type: shred.JSON, Text: `{"properties":{"n":{"type":"integer"}}}`}})
	if err != nil {
		t.Fatal(err)
	}
	writer, err := tablefile.NewWriter(layout)
	if err != nil {
		t.Fatal(err)
	}
	for i, value := range [][]byte{[]byte(`{"n":1}`), nil, nil, nil, {}, []byte(`{"n":"a"}`)} {
		if err := writer.Add(0, record.Offset(i), 0, &record.Record{Value: value}); err != nil {
			t.Fatal(err)
		}
	}
	_, info, err := writer.Finish()
	if err != nil {
		t.Fatal(err)
	}

	encoder := NewEncoder(EncoderConfig{MemoryBytes: 1 << 20})
	encoder.count(&info)
	for kind, want := range map[string]float64{"typed": 1, "raw": 0, "unfit": 2, "tombstone": 3} {
		if got := testutil.ToFloat64(encoder.rows.WithLabelValues(kind)); got != want {
			t.Errorf("%v rows count as %s; want %v", got, kind, want)
		}
	}
}
