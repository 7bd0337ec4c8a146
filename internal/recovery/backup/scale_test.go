package backup

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func (s *scene) raiseHorizon() {
	fence := must(s.member.Fence(s.ctx))
	must(s.member.Advance(s.ctx, fence, fence.Generation+1))
	must(0, s.member.Sync(s.ctx))
}

const sceneLanes = 3 * lane.BandLanes

func (s *scene) appendToAllLanes() {
	blocks := map[lane.ID]lane.Offer{}
	block := segment.Ref{Segment: segment.Name(s.member.NewName())}
	for id := range lane.ID(sceneLanes) {
		blocks[id] = lane.Offer{Block: block, Batches: []lane.Batch{{Producer: record.NoProducer, Count: 1}}}
	}
	must(lanetest.Commit(s.ctx, s.catalog, blocks))
}

// spill takes a band's entries before its last checkpoint out of the catalog.
func (s *scene) spill(band lane.Band) {
	log := lane.Log{Catalog: s.catalog, Store: s.store}
	must(lanetest.Checkpoint(s.ctx, s.catalog, log, band.FirstLane(), new([lane.BandLanes]lane.Folded), s.member.NewName))
}

func TestTheHorizonIsRecordedWhileEntriesComeFasterThanImages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n, other := s.node(true), s.node(false)
		go other.entriesTurn.mirror.Run(s.ctx)
		n.entriesBytes = 1000
		must(0, n.Record(s.ctx))
		flood := func() {
			for i := range lane.Band(60) {
				s.append(s.member, i%3)
			}
			s.raiseHorizon()
		}
		flood()
		horizon, heads := must(s.member.Fence(s.ctx)).Horizon, [3]lane.Position{s.heads[0], s.heads[1], s.heads[2]}

		var flooding sync.Mutex
		n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasSuffix(call.Name, entriesKind) {
				time.Sleep(time.Second)
				flooding.Lock()
				defer flooding.Unlock()
				flood()
				other.entriesTurn.want(1 << 60)
				if _, lag := other.entriesTurn.lag(); lag > 2*time.Second {
					t.Errorf("another node has seen no progress for %v", lag)
				}
			}
			return do()
		})
		ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
		defer cancel()
		if err := n.RecordHorizon(ctx, horizon); err != nil {
			t.Fatal(err)
		}

		// A higher horizon would hide the claims of entries that came meanwhile.
		found, copied := must(Find(s.ctx, s.store, s.member.Identity().ID)), map[lane.Band]lane.Position{}
		anchor, _, err := found.Entries(s.ctx, EntryVisitor{OfBand: func(e *lane.BandEntry) { copied[e.Band]++ }})
		if err != nil || anchor.Horizon != horizon {
			t.Fatalf("the anchor is %+v, and the horizon was %d: %v", anchor, horizon, err)
		}
		for band := range lane.Band(3) {
			if head := anchor.Heads[band].Position; head < heads[band] || copied[band] != head {
				t.Errorf("band %d had %d entries; %d are copied, and the anchor is at %d", band, heads[band], copied[band], head)
			}
		}
	})
}

func TestABackupOfTooManyEntriesOutlastsItsRevisionAndFollowsTheirSpills(t *testing.T) {
	for _, keysFail := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			n := s.node(true)
			n.promptBytes = 100
			must(0, n.Record(s.ctx))
			for range 20 {
				s.appendToAllLanes()
			}
			s.spill(0)
			s.spill(1)
			time.AfterFunc(time.Second, func() {
				s.appendToAllLanes()
				s.spill(0)
				s.catalog.Compact()
			})
			n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				if keysFail && strings.HasSuffix(call.Name, transcriptKind) {
					return objstore.ErrInjected
				}
				return do()
			})

			err := n.BackUp(s.ctx)
			found := must(Find(s.ctx, s.store, s.member.Identity().ID))
			if (err != nil) != keysFail || (found.Backup == nil) != keysFail {
				t.Fatalf("keysFail is %v, and the backup gave %v", keysFail, err)
			}
			if keysFail {
				return
			}
			spills := must(lane.SpillsIn(found.Root.In(checkpointKeys), 0))
			trimmed, kept := len(found.Backup.In(lane.Band(0).After(0))), len(found.Backup.In(lane.Band(1).After(0)))
			if len(spills) != 1 || trimmed != 1 || kept != 20 {
				t.Errorf("the bands have %d and %d entries in the backup, and the first %d spills", trimmed, kept, len(spills))
			}
		})
	}
}

func TestOfManySpillsOnlyThoseAreCopiedThatOutlastABackup(t *testing.T) {
	tier.Slow(t)
	s := newScene(t)
	const spills = fewSpills/sceneLanes + 1
	first := s.node(true)
	must(0, first.BackUp(s.ctx))
	s.raiseHorizon()
	for range spills + 1 {
		s.appendToAllLanes()
		must(0, first.Record(s.ctx))
		for band := range lane.Band(3) {
			s.spill(band)
		}
	}
	images := s.store.Objects(Folder)

	// Each of these leaves the spills to its next backup, so none may delete the other record of their entries.
	for _, n := range []*node{first, s.node(true), s.node(true)} {
		must(0, n.member.Sync(s.ctx))
		must(0, n.BackUp(s.ctx))
	}
	left := s.store.Objects(Folder)
	isGone := func(image objstore.Object) bool { return !slices.Contains(left, image) }
	if copies := len(s.store.Objects(SpillFolder)); copies > 0 || slices.ContainsFunc(images, isGone) {
		t.Fatalf("%d spills are copied, and %d images are left of %d", copies, len(left), len(images))
	}
	s.raiseHorizon()
	must(0, first.BackUp(s.ctx))
	left = s.store.Objects(Folder)
	if copies := len(s.store.Objects(SpillFolder)); copies != spills*sceneLanes || len(slices.DeleteFunc(images, isGone)) > 0 {
		t.Errorf("%d spills are copied, and %d images are left", copies, len(left))
	}
}

// outrun is a catalog that loses a revision while its entries are being read.
type outrun struct{ *scene }

func (c outrun) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	return c.catalog.Watch(ctx, r, after, deliver)
}

func (c outrun) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if slices.ContainsFunc(ranges, func(r catalog.Range) bool { return r.Limit == pageEntries }) {
		c.change(c.member)
		c.catalog.Compact()
	}
	return c.catalog.Read(ctx, at, ranges...)
}

func TestABackupByHandOutlastsItsRevision(t *testing.T) {
	s := newScene(t)
	s.append(s.member, 0)
	_, err := Take(s.ctx, outrun{s})
	knownbug.Shows(t, err)
}

func TestALullLetsTheTranscriptGoButManyLullsCostLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		var backups atomic.Int64
		n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasSuffix(call.Name, backupKind) {
				backups.Add(1)
			}
			return do()
		})
		s.run(n)
		change := func(times int, every time.Duration) {
			for range times {
				s.change(n.member)
				time.Sleep(every)
			}
		}
		change(20, time.Second)
		time.Sleep(18 * time.Second)
		if left := s.store.Objects(Folder); len(left) != keptBackups {
			t.Errorf("%d images are left", len(left))
		}

		backups.Store(0)
		change(180, 20*time.Second)
		const periods = int64(time.Hour / defaultBackupEvery)
		if most := periods + (periods+savedLulls)*keptBackups; backups.Load() > most {
			t.Errorf("an hour of lulls took %d backups", backups.Load())
		}
	})
}
