package live_test

import (
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestLiveShowsAFieldThatTheNamedVersionLacks(t *testing.T) {
	for name, c := range map[string]struct {
		kind     shred.Type
		versions []string
		body     string
	}{
		"Protobuf": {
			shred.Protobuf, []string{`syntax = "proto3"; message M { int32 id = 1; }`, `syntax = "proto3"; message M { int32 id = 1; int64 tip = 2; }`},
			"\x00\x08\x01\x10\x07",
		},
		"JSON": {
			shred.JSON, []string{`{"type":"object","properties":{"id":{"type":"integer"}}}`, `{"type":"object","properties":{"tip":{"type":"integer"}}}`},
			`{"id":1,"tip":7}`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBroker(t)
			schemas := schema.New(schema.Config{Catalog: b.Catalog, Cluster: b.Cluster, Topics: b.Topics, Logger: b.Logger})
			b.Loader = live.New(live.Config{
				Catalog: b.Catalog, Store: b.Store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
				Schemas: schemas, MemoryBytes: 64 << 20, Logger: b.Logger,
			})
			x := b.Create("x", 1)
			_, err := schemas.SetLevel(t.Context(), "x-value", "NONE")
			b.Must(err)
			for _, text := range c.versions {
				_, err := schemas.Register(t.Context(), "x-value", schema.Draft{Type: c.kind, Text: text})
				b.Must(err)
			}
			b.Value = "\x00\x00\x00\x00\x01" + c.body
			b.Produce(x)
			b.expect(x, 1)
			b.Propose(x)

			if shown, folded := b.tipsIn("/live/"), b.tipsIn("/data/"); shown != 1 || folded != 1 {
				t.Errorf("live has %d tips, and the fold %d; want 1 and 1", shown, folded)
			}
		})
	}
}

// tipsIn counts the values in the last column of a folder's only table file.
func (b *broker) tipsIn(folder string) int64 {
	for _, o := range b.Store.Objects("tables/") {
		if strings.Contains(o.Name, folder) && strings.HasSuffix(o.Name, ".parquet") {
			data, err := b.Store.Get(b.t.Context(), o.Name, objstore.Range{Length: o.Size})
			b.Must(err)
			info, err := tablefile.Describe(data, o.Size)
			b.Must(err)
			tip := info.Stats[len(info.Stats)-1]
			return tip.Values - tip.Nulls
		}
	}
	b.t.Fatalf("%s has no table file", folder)
	return 0
}
