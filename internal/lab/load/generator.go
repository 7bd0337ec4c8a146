package load

import (
	"context"
	"fmt"
	"time"
)

const (
	// wakeEvery is the schedule by which a process times itself.
	wakeEvery = 10 * time.Millisecond
	// maxOwnLateness is how late a process may wake, at p99, and still count as on time.
	maxOwnLateness = 100 * time.Millisecond
)

// Generator is what one process of a run saw, beside how late it ran itself. Latency counts from
// when an event was due, so a starved process makes a healthy cluster look slow. Its late events
// also reach the other processes' consumers, whereas its acknowledgements are its own.
type Generator struct {
	OwnLatenessP99Ms int64 `json:"own_lateness_p99_ms"`
	AckP99Ms         int64 `json:"send_to_ack_p99_ms"`
	ConsumeP99Ms     int64 `json:"send_to_consume_p99_ms"`
	Refused          int64 `json:"refused"`
}

// timeOwnLateness records how late the process wakes. It skips no turn, so a stall counts by its length.
func (r *run) timeOwnLateness(ctx context.Context) {
	lateness := r.ownLateness.shard()
	for due := r.started; sleep(ctx, time.Until(due)); due = due.Add(wakeEvery) {
		lateness.add(time.Since(due).Milliseconds(), 1)
	}
}

// describeGenerators gives the worst latencies of the processes that ran on time, and of the others.
func describeGenerators(all []Generator) string {
	var onTime, late worstOf
	for _, g := range all {
		if g.OwnLatenessP99Ms <= maxOwnLateness.Milliseconds() {
			onTime.add(g)
		} else {
			late.add(g)
		}
	}
	return fmt.Sprintf("on time: %v; late themselves: %v", onTime, late)
}

type worstOf struct {
	count            int
	ackMs, consumeMs int64
}

func (w *worstOf) add(g Generator) {
	w.count++
	w.ackMs = max(w.ackMs, g.AckP99Ms)
	w.consumeMs = max(w.consumeMs, g.ConsumeP99Ms)
}

func (w worstOf) String() string {
	if w.count == 0 {
		return "none"
	}
	return fmt.Sprintf("%d, with a p99 of at most %d ms to ack and %d ms to consume", w.count, w.ackMs, w.consumeMs)
}
