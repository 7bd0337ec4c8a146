package chain

import (
	"context"
	"errors"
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

const storeTakes = 50 * time.Millisecond

var errRestored = errors.New("a restore has begun")

// A scene is one Writer that has no lease, so that only its chain guards it.
type scene struct {
	*Writer
	t      *testing.T
	bucket *objstore.Memory
	link   *objstore.Faulty

	generation, horizon atomic.Uint32
	restored            atomic.Bool
}

func newScene(t *testing.T, seed uint64) *scene {
	s := &scene{t: t, bucket: objstore.NewMemory()}
	s.link = objstore.NewFaulty(s.bucket, seed)
	t.Cleanup(s.link.Wait)
	s.generation.Store(100)
	s.horizon.Store(55)
	s.Writer = NewWriter(Config{
		Store:       s.link,
		Generations: func() (current, horizon uint32) { return s.generation.Load(), s.horizon.Load() },
		Register: func(context.Context) error {
			if s.restored.Load() {
				return errRestored
			}
			return nil
		},
	})
	return s
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (s *scene) tick(generations uint32) {
	s.generation.Add(generations)
	s.horizon.Add(generations)
}

// putCopy stores one copy of a named segment.
func (s *scene) putCopy(name string, number uint8) error {
	return s.Put(s.t.Context(), name, func(ctx context.Context) error {
		return objstore.Create(ctx, s.link, segment.CopyName(name, number), []byte("events of "+name))
	})
}

func (s *scene) put() string {
	name := s.Name(false)
	must(0, s.putCopy(name, 0))
	return name
}

func (s *scene) walk(listed []objstore.Object) Walk {
	return Walk{Store: s.bucket, From: uint64(s.horizon.Load()), Listed: listed}
}

// restore returns the segments that a restore would have, by the names of their first copies.
func (s *scene) restore() map[string]bool {
	s.restored.Store(true)
	must(s.walk(s.bucket.Objects("")).Fence(s.t.Context()))
	return firstCopies(s.bucket.Objects(segment.Folder))
}

func firstCopies(objects []objstore.Object) map[string]bool {
	names := map[string]bool{}
	for _, object := range objects {
		if first, _, _ := segment.ParseName(object.Name); !IsFence(object) {
			names[first] = true
		}
	}
	return names
}

// sweep deletes all that the real one may.
func (s *scene) sweep() {
	doomed := Spent(s.bucket.Objects(Folder), s.horizon.Load())
	for _, object := range s.bucket.Objects(segment.Folder) {
		if _, p, _ := parseSegment(object.Name); p.Generation < uint64(s.horizon.Load()) && !IsFence(object) {
			doomed = append(doomed, object.Name)
		}
	}
	must(0, s.bucket.Delete(s.t.Context(), doomed...))
}

func TestAChainCostsASegmentNoTimeAndFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, 1)
		must(0, s.Renew(t.Context()))
		s.link.SetFaults(objstore.Faults{MinDelay: storeTakes, MaxDelay: storeTakes})
		timePut := func() {
			began := time.Now()
			s.put()
			if took := time.Since(began); took != storeTakes {
				t.Errorf("a segment took %v", took)
			}
		}

		// A minute of forty segments a second, with two in flight.
		var puts sync.WaitGroup
		for range 60 {
			for range 40 {
				puts.Go(timePut)
				time.Sleep(storeTakes / 2)
			}
			s.tick(1)
		}
		puts.Wait()
		if links := len(s.bucket.Objects(Folder)); links != 1+60/(maxLag+1) {
			t.Errorf("%d links", links)
		}

		// A day of one every ten minutes, through many chains.
		for range 24 * 6 {
			s.tick(600)
			must(0, s.Renew(t.Context()))
			timePut()
			s.sweep()
		}
		if links := s.bucket.Objects(Folder); len(links) > 3 {
			t.Errorf("the sweep leaves %v", links)
		}
	})
}

func TestNoSegmentCountsAfterARestore(t *testing.T) {
	for name, before := range map[string]func(*scene){
		"a new writer":   func(*scene) {},
		"a spare":        func(s *scene) { must(0, s.Renew(t.Context())) },
		"a busy writer":  func(s *scene) { s.put() },
		"a later second": func(s *scene) { s.put(); s.tick(maxLag + 1) },
		"a swept writer": func(s *scene) { s.put(); s.tick(life / 2); s.sweep() },
		"a swept chain":  func(s *scene) { s.put(); s.tick(2 * life); s.sweep() },
	} {
		t.Run(name, func(t *testing.T) {
			for skipped := range 2 * window {
				for number := range uint8(2 * segment.Copies) {
					s := newScene(t, 1)
					before(s)
					for range skipped {
						s.Name(false)
					}
					next := s.Name(number >= segment.Copies)
					s.restore()
					if err := s.putCopy(next, number%segment.Copies); !errors.Is(err, ErrFenced) && !errors.Is(err, errRestored) {
						t.Fatalf("copy %d of %s got %v", number%segment.Copies, next, err)
					}
				}
			}
		})
	}
}

