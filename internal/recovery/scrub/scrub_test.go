package scrub

import (
	"bytes"
	"context"
	"log/slog"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/golden"
)

type scene struct {
	*tabletest.World
	t      *testing.T
	orders *topic.Topic
	files  []string
	rate   int64

	mu   sync.Mutex
	log  bytes.Buffer
	gets map[string]int
	hook func(objstore.Call) error
}

func newScene(t *testing.T, files int) *scene {
	s := &scene{World: tabletest.New(t, 0), t: t, rate: 1 << 20, gets: map[string]int{}}
	s.orders = s.Create("orders", 2)
	for range files {
		s.files = append(s.files, s.fold(s.orders)...)
	}
	return s
}

func (s *scene) fold(t *topic.Topic) []string {
	s.Produce(t)
	defer s.Commit(t)
	return s.Propose(t)
}

func (s *scene) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.Write(line)
}

func (s *scene) logged() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log.String()
}

func (s *scene) timesRead(object string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.gets[object]
}

// start runs a Scrubber of one band until stop is called or the test ends.
func (s *scene) start(band index.Band) (_ *Scrubber, stop func()) {
	store := objstore.NewFaulty(s.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		s.mu.Lock()
		s.gets[call.Name]++
		hook := s.hook
		s.mu.Unlock()
		if hook != nil {
			if err := hook(call); err != nil {
				return err
			}
		}
		return do()
	})
	scrubber := New(Config{
		Catalog: s.Catalog, Store: store, Cluster: s.Cluster, Topics: s.Topics, Index: index.NewReader(s.Store, 1<<20),
		BytesPerSecond: s.rate, Every: time.Minute,
		Owns: func(b index.Band) bool { return b == band }, Busy: func() bool { return false },
		Borrow: func(context.Context, int64) (func(), error) { return func() {}, nil },
		Logger: slog.New(slog.NewTextHandler(s, nil)),
	})
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { scrubber.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	synctest.Wait()
	return scrubber, stop
}

// pass makes the passes due, and leaves them some time.
func (s *scene) pass(d time.Duration) {
	s.Pass(62)
	time.Sleep(d)
	synctest.Wait()
}

func (s *scene) flip(object string) string {
	data, err := s.Store.Get(s.t.Context(), object, objstore.Whole)
	s.Must(err)
	data[len(data)/4] ^= 1
	s.Must(s.Store.Put(s.t.Context(), object, data))
	return object
}

func (s *scene) remove(object string) string {
	s.Must(s.Store.Delete(s.t.Context(), object))
	return object
}

func damaged(s *Scrubber) (n float64) {
	for _, k := range []kind{laneKind, tableKind, fileKind} {
		n += testutil.ToFloat64(s.damaged.WithLabelValues(string(k)))
	}
	return n
}

func TestDamageIsFoundAndNamedOutlastsARestartAndIsClearedByARepair(t *testing.T) {
	for name, plant := range map[string]func(*scene) (culprit string){
		"damaged file":    func(s *scene) string { return s.flip(s.files[1]) },
		"lost file":       func(s *scene) string { return s.remove(s.files[1]) },
		"damaged segment": func(s *scene) string { return s.flip(s.Produce(s.orders)) },
		"lost checkpoint": func(s *scene) string { return s.remove(s.Checkpoint(0).Hot.Object) },
		"damaged page": func(s *scene) (page string) {
			for range 24 {
				s.fold(s.orders)
			}
			s.Must(index.NewReader(s.Store, 1<<20).Objects(s.t.Context(), s.Table(s.orders).Root, func(object string) {
				if strings.HasSuffix(object, ".page") {
					page = object
				}
			}))
			return s.flip(page)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t, 3)
				culprit := plant(s)
				scrubber, stop := s.start(0)
				s.pass(30 * time.Second)
				if log := s.logged(); damaged(scrubber) == 0 || !strings.Contains(log, culprit) || !strings.Contains(log, "tarn repair") {
					t.Fatalf("%v are damaged, and the log says:\n%s", damaged(scrubber), log)
				}
				stop()
				scrubber, _ = s.start(0)
				time.Sleep(2 * time.Minute)
				if damaged(scrubber) == 0 {
					t.Fatal("the damage is forgotten")
				}

				_, err := repair.Run(t.Context(), repair.Config{Catalog: s.Catalog, Store: s.Store, Bucket: tabletest.Bucket, AcceptLoss: true})
				s.Must(err)
				time.Sleep(2 * time.Minute)
				if damaged(scrubber) > 0 {
					t.Errorf("the damage is still counted:\n%s", s.logged())
				}
			})
		})
	}
}

