package catalogserver

import (
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

func TestRoomThatTheLastCommitFreedIsSeen(t *testing.T) {
	const big = 4 << 20
	db := backend.NewDefaultBackend(zap.NewNop(), filepath.Join(t.TempDir(), "db"))
	defer db.Close()
	commit := func(change func(tx backend.BatchTx)) {
		tx := db.BatchTx()
		tx.LockOutsideApply()
		change(tx)
		tx.Unlock()
		db.ForceCommit()
	}
	commit(func(tx backend.BatchTx) {
		tx.UnsafeCreateBucket(schema.Key)
		tx.UnsafePut(schema.Key, []byte("k"), make([]byte, big))
	})
	commit(func(tx backend.BatchTx) { tx.UnsafeDelete(schema.Key, []byte("k")) })
	if db.SizeInUse() < big {
		t.Error("etcd now counts it by itself, and sizeInUse can go")
	}
	if size := sizeInUse(db); size > big/2 {
		t.Errorf("%d bytes are in use", size)
	}
}

func TestOnlyALargeDatabaseWithRoomToSpareIsCompactedRarely(t *testing.T) {
	const quota = 8 << 30
	for used, want := range map[int64]time.Duration{1 << 20: 0, 500 << 20: compactLargeEvery, quota / 2: 0, quota: 0} {
		if got := compactionGap(used, quota); got != want {
			t.Errorf("with %d MiB in use the gap is %v, want %v", used>>20, got, want)
		}
	}
}
