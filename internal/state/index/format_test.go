package index

import (
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

var (
	sampleRoot = &Root{
		Commits: 7, Starts: "s", head: "h", inline: []byte("sections"), Iceberg: snapshot.State{Metadata: "m", Sequence: 9},
		folded:   map[lane.ID]lane.Position{15: 300, 16: 2},
		sections: []section{{0, 0, objstore.Range{Length: 3}}, {1, 20, objstore.Range{Offset: 3, Length: 5}}},
	}
	samplePage = &page{next: 12, ends: Offsets{400, 0, 9}, nodes: []*Node{
		{Object: "p", Size: 80, Height: 1, Children: 3, From: 2, To: 11, MinCommit: 1000, MaxCommit: 2000, Runs: []Run{{20, 5, 300, -1}}},
		{
			Object: "f", Size: 900, Footer: objstore.Range{Offset: 700, Length: 60}, From: 11, To: 12, MinCommit: 2000, MaxCommit: 2100,
			Runs: []Run{{20, 300, 400, 1<<63 - 1}, {22, 0, 9, -1 << 63}},
		},
	}}
	sampleProposal = &Proposal{Band: 1, Object: "f", Moves: []Move{{16, 2, 5, 409}}, Info: tablefile.Info{
		Layout: 2, Size: 900, Rows: 100, Footer: tablefile.Range{Offset: 700, Length: 60}, Splits: []int64{4}, MinCommit: 2000, MaxCommit: 2100,
		Stats: []column.Stats{{ID: 1, Values: 100, Lower: []byte{20}}}, Runs: []tablefile.Run{{Partition: 20, First: 300, End: 400, MaxTimestamp: 1990}},
	}}
	sampleStarts = Offsets{5, 0, 1 << 40}
)

// A codec decodes one format, and encodes the result again.
type codec struct {
	format envelope.Format
	value  any
	encode func(any) []byte
	decode func([]byte) (any, error)
}

var codecs = map[string]codec{
	"root": {rootFormat, sampleRoot, func(v any) []byte { return v.(*Root).Encode() }, func(b []byte) (any, error) {
		root := new(Root)
		return root, root.decode(b)
	}},
	"page":     {pageFormat, samplePage, func(v any) []byte { return v.(*page).encode() }, func(b []byte) (any, error) { return decodePage(b) }},
	"proposal": {proposalFormat, sampleProposal, func(v any) []byte { return v.(*Proposal).encode() }, func(b []byte) (any, error) { return decodeProposal(b) }},
	"starts":   {startsFormat, sampleStarts, func(v any) []byte { return encodeStarts(v.(Offsets)) }, func(b []byte) (any, error) { return decodeStarts(b) }},
}

func TestStoredFormsStayReadable(t *testing.T) {
	for name, c := range codecs {
		got, err := c.decode(golden.File(t, name+".v1", c.encode(c.value)))
		if err != nil || !reflect.DeepEqual(got, c.value) {
			t.Errorf("%s: got %+v, %v; want %+v", name, got, err, c.value)
		}
		again, err := c.decode(c.encode(c.value))
		if err != nil || !reflect.DeepEqual(again, c.value) {
			t.Errorf("%s does not survive encoding: got %+v, %v", name, again, err)
		}
	}
}

func FuzzDecodeIndex(f *testing.F) {
	for _, c := range codecs {
		payload, err := c.format.Open(c.encode(c.value))
		must(f, err)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for name, c := range codecs {
			if v, err := c.decode(c.format.Seal(payload)); err == nil {
				if _, err := c.decode(c.encode(v)); err != nil {
					t.Errorf("%s decodes, but not after encoding: %v", name, err)
				}
			}
		}
	})
}
