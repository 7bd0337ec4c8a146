package live_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// dates are what engines choose a snapshot by: DuckDB by its own date, and the others by the log's.
type dates struct {
	Snapshots []dated `json:"snapshots"`
	Log       []dated `json:"snapshot-log"`
}

type dated struct {
	Ms int64 `json:"timestamp-ms"`
}

// datesOfANewTopic returns those of a topic that has just had its first event.
func datesOfANewTopic(t *testing.T, now time.Time) (got dates) {
	b := newBroker(t)
	b.Loader = live.New(live.Config{
		Catalog: b.Catalog, Store: b.Store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
		MemoryBytes: 64 << 20, Now: func() time.Time { return now }, Logger: b.Logger,
	})
	orders := b.Create("orders", 1)
	b.Produce(orders)
	b.Must(json.Unmarshal(b.expect(orders, 1).Metadata, &got))
	return got
}

func TestTimeTravelOnLiveFindsNoSnapshot(t *testing.T) {
	now := time.Now()
	got := datesOfANewTopic(t, now)
	if len(got.Log) > 0 {
		t.Errorf("the snapshot log has %v", got.Log)
	}
	if age := now.Sub(time.UnixMilli(got.Snapshots[0].Ms)); age < time.Minute || age > 5*time.Minute+time.Second {
		t.Errorf("the snapshot is dated %v back", age)
	}
}

func TestAnyBrokerRecallsASnapshotForAMinuteAfterEachLoad(t *testing.T) {
	b, now := newBroker(t), time.Now()
	config := live.Config{
		Catalog: b.Catalog, Store: b.Store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
		MemoryBytes: 64 << 20, Now: func() time.Time { return now }, Logger: b.Logger,
	}
	one, other := live.New(config), live.New(config)
	orders := b.Create("orders", 1)
	load := func() (live.Table, int64) {
		table, err := one.Union(t.Context(), orders.ID)
		b.Must(err)
		metadata, err := iceberg.DecodeMetadata(table.Metadata)
		b.Must(err)
		return table, metadata.Current().ID
	}

	_, first := load()
	// The table does not change, so a load may get an answer that is older than itself.
	for range 5 {
		now = now.Add(17 * time.Second)
		loaded, id := load()
		now = now.Add(time.Minute)
		recalled, err := other.Recall(t.Context(), orders.ID, id)
		if err != nil || !bytes.Equal(recalled.Metadata, loaded.Metadata) {
			t.Fatalf("a minute after its load, a snapshot gives %s, %v", recalled.Metadata, err)
		}
		now = now.Add(-time.Minute)
	}
	for _, id := range []int64{first, first + 1, -1} {
		if _, err := other.Recall(t.Context(), orders.ID, id); !errors.Is(err, live.ErrStale) {
			t.Errorf("the old or unknown snapshot %d gives %v", id, err)
		}
	}
}
