package catalogserver

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// setPosition changes the number of the last applied entry in a stopped member's database.
func (p *process) setPosition(change func(index uint64) uint64) {
	check(etcddisk.WithDatabase(p.disk().member(), func(db etcddisk.Database) error {
		at := db.Applied()
		at.Index = change(at.Index)
		db.SetApplied(at)
		return nil
	}))
}

// entriesWith returns the numbers of the entries in a stopped member's log that contain text.
func (p *process) entriesWith(text string) (indexes []uint64) {
	for _, entry := range must(etcddisk.ReadLog(p.disk().member())).Entries {
		if bytes.Contains(entry.GetData(), []byte(text)) {
			indexes = append(indexes, entry.GetIndex())
		}
	}
	return indexes
}

// fallBelowLastWrite returns a stopped member whose position is just before its last write.
func fallBelowLastWrite(t *testing.T) *process {
	c, p := startSettled(t)
	c.putPrecious()
	c.stop(p)
	p.setPosition(func(uint64) uint64 { return p.entriesWith(preciousValue)[0] - 1 })
	return p
}

func TestADatabaseWhosePositionHasFallenBelowItsLastWriteIsDamaged(t *testing.T) {
	t.Parallel()
	if fallBelowLastWrite(t).disk().examine().fault == nil {
		t.Error("it passes, and the write would be applied twice")
	}
}

// dropBookmark makes a stopped member's database one that an earlier release wrote, and that its operator trusts.
func (p *process) dropBookmark() {
	p.Config.TrustOldDisk = true
	check(etcddisk.WithDatabase(p.disk().member(), func(db etcddisk.Database) error {
		tx := db.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		tx.UnsafeDelete(schema.Auth, []byte(etcddisk.BookmarkKey))
		return nil
	}))
}

func TestAnEarlierReleasesDatabaseWhosePositionHasFallenByOneIsDamaged(t *testing.T) {
	t.Parallel()
	p := fallBelowLastWrite(t)
	p.dropBookmark()
	check(etcddisk.WithDatabase(p.disk().member(), func(db etcddisk.Database) error {
		beforeWrite := db.Applied().Index
		tx := db.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		_, stored := tx.UnsafeRange(schema.Meta, []byte(etcddisk.DigestKey), nil, 0)
		d := must(etcddisk.DecodeDigest(stored[0]))
		d.Applied = beforeWrite // as those releases have it
		tx.UnsafePut(schema.Meta, []byte(etcddisk.DigestKey), d.Encode())
		return nil
	}))
	if p.disk().examine().fault == nil {
		t.Error("it passes, and the write would be applied twice")
	}
}

// killWithLaggingDatabase leaves what write does in the log alone, as a kill can.
func (c *cluster) killWithLaggingDatabase(p *process, write func()) {
	// A copy is one transaction of the database, whatever etcd is writing.
	var lagging []byte
	p.maintenance(func(_ context.Context, m pb.MaintenanceClient) {
		stream := must(m.Snapshot(c.Context(), &pb.SnapshotRequest{}))
		for part, err := stream.Recv(); err == nil; part, err = stream.Recv() {
			lagging = append(lagging, part.Blob...)
		}
	})
	write()
	c.kill(p)
	check(os.WriteFile(p.database(), lagging[:len(lagging)-sha256.Size], 0o600))
}

// startSettled returns a single member that will write no more entries of etcd's own.
func startSettled(t *testing.T) (*cluster, *process) {
	c := startCluster(t, 1)
	p := c.members[0]
	c.await("etcd's own first entries", func() bool { return p.holds("clusterVersion" + version.V3_7.String()) })
	return c, p
}

// A flipped bit can say that the last entries were applied.
func TestADatabaseWhosePositionHasRisenSkipsNoWrite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, hasBookmark := range []bool{true, false} {
		c, p := startSettled(t)
		c.putPrecious()
		written := map[string]store.Revision{}
		c.killWithLaggingDatabase(p, func() {
			for i := range 4 {
				key := fmt.Sprint("late/", i)
				written[key] = c.put(key, nil)
			}
		})
		p.setPosition(func(index uint64) uint64 { return index + 2 })
		if !hasBookmark {
			p.dropBookmark()
		}

		c.start(p)
		c.awaitReady(p)
		for key, revision := range written {
			c.wantKept(key, revision)
		}
	}
}

