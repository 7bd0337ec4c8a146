package backup

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

// In these tests the first node takes no knock, as when it is paused. No event's segment is in a copy.

// besideACopy returns a node that has recorded an image, and a fresh copy of its bucket.
func (s *scene) besideACopy() (*node, *objstore.Memory) {
	first := s.node(false)
	must(0, first.Record(s.ctx))
	copied := objstore.NewMemory()
	for _, object := range s.store.Objects("") {
		must(0, copied.Put(s.ctx, object.Name, must(s.store.Get(s.ctx, object.Name, objstore.Whole))))
	}
	return first, copied
}

// startOn starts a node, and gives up after a minute.
func (s *scene) startOn(cat catalog.Catalog, store objstore.Store) (*Recorder, error) {
	member := must(cluster.Join(s.ctx, cat, store))
	ctx, cancel := context.WithTimeout(s.ctx, time.Minute)
	defer cancel()
	return Open(ctx, Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet})
}

// wantRefused checks that neither a node nor a tool takes a copy for the bucket, and that the first node's still is.
func (s *scene) wantRefused(copied objstore.Store, first *node) {
	s.t.Helper()
	isRefusal := func(err error) bool {
		return errors.Is(err, cluster.ErrUnknownAddress) || errors.Is(err, cluster.ErrOldBucket)
	}
	if _, err := s.startOn(s.catalog, copied); !isRefusal(err) {
		s.t.Errorf("a node on the copy got %v", err)
	}
	if err := VerifyNoCopy(s.ctx, must(Visit(s.ctx, s.catalog, copied)), copied); !isRefusal(err) {
		s.t.Errorf("a tool on the copy got %v", err)
	}
	if err := first.member.Verify(s.ctx); err != nil {
		s.t.Errorf("the right bucket is refused: %v", err)
	}
}

// moveTo moves the cluster to a bucket in which all objects are taken to be found.
func (s *scene) moveTo(cat catalog.Catalog, store objstore.Store) error {
	return Move(s.ctx, must(Visit(s.ctx, cat, store)), s.moveConfig(store))
}

func (s *scene) moveConfig(to objstore.Store) MoveConfig {
	return MoveConfig{
		Store: to, Logger: quiet,
		Find: func(context.Context) error { return nil },
		Retire: func(ctx context.Context, move cluster.Move) error {
			if err := move.Retire(ctx, s.store); !errors.Is(err, cluster.ErrNewBucket) {
				return err
			}
			return nil
		},
	}
}

// storeNewestSegments keeps the bucket from passing for an old copy, as it does after append until the next image.
func (s *scene) storeNewestSegments() {
	for _, e := range must(claimsAfter(s.ctx, s.catalog, 0)) {
		must(0, s.store.Put(s.ctx, e.Object(), segment.AppendTrailer(nil, nil)))
	}
}

// commitObject is a commit that names a new object.
func (s *scene) commitObject(through *cluster.Cluster) error {
	_, err := through.Commit(s.ctx, through.Generation(), catalog.Txn{Then: []catalog.Op{catalog.Put("object", nil)}})
	return err
}

// interrupting calls before once, ahead of the first commit that writes a key.
type interrupting struct {
	catalog.Catalog
	key    string
	before func()
}

func (i *interrupting) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	if before := i.before; before != nil && txn.Writes(catalog.Key(i.key)) {
		i.before = nil
		before()
	}
	return i.Catalog.Commit(ctx, txn)
}

func timeout(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

// storeEvents gives the bucket a segment and a table's metadata, as far as asked for, and returns the last one's name.
func (s *scene) storeEvents(n *node, withTable bool) string {
	last := must(decodeBandEntry(must(catalog.Get(s.ctx, s.catalog, s.append(n.member, 0))))).Object()
	must(0, s.store.Put(s.ctx, last, []byte("events")))
	if withTable {
		id := must(topic.Open(s.ctx, s.catalog, s.member, quiet)).Current().ByName("t").ID
		last = snapshot.Folder(id) + s.member.NewName() + ".metadata.json"
		must(0, s.store.Put(s.ctx, last, []byte("{}")))
		root := index.Root{Iceberg: snapshot.State{Metadata: last}}
		must(s.catalog.Commit(s.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(index.RootKey(id), root.Encode())}}))
	}
	must(0, n.Record(s.ctx))
	return last
}

// A copy in the order of names has the images and the marks before any segment.
func TestAnUnfinishedCopyDoesNotTakeOver(t *testing.T) {
	for _, withTable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			first := s.node(false)
			last := s.storeEvents(first, withTable)
			copied := objstore.NewMemory()
			for _, name := range s.names() {
				if name < last {
					must(0, copied.Put(s.ctx, name, must(s.store.Get(s.ctx, name, objstore.Whole))))
				}
			}
			s.wantRefused(copied, first)
		})
	}
}

func TestAnUnfinishedCopyInAnotherOrderDoesNotTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.append(s.node(false).member, 0)
		first, copied := s.besideACopy()
		s.wantRefused(copied, first)
	})
}

