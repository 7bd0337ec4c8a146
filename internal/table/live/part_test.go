package live

import (
	"testing"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/golden"
)

var (
	goldenTopic = topic.ID(uuid.MustParse("00000000-0000-0000-0000-000000000007"))
	goldenPart  = &part{Cluster: "c", Epoch: 1, Topic: goldenTopic, Spans: []span{{Lane: 3, From: 4, To: 9}}, Generation: 5, MaxExcess: 6, User: "u", Small: true}
	goldenPiece = &piece{
		Spans: []span{{Lane: 3, From: 4, To: 9, Begin: 10, End: 12}},
		Files: []file{{Object: folder(goldenTopic) + "g00000005-0123456789abcdef-1.parquet", Info: tablefile.Info{Layout: 1, Size: 900, Rows: 2}}},
	}
)

func TestGoldenMessages(t *testing.T) {
	golden.Equal(t, "part", partFormat.Marshal(goldenPart))
	// Read, and not compared: Info may gain fields.
	r, err := decodeResult(goldenTopic, golden.File(t, "result", resultFormat.Marshal(result{Pieces: []*piece{goldenPiece}})))
	if err != nil {
		t.Fatal(err)
	}
	if p := r.Pieces[0]; p.Spans[0] != goldenPiece.Spans[0] || p.generation() != 5 || p.Files[0].Info.Rows != 2 || p.storedBytes() != 900 {
		t.Errorf("got %+v", p)
	}
	if _, err := decodeResult(uuid.New(), golden.File(t, "result", resultFormat.Marshal(r))); err == nil {
		t.Error("another table's file was taken")
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(envelope.JSON(goldenPart))
	f.Add(envelope.JSON(result{Pieces: []*piece{goldenPiece}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, _ = decodePart(partFormat.Seal(payload))
		if r, err := decodeResult(goldenTopic, resultFormat.Seal(payload)); err == nil && len(r.Pieces) > 0 {
			if _, err := new(tail).gaps(r.Pieces); err == nil {
				t.Error("pieces fit a tail that has nothing")
			}
		}
	})
}
