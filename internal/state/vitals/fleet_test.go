package vitals

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	ms = time.Millisecond
	// cellSeats is how many seats share a sequencer, which is the first of them.
	cellSeats = 3
	// flushEvery and flushBytes are those of a seat at the peak.
	flushEvery = 100 * ms
	flushBytes = 2 << 20
)

// A condition is what is wrong with one broker.
type condition struct {
	toStore, fromStore, toCatalog, toClients, toPeers time.Duration
	// It is stopped for up to pause at a time, and runs for up to between.
	pause, between time.Duration
	encode         time.Duration
	loadPercent    int // 0 is 100
	idle           bool
	limited        bool
	strained       bool
	stolen         float64       // in slices too fine to delay a timer
	lag            time.Duration // of one consumer
	// It reports that all is well, or that its sequencer is slow to answer.
	hides, accuses bool
}

// A fleet is real Meters and a judge, in virtual time. Nothing moves: the findings are only noted.
type fleet struct {
	ctx     context.Context
	tasks   sync.WaitGroup
	brokers []*broker
	seats   int

	storeBack, catalogBack atomic.Pointer[time.Time] // when an outage ends
	hungPercent            atomic.Int64              // of the objects that are read
	probes, reports        atomic.Int64

	mu     sync.Mutex
	found  map[int32]Signal // the first for each
	latest Findings
}

type broker struct {
	f         *fleet
	id        int32
	meter     *Meter
	condition atomic.Pointer[condition]
	wakes     atomic.Pointer[time.Time]

	// Guarded by fleet.mu.
	random     *rand.Rand
	reported   Vitals
	reportedAt time.Time
}

// withFleet begins the test once the fleet has run for a while.
func withFleet(t *testing.T, seats, spares int, test func(*testing.T, *fleet)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &fleet{ctx: ctx, seats: seats, found: map[int32]Signal{}}
		defer f.tasks.Wait()
		defer cancel()
		f.storeBack.Store(new(time.Time))
		f.catalogBack.Store(new(time.Time))
		for id := range seats + spares {
			b := &broker{f: f, id: int32(id), meter: NewMeter(), random: rand.New(rand.NewPCG(uint64(id), 1))}
			b.condition.Store(new(condition))
			b.wakes.Store(new(time.Time))
			f.brokers = append(f.brokers, b)
		}
		for _, b := range f.brokers {
			b.start()
		}
		f.tasks.Go(f.judge)
		time.Sleep(20 * time.Second)
		test(t, f)
	})
}

func (f *fleet) afflict(c condition, from, to int) {
	for _, b := range f.brokers[from:to] {
		b.condition.Store(&c)
	}
}

// hang returns when the outage that it begins has ended.
func hang(back *atomic.Pointer[time.Time], length time.Duration) {
	back.Store(new(time.Now().Add(length)))
	time.Sleep(length)
}

func (f *fleet) judge() {
	for backoff.Sleep(f.ctx, 100*ms) == nil {
		f.mu.Lock()
		var reports []Report
		for _, b := range f.brokers {
			reports = append(reports, Report{
				ID: b.id, Machine: fmt.Sprint(b.id), Seat: int(b.id) < f.seats, Sequencer: b.sequencer(),
				Age: time.Since(b.reportedAt), Vitals: b.reported,
			})
		}
		f.latest = Judge(reports)
		for _, finding := range f.latest.Slow {
			if _, known := f.found[finding.ID]; !known && !f.latest.Backlog {
				f.found[finding.ID] = finding.Signal
			}
		}
		for _, finding := range f.latest.Sick {
			if _, known := f.found[finding.ID]; !known {
				f.found[finding.ID] = finding.Signal
			}
		}
		if f.latest.NeedsWitness {
			f.brokers[0].meter.Witness()
			f.brokers[len(f.brokers)-1].meter.Witness()
		}
		f.mu.Unlock()
	}
}

func (f *fleet) findings() Findings {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.latest
}

// wantFound fails unless just these seats have ever been found slow, each first for one of the signals.
func (f *fleet) wantFound(t *testing.T, from, to int, signals ...Signal) {
	t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	right := len(f.found) == to-from
	for id, signal := range f.found {
		right = right && int(id) >= from && int(id) < to && slices.Contains(signals, signal)
	}
	if !right {
		t.Errorf("found %v; want seats %d to %d, for %v", maps.Clone(f.found), from, to-1, signals)
	}
}

func (f *fleet) wantNobody(t *testing.T) {
	t.Helper()
	f.wantFound(t, 0, 0)
}

func (b *broker) sequencer() int32 { return b.id - b.id%cellSeats }

