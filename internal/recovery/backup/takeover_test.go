package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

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

func (s *scene) startOn(cat catalog.Catalog, store objstore.Store) (*Recorder, error) {
	member := must(cluster.Join(s.ctx, cat, store))
	return Open(s.ctx, Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet})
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

func TestACopyThatLacksAnEventWhichIsAcknowledgedDuringAStartDoesNotTakeOver(t *testing.T) {
	for _, key := range []string{"cluster/knock", "cluster/marked"} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			first, copied := s.besideACopy()
			second, err := s.startOn(&interrupting{s.catalog, key, func() {
				s.append(first.member, 0)
				must(0, first.Record(s.ctx))
			}}, copied)
			if err == nil {
				err = s.commitObject(second.cfg.Cluster)
			}
			if !errors.Is(err, cluster.ErrOldBucket) {
				t.Errorf("before %s: the copy passes: %v", key, err)
			}
			if err := first.member.Verify(s.ctx); err != nil {
				t.Errorf("before %s: the right bucket is refused: %v", key, err)
			}
		})
	}
}

// goOnAfterATakeover returns an error if a node commits or acknowledges after a copy has taken its bucket's place.
func goOnAfterATakeover(t *testing.T) (verdict error) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		writer := must(cluster.Join(s.ctx, s.catalog, s.store))
		s.append(first.member, 0)
		must(0, must(s.startOn(s.catalog, copied)).Record(s.ctx))

		if first.AwaitEntry(timeout(t, time.Minute), 0, 1, topic.Change{}) == nil {
			verdict = errors.New("an event is acknowledged, and its segment is not in the copy")
		}
		if err := s.commitObject(writer); !errors.Is(err, cluster.ErrOldBucket) {
			verdict = errors.Join(verdict, fmt.Errorf("a commit of an object that is not in the copy: %v", err))
		}
	})
	return verdict
}

func timeout(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func TestANodeWhoseBucketHasLostItsPlaceNeitherCommitsNorAcknowledges(t *testing.T) {
	if err := goOnAfterATakeover(t); err != nil {
		t.Error(err)
	}
}

// Such a copy is, byte for byte, a bucket that has lost one segment, and that must not keep a cluster from starting.
func TestACopyThatLacksAnEventWhichIsCommittedButNotAcknowledgedDoesNotTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first, copied := s.besideACopy()
		s.append(first.member, 0)
		_, _ = s.startOn(s.catalog, copied)
		knownbug.Shows(t, first.member.Verify(s.ctx))
	})
}

// storeEvents gives the bucket a segment and a table's metadata, as far as asked for, and returns the last one's name.
func (s *scene) storeEvents(n *node, withTable bool) string {
	last := must(decodeEntry(must(catalog.Get(s.ctx, s.catalog, s.append(n.member, 0))))).Block.Segment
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
			copyUpTo := func(end string) {
				for _, name := range s.names() {
					if name < end {
						must(0, copied.Put(s.ctx, name, must(s.store.Get(s.ctx, name, objstore.Whole))))
					}
				}
			}

			copyUpTo(last)
			if _, err := s.startOn(s.catalog, copied); !errors.Is(err, cluster.ErrOldBucket) {
				t.Errorf("a node starts without %s: %v", last, err)
			}
			if err := VerifyNoCopy(s.ctx, must(Visit(s.ctx, s.catalog, copied)), copied); !errors.Is(err, cluster.ErrOldBucket) {
				t.Errorf("a tool goes on without %s: %v", last, err)
			}
			if err := first.member.Verify(s.ctx); err != nil {
				t.Fatalf("the right bucket is refused: %v", err)
			}
			copyUpTo("~")
			if _, err := s.startOn(s.catalog, copied); err != nil {
				t.Errorf("the finished copy is refused: %v", err)
			}
		})
	}
}

// Such a copy is, byte for byte, a bucket that has lost a segment.
func TestAnUnfinishedCopyInAnotherOrderDoesNotTakeOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.append(s.node(false).member, 0)
		first, copied := s.besideACopy()
		_, _ = s.startOn(s.catalog, copied)
		knownbug.Shows(t, first.member.Verify(s.ctx))
	})
}

func TestOneLostObjectDoesNotMakeABucketAnUnfinishedCopy(t *testing.T) {
	for _, withTable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			last := s.storeEvents(s.node(false), withTable)
			// The first start stores again what it has found missing.
			for _, lost := range []string{EndObject, last} {
				must(0, s.store.Delete(s.ctx, lost))
				if _, err := s.startOn(s.catalog, s.store); err != nil {
					t.Errorf("without %s: %v", lost, err)
				}
			}
		})
	}
}

func TestAnOperatorVouchesForABucketByStoringItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		last := s.storeEvents(s.node(false), false)
		must(0, s.store.Delete(s.ctx, EndObject, last))
		must(0, s.store.Put(s.ctx, EndObject, nil))
		if err := VerifyNoCopy(s.ctx, must(Visit(s.ctx, s.catalog, s.store)), s.store); err != nil {
			t.Errorf("a tool: %v", err)
		}
		if _, err := s.startOn(s.catalog, s.store); err != nil {
			t.Errorf("a node: %v", err)
		}
	})
}

func TestANodeGoesOnAfterATakeoverOfItsOwnBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.node(false)
		second := s.node(false)
		s.append(first.member, 0)
		must(0, second.Record(s.ctx))
		must(0, first.AwaitEntry(timeout(t, time.Minute), 0, 1, topic.Change{}))
	})
}

func TestANodeThatStartsOnAFullStoreTakesOverOnlyIfItsBucketLacksNothing(t *testing.T) {
	for name, write := range map[string]func(*scene, *Recorder) error{
		"an object": func(s *scene, r *Recorder) error { return s.commitObject(r.cfg.Cluster) },
		"an image":  func(s *scene, r *Recorder) error { return r.Record(s.ctx) },
		"a mark":    func(s *scene, r *Recorder) error { return r.cfg.Cluster.Mark(s.ctx) },
	} {
		for _, isCopy := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				first, bucket := s.besideACopy()
				if !isCopy {
					bucket = s.store
				}
				full := objstore.NewFaulty(bucket, 1)
				full.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
					if call.Op == objstore.OpPut {
						return errors.New("the store is full")
					}
					return do()
				})
				second := must(s.startOn(s.catalog, full))
				full.SetHook(nil)
				s.append(first.member, 0)
				must(0, first.Record(s.ctx))
				s.append(first.member, 1)

				if err := write(s, second); isCopy && !errors.Is(err, cluster.ErrOldBucket) || !isCopy && err != nil {
					t.Errorf("%s, with a copy %v: %v", name, isCopy, err)
				}
				if err := first.member.Verify(s.ctx); err != nil {
					t.Errorf("%s: the right bucket is refused: %v", name, err)
				}
			})
		}
	}
}