func TestACopyThatLacksAnEventWhichIsCommittedButNotAcknowledgedDoesNotTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		s.append(first.member, 0)
		s.wantRefused(copied, first)
	})
}

func TestALostObjectKeepsNoNodeFromStartingOnItsOwnBucket(t *testing.T) {
	for _, withTable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			must(0, s.store.Delete(s.ctx, s.storeEvents(s.node(false), withTable)))
			must(s.startOn(s.catalog, s.store))
		})
	}
}

// behind is a bucket that has been given another's address.
type behind struct {
	objstore.Store
	original objstore.Store
}

func (b behind) Addresses() []string { return b.original.Addresses() }

// Such a copy is, to the last byte and its address, the bucket after it has lost a segment.
func TestAnUnfinishedCopyAtTheBucketsOwnAddressDoesNotTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.append(s.node(false).member, 0)
		first, copied := s.besideACopy()
		_, _ = s.startOn(s.catalog, behind{copied, s.store})
		knownbug.Shows(t, first.member.Verify(s.ctx))
	})
}

func TestANodeThatWaitsOnACopyStartsOnceTheClusterIsMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		_, copied := s.besideACopy()
		time.AfterFunc(20*time.Second, func() { must(0, s.moveTo(s.catalog, copied)) })
		must(0, s.commitObject(must(s.startOn(s.catalog, copied)).cfg.Cluster))
		if _, err := cluster.Join(s.ctx, s.catalog, s.store); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("the original still passes: %v", err)
		}
	})
}

func TestAMoveThatDoesNotFindEveryObjectChangesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		missing := errors.New("an object is missing")
		cfg := s.moveConfig(copied)
		cfg.Find = func(context.Context) error { return missing }
		if err := Move(s.ctx, must(Visit(s.ctx, s.catalog, copied)), cfg); !errors.Is(err, missing) {
			t.Error(err)
		}
		s.wantRefused(copied, first)
	})
}

func TestAMoveIsRefusedIfAnEventIsCommittedAfterItsSearch(t *testing.T) {
	for _, key := range []string{"cluster/stamp", "cluster/marked"} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			first, copied := s.besideACopy()
			if err := s.moveTo(&interrupting{s.catalog, key, func() { s.append(first.member, 0) }}, copied); !errors.Is(err, ErrStillWriting) {
				t.Errorf("before %s: %v", key, err)
			}
			s.wantRefused(copied, first)
		})
	}
}

func TestAMoveIsRefusedBesideARunningNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		go func() { _ = first.member.Run(s.ctx) }()
		if err := s.moveTo(s.catalog, copied); !errors.Is(err, ErrStillWriting) {
			t.Error(err)
		}
		must(0, s.commitObject(first.member))
	})
}

func TestANodeWhoseBucketHasLostItsPlaceNeitherCommitsNorAcknowledges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		writer := must(cluster.Join(s.ctx, s.catalog, s.store))
		s.append(first.member, 0)
		must(0, s.moveTo(s.catalog, copied))
		must(0, must(s.startOn(s.catalog, copied)).Record(s.ctx))
		if first.AwaitSeen(timeout(t, time.Minute)) == nil {
			t.Error("a change is confirmed by the cursor of another bucket")
		}
		if err := s.commitObject(writer); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("a commit of an object that is not in the copy: %v", err)
		}
	})
}

func TestANodeGoesOnAfterAMoveToItsOwnBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.node(false)
		must(0, s.moveTo(s.catalog, s.store))
		s.append(first.member, 0)
		changed := s.change(first.member)
		s.storeNewestSegments()
		must(0, s.node(false).Record(s.ctx))
		must(0, first.AwaitChange(timeout(t, time.Minute), changed))
	})
}

func TestANodeStartsOnAFullStoreOnlyIfThatIsItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		full := func(bucket objstore.Store) objstore.Store {
			link := objstore.NewFaulty(bucket, 1)
			link.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				if call.Op == objstore.OpPut {
					return errors.New("the store is full")
				}
				return do()
			})
			return link
		}
		s.wantRefused(full(copied), first)
		must(s.startOn(s.catalog, full(s.store)))
	})
}

func TestAMoveThatIsCutShortStartsNoNodeAndStillKnowsTheOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		_, copied := s.besideACopy()
		for _, outcome := range []error{errors.New("killed"), nil} {
			cfg := s.moveConfig(copied)
			cfg.Retire = func(_ context.Context, move cluster.Move) error {
				if !slices.Equal(move.From, s.store.Addresses()) {
					t.Errorf("the original is said to be at %q", move.From)
				}
				return outcome
			}
			if err := Move(s.ctx, must(Visit(s.ctx, s.catalog, copied)), cfg); !errors.Is(err, outcome) {
				t.Fatal(err)
			}
			if _, err := s.startOn(s.catalog, copied); (err == nil) != (outcome == nil) {
				t.Errorf("the move ended with %v, and a node's start with %v", outcome, err)
			}
		}
	})
}