// load stores segments under all faults, and calls meanwhile at some moment. It returns those that counted while they could be committed.
func (s *scene) load(random *rand.Rand, meanwhile func(counted []string)) []string {
	s.link.SetFaults(objstore.Faults{FailBefore: 0.1, FailAfter: 0.1, LandLate: 0.1, MaxDelay: time.Second, MaxLate: 5 * time.Second})
	var mu sync.Mutex
	var counted []string
	isFresh := func(name string) bool {
		_, p, _ := parseSegment(name)
		return p.Generation >= uint64(s.horizon.Load())
	}
	soFar := func() []string {
		mu.Lock()
		defer mu.Unlock()
		return slices.DeleteFunc(slices.Clone(counted), func(name string) bool { return !isFresh(name) })
	}

	var puts sync.WaitGroup
	moment := 20 + random.IntN(60)
	for i := range 100 {
		name, number := s.Name(random.IntN(4) == 0), uint8(random.IntN(segment.Copies))
		puts.Go(func() {
			if s.putCopy(name, number) == nil {
				mu.Lock()
				defer mu.Unlock()
				counted = append(counted, name)
			}
		})
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		if i == moment {
			meanwhile(soFar())
		} else if random.IntN(8) == 0 && i < moment {
			s.tick(uint32(random.IntN(20)))
			s.sweep()
		}
	}
	puts.Wait()
	return soFar()
}

func TestARestoreHasEverySegmentThatCountsUnderAllFaults(t *testing.T) {
	total := 0
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, seed)
			var restored map[string]bool
			for _, name := range s.load(rand.New(rand.NewPCG(seed, 0)), func([]string) { restored = s.restore() }) {
				total++
				if !restored[name] {
					t.Errorf("seed %d: %s counts, and the restore lacks it", seed, name)
				}
			}
		})
	}
	if total < 1000 {
		t.Errorf("only %d segments counted", total)
	}
}

func TestASearchFindsEverySegmentThatCountsFromOneLink(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, seed)
			must(0, s.Renew(t.Context()))
			s.load(rand.New(rand.NewPCG(seed, 0)), func(counted []string) {
				s.sweep()
				oldest := slices.MinFunc(s.bucket.Objects(Folder), func(a, b objstore.Object) int {
					x, _ := parseLink(a.Name)
					y, _ := parseLink(b.Name)
					return int(x.number) - int(y.number)
				})
				found := firstCopies(must(s.walk([]objstore.Object{oldest}).Search(t.Context())).Segments)
				for _, name := range counted {
					if !found[name] {
						t.Errorf("seed %d: %s counts, and is not found", seed, name)
					}
				}
			})
		})
	}
}

func TestALinkThatHangsHoldsUpNoLaterSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, 1)
		must(0, s.Renew(t.Context()))
		var hung atomic.Bool
		s.link.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if strings.HasPrefix(call.Name, Folder) && !hung.Swap(true) {
				<-ctx.Done()
				return ctx.Err()
			}
			return do()
		})
		var puts sync.WaitGroup
		puts.Go(func() { s.put() })
		synctest.Wait()
		s.put()
		puts.Wait()
	})
}

func TestAFenceTakesFewNamesAndTheSecondNone(t *testing.T) {
	s := newScene(t, 1)
	for range 100 {
		s.put()
		s.tick(1)
	}
	s.sweep()
	before := len(s.bucket.Objects(""))
	s.restore()
	if fences := len(s.bucket.Objects("")) - before; fences != (2*window+1)*segment.Copies {
		t.Errorf("%d fences", fences)
	}

	s.link.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op != objstore.OpGet {
			t.Errorf("%s %s", call.Op, call.Name)
		}
		return do()
	})
	must(Walk{Store: s.link, From: uint64(s.horizon.Load()), Listed: s.bucket.Objects("")}.Fence(t.Context()))
}

func TestADamagedLinkIsReported(t *testing.T) {
	s := newScene(t, 1)
	s.put()
	must(0, s.bucket.Put(t.Context(), s.bucket.Objects(Folder)[0].Name, []byte("some damage")))
	if found := must(s.walk(s.bucket.Objects("")).Search(t.Context())); len(found.Unreadable) != 1 {
		t.Errorf("unreadable: %v", found.Unreadable)
	}
}

func TestTheStoredFormsNeverChange(t *testing.T) {
	own := link{Generation: 0x2b, Segments: []place{{Generation: 0x2a, Number: 7}, {Generation: 0x2b, Number: 0x1f}}}
	golden.Equal(t, "link.golden", linkFormat.Marshal(own))
	summarizing := link{Stored: &summary{Numbers: []uint64{6, 5}, Reach: Reach{Era: 9, Positions: map[uint32]uint64{3: 40, 12: 2}}}}
	golden.Equal(t, "link-summary.golden", linkFormat.Marshal(summarizing))
	golden.Equal(t, "fence.golden", fence)
	names := []string{
		segmentName(0xabc, own.Segments[0], false),
		segmentName(0xabc, own.Segments[1], true),
		identity{birth: 0x20, token: 0xabc}.firstLink().next(own).copies()[7],
	}
	golden.Equal(t, "names.golden", []byte(strings.Join(names, "\n")+"\n"))
}

func FuzzAnyLinkEndsAWalk(f *testing.F) {
	f.Add([]byte(`{"generation":100,"segments":[{"generation":100,"number":1}]}`))
	f.Add([]byte(`{"generation":4294967295,"segments":[{"generation":100,"number":18446744073709551615}]}`))
	f.Add([]byte(`{"generation":100,"images":[null,{"revision":1,"names":["log/a"]}]}`))
	f.Add([]byte(`{"generation":100,"stored":{"numbers":[1],"reach":{"era":1,"positions":null}}}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s := newScene(t, 1)
		must(0, s.bucket.Put(t.Context(), identity{birth: 100}.firstLink().copies()[0], linkFormat.Seal(payload)))
		if found := must(s.walk(s.bucket.Objects("")).Search(t.Context())); len(found.Segments) > 0 {
			t.Errorf("found %v", found.Segments)
		}
		must(s.walk(s.bucket.Objects("")).Fence(t.Context()))
	})
}