func TestAPassKeepsToItsRateAndGoesOnAfterRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, 12)
		// At this rate a request takes two seconds, and a pass nearly a minute.
		const slowRate = requestBytes / 2
		s.rate = slowRate
		_, stop := s.start(0)
		stop()
		s.Pass(62)

		began, last := time.Now(), s.files[len(s.files)-1]
		for restarts := 0; s.timesRead(last) == 0; restarts++ {
			if restarts == 10 {
				t.Fatal("the pass never gets to the last file")
			}
			_, stop := s.start(0)
			time.Sleep(2*saveEvery + time.Second)
			stop()
		}
		requests := 0
		for _, file := range s.files {
			if s.timesRead(file) == 0 {
				t.Errorf("%s was passed over", file)
			}
			requests += s.timesRead(file)
		}
		if allowed := time.Since(began).Seconds() * slowRate / requestBytes; float64(requests) > allowed/2 {
			t.Errorf("%d files were read in %v", requests, time.Since(began))
		}
	})
}

func TestEachBandIsScrubbedByItsOwnerAndNoMoreOftenThanAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, 0)
		files := s.fold(s.Create("wide", (index.BandLanes+1)*lane.Slots))
		first, last := files[0], files[len(files)-1]
		s.start(0)
		s.pass(5 * time.Minute)
		if s.timesRead(first) != 1 || s.timesRead(last) != 0 {
			t.Errorf("the owner of band 0 read its file %d times, and the other's %d", s.timesRead(first), s.timesRead(last))
		}
		s.start(1)
		s.pass(5 * time.Minute)
		if s.timesRead(first) != 2 || s.timesRead(last) != 1 {
			t.Errorf("the files were read %d and %d times", s.timesRead(first), s.timesRead(last))
		}
	})
}

// The cluster folds, checkpoints and sweeps before each of the requests in turn,
// and the first two answers about anything are that it is not there.
func TestNeitherASweepNorABadReadRaisesAnAlarm(t *testing.T) {
	for point, reached := int64(1), true; reached; point++ {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, 1)
			s.Produce(s.orders)
			s.Checkpoint(0)
			var requests atomic.Int64
			s.hook = func(call objstore.Call) error {
				if requests.Add(1) == point {
					s.fold(s.orders)
					s.Checkpoint(0)
					s.Pass(2)
					s.Must(gc.New(gc.Config{Catalog: s.Catalog, Store: s.Store, Cluster: s.Cluster, Logger: s.Logger}).SweepLog(t.Context()))
				}
				if call.Op == objstore.OpGet && s.timesRead(call.Name) <= 2 {
					return objstore.ErrNotFound
				}
				return nil
			}
			scrubber, _ := s.start(0)
			s.pass(time.Minute)
			if s.logged() != "" || testutil.ToFloat64(scrubber.passes.WithLabelValues("files")) != 1 {
				t.Fatalf("with a sweep before request %d, the log says:\n%s", point, s.logged())
			}
			reached = requests.Load() >= point
		})
	}
}

func sampleProgress() progress {
	file := unit{Kind: fileKind, Topic: topic.ID{1}, Object: "tables/t/data/f.parquet", Partition: 3, Offset: 99}
	return progress{
		Quick: pass{Began: 7, At: &cursor{unit: unit{Kind: laneKind, Lane: 2}}}, Files: pass{Began: 5, At: &cursor{file, 12, 40}},
		Findings: []finding{{file, "it fails its checksum"}},
	}
}

func TestStoredProgressHasNotChanged(t *testing.T) {
	want := sampleProgress()
	golden.Equal(t, "progress.golden", want.encode())
	if got, err := decodeProgress(want.encode()); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzProgress(f *testing.F) {
	sample := sampleProgress()
	payload, _ := progressFormat.Open(sample.encode())
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if p, err := decodeProgress(progressFormat.Seal(payload)); err == nil {
			if _, err := decodeProgress(p.encode()); err != nil {
				t.Error(err)
			}
		}
	})
}
