package chain

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

const sceneEpoch = 3

// A keysScene is a scene whose Writer has a chain of Keys.
type keysScene struct {
	*scene
	revision atomic.Uint64
	through  uint64 // of the catalog log
}

func newKeysScene(t *testing.T, seed uint64) *keysScene {
	s := &keysScene{scene: newScene(t, seed)}
	s.revision.Store(1 << 40)
	s.Writer = NewWriter(Config{Store: s.link, Kind: Keys(sceneEpoch), Revision: s.revision.Load, Register: s.cfg.Register})
	return s
}

func (s *keysScene) note() { must(0, s.putCopy(s.OffsetRecordName(s.revision.Add(1)), 0)) }

// sweep deletes all that the real one may, once the catalog log has caught up to some revisions.
func (s *keysScene) sweep(behind uint64) {
	s.through = max(s.through, s.revision.Load()-behind)
	doomed := SpentKeys(s.bucket.Objects(Folder), sceneEpoch, s.through)
	for _, object := range s.bucket.Objects(OffsetRecordFolder) {
		if _, p, _ := parseSegment(object.Name); p.Generation <= s.through && !IsFence(object) {
			doomed = append(doomed, object.Name)
		}
	}
	must(0, s.bucket.Delete(s.t.Context(), doomed...))
}

// restore returns the offset records that a restore would have, by the names of their first copies.
func (s *keysScene) restore() map[string]bool {
	s.restored.Store(true)
	must(Walk{Store: s.bucket, Kind: Keys(sceneEpoch), Listed: s.bucket.Objects("")}.Fence(s.t.Context()))
	return firstRecords(s.bucket.Objects(OffsetRecordFolder))
}

func firstRecords(objects []objstore.Object) map[string]bool {
	names := map[string]bool{}
	for _, object := range objects {
		if !IsFence(object) {
			names[object.Name[:len(object.Name)-1]+"0"] = true
		}
	}
	return names
}

func TestAChainCostsAnOffsetRecordNoTimeAndFewLinks(t *testing.T) {
	for _, revisionsPerNote := range []uint64{1, 500} {
		synctest.Test(t, func(t *testing.T) {
			s := newKeysScene(t, 1)
			must(0, s.Renew(t.Context()))
			s.link.SetFaults(objstore.Faults{MinDelay: storeTakes, MaxDelay: storeTakes})
			// A minute of ten notes a second.
			for range 600 {
				s.revision.Add(revisionsPerNote - 1)
				began := time.Now()
				s.note()
				if took := time.Since(began); took != storeTakes {
					t.Fatalf("an offset record took %v", took)
				}
				time.Sleep(storeTakes)
			}
			links := len(s.bucket.Objects(Folder))
			if links > 20 {
				t.Errorf("%d links", links)
			}

			// The cluster slows down to this writer's commits.
			for range 600 {
				s.note()
				time.Sleep(storeTakes)
			}
			s.sweep(0)
			// Two runs have ceilings that were guessed from the faster time, and one is under way. Each lasts ten seconds at most.
			if left := len(s.bucket.Objects(OffsetRecordFolder)); left > 3*100 {
				t.Errorf("the sweep leaves %d offset records", left)
			}
			s.revision.Add(keysLife)
			s.sweep(0)
			if left := s.bucket.Objects(""); len(left) > 0 {
				t.Errorf("after the chain's life the sweep leaves %v", left)
			}
		})
	}
}

func TestNoOffsetRecordCountsAfterARestore(t *testing.T) {
	for name, before := range map[string]func(*keysScene){
		"a new writer":   func(*keysScene) {},
		"a spare":        func(s *keysScene) { must(0, s.Renew(t.Context())) },
		"a busy writer":  func(s *keysScene) { s.note(); s.revision.Add(100); s.note() },
		"a swept writer": func(s *keysScene) { s.note(); s.revision.Add(keysLife / 2); s.sweep(0) },
		"a swept chain":  func(s *keysScene) { s.note(); s.revision.Add(2 * keysLife); s.sweep(0) },
	} {
		t.Run(name, func(t *testing.T) {
			for skipped := range 2 * window {
				for number := range uint8(segment.Copies) {
					s := newKeysScene(t, 1)
					before(s)
					for range skipped {
						s.OffsetRecordName(s.revision.Add(1))
					}
					s.restore()
					// The restored cluster deletes what the old one has left.
					must(0, s.bucket.Delete(t.Context(), SpentKeys(s.bucket.Objects(Folder), sceneEpoch+1, 0)...))
					next := s.OffsetRecordName(s.revision.Add(1))
					if err := s.putCopy(next, number); !errors.Is(err, ErrFenced) && !errors.Is(err, errRestored) {
						t.Fatalf("copy %d of %s got %v", number, next, err)
					}
				}
			}
		})
	}
}

