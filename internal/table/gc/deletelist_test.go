package gc

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/golden"
)

var sample = deleteList{cluster.Identity{ID: "0123456789abcdef", Epoch: 2, Bound: true}, 77, []string{"tables/a", "tables/b"}}

func TestDeleteListFormatIsStable(t *testing.T) {
	golden.Equal(t, "delete-list", deleteListFormat.Marshal(sample))
}

// deleteDueOnce reports whether a stored delete list made the sweep delete sample's first object.
func deleteDueOnce(t *testing.T, stored func(cluster.Identity) []byte) (deleted bool) {
	w := tabletest.New(t, time.Second)
	w.Must(w.Store.Put(t.Context(), sample.Objects[0], nil))
	w.Must(w.Store.Put(t.Context(), Folder+w.Cluster.NewName(), stored(w.Cluster.Identity())))
	w.Pass(int(sample.Due))
	_ = New(Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Logger: w.Logger}).deleteDue(t.Context(), []Share{allTables})
	return len(w.Store.Objects(sample.Objects[0])) == 0
}

func TestDeleteListFromBeforeARestoreIsNotCarriedOut(t *testing.T) {
	for epochs, want := range []bool{true, false} {
		got := deleteDueOnce(t, func(id cluster.Identity) []byte {
			id.Epoch -= uint16(epochs)
			return deleteListFormat.Marshal(deleteList{id, sample.Due, sample.Objects})
		})
		if got != want {
			t.Errorf("%d epochs old: deleted is %v", epochs, got)
		}
	}
}

func TestOneWrongAnswerCutsNoGracePeriodShort(t *testing.T) {
	w := tabletest.New(t, time.Second)
	w.Must(w.Store.Put(t.Context(), sample.Objects[0], nil))
	w.Must(w.Store.Put(t.Context(), Folder+w.Cluster.NewName(), deleteListFormat.Marshal(deleteList{w.Cluster.Identity(), sample.Due, sample.Objects})))
	store := objstore.NewFaulty(w.Store, 1)
	s := New(Config{Catalog: w.Catalog, Store: store, Cluster: w.Cluster, Logger: w.Logger})

	// The sweep takes the delete list for gone, and its pass ends before it has forgotten that.
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		switch call.Op {
		case objstore.OpGet:
			return objstore.ErrNotFound
		case objstore.OpDelete:
			return errors.New("503")
		}
		return do()
	})
	if s.deleteDue(t.Context(), []Share{allTables}) == nil {
		t.Fatal("the pass did not fail")
	}
	store.SetHook(nil)
	w.Must(s.deleteDue(t.Context(), []Share{allTables}))
	if len(w.Store.Objects(sample.Objects[0])) == 0 {
		t.Error("it deleted what a query may still be reading")
	}
}

func FuzzStrangeDeleteListDeletesNothing(f *testing.F) {
	whole := deleteListFormat.Marshal(sample)
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		if deleteDueOnce(t, func(cluster.Identity) []byte { return slices.Clone(data) }) {
			t.Error("it deleted")
		}
	})
}
