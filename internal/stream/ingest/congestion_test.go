package ingest

import (
	"testing"
	"time"
)

func TestFlushesAreSpacedOnlyWhileTransactionsQueue(t *testing.T) {
	const ms = time.Millisecond
	var c congestion
	c.flushed(3, 200)
	now := time.Now()
	commitFor := func(span, took time.Duration) {
		for end := now.Add(span); now.Before(end); {
			now = now.Add(max(took, 100*ms))
			c.committed(now, took)
		}
	}
	expect := func(when string, least, most time.Duration) {
		t.Helper()
		if gap := c.gap(); gap < least || gap > most {
			t.Errorf("%s, flushes are %v apart; want %v to %v", when, gap, least, most)
		}
	}

	commitFor(time.Minute, 80*ms)
	expect("with a catalog that is far away", 0, ms)
	commitFor(ms, 3*time.Second)
	commitFor(ms, 80*ms)
	expect("after a change of leader", 0, ms)
	commitFor(10*time.Second, 90*ms)
	expect("with 10 ms in queues", 225*ms, 250*ms)
	commitFor(10*time.Second, 180*ms)
	expect("with 100 ms in queues", 750*ms, 800*ms)
	c.flushed(5, 2)
	expect("with as much in a small cluster, whose flushes are not the cause", 90*ms, 100*ms)
	c.flushed(3, 200)
	commitFor(10*time.Second, 2*time.Second)
	expect("in an overload", maxCongestedGap, maxCongestedGap)
	commitFor(20*time.Second, 80*ms)
	expect("soon after it", 0, 50*ms)
	commitFor(2*floorMemory+time.Minute, 300*ms)
	expect("long after the catalog has become slower for good", 0, ms)
}
