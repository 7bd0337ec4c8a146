package backup

// In these tests the first node takes no mark request, as when it is paused. No event's segment is in a copy.

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

// besideACopy returns a node that has recorded a log object, and a fresh copy of its bucket.
func (s *scene) besideACopy() (*node, *objstore.Memory) {
	first := s.node(false)
	must(0, first.Record(s.Ctx))
	copied := objstore.NewMemory()
	for _, object := range s.Store.Objects("") {
		must(0, copied.Put(s.Ctx, object.Name, must(s.Store.Get(s.Ctx, object.Name, objstore.Whole))))
	}
	return first, copied
}

// wantRefused checks that neither a node nor a tool takes a copy for the bucket, and that the first node's still is.
func (s *scene) wantRefused(copied objstore.Store, first *node) {
	s.T.Helper()
	isRefusal := func(err error) bool {
		return errors.Is(err, cluster.ErrUnknownAddress) || errors.Is(err, cluster.ErrOldBucket)
	}
	if _, err := s.startOn(s.Catalog, copied); !isRefusal(err) {
		s.T.Errorf("a node on the copy got %v", err)
	}
	if err := VerifyNoCopy(s.Ctx, must(Visit(s.Ctx, s.Catalog, copied)), copied); !isRefusal(err) {
		s.T.Errorf("a tool on the copy got %v", err)
	}
	if err := first.member.Verify(s.Ctx); err != nil {
		s.T.Errorf("the right bucket is refused: %v", err)
	}
}

// moveTo moves the cluster to a bucket in which all objects are taken to be found.
func (s *scene) moveTo(cat catalog.Catalog, store objstore.Store) error {
	return Move(s.Ctx, must(Visit(s.Ctx, cat, store)), s.moveConfig(store))
}

func (s *scene) moveConfig(to objstore.Store) MoveConfig {
	return MoveConfig{
		Store: to, Logger: quiet,
		Find: func(context.Context) error { return nil },
		Retire: func(ctx context.Context, move cluster.Move) error {
			if err := move.Retire(ctx, s.Store); !errors.Is(err, cluster.ErrNewBucket) {
				return err
			}
			return nil
		},
	}
}

// commitObject is a commit that names a new object.
func (s *scene) commitObject(through *cluster.Cluster) error {
	_, err := through.Commit(s.Ctx, through.Generation(), catalog.Txn{Then: []catalog.Op{catalog.Put("object", nil)}})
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

// storeEvents gives the bucket a segment and a table's metadata, as far as asked for, and returns the last one's name.
func (s *scene) storeEvents(n *node, withTable bool) string {
	last := must(lane.DecodeBandItem(must(catalog.Get(s.Ctx, s.Catalog, s.Append(n.member, 0))))).Object()
	must(0, s.Store.Put(s.Ctx, last, []byte("events")))
	if withTable {
		id := must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet)).Current().ByName("t").ID
		last = snapshot.Folder(id) + s.Member.NewName() + ".metadata.json"
		must(0, s.Store.Put(s.Ctx, last, []byte("{}")))
		root := index.Root{Iceberg: snapshot.State{Metadata: last}}
		must(s.Catalog.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(index.RootKey(id), root.Encode())}}))
	}
	must(0, n.Record(s.Ctx))
	return last
}

// A copy in the order of names has the log objects and the marks before any segment.
func TestAnUnfinishedCopyDoesNotTakeOver(t *testing.T) {
	for _, withTable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			first := s.node(false)
			last := s.storeEvents(first, withTable)
			copied := objstore.NewMemory()
			for _, name := range s.Names() {
				if name < last {
					must(0, copied.Put(s.Ctx, name, must(s.Store.Get(s.Ctx, name, objstore.Whole))))
				}
			}
			s.wantRefused(copied, first)
		})
	}
}

func TestAnUnfinishedCopyInAnotherOrderDoesNotTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Append(s.node(false).member, 0)
		first, copied := s.besideACopy()
		s.wantRefused(copied, first)
	})
}

func TestACopyThatLacksAnEventWhichIsCommittedButNotAcknowledgedDoesNotTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		s.Append(first.member, 0)
		s.wantRefused(copied, first)
	})
}

func TestALostObjectKeepsNoNodeFromStartingOnItsOwnBucket(t *testing.T) {
	for _, withTable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			must(0, s.Store.Delete(s.Ctx, s.storeEvents(s.node(false), withTable)))
			must(s.startOn(s.Catalog, s.Store))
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
		s.Append(s.node(false).member, 0)
		first, copied := s.besideACopy()
		_, _ = s.startOn(s.Catalog, behind{copied, s.Store})
		knownbug.Shows(t, first.member.Verify(s.Ctx))
	})
}

func TestANodeThatWaitsOnACopyStartsOnceTheClusterIsMoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		_, copied := s.besideACopy()
		time.AfterFunc(20*time.Second, func() { must(0, s.moveTo(s.Catalog, copied)) })
		must(0, s.commitObject(must(s.startOn(s.Catalog, copied)).member))
		if _, err := cluster.Join(s.Ctx, s.Catalog, s.Store); !errors.Is(err, cluster.ErrOldBucket) {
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
		if err := Move(s.Ctx, must(Visit(s.Ctx, s.Catalog, copied)), cfg); !errors.Is(err, missing) {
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
			if err := s.moveTo(&interrupting{s.Catalog, key, func() { s.Append(first.member, 0) }}, copied); !errors.Is(err, ErrStillWriting) {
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
		go func() { _ = first.member.Run(s.Ctx) }()
		if err := s.moveTo(s.Catalog, copied); !errors.Is(err, ErrStillWriting) {
			t.Error(err)
		}
		must(0, s.commitObject(first.member))
	})
}

func TestANodeWhoseBucketHasLostItsPlaceNeitherCommitsNorAcknowledges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		writer := must(cluster.Join(s.Ctx, s.Catalog, s.Store))
		s.Append(first.member, 0)
		must(0, s.moveTo(s.Catalog, copied))
		must(0, must(s.startOn(s.Catalog, copied)).Record(s.Ctx))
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
		must(0, s.moveTo(s.Catalog, s.Store))
		s.Append(first.member, 0)
		changed := s.Change(first.member)
		s.StoreNewestSegments()
		must(0, s.node(false).Record(s.Ctx))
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
		must(s.startOn(s.Catalog, full(s.Store)))
	})
}

func TestAMoveThatIsCutShortStartsNoNodeAndStillKnowsTheOriginal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		_, copied := s.besideACopy()
		for _, outcome := range []error{errors.New("killed"), nil} {
			cfg := s.moveConfig(copied)
			cfg.Retire = func(_ context.Context, move cluster.Move) error {
				if !slices.Equal(move.From, s.Store.Addresses()) {
					t.Errorf("the original is said to be at %q", move.From)
				}
				return outcome
			}
			if err := Move(s.Ctx, must(Visit(s.Ctx, s.Catalog, copied)), cfg); !errors.Is(err, outcome) {
				t.Fatal(err)
			}
			if _, err := s.startOn(s.Catalog, copied); (err == nil) != (outcome == nil) {
				t.Errorf("the move ended with %v, and a node's start with %v", outcome, err)
			}
		}
	})
}
