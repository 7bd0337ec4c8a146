package kafka

import (
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	defaultPartitionBytes = read.DefaultPartitionBytes
	// maxCatchUpBytes bounds a reply that has a large batch, the other partitions included.
	maxCatchUpBytes = 16 << 20

	// A consumer that is back sooner than nearGap gains nothing from larger replies.
	// One that takes longer than slowGap is busy with its events, and more at once
	// could keep it from polling in time.
	nearGap = 5 * time.Millisecond
	slowGap = 500 * time.Millisecond
)

// catchUp lets a distant consumer take more of its latest partition in each round trip.
//
// A consumer has one Fetch in flight, so at 1 MiB a partition and 60 ms it can never read
// more than 17 MB a second. Kafka's protocol has a way past that limit, which every client
// must accept: the first batch of a reply comes whole, however large it is (KIP-74). Tarn
// makes the batches, so it makes a large one, and puts it first.
//
// The limit of the whole reply, by which clients bound their memory, always holds. So does
// any partition limit but the default, since somebody chose it. And the size is earned: it
// doubles each time that the consumer comes promptly for exactly what follows.
// See journal/late-consumers.md.
type catchUp struct {
	cell    topic.Cell
	next    record.Offset // zero if no partition is behind
	earned  int           // bytes
	others  int           // bytes of the other partitions in the last reply
	replied time.Time
}

// widen raises the limit of the partition that has earned it, and returns its want, or nil.
func (c *catchUp) widen(f *fetchCall) *read.PartitionFetch {
	if c.next == 0 {
		return nil
	}
	gap := time.Since(c.replied)
	i := slices.IndexFunc(f.wants, func(w read.PartitionFetch) bool {
		return w.Err == nil && w.Offset == c.next && w.MaxBytes == defaultPartitionBytes && cellOf(&w) == c.cell
	})
	switch {
	case i < 0, f.wants[i].Topic.EverUsedAppendTime(): // whose batches cannot be joined
		c.earned = defaultPartitionBytes
	case gap > slowGap:
		c.earned = max(c.earned/4, defaultPartitionBytes)
	case gap > nearGap:
		c.earned = min(c.earned*2, maxCatchUpBytes)
	}
	limit := min(c.earned, min(f.limits.MaxBytes, maxCatchUpBytes)-c.others)
	if limit <= defaultPartitionBytes {
		return nil
	}
	f.wants[i].MaxBytes = limit
	return &f.wants[i]
}

// join makes one batch of what a widened want has got.
func (c *catchUp) join(w *read.PartitionFetch) {
	if crowded := w.Join(defaultPartitionBytes); crowded {
		c.earned = read.SizeOf(w.Batches) // more would be read only to be dropped
	}
}

// note remembers the partition that the reply leaves furthest behind.
func (c *catchUp) note(f *fetchCall) {
	var latest *read.PartitionFetch
	var mostBehind record.Offset
	for _, i := range f.shown {
		w := &f.wants[i]
		if behind := w.HighWatermark - w.Next(); len(w.Batches) > 0 && behind > mostBehind {
			latest = w
			mostBehind = behind
		}
	}
	if latest == nil {
		*c = catchUp{}
		return
	}
	c.cell = cellOf(latest)
	c.next = latest.Next()
	c.earned = max(c.earned, defaultPartitionBytes)
	c.others = f.foundBytes() - read.SizeOf(latest.Batches)
	c.replied = time.Now()
}

// showFirst moves w, if it is not nil, to the front of the reply. The partitions
// of its topic follow it, since a reply names a topic once.
func (f *fetchCall) showFirst(w *read.PartitionFetch) {
	if w == nil {
		return
	}
	rank := func(i int) int {
		switch {
		case &f.wants[i] == w:
			return 0
		case f.wants[i].Topic == w.Topic:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(f.shown, func(a, b int) int { return rank(a) - rank(b) })
}
