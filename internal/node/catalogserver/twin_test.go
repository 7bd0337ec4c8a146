package catalogserver

import (
	"errors"
	"fmt"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/schema"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// Each twin has a condition that etcd has judged. Had a start judged one otherwise, it would go back too far or not far enough.
func TestAStartFindsTheTwinThatWasApplied(t *testing.T) {
	t.Parallel()
	c, p := startSettled(t)
	twin := []store.Op{store.Put("twin-key", nil)}
	c.put("gone", nil)
	c.commit(store.Txn{Then: []store.Op{store.Delete(store.Key("gone"))}})
	old := c.put("a/1", []byte("m"))

	for _, cond := range []store.Cond{
		store.Unchanged("a/1", old-1), store.Unchanged("a/1", 0), store.WrittenSince("a/1", old+1), store.WrittenSince("gone", 1),
		store.Empty(store.Prefix("a/")), store.Equal("a/1", []byte("n")), store.Equal("gone", nil),
		store.Below("a/1", []byte("m")), store.Above("a/1", []byte("m")), store.Below("absent", []byte("m")),
	} {
		if _, err := c.Commit(c.Context(), store.Txn{If: []store.Cond{cond}, Then: twin}); !errors.Is(err, store.ErrConflict) {
			t.Fatal(cond, err)
		}
		c.commit(store.Txn{Parts: []store.Part{{If: []store.Cond{cond}, Then: twin, Else: store.Key("a/1")}}})
	}
	holding := []store.Cond{
		store.Unchanged("a/1", old), store.Unchanged("gone", 0), store.Unchanged("twin-key", 0), store.WrittenSince("a/1", old),
		store.Empty(store.Prefix("g")), store.Equal("a/1", []byte("m")), store.Below("a/1", []byte("n")), store.Above("a/1", []byte("l")),
		store.Empty(store.Key("the applied one")),
	}
	c.commit(store.Txn{If: holding, Parts: []store.Part{{If: holding, Then: twin}}})
	c.killWithLaggingDatabase(p, func() {
		for i := range 3 {
			c.put(fmt.Sprint("between/", i), nil)
			c.put("twin-key", nil)
		}
	})
	p.setPosition(func(uint64) uint64 { return must(readLog(p.disk().member())).last().Index })
	p.dropBookmark()
	check(withDatabase(p.disk().member(), func(db database) error {
		tx := db.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		tx.UnsafeDelete(schema.Meta, []byte(digestKey)) // as in 0abc5be
		return nil
	}))

	own := p.disk().examine()
	check(own.fault)
	check(p.disk().keep(own, 0, p.Config.peerURLs()))
	if got, want := p.disk().examine().database.applied.Index, p.entriesWith("the applied one")[0]; got != want {
		t.Errorf("it goes on from entry %d, and has applied %d", got, want)
	}
}
