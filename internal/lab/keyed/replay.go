package keyed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/lab/verify"
)

// A cursor holds one replay of a partition against its history.
type cursor struct {
	*Run
	*history
	target int64 // the replay is whole once it has got this far

	number uint32 // of the last update that it got
	offset int64  // the one after that update's
	// gotAt has when it got the value that each key has now, or zero if the key has none.
	gotAt []time.Duration
	tally
}

// A tally counts the events that a replay got.
type tally struct{ events, superseded, tombstones int64 }

// take judges the next record of a replay, and the updates that it has passed over.
func (c *cursor) take(record *kgo.Record, now time.Duration) {
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	number, ordered := numberOf(record), record.Offset >= c.offset
	c.offset = record.Offset + 1
	repeated := number <= c.number
	if number == 0 || int(number) >= len(c.updates) || !ordered || repeated && !c.mayRepeat() {
		c.violate(verify.Ordered, number, "comes after update %d, at offset %d", c.number, record.Offset)
		return
	}
	for missing := c.number + 1; missing < number; missing++ {
		c.judgeMissing(missing, now)
	}
	c.number = max(c.number, number)

	u := c.updates[number]
	if sent := recordOf(c.partition, number, u.key, u.tombstone); !sameContent(record, sent) {
		c.violate(verify.SameBytes, number, "was read as %q: %q", record.Key, record.Value)
	}
	if !c.place(number, record.Offset) && !c.mayRepeat() {
		c.violate(verify.OneValue, number, "has offset %d, and was read at %d", u.offset, record.Offset)
	}
	c.gotAt[u.key] = max(now, 1)
	c.events++
	if u.next > 0 || repeated {
		c.superseded++
	}
	if u.tombstone {
		c.gotAt[u.key] = 0
		if c.offset < c.target { // a partition's last event stays
			c.tombstones++
		}
	}
}

func sameContent(a, b *kgo.Record) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && (a.Value == nil) == (b.Value == nil)
}

// judgeMissing decides whether an update may be gone.
func (c *cursor) judgeMissing(number uint32, now time.Duration) {
	u := c.updates[number]
	age := now - time.Duration(u.sentMs)*time.Millisecond
	switch got := c.gotAt[u.key]; {
	case age < c.MinLag:
		c.violate(CompactionLag, number, "is gone after %v", age)
	case u.next > 0:
	case !u.tombstone:
		c.violate(LastValue, number, "is the last of key %d, and is gone", u.key)
	case age < c.TombstoneRetention:
		c.violate(Tombstone, number, "is a tombstone, and is gone after %v", age)
	case got > 0 && now-got < c.TombstoneRetention:
		c.violate(Tombstone, number, "deletes key %d, and is gone %v after a consumer got a value of that", u.key, now-got)
	}
}

func (c *cursor) violate(promise verify.Promise, number uint32, format string, args ...any) {
	c.Violate(promise, "%s/%d: update %d %s", c.Topic, c.partition, number, fmt.Sprintf(format, args...))
}

// replay reads the topic from its start, as far as it had been acknowledged.
func (r *Run) replay(ctx context.Context) (sum tally, _ error) {
	cursors, starts := map[int32]*cursor{}, map[int32]kgo.Offset{}
	for _, h := range r.histories {
		h.mu.Lock()
		if h.end > 0 {
			cursors[h.partition] = &cursor{Run: r, history: h, target: h.end, gotAt: make([]time.Duration, len(h.last))}
			starts[h.partition] = kgo.NewOffset().At(0)
		}
		h.mu.Unlock()
	}
	client, err := r.newClient(kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{r.Topic: starts}), kgo.DisableFetchSessions())
	if err != nil {
		return sum, err
	}
	defer client.Close()
	var trouble error
	for progress := time.Now(); len(cursors) > 0; {
		if ctx.Err() != nil || time.Since(progress) >= r.StallTimeout {
			return sum, errors.Join(fmt.Errorf("a replay of %s is stuck in %d partitions", r.Topic, len(cursors)), trouble)
		}
		bounded, cancel := context.WithDeadline(ctx, progress.Add(r.StallTimeout))
		fetches := client.PollFetches(bounded)
		cancel()
		trouble = fetches.Err()
		now := time.Now()
		for record := range fetches.RecordsAll() {
			c := cursors[record.Partition]
			if c == nil {
				continue
			}
			progress = now
			c.take(record, now.Sub(r.began))
			if c.offset >= c.target {
				sum = tally{sum.events + c.events, sum.superseded + c.superseded, sum.tombstones + c.tombstones}
				delete(cursors, c.partition)
			}
		}
	}
	r.report.Replays++
	return sum, nil
}
