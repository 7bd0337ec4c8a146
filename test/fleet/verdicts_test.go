//go:build linux

package fleet

import (
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/chaos"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
)

// The promised times.
const (
	maxLatePercent = 1 // of events take over a second from send to consume
	maxTableLag    = 15 * time.Second
	maxRecovery    = 30 * time.Second
)

// seconds returns those of the run after from, and up to to.
func seconds(report *load.Report, from, to time.Duration) []load.Second {
	var within []load.Second
	for _, s := range report.Timeline {
		if s.At > from && s.At <= to {
			within = append(within, s)
		}
	}
	return within
}

// lateness holds the events that were sent in a stretch of the run to the promised times. It
// returns what was missed, for the events and for the tables.
func (f *fleet) lateness(report *load.Report, from, to time.Duration) (events, tables error) {
	f.t.Helper()
	stretch := seconds(report, from, to)
	if len(stretch) == 0 {
		f.t.Fatalf("the run has no seconds from %v to %v", from, to)
	}
	var latePercent float64
	var lag time.Duration
	var worstMs int64
	for _, s := range stretch {
		latePercent += report.LatePercent(s) / float64(len(stretch))
		lag = max(lag, s.TableLag)
		worstMs = max(worstMs, s.P99Ms)
	}
	f.t.Logf("from %v to %v: %.2f%% of events took over a second, and tables lagged by %.1f s at most; the worst second's p99 was %d ms",
		from, to, latePercent, lag.Seconds(), worstMs)
	if latePercent > maxLatePercent {
		events = fmt.Errorf("from %v to %v, %.2f%% of events took over a second", from, to, latePercent)
	}
	if lag > maxTableLag {
		tables = fmt.Errorf("from %v to %v, tables lagged by %v", from, to, lag)
	}
	return events, tables
}

// require fails the test for each verdict that is not nil, and goes on.
func (f *fleet) require(verdicts ...error) {
	f.t.Helper()
	if err := errors.Join(verdicts...); err != nil {
		f.t.Error(err)
	}
}

// requireKeepingUp fails if a backlog builds up in a stretch of steady traffic.
func (f *fleet) requireKeepingUp(report *load.Report, from, to time.Duration) {
	f.t.Helper()
	const leastShare = 0.95 // the rest may be on its way
	if carried := goodput(report, from, to); carried < leastShare*f.rate {
		f.t.Errorf("from %v to %v the fleet carried %.0f of %.0f events/s", from, to, carried, f.rate)
	}
}

func (f *fleet) requireBrokersWithinMemory() {
	f.t.Helper()
	var mostMiB int64
	for _, broker := range f.info.Role(up.Broker) {
		mostMiB = max(mostMiB, chaos.PeakResident(broker.PID)>>20)
	}
	f.t.Logf("the largest broker held %d MiB", mostMiB)
	if mostMiB > int64(f.shape.brokerMiB) {
		f.t.Errorf("that is over its %d", f.shape.brokerMiB)
	}
}

// goodput is the events a second that were acknowledged, and that both groups read.
func goodput(report *load.Report, from, to time.Duration) float64 {
	var acked, consumed int64
	for _, s := range seconds(report, from, to) {
		acked += s.Acked
		consumed += s.Consumed
	}
	return float64(min(acked, consumed)) / (to - from).Seconds()
}

// backlogEnd returns the first second after from at which consumers have all but the last second's events.
// due gives the events that were due by a second of the run.
func backlogEnd(report *load.Report, from time.Duration, due func(time.Duration) float64) (at time.Duration, ended bool) {
	var consumed int64
	for _, s := range report.Timeline {
		consumed += s.Consumed
		if s.At > from && float64(consumed) >= due(s.At-time.Second) {
			return s.At, true
		}
	}
	return 0, false
}

// maxGrowth bounds the store's load during faults, over that of a calm stretch with the same traffic.
// It leaves room for merges, and for the replay that begins at half time.
const maxGrowth = 1.3

// requireNoStorm fails if any ten seconds of faults put much more load on the store than a calm stretch did.
func (f *fleet) requireNoStorm(calm traffic, from, to time.Duration) {
	f.t.Helper()
	for at := from; at < to; at += sampleEvery {
		rates := f.storeRates(at, at+sampleEvery)
		if rates.requests > maxGrowth*calm.requests || rates.putBytes > maxGrowth*calm.putBytes {
			f.t.Errorf("from %v on the store got %.0f requests and %.1f MB a second, against %.0f and %.1f when calm",
				at, rates.requests, rates.putBytes/1e6, calm.requests, calm.putBytes/1e6)
		}
	}
}

func (f *fleet) storeRates(from, to time.Duration) traffic {
	f.t.Helper()
	rates, err := f.meter.perSecond(from, to)
	harness.Must(f.t, err)
	return rates
}

// recovered returns the second from which all must be on time, or an error if the backlog of a fault does not end.
func (f *fleet) recovered(report *load.Report, faultEnd, duration time.Duration, due func(time.Duration) float64) (time.Duration, error) {
	f.t.Helper()
	const leastProof = 10 * time.Second
	end, ended := backlogEnd(report, faultEnd, due)
	if !ended || end+maxRecovery+leastProof > duration {
		return 0, fmt.Errorf("the backlog had not ended %v after the fault", duration-maxRecovery-leastProof-faultEnd)
	}
	f.t.Logf("the backlog ended %v after the fault", end-faultEnd)
	return end + maxRecovery, nil
}

// The nodes' requests to the store, beyond the first of each call, as shares of those first ones. The
// standard store fails one request in a hundred and delays two, so some hedges and retries are needed.
const (
	maxProbeShare      = 0.03
	maxBackgroundShare = 0.15
)

// background holds the nodes' own counts, since they started, to their shares.
func (f *fleet) background() (requests, bytes error) {
	f.t.Helper()
	pages, err := scrape(f.t.Context(), append(f.info.Role(up.Broker), f.info.Role(up.Compactor)...))
	harness.Must(f.t, err)
	judge := func(metric string) error {
		byReason := map[string]float64{}
		for _, page := range pages {
			for _, why := range []string{"first", "probe", "hedge", "retry"} {
				byReason[why] += page.Sum(metric, "why", why)
			}
		}
		probes := byReason["probe"] / byReason["first"]
		background := probes + (byReason["hedge"]+byReason["retry"])/byReason["first"]
		f.t.Logf("%s: probes are %.1f%% of real work, and with hedges and retries %.1f%%", metric, 100*probes, 100*background)
		if probes > maxProbeShare || background > maxBackgroundShare {
			return fmt.Errorf("%s has too much background: %v", metric, byReason)
		}
		return nil
	}
	return judge("tarn_objstore_requests_total"), judge("tarn_objstore_request_bytes_total")
}