// risePast raises a member's position past a write, and past what follows that. It
// returns an error if the write is skipped once the member has been restarted.
func risePast(t *testing.T, follow func(*cluster, *process), beforeRestart func(*process)) error {
	c, p := startSettled(t)
	c.put("twin-key", nil)
	var written store.Revision
	c.killWithLaggingDatabase(p, func() {
		written = c.put("between", nil)
		follow(c, p)
	})
	p.setPosition(func(uint64) uint64 { return must(etcddisk.ReadLog(p.disk().member())).Last().Index })
	beforeRestart(p)

	c.start(p)
	c.awaitReady(p)
	if got := c.get("between").Revision; got != written {
		return fmt.Errorf("a key that was acknowledged at revision %d now has revision %d", written, got)
	}
	return nil
}

func putDuplicate(c *cluster, _ *process) { c.put("twin-key", nil) }

func TestAPositionThatHasRisenPastADuplicateOfTheLastWriteSkipsNoWrite(t *testing.T) {
	t.Parallel()
	if err := risePast(t, putDuplicate, func(*process) {}); err != nil {
		t.Error(err)
	}
}

func liftAlarm(c *cluster, p *process) {
	p.maintenance(func(_ context.Context, m pb.MaintenanceClient) {
		must(m.Alarm(c.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
	})
}

func raiseAlarm(c *cluster, p *process) {
	p.maintenance(func(_ context.Context, m pb.MaintenanceClient) {
		must(m.Alarm(c.Context(), &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
	})
}

func TestAPositionThatHasRisenPastAnAlarmSkipsNoWrite(t *testing.T) {
	t.Parallel()
	if err := risePast(t, liftAlarm, func(*process) {}); err != nil {
		t.Error(err)
	}
}

// No rule could tell these disks from sound ones.
func TestASingleMemberRefusesADiskWithoutABookmark(t *testing.T) {
	t.Parallel()
	for _, follow := range []func(*cluster, *process){putDuplicate, liftAlarm} {
		c, p := startSettled(t)
		c.put("twin-key", nil)
		c.killWithLaggingDatabase(p, func() {
			c.put("skipped", nil)
			follow(c, p)
		})
		p.setPosition(func(uint64) uint64 { return must(etcddisk.ReadLog(p.disk().member())).Last().Index })
		p.dropBookmark()
		p.Config.TrustOldDisk = false

		before := must(os.ReadFile(p.database()))
		if _, err := must(New(p.Config)).recover(t.Context()); err == nil || !strings.Contains(err.Error(), "--trust-old-disk") {
			t.Errorf("its recovery ends with %v", err)
		}
		if !bytes.Equal(must(os.ReadFile(p.database())), before) {
			t.Error("the database has changed")
		}
	}
}

func TestDisksWithoutABookmarkWaitUntilAMemberServes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	written := c.put("k", nil)
	c.wantSameData()
	c.kill(c.members...)
	freshest := slices.MaxFunc(c.members, func(a, b *process) int {
		return must(etcddisk.ReadLog(a.disk().member())).Last().Compare(must(etcddisk.ReadLog(b.disk().member())).Last())
	})
	for _, p := range c.members {
		p.dropBookmark()
		p.Config.TrustOldDisk = false
	}
	c.start(c.members...)
	c.awaitSays("this disk has no bookmark", freshest)
	for _, p := range c.members {
		if p.report().Running {
			t.Errorf("%s has started", p.Config.Name)
		}
	}

	c.kill(freshest)
	freshest.Config.TrustOldDisk = true
	c.start(freshest)
	c.awaitReady(c.members...)
	c.wantKept("k", written)
}

// Otherwise a member that is killed at this moment would refuse its own disk.
func TestABookmarkStillFitsWhenAMemberHasANewAddress(t *testing.T) {
	t.Parallel()
	c, p := startSettled(t)
	c.putPrecious()
	c.kill(p)
	check(p.disk().keep(p.disk().examine(), 0, map[string]string{p.Config.Name: "http://127.0.0.1:1"}))
	if own := p.disk().examine(); own.fault != nil || !own.database.IsProven(own.log) {
		t.Errorf("its bookmark does not fit (%v)", own.fault)
	}
}

func TestAnEarlierReleasesPositionThatHasRisenPastAnAlarmSkipsNoWrite(t *testing.T) {
	t.Parallel()
	raiseAndLift := func(c *cluster, p *process) {
		raiseAlarm(c, p)
		liftAlarm(c, p)
	}
	for _, follow := range []func(*cluster, *process){liftAlarm, raiseAndLift} {
		if err := risePast(t, follow, (*process).dropBookmark); err != nil {
			t.Error(err)
		}
	}
}

func TestAnEarlierReleasesPositionThatHasRisenPastAMembersStartSkipsNoWrite(t *testing.T) {
	t.Parallel()
	restart := func(c *cluster, p *process) {
		c.kill(p)
		c.start(p)
		c.awaitReady(p)
	}
	// A single member starts a new term too, which would give the position away. One of three does not.
	inItsTerm := func(p *process) {
		p.dropBookmark()
		last := must(etcddisk.ReadLog(p.disk().member())).Last()
		check(etcddisk.WithDatabase(p.disk().member(), func(db etcddisk.Database) error {
			db.SetApplied(last)
			return nil
		}))
	}
	if err := risePast(t, restart, inItsTerm); err != nil {
		t.Error(err)
	}
}

// With a bookmark no guess is needed, whatever alarms and duplicates the log has.
func TestAnEarlierReleasesDiskHasABookmarkBeforeEtcdAppliesAnEntry(t *testing.T) {
	t.Parallel()
	c, p := startSettled(t)
	c.putPrecious()
	c.killWithLaggingDatabase(p, func() {
		c.put("skipped", nil)
		liftAlarm(c, p)
	})
	p.dropBookmark()
	before := p.disk().examine().database.Applied

	// The member dies as soon as it has opened its disk, and then its position goes wrong.
	etcd := must(must(New(p.Config)).openGuarded(t.Context(), must(p.disk().identity()).Cluster))
	killed := must(os.ReadFile(p.database()))
	etcd.Cleanup()
	check(os.WriteFile(p.database(), killed, 0o600))
	p.setPosition(func(uint64) uint64 { return must(etcddisk.ReadLog(p.disk().member())).Last().Index })

	own := p.disk().examine()
	check(own.fault)
	if at, fits := own.database.Bookmarked(own.log); !fits || at != before || own.database.Settled(own.log) != before {
		t.Errorf("the bookmark is at %v, and fits: %v; the database has applied up to %v", at, fits, before)
	}
}

// As after a way back to an earlier release, which keeps the key and ignores it.
func TestABookmarkThatWasLeftBehindAppliesNoWriteTwice(t *testing.T) {
	t.Parallel()
	c, p := startSettled(t)
	c.putPrecious()
	c.stop(p)
	if own := p.disk().examine(); own.database.Bookmark.At != own.database.Applied || own.database.Bookmark.State != own.database.State {
		t.Fatalf("the database is at %v with %v, and its bookmark is %v", own.database.Applied, own.database.State, own.database.Bookmark)
	}
	p.Unguarded = true
	c.start(p)
	c.awaitReady(p)
	written := c.put("unguarded", []byte("only once"))
	c.await("the key to reach the disk", func() bool { return p.holds("only once") })
	c.kill(p)

	p.Unguarded = false
	p.Config.TrustOldDisk = true
	c.start(p)
	c.awaitReady(p)
	c.wantKept("unguarded", written)
}

// A single member that found no fitting bookmark would need an operator.
func TestThisReleasesDiskHasABookmarkWheneverItsMemberIsKilled(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 1)
	p := c.members[0]
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for i := range 3 {
		writers.Go(func() {
			key := fmt.Sprint("k", i)
			for backoff.Sleep(ctx, time.Millisecond) == nil {
				_, _ = c.Commit(ctx, store.Txn{Then: []store.Op{store.Put(key, nil), store.Delete(store.Key(fmt.Sprint("k", (i+1)%3)))}})
			}
		})
	}
	writers.Go(func() { c.Announce(ctx, "leased", nil, 2*time.Second) })

	// The kills fall into every part of a start, and into the work after it.
	for i := range 30 {
		time.Sleep(time.Duration(i*i) * time.Millisecond)
		c.kill(p)
		if own := p.disk().examine(); own.fault != nil || !own.database.IsProven(own.log) {
			t.Fatalf("after kill %d its bookmark does not fit (%v)", i, own.fault)
		}
		c.start(p)
	}
}
