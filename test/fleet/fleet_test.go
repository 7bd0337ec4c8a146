//go:build linux

package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
)

// warmUp is how long a cold cluster may be late, while its producers connect and its lanes are loaded.
const warmUp = 10 * time.Second

func TestStalledNodesSetOffNoStorm(t *testing.T) {
	const (
		calmUntil   = 30 * time.Second
		stallsUntil = 60 * time.Second
		duration    = 81 * time.Second
		stallEvery  = 2 * time.Second
		stallLength = 400 * time.Millisecond
	)
	f := startFleet(t)
	nodes := append(f.info.Role(up.Broker), f.info.Role(up.Compactor)...)
	report, err := f.drive(load.Larkfield, share(*rate), duration, func(ctx context.Context, began time.Time) {
		// A stride that shares no factor with the count reaches every zone and role.
		const stride = 17
		for i, at := 0, calmUntil; at < stallsUntil && reach(ctx, began, at); i, at = i+1, at+stallEvery {
			f.stall(ctx, nodes[i*stride%len(nodes)], stallLength)
		}
	})
	harness.Must(t, err)
	f.require(f.background())
	f.requireKeepingUp(report, calmUntil, duration)
	calmEvents, calmTables := f.lateness(report, warmUp, calmUntil)
	events, tables := f.lateness(report, calmUntil, duration)
	f.require(calmTables, tables)
	f.requireNoStorm(f.storeRates(warmUp, calmUntil), calmUntil, duration-time.Second)
	f.require(calmEvents, events)
}

func TestWritersOnNarrowLinksGetHelp(t *testing.T) {
	const (
		duration = 81 * time.Second
		// An event crosses its broker's link as it comes in, in its segment, and for each group that reads it.
		bitsPerEvent = 8 * 3100
		// The fleet can carry this many times its traffic, but only if most brokers write.
		room = 3
	)
	f := startFleet(t)
	f.capLinks(room * bitsPerEvent * *rate / fullBrokers)
	report, err := f.drive(load.Larkfield, share(*rate), duration, noFaults)
	harness.Must(t, err)
	requests, bytes := f.background()
	f.require(requests)
	f.requireKeepingUp(report, warmUp+maxRecovery, duration)
	events, tables := f.lateness(report, warmUp+maxRecovery, duration)
	f.require(bytes, events, tables)
}

func TestAHungStoreNodeHarmsNoOther(t *testing.T) {
	const (
		hangsAt  = 30 * time.Second
		servesAt = 50 * time.Second
		duration = 121 * time.Second
	)
	f := startFleet(t)
	hung := s3.Control{Admin: f.info.Role(up.Store)[1].Admin}
	report, err := f.drive(load.Larkfield, share(*rate), duration, func(ctx context.Context, began time.Time) {
		for _, step := range []struct {
			at   time.Duration
			mode s3.Mode
		}{{hangsAt, s3.ModeHang}, {servesAt, s3.ModeServe}} {
			reach(ctx, began, step.at)
			if err := hung.SetMode(context.WithoutCancel(ctx), step.mode); err != nil {
				t.Error(err)
			}
		}
	})
	harness.Must(t, err)
	f.require(f.background())
	f.requireNoStorm(f.storeRates(warmUp, hangsAt), hangsAt, servesAt)
	from, err := f.recovered(report, servesAt, duration, func(at time.Duration) float64 { return share(*rate) * at.Seconds() })
	harness.Must(t, err)
	events, tables := f.lateness(report, from, duration)
	f.require(tables)
	f.require(events)
}

func TestBrokersAreOnTimeSoonAfterTwentySecondsWithoutCPU(t *testing.T) {
	const (
		stopAt   = 25 * time.Second
		stopFor  = 20 * time.Second
		onTimeAt = stopAt + stopFor + 20*time.Second
		duration = onTimeAt + 20*time.Second
	)
	f := startFleet(t)
	report, err := f.drive(load.Larkfield, share(*rate), duration, func(ctx context.Context, began time.Time) {
		reach(ctx, began, stopAt)
		var stalled sync.WaitGroup
		defer stalled.Wait()
		for _, broker := range f.info.Role(up.Broker) {
			stalled.Go(func() { f.stall(ctx, broker, stopFor) })
		}
	})
	harness.Must(t, err)
	f.requireBrokersWithinMemory()
	f.requireKeepingUp(report, onTimeAt, duration-time.Second)
	events, _ := f.lateness(report, onTimeAt, duration)
	f.require(events)
}

// The surge doubles a rate that the machine can just carry.
func TestOverloadKeepsItsGoodput(t *testing.T) {
	const (
		duration     = 200 * time.Second
		surgeAt      = duration / 4
		surgeUntil   = surgeAt + time.Minute
		leastGoodput = 0.8
	)
	f := startFleet(t)
	base, surge := share(*surgeRate), 2*share(*surgeRate)
	report, err := f.drive(load.Surge, base, duration, noFaults)
	harness.Must(t, err)
	f.requireBrokersWithinMemory()
	f.requireKeepingUp(report, warmUp, surgeAt-time.Second)
	eventsBefore, tablesBefore := f.lateness(report, warmUp, surgeAt-time.Second)
	requests, bytes := f.background()
	misses := []error{eventsBefore, tablesBefore, requests, bytes}

	// The best twenty seconds of the run show what the fleet can carry.
	const stretch = 20 * time.Second
	var capacity float64
	for at := time.Duration(0); at+stretch <= duration; at += time.Second {
		capacity = max(capacity, goodput(report, at, at+stretch))
	}
	inSurge := goodput(report, surgeAt, surgeUntil)
	t.Logf("offered %.0f events/s, the fleet carried %.0f; its best was %.0f", surge, inSurge, capacity)
	if inSurge < leastGoodput*capacity {
		misses = append(misses, fmt.Errorf("goodput fell to %.0f%% of capacity", 100*inSurge/capacity))
	}
	from, err := f.recovered(report, surgeUntil, duration, func(at time.Duration) float64 {
		return base*at.Seconds() + (surge-base)*(min(at, surgeUntil)-min(at, surgeAt)).Seconds()
	})
	if err == nil {
		err = errors.Join(f.lateness(report, from, duration))
	}
	f.require(append(misses, err)...)
}
