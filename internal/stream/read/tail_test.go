package read

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
)

const storeDelay = 100 * time.Millisecond

func (s *scene) allLanes() (lanes []lane.ID) {
	for id := range s.states {
		lanes = append(lanes, lane.ID(id))
	}
	return lanes
}

// wantAll returns a want for the first slot of each lane.
func (s *scene) wantAll(from record.Offset) (wants []PartitionFetch) {
	for _, id := range s.allLanes() {
		wants = append(wants, PartitionFetch{Topic: s.topic, Partition: int32(id) * lane.Slots, Offset: from, MaxBytes: 1 << 20})
	}
	return wants
}

// advance fetches once, moves the wants on, and returns the lowest of their offsets.
func (s *scene) advance(wants []PartitionFetch) (lowest record.Offset) {
	s.reader.Fetch(s.Context(), wants, Limits{MinBytes: 1, MaxBytes: 16 << 20, MaxWait: time.Second})
	lowest = wants[0].Next()
	for i := range wants {
		w := &wants[i]
		must(0, w.Err)
		next := w.Offset
		for _, b := range w.Batches {
			if b.First()+b.Shift != next {
				s.Fatalf("partition %d got offset %d where %d was due", w.Partition, b.First()+b.Shift, next)
			}
			next = b.end()
		}
		w.Offset = next
		lowest = min(lowest, next)
	}
	return lowest
}

func TestABlockIsReadDuringItsCommitAndServedOnlyAfterIt(t *testing.T) {
	for _, commitTakes := range []time.Duration{storeDelay / 2, 2 * storeDelay} {
		synctest.Test(t, func(t *testing.T) {
			s, lanes := newScene(t), []lane.ID{0, 1, 16}
			s.fetch(0, lanes...)
			synctest.Wait()
			s.store.delay.Store(int64(storeDelay))
			s.stored = func(object string, entries []*lane.Entry) {
				for _, e := range entries {
					s.reader.Landed(e.Lane, segment.Ref{Segment: object, Offset: e.Block.Offset, Length: e.Block.Length}, e.BlockBytes)
				}
				time.Sleep(commitTakes)
				if got := s.fetch(0, lanes...); got != 0 {
					t.Errorf("%d events were served before their commit", got)
				}
			}
			began := time.Now()
			s.write(false, lanes...)
			synctest.Wait()
			s.fetch(0, lanes...) // which the first of the two bands may end
			synctest.Wait()
			got := s.fetch(0, lanes...)
			if took := time.Since(began); got != 3 || s.store.gets.Load() != 1 || took > max(commitTakes, storeDelay)+maxPreloadJoinTime {
				t.Errorf("with a commit of %v, %d events took %v and %d GETs", commitTakes, got, took, s.store.gets.Load())
			}
		})
	}
}

func TestAWrongHintHidesNoEvent(t *testing.T) {
	for name, spoil := range map[string]func(*segment.Ref){
		"too short":         func(r *segment.Ref) { r.Length-- },
		"of no length":      func(r *segment.Ref) { r.Length = -r.Length },
		"of a missing copy": func(r *segment.Ref) { r.Segment = segment.CopyName(r.Segment, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				wants := s.wantAll(0)
				s.advance(wants)
				s.store.delay.Store(int64(storeDelay))
				s.stored = func(object string, entries []*lane.Entry) {
					for _, e := range entries {
						ref := segment.Ref{Segment: object, Offset: e.Block.Offset, Length: e.Block.Length}
						spoil(&ref)
						s.reader.Landed(e.Lane, ref, e.BlockBytes)
					}
				}
				s.write(false, s.allLanes()...)
				for began := time.Now(); s.advance(wants) < 1; {
					if time.Since(began) > 10*storeDelay {
						t.Fatal("the events have not come")
					}
				}
			})
		})
	}
}

func TestABrokerThatTakesOverServesTheLastSecondsWithoutPlans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segments = 3 * firstWindow
		s := newScene(t)
		for range segments {
			s.write(false, s.allLanes()...)
			time.Sleep(30 * time.Millisecond)
		}
		s.write(true, s.allLanes()...)
		s.store.delay.Store(int64(storeDelay))

		wants, began := s.wantAll(segments/2), time.Now()
		for s.advance(wants) <= segments {
		}
		reads, gets := s.catalog.reads.Load(), s.store.gets.Load()
		if took := time.Since(began); reads > 4 || gets > segments/2 || took > 2*storeDelay {
			t.Errorf("it took %v, %d reads of the catalog and %d GETs", took, reads, gets)
		}
	})
}

// A new seat's first commits are slow, and may give few offsets. By them alone its clients would seem minutes behind.
func TestABrokerWhoseFirstCommitWasSlowServesTheLastSecondsWithoutPlans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segments = 3 * firstWindow
		s := newScene(t)
		for range segments {
			s.write(false, s.allLanes()...)
		}
		s.write(true, s.allLanes()...)
		time.Sleep(2 * time.Second)

		wants := s.wantAll(1)
		for s.advance(wants) <= segments {
		}
		if planned := len(s.reader.plans.plans); planned > 0 {
			t.Errorf("%d partitions needed plans", planned)
		}
	})
}

// A busy broker's lanes get 3,200 blocks a second here.
func TestAConsumerThatHasFallenOutOfMemoryCatchesUp(t *testing.T) {
	for _, behind := range []time.Duration{2 * tailAge, 2 * windowLife} {
		t.Run(behind.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				s.store.delay.Store(int64(storeDelay))
				var written atomic.Int64
				var done atomic.Bool
				var writing sync.WaitGroup
				defer writing.Wait()
				defer done.Store(true)
				writing.Go(func() {
					for !done.Load() {
						s.write(false, s.allLanes()...)
						written.Add(1)
						time.Sleep(8 * time.Millisecond)
					}
				})
				s.fetch(0, 0, lane.BandLanes) // the broker follows both bands
				time.Sleep(behind)

				const secondsOfEvents = 100
				wants, began := s.wantAll(0), time.Now()
				for at := int64(0); at < written.Load()-secondsOfEvents/2; at = int64(s.advance(wants)) {
					if time.Since(began) > behind/2 {
						t.Fatalf("after %v it is at offset %d of %d", time.Since(began), at, written.Load())
					}
				}
				t.Logf("it took %v, %d GETs and %d reads of the catalog", time.Since(began), s.store.gets.Load(), s.catalog.reads.Load())
			})
		})
	}
}

// A spare sends a consumer back to its writer only if it has read Old events there.
func TestEventsAreOldByTheirAgeEvenInTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.write(false, s.allLanes()...)
		time.Sleep(windowLife - time.Second)
		s.write(false, s.allLanes()...)
		for from, old := range []bool{true, false} {
			wants := s.wantAll(record.Offset(from))
			s.advance(wants)
			if wants[0].Old != old {
				t.Errorf("from offset %d, Old is %v", from, wants[0].Old)
			}
		}
	})
}
