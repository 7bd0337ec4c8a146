//go:build linux

package fleet

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
)

var busyRate = flag.Float64("busy-rate", 240_000, "events a second that the small, busy fleet is sent")

// busyShape has few enough brokers for its writers to work as hard as at the peak. Each counts as a machine.
var busyShape = shape{
	brokers: 30, compactors: 4, stores: 4, brokersPerMachine: 1, brokerMiB: 2048, compactorMiB: 3072,
	partitions: 3200, producers: 240,
}

const busyRun = 100 * time.Second

func TestACalmFleetIsOnTimeFromAColdStart(t *testing.T) {
	f := startShape(t, busyShape)
	report, err := f.drive(load.Larkfield, *busyRate, busyRun, noFaults)
	harness.Must(t, err)
	f.requireOnTime(report, 420*time.Millisecond)
}

// Stalls alone do little harm. What hurts is a writer that has no CPU to make up for them.
func TestSlowBrokersMakeFewEventsLate(t *testing.T) {
	const (
		firstAt = 3 * time.Second // by when it shows who writes
		turn    = 25 * time.Second
	)
	f := startShape(t, busyShape)
	random := rand.New(rand.NewPCG(*seed, 0))
	report, err := f.drive(load.Larkfield, *busyRate, busyRun, func(ctx context.Context, began time.Time) {
		var last []up.Node
		for at := firstAt; reach(ctx, began, at); at += turn {
			victims, err := f.pickVictims(ctx, random, last)
			if err != nil {
				if ctx.Err() == nil {
					t.Error(err)
				}
				return
			}
			slow, end := context.WithDeadline(ctx, began.Add(at+turn))
			f.slowDown(slow, victims, random)
			end()
			last = victims
		}
	})
	harness.Must(t, err)
	f.requireOnTime(report, 700*time.Millisecond)
}

// requireOnTime judges the whole run, its cold start included.
func (f *fleet) requireOnTime(report *load.Report, p99 time.Duration) {
	f.t.Helper()
	f.requireKeepingUp(report, warmUp, busyRun-time.Second)
	f.require(f.lateness(report, 0, busyRun))
	if report.P99Ms > p99.Milliseconds() {
		f.t.Errorf("send to consume has a p99 of %d ms, want at most %v", report.P99Ms, p99)
	}
}

// pickVictims returns a tenth of the brokers, none of them among last. The first is the busiest writer of the others.
func (f *fleet) pickVictims(ctx context.Context, random *rand.Rand, last []up.Node) ([]up.Node, error) {
	const (
		written = "tarn_ingest_records_total"
		window  = 500 * time.Millisecond
	)
	others := slices.DeleteFunc(f.info.Role(up.Broker), func(b up.Node) bool { return slices.Contains(last, b) })
	before, err := scrape(ctx, others)
	if err = errors.Join(err, backoff.Sleep(ctx, window)); err != nil {
		return nil, err
	}
	after, err := scrape(ctx, others)
	if err != nil {
		return nil, err
	}
	events := map[string]float64{}
	for i, b := range others {
		events[b.Name] = after[i].Sum(written) - before[i].Sum(written)
	}
	slices.SortStableFunc(others, func(a, b up.Node) int { return cmp.Compare(events[b.Name], events[a.Name]) })
	rest := others[1:]
	random.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	victims := others[:f.shape.brokers/10]
	for _, b := range victims {
		f.t.Logf("slowing %s, which writes %.0f events a second", b.Name, events[b.Name]/window.Seconds())
	}
	return victims, nil
}

// slowDown has some nodes share one core until ctx ends, and stops each for half of that time.
func (f *fleet) slowDown(ctx context.Context, nodes []up.Node, random *rand.Rand) {
	const shortest, longest = 20 * time.Millisecond, 250 * time.Millisecond
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		f.t.Error(err)
		return
	}
	for core := 0; one.Count() == 0; core++ {
		if all.IsSet(core) {
			one.Set(core)
		}
	}

	var slowed sync.WaitGroup
	defer slowed.Wait()
	for _, node := range nodes {
		lengths := rand.New(rand.NewPCG(random.Uint64(), 0))
		length := func() time.Duration { return shortest + time.Duration(lengths.Int64N(int64(longest-shortest))) }
		slowed.Go(func() {
			f.require(confine(node, &one))
			for backoff.Sleep(ctx, length()) == nil {
				f.stall(ctx, node, length())
			}
			f.require(confine(node, &all))
		})
	}
}

// confine keeps every thread of a node on some cores. New threads inherit that.
func confine(node up.Node, cores *unix.CPUSet) error {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", node.PID))
	if err != nil {
		return fmt.Errorf("listing the threads of %s: %w", node.Name, err)
	}
	for _, thread := range threads {
		id, err := strconv.Atoi(thread.Name())
		if err == nil {
			err = unix.SchedSetaffinity(id, cores)
		}
		if err != nil && !errors.Is(err, unix.ESRCH) { // it has ended meanwhile
			return fmt.Errorf("confining %s: %w", node.Name, err)
		}
	}
	return nil
}
