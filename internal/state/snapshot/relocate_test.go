package snapshot_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

// history returns each snapshot, without its URL, and the entries of its manifests.
func (x *table) history() map[iceberg.Snapshot][]iceberg.Entry {
	history := map[iceberg.Snapshot][]iceberg.Entry{}
	for _, s := range x.metadata().Snapshots {
		list, err := x.reader.Bucket.Object(s.ListURL)
		must(x.t, err)
		lines, err := x.reader.List(x.ctx, list)
		must(x.t, err)
		s.ListURL = ""
		for _, m := range lines {
			entries, err := x.reader.Entries(x.ctx, m)
			must(x.t, err)
			history[s] = append(history[s], entries...)
		}
	}
	return history
}

func TestATableKeepsItsSnapshotsInABucketOfAnotherName(t *testing.T) {
	x := newTable(t)
	for i := range 24 {
		files := x.files(2, int32(i/10), 5)
		files[0].Stats = []column.Stats{{ID: column.OffsetID, Bytes: 9, Values: 5, Lower: make([]byte, 8), Upper: make([]byte, 8)}}
		x.commit(snapshot.Change{Add: files})
		x.commit(snapshot.Change{Remove: files[1:]})
		if i == 2 {
			x.pass(2 * grace) // so some manifests outlive the snapshots that wrote them
		}
	}
	before := x.history()
	if same, err := x.writer.Relocate(x.ctx, x.state); err != nil || same != x.state {
		t.Fatalf("a table that is in place has changed: %v", err)
	}

	x.cfg.Bucket = "a-longer-name"
	x.writer, x.reader = snapshot.NewWriter(x.cfg, x.id), snapshot.NewReader(x.store, x.cfg.Bucket)
	var err error
	x.state, err = x.writer.Relocate(x.ctx, x.state)
	must(t, err)

	// The sweep must leave all that the snapshots need.
	named, err := (&snapshot.Census{Reader: x.reader}).Objects(x.ctx, x.state)
	must(t, err)
	for object, err := range x.store.List(x.ctx, snapshot.Folder(x.id)) {
		must(t, err)
		if !slices.Contains(named, object.Name) {
			must(t, x.store.Delete(x.ctx, object.Name))
		}
	}
	must(t, x.reader.CheckAll(x.ctx, x.state))
	if !reflect.DeepEqual(x.history(), before) {
		t.Error("the snapshots have changed")
	}
	if location := x.metadata().Location; !strings.HasPrefix(location, "s3://a-longer-name/") {
		t.Errorf("the table is at %s", location)
	}
	x.commit(snapshot.Change{Add: x.files(1, 3, 5)})
	must(t, x.reader.CheckAll(x.ctx, x.state))
}
