package sim

// The checks of package fleet, on fewer nodes and in simulated time.

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/tier"
)

const (
	fleetWarmUp      = 10 * time.Second
	fleetCalmUntil   = 25 * time.Second
	fleetFaultsUntil = 50 * time.Second
	fleetRecovered   = 60 * time.Second
	fleetDuration    = 70 * time.Second

	// fleetGrowth bounds the nodes' calls to the store and commits during faults, over those of the calm.
	fleetGrowth = 1.3
)

// runFleet runs 24 brokers in three zones from a cold start, and holds them to every promise about
// data and to their share of the store and the catalog. faults must return when its context ends.
func runFleet(t *testing.T, faults func(context.Context, *world)) *load.Report {
	zones := []string{"a", "b", "c"}
	w := newWorld(&scenario{Brokers: 24, Compactors: 4, Zones: zones, Grace: 20 * time.Second, WriterEvents: 64_000})
	w.restartAll(w.nodes)
	defer w.end()
	time.Sleep(time.Second)

	topics := slices.DeleteFunc(larkfield.Topics(1), func(t larkfield.Topic) bool { return t.Name != "driver_positions" && t.Name != "order_events" })
	for i := range topics {
		topics[i].Partitions = 4 * lane.BandLanes * lane.Slots
		topics[i].Share = 0.5
	}
	transport := &http.Transport{DialContext: w.dial}
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), maxRun)
	defer cancel()
	report, err := load.Run(ctx, load.Config{
		Kafka: []string{anyBroker + ":" + kafkaPort}, Iceberg: "http://" + anyBroker + ":" + httpPort,
		Dial: w.dial, HTTP: &http.Client{Transport: engine{transport, w}}, GetObject: w.store.getAsEngine,
		Workload: load.Crowd, Topics: topics, Rate: 150, Producers: 6, Partitions: 1, Zones: zones,
		Duration: fleetDuration, Grace: w.Grace, PollEvery: 2 * time.Second, Seed: 1, LeanOnly: true, Untimed: true, OnViolation: w.record,
		During: func(ctx context.Context) { w.requireNoStorm(ctx, t, faults) },
	})
	if err != nil || len(w.violations) > 0 || report.Refused > 0 {
		t.Fatalf("a promise is broken (error: %v)\n%s", err, strings.Join(w.diary, "\n"))
	}
	return report
}

func (w *world) requireNoStorm(ctx context.Context, t *testing.T, faults func(context.Context, *world)) {
	rateOver := func(span time.Duration, during func(context.Context, *world)) float64 {
		ctx, cancel := context.WithTimeout(ctx, span)
		defer cancel()
		before := w.calls.Load()
		during(ctx, w)
		<-ctx.Done()
		return float64(w.calls.Load()-before) / span.Seconds()
	}
	time.Sleep(fleetWarmUp)
	calm := rateOver(fleetCalmUntil-fleetWarmUp, func(context.Context, *world) {})
	troubled := rateOver(fleetFaultsUntil-fleetCalmUntil, faults)
	t.Logf("the nodes made %.0f calls a second when calm, and %.0f under faults", calm, troubled)
	if troubled > fleetGrowth*calm {
		t.Errorf("want at most %v times as many", fleetGrowth)
	}
}

func requireOnTime(t *testing.T, report *load.Report, from, to time.Duration) {
	t.Helper()
	var latePercent float64
	var lag time.Duration
	var consumed int64
	for _, s := range report.Timeline {
		if s.At > from && s.At <= to {
			latePercent += report.LatePercent(s) / (to - from).Seconds()
			lag = max(lag, s.TableLag)
			consumed += s.Consumed
		}
	}
	t.Logf("from %v to %v: %.2f%% of %d events took over a second, and the table lagged by %v", from, to, latePercent, consumed, lag)
	if consumed == 0 || latePercent > 1 || lag > 15*time.Second { // in simulated time
		t.Error("want at most 1% and 15 s")
	}
}

func TestStalledNodesOfAFleetMakeNothingLate(t *testing.T) {
	tier.Slow(t)
	inBubble(t, func(t *testing.T) {
		report := runFleet(t, func(ctx context.Context, w *world) {
			// A stride that shares no factor with the count reaches every zone and role.
			const stride, length, every = 17, 400 * time.Millisecond, 2 * time.Second
			for i := 0; ctx.Err() == nil; i++ {
				resume := w.nodes[i*stride%len(w.nodes)].process().pause()
				time.Sleep(length)
				resume()
				time.Sleep(every - length)
			}
		})
		requireOnTime(t, report, fleetWarmUp, fleetCalmUntil)
		requireOnTime(t, report, fleetCalmUntil, fleetDuration)
	})
}

// Every broker runs for only a third of the time. No remedy may make more work than there was.
func TestAStarvedFleetMakesNoMoreWorkAndRecovers(t *testing.T) {
	tier.Slow(t)
	inBubble(t, func(t *testing.T) {
		report := runFleet(t, func(ctx context.Context, w *world) {
			var starving sync.WaitGroup
			defer starving.Wait()
			for _, n := range w.brokers() {
				random := rand.New(rand.NewPCG(1, uint64(n.id)))
				starving.Go(func() {
					for ctx.Err() == nil {
						stall := between(random, 50*time.Millisecond, time.Second)
						resume := n.process().pause()
						time.Sleep(stall)
						resume()
						time.Sleep(stall / 2)
					}
				})
			}
		})
		requireOnTime(t, report, fleetRecovered, fleetDuration)
	})
}