func (b *broker) start() {
	seated := int(b.id) < b.f.seats
	b.meter.sleep = b.sleep
	b.meter.upTo = b.upTo
	b.meter.SetSeated(seated)
	b.f.tasks.Go(func() {
		_ = backoff.Sleep(b.f.ctx, b.upTo(time.Second))
		b.meter.Run(b.f.ctx, Sources{
			Store:      store{broker: b},
			Processors: func() (busy, stolen float64) { return 0, b.condition.Load().stolen },
			Limited:    func() bool { return b.condition.Load().limited },
			Strained:   func() bool { return b.condition.Load().strained },
			Clients: func() map[string]time.Duration {
				return map[string]time.Duration{"near": ms + b.condition.Load().toClients, "far": 300*ms + b.condition.Load().toClients}
			},
		})
	})
	b.f.tasks.Go(b.stall)
	b.f.tasks.Go(b.report)
	if seated {
		b.f.tasks.Go(b.write)
	}
}

func (b *broker) upTo(most time.Duration) time.Duration {
	b.f.mu.Lock()
	defer b.f.mu.Unlock()
	return time.Duration(b.random.Int64N(int64(most)))
}

func (b *broker) stall() {
	for b.f.ctx.Err() == nil {
		c := b.condition.Load()
		if c.pause == 0 {
			_ = backoff.Sleep(b.f.ctx, 100*ms)
			continue
		}
		pause := c.pause/2 + b.upTo(c.pause/2)
		b.wakes.Store(new(time.Now().Add(pause)))
		_ = backoff.Sleep(b.f.ctx, pause+c.between/2+b.upTo(c.between/2))
	}
}

// sleep returns once the broker runs again.
func (b *broker) sleep(ctx context.Context, d time.Duration) error {
	if err := backoff.Sleep(ctx, d); err != nil {
		return err
	}
	return backoff.Sleep(ctx, time.Until(*b.wakes.Load()))
}

func (b *broker) callCatalog() {
	defer b.meter.TimeCatalog()()
	// Each broker takes its own time to find the new leader.
	back := *b.f.catalogBack.Load()
	search := rand.New(rand.NewPCG(uint64(b.id), uint64(back.UnixMilli()))).Int64N(int64(2 * time.Second))
	outage := max(time.Until(back.Add(time.Duration(search))), 0)
	_ = b.sleep(b.f.ctx, outage+3*ms+b.condition.Load().toCatalog)
}

func (b *broker) report() {
	for {
		select {
		case <-b.f.ctx.Done():
			return
		case <-b.meter.Due():
		}
		v := b.meter.Report()
		if c := b.condition.Load(); c.hides {
			v = Vitals{Working: v.Working, LoadKB: v.LoadKB}
		} else if c.accuses {
			v.Delays = maps.Clone(v.Delays)
			v.Delays[Network] = Delay{LastingMs: 900, PeakMs: 900}
		}
		b.callCatalog()
		b.f.reports.Add(1)
		b.f.mu.Lock()
		b.reported = v
		b.reportedAt = time.Now()
		b.f.mu.Unlock()
	}
}

var segmentBytes = make([]byte, flushBytes/4)

func (b *broker) write() {
	timed := b.meter.Store(store{broker: b})
	for b.sleep(b.f.ctx, flushEvery) == nil {
		c := b.condition.Load()
		if c.idle {
			continue
		}
		b.meter.Delivered(150*ms + c.lag)
		b.f.tasks.Go(func() { _, _ = timed.Get(b.f.ctx, segment.Folder+"theirs", objstore.Whole) })
		b.f.tasks.Go(func() {
			bytes := flushBytes
			if c.loadPercent > 0 {
				bytes = flushBytes * c.loadPercent / 100
			}
			encoded := b.meter.TimeWork(bytes, 0)
			_ = b.sleep(b.f.ctx, 4*ms+c.encode)
			encoded()
			_ = timed.Put(b.f.ctx, segment.Folder+"mine", segmentBytes)
			if b.id == b.sequencer() {
				b.callCatalog()
				return
			}
			began := time.Now()
			sequencer := b.f.brokers[b.sequencer()]
			_ = sequencer.sleep(b.f.ctx, ms+c.toPeers+sequencer.condition.Load().toPeers)
			_ = b.sleep(b.f.ctx, ms)
			b.meter.RoundTrip(time.Since(began))
		})
	}
}

// A store takes about as long as S3 does, and one call in a hundred takes ten times that.
type store struct {
	objstore.Store
	*broker
}

func (s store) call(ctx context.Context, extra time.Duration) error {
	s.f.mu.Lock()
	delay := time.Duration(float64(90*ms) * math.Exp(0.35*s.random.NormFloat64()))
	if s.random.IntN(100) == 0 {
		delay *= 10
	}
	s.f.mu.Unlock()
	if outage := time.Until(*s.f.storeBack.Load()); outage > 0 {
		delay += outage + s.upTo(4*time.Second) // it is lost, and is sent again
	}
	return s.sleep(ctx, delay+extra)
}

func (s store) Put(ctx context.Context, name string, _ []byte) error {
	if objstore.IsProbe(name) {
		s.f.probes.Add(1)
	}
	return s.call(ctx, s.condition.Load().toStore)
}

func (s store) Get(ctx context.Context, _ string, _ objstore.Range) ([]byte, error) {
	extra := s.condition.Load().fromStore
	if int64(s.upTo(100)) < s.f.hungPercent.Load() {
		extra += 30 * time.Second
	}
	return nil, s.call(ctx, extra)
}