// load stores offset records under all faults, and calls meanwhile at some moment. It returns those that counted, and that the catalog log lacks.
func (s *keysScene) load(random *rand.Rand, meanwhile func(counted []string)) []string {
	s.link.SetFaults(objstore.Faults{FailBefore: 0.1, FailAfter: 0.1, LandLate: 0.1, MaxDelay: time.Second, MaxLate: 5 * time.Second})
	var mu sync.Mutex
	revisions := map[string]uint64{} // of those that count
	soFar := func() (counted []string) {
		mu.Lock()
		defer mu.Unlock()
		for name, revision := range revisions {
			if revision > s.through {
				counted = append(counted, name)
			}
		}
		return counted
	}

	var puts sync.WaitGroup
	moment := 20 + random.IntN(60)
	for i := range 100 {
		// Commits reach the writer out of order.
		revision := s.revision.Add(1+random.Uint64N(50)) - random.Uint64N(30)
		name, number := s.OffsetRecordName(revision), uint8(random.IntN(segment.Copies))
		puts.Go(func() {
			if s.putCopy(name, number) == nil {
				mu.Lock()
				defer mu.Unlock()
				revisions[name] = revision
			}
		})
		time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		if i == moment {
			meanwhile(soFar())
		} else if random.IntN(8) == 0 && i < moment {
			s.sweep(random.Uint64N(1000))
		}
	}
	puts.Wait()
	return soFar()
}

func TestARestoreHasEveryOffsetRecordThatCountsUnderAllFaults(t *testing.T) {
	total := 0
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			s := newKeysScene(t, seed)
			var restored map[string]bool
			for _, name := range s.load(rand.New(rand.NewPCG(seed, 0)), func([]string) { restored = s.restore() }) {
				total++
				if !restored[name] {
					t.Errorf("seed %d: %s counts, and the restore lacks it", seed, name)
				}
			}
		})
	}
	if total < 500 {
		t.Errorf("only %d offset records counted", total)
	}
}

func TestARestoreHasEveryLogObjectThatCountsUnderAllFaults(t *testing.T) {
	var total atomic.Int64
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			s := newKeysScene(t, seed)
			s.link.SetFaults(objstore.Faults{FailBefore: 0.1, FailAfter: 0.1, LandLate: 0.1, MaxDelay: time.Second, MaxLate: 5 * time.Second})
			random := rand.New(rand.NewPCG(seed, 0))
			var puts sync.WaitGroup
			var counted sync.Map
			var restored []objstore.Object
			for i := range 30 {
				revision := s.revision.Add(1)
				names := []string{fmt.Sprint(LogObjectFolder, revision), fmt.Sprint(LogObjectFolder, revision, "_1")}
				chosen := names[random.IntN(2)]
				puts.Go(func() {
					create := func(ctx context.Context) error { return objstore.Create(ctx, s.link, chosen, []byte("some changes")) }
					if s.PutLogObject(t.Context(), revision, names, create) == nil {
						counted.Store(chosen, revision)
					}
				})
				time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
				if i == 10 {
					s.sweep(5)
				} else if i == 20 {
					s.restore()
					restored = slices.DeleteFunc(s.bucket.Objects(LogObjectFolder), IsFence)
				}
			}
			puts.Wait()
			for name, revision := range counted.Range {
				total.Add(1)
				if revision.(uint64) > s.through && !slices.ContainsFunc(restored, func(o objstore.Object) bool { return o.Name == name }) {
					t.Errorf("seed %d: %s counts, and the restore lacks it", seed, name)
				}
			}
		})
	}
	if total.Load() < 500 {
		t.Errorf("only %d log objects counted", total.Load())
	}
}

// search returns what a walk finds from the oldest link alone.
func (s *keysScene) search(ctx context.Context) Found {
	var oldest objstore.Object
	for _, object := range s.bucket.Objects(Folder) {
		name, _ := parseLink(object.Name)
		if best, ok := parseLink(oldest.Name); !ok || name.number < best.number {
			oldest = object
		}
	}
	return must(Walk{Store: s.bucket, Kind: Keys(sceneEpoch), Listed: []objstore.Object{oldest}}.Search(ctx))
}

func TestASearchFindsEveryOffsetRecordThatCountsFromOneLink(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			s := newKeysScene(t, seed)
			must(0, s.Renew(t.Context()))
			s.load(rand.New(rand.NewPCG(seed, 0)), func(counted []string) {
				s.sweep(1000)
				found := firstRecords(s.search(t.Context()).Segments)
				for _, name := range counted {
					if _, p, _ := parseSegment(name); !found[name] && p.Generation > s.through {
						t.Errorf("seed %d: %s counts, and is not found", seed, name)
					}
				}
			})
		})
	}
}

func TestTheStoredFormsOfKeysNeverChange(t *testing.T) {
	own := link{Generation: 0x2b, Segments: []place{{Generation: 0x2a, Number: 7}}}
	names := []string{
		Keys(sceneEpoch).recordName(0xabc, own.Segments[0]),
		identity{kind: Keys(sceneEpoch), birth: 0x20, token: 0xabc}.firstLink().next(own).copies()[7],
	}
	own.LogObjects = []*logObject{{Revision: 0x2b, Names: []string{LogObjectFolder + "a", LogObjectFolder + "b"}}}
	golden.Equal(t, "keys-link.golden", linkFormat.Marshal(own))
	golden.Equal(t, "keys-names.golden", []byte(strings.Join(names, "\n")+"\n"))
}
