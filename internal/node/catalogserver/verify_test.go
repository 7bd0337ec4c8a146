package catalogserver

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// smallDisk has branches, overflow pages, deletions and a lease.
func smallDisk(t *testing.T) disk {
	c := startCluster(t, 1)
	go c.Announce(t.Context(), "alive", nil, time.Minute)
	c.await("the lease", func() bool { return c.get("alive").Revision != 0 })
	for i := range 40 {
		c.put(fmt.Sprint("key/", i%30), bytes.Repeat([]byte{byte(i)}, 5*i))
	}
	c.put("large", make([]byte, 5000))
	c.commit(store.Txn{Then: []store.Op{store.Delete(store.Prefix("key/1"))}})
	c.stop(c.members[0])
	return c.members[0].disk()
}

// A flip may go unnoticed only where it changes no record, no position and no
// member, and then etcd must be able to open the file.
func TestNoFlippedBitChangesADatabaseUnnoticed(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	d := smallDisk(t)
	// Compare with a copy, in which both meta pages name the same tree. Otherwise a
	// flip in one makes an earlier database, as if the disk had been rolled back.
	var copied bytes.Buffer
	check(etcddisk.WithDatabase(d.member(), func(db etcddisk.Database) error {
		snapshot := db.Snapshot()
		defer snapshot.Close()
		_, err := snapshot.WriteTo(&copied)
		return err
	}))
	data, log := copied.Bytes(), must(etcddisk.ReadLog(d.member()))
	want := must(etcddisk.VerifyBytes(data))
	if !want.Verified {
		t.Fatal("it has no digest")
	}

	stride := 1
	if testing.Short() {
		stride = 37
	}
	flips, found, opened := 0, 0, 0
	for bit := 0; bit < 8*len(data); bit += stride {
		flips++
		data[bit/8] ^= 1 << (bit % 8)
		got, err := etcddisk.VerifyBytes(data)
		if err == nil {
			err = got.CheckAgainst(log)
		}
		switch {
		case err != nil:
			found++
		case !maps.Equal(got.Records, want.Records) || got.Totals != want.Totals || !maps.Equal(got.Members, want.Members):
			t.Fatalf("bit %d of byte %d changes the contents", bit%8, bit/8)
		case got.Applied.Index < want.Digest.Applied || got.Applied.Term != want.Applied.Term:
			t.Fatalf("bit %d of byte %d changes the position to %v from %v", bit%8, bit/8, got.Applied, want.Applied)
		case bit%os.Getpagesize() < 8*etcddisk.PageHeaderBytes && bit%5 == 0:
			opened++
			wantOpens(t, data, len(want.Records))
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
	t.Logf("%d flips: %d were found, and the rest changed nothing; %d of those were opened", flips, found, opened)
}

func TestADatabaseThatHasLostItsPositionAndDigestIsDamaged(t *testing.T) {
	t.Parallel()
	d := smallDisk(t)
	db := backend.NewDefaultBackend(zap.NewNop(), etcddisk.DatabasePath(d.member()))
	tx := db.BatchTx()
	tx.LockOutsideApply()
	tx.UnsafeDeleteBucket(schema.Meta)
	tx.UnsafeCreateBucket(schema.Meta)
	tx.Unlock()
	check(db.Close())
	if _, err := etcddisk.VerifyFile(etcddisk.DatabasePath(d.member())); err == nil {
		t.Error("it passes")
	}
}

func wantOpens(t *testing.T, data []byte, records int) {
	member := t.TempDir()
	defer os.RemoveAll(member)
	check(os.Mkdir(filepath.Dir(etcddisk.DatabasePath(member)), 0o700))
	check(os.WriteFile(etcddisk.DatabasePath(member), data, 0o600))
	check(etcddisk.WithDatabase(member, func(db etcddisk.Database) error {
		return db.ReadTx().UnsafeForEach(schema.Key, func(_, _ []byte) error {
			records--
			return nil
		})
	}))
	if records != 0 {
		t.Errorf("bbolt finds %d records fewer", records)
	}
}

func TestNoFlippedBitOfALogCrashesOrChangesAnEntry(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	d := smallDisk(t)
	want := must(etcddisk.ReadLog(d.member()))
	file := must(os.OpenFile(must(filepath.Glob(filepath.Join(etcddisk.WALDir(d.member()), "*.wal")))[0], os.O_RDWR, 0))
	defer file.Close()
	data := make([]byte, 1200)
	must(file.ReadAt(data, 0))
	for bit := range 8 * len(data) {
		must(file.WriteAt([]byte{data[bit/8] ^ 1<<(bit%8)}, int64(bit/8)))
		if own := d.examine(); own.fault == nil && own.database != nil && own.log.Last() != want.Last() {
			t.Errorf("bit %d of byte %d ends the log at %v, not %v", bit%8, bit/8, own.log.Last(), want.Last())
		}
		must(file.WriteAt(data[bit/8:][:1], int64(bit/8)))
	}
}
