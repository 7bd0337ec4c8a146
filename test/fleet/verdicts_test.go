//go:build linux

package fleet

import (
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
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

// requireOnTime holds the events that were sent in a stretch of the run to the promised times.
func (f *fleet) requireOnTime(report *load.Report, from, to time.Duration) {
	f.t.Helper()
	stretch := seconds(report, from, to)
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
	if len(stretch) == 0 || latePercent > maxLatePercent || lag > maxTableLag {
		f.t.Errorf("from %v to %v the promised times were not kept", from, to)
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

// requireRecovery fails unless the backlog of a fault ends, and all is on time soon after that.
func (f *fleet) requireRecovery(report *load.Report, faultEnd, duration time.Duration, due func(time.Duration) float64) {
	f.t.Helper()
	const leastProof = 10 * time.Second
	end, ended := backlogEnd(report, faultEnd, due)
	if !ended || end+maxRecovery+leastProof > duration {
		f.t.Errorf("the backlog had not ended %v after the fault", duration-maxRecovery-leastProof-faultEnd)
		return
	}
	f.t.Logf("the backlog ended %v after the fault", end-faultEnd)
	f.requireOnTime(report, end+maxRecovery, duration)
}

// The nodes' requests to the store, beyond the first of each call, as shares of those first ones. The
// standard store fails one request in a hundred and delays two, so some hedges and retries are needed.
const (
	maxProbeShare      = 0.03
	maxBackgroundShare = 0.15
)

// requireLittleBackground holds the nodes' own counts, since they started, to their shares.
func (f *fleet) requireLittleBackground() {
	f.t.Helper()
	pages, err := scrape(f.t.Context(), append(f.info.Role(up.Broker), f.info.Role(up.Compactor)...))
	harness.Must(f.t, err)
	for _, metric := range []string{"tarn_objstore_requests_total", "tarn_objstore_request_bytes_total"} {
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
			f.t.Errorf("%s has too much background: %v", metric, byReason)
		}
	}
}
