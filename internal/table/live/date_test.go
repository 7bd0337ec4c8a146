package live_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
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

// DuckDB 1.5.0 and 1.5.1 get these dates. Other releases do not: see package rest.
func TestAnOlderDuckDBsTimeTravelIntoTheLastMinutesOfLiveFindsNoSnapshot(t *testing.T) {
	now := time.Now()
	var verdict error
	if datesOfANewTopic(t, now).Snapshots[0].Ms <= now.Add(-time.Minute).UnixMilli() {
		verdict = errors.New("as of a minute ago, a topic that is seconds old has a row")
	}
	knownbug.Shows(t, verdict)
}
