package kafka

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tarnhq/tarn/internal/state/nodestats"
)

func TestOnlyTheRequestThatPromptlyFillsTheWindowStalls(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		window        int32
		pause, answer time.Duration // before each request, and after the last
		stalls        int
	}{
		"five in flight":             {5, ms, 100 * ms, 49},
		"one at a time":              {1, ms, 100 * ms, 49},
		"one at a time, from afar":   {1, 30 * ms, 100 * ms, 49},
		"on a store without a delay": {1, 3 * ms, ms, 49},
		"an event now and then":      {1, time.Second, 100 * ms, 0},
		"slower than its answers":    {3, 50 * ms, 60 * ms, 0},
	} {
		var w produceWindow
		var now time.Duration
		count := 0
		for range 50 {
			for inFlight := int32(1); inFlight <= c.window; inFlight++ {
				now += c.pause
				if _, stalls := w.request(now, inFlight); stalls {
					expect(t, name+": in flight at a stall", inFlight, c.window)
					count++
				}
			}
			now += c.answer
			w.answer(now)
		}
		expect(t, name, count, c.stalls)
	}
}

func TestLimitedProducersAreNamedWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		s := &Server{offenders: newOffenders(slog.New(slog.NewTextHandler(&log, nil)), nil)}
		for i := range 1000 {
			s.offenders.limited(nodestats.Limited{ClientID: fmt.Sprint("job-", i/2), Setting: "batch.size"}, "orders", ceilingPeriod, slog.LevelWarn)
		}
		expect(t, "series", testutil.CollectAndCount(s.offenders.limitedSeconds), maxOffenders+1) // with the one that names nobody
		expect(t, "producers for the console", len(s.LimitedProducers()), maxOffenders)
		expect(t, "lines", strings.Count(log.String(), "topic=orders setting=batch.size"), maxOffenders)
		expect(t, "lines about the first", strings.Count(log.String(), "client_id=job-0 "), 1)
		time.Sleep(limitedMemory)
		expect(t, "producers for the console, later", len(s.LimitedProducers()), 0)
	})
}
