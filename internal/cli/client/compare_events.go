package client

// The one rule for partitions and groups: what a reader would get on the old cluster, it gets on Tarn, in that order.
//
// Only the events themselves can show that. A count cannot: MirrorMaker's repeats, the events of an earlier topic
// of the same name, and the offsets that compaction has emptied each make up for as many missing events.

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"
)

// compareEvents reads every partition whole, on both sides.
func (c *comparison) compareEvents(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(comparedAtOnce)
	for _, p := range c.old.places() {
		all.Go(func() error { return c.compareOldest(ctx, p, c.old.end(p)) })
		if c.old.hasPolicy(p.topic, "compact") {
			all.Go(func() error { return c.compareKeys(ctx, p) })
		}
	}
	return all.Wait()
}

// compareKeys finds deleted keys that would come back. Kafka may remove a tombstone while MirrorMaker is stopped.
func (c *comparison) compareKeys(ctx context.Context, p place) error {
	seed := maphash.MakeSeed()
	old, oldErr := c.old.liveKeys(ctx, p, seed)
	extra, err := c.tarn.liveKeys(ctx, p, seed)
	expiredMs, expiryErr := c.old.expiredUpToMs(ctx, p)
	if err := errors.Join(oldErr, err, expiryErr); err != nil {
		return err
	}
	for key := range old {
		delete(extra, key)
	}
	maps.DeleteFunc(extra, func(_ uint64, timestampMs int64) bool { return timestampMs <= expiredMs })
	if len(extra) > 0 {
		c.differ("%v has %d keys on Tarn that the old cluster has deleted; copy it again", p, len(extra))
	}
	return nil
}

// expiredUpToMs returns the timestamp up to which retention explains that an event is gone.
func (s *side) expiredUpToMs(ctx context.Context, p place) (int64, error) {
	var upToMs int64 = math.MinInt64
	if !s.hasPolicy(p.topic, "delete") || s.start(p) == 0 {
		return upToMs, nil
	}
	if retentionMs := s.number(p.topic, "retention.ms"); retentionMs >= 0 {
		upToMs = time.Now().UnixMilli() - retentionMs
	}
	if s.number(p.topic, "retention.bytes") < 0 {
		return upToMs, nil
	}
	oldest, err := s.first(ctx, p, 0)
	if oldest == nil {
		return math.MaxInt64, err
	}
	return max(upToMs, oldest.Timestamp.UnixMilli()), nil
}

// liveKeys returns the hashes of the keys whose last event is no tombstone, each with that event's timestamp in milliseconds.
func (s *side) liveKeys(ctx context.Context, p place, seed maphash.Seed) (map[uint64]int64, error) {
	live := map[uint64]int64{}
	err := s.scan(ctx, p, 0, func(event *kgo.Record) {
		switch key := maphash.Bytes(seed, event.Key); {
		case event.Key == nil:
		case event.Value == nil:
			delete(live, key)
		default:
			live[key] = event.Timestamp.UnixMilli()
		}
	})
	return live, err
}

// compareOldest looks on Tarn for the events of so many offsets, from the oldest that has not expired.
func (c *comparison) compareOldest(ctx context.Context, p place, offsets int64) error {
	var missing *kgo.Record
	for {
		// Events expire while they are compared, so one is missing only if it is still due afterwards.
		oldest, err := c.old.oldestUnexpired(ctx, p)
		switch {
		case oldest == nil:
			return err
		case missing != nil && missing.Offset == oldest.Offset:
			c.differ("%v lacks its oldest events on Tarn: they were removed there, or the old topic was made anew; copy it again", p)
			return nil
		case missing != nil && missing.Offset > oldest.Offset:
			c.differ("%v lacks events on Tarn, first that of the old offset %d; copy it again", p, missing.Offset)
			return nil
		}
		originals := c.old.read(p, oldest.Offset)
		originals.end = min(originals.end, oldest.Offset+offsets)
		missing, _, err = c.firstMissing(ctx, originals, c.tarn.read(p, 0))
		if missing == nil {
			return err
		}
	}
}

// firstMissing returns the first of the originals that is not among the copies in its turn, or else nil and their count.
func (c *comparison) firstMissing(ctx context.Context, originals, copies cursor) (missing *kgo.Record, count int64, err error) {
	mustStay, err := c.old.safeFromCompaction(ctx, originals.place, originals.from)
	if err != nil {
		return nil, 0, err
	}
	for {
		original, err := originals.next(ctx)
		if original == nil {
			return nil, count, err
		}
		count++
		for wanted := mustStay(original); wanted; {
			copied, err := copies.next(ctx)
			if err != nil {
				return nil, 0, err
			}
			if copied == nil {
				return original, 0, nil
			}
			wanted = !isCopy(copied, original)
		}
	}
}

func isCopy(copied, original *kgo.Record) bool {
	const logAppendTime = 1
	// MirrorMaker stamps an event that has no timestamp, and Tarn stamps all if its topic says so.
	restamped := original.Timestamp.UnixMilli() < 0 || copied.Attrs.TimestampType() == logAppendTime
	sameHeader := func(a, b kgo.RecordHeader) bool { return a.Key == b.Key && bytes.Equal(a.Value, b.Value) }
	return (restamped || copied.Timestamp.Equal(original.Timestamp)) &&
		bytes.Equal(copied.Key, original.Key) &&
		bytes.Equal(copied.Value, original.Value) && (copied.Value == nil) == (original.Value == nil) &&
		slices.EqualFunc(copied.Headers, original.Headers, sameHeader)
}

// safeFromCompaction tells which events from an offset on the topic's settings keep. The others may be on either
// side or on neither, since each cluster compacts when it likes.
func (s *side) safeFromCompaction(ctx context.Context, p place, from int64) (func(*kgo.Record) bool, error) {
	if !s.hasPolicy(p.topic, "compact") {
		return func(*kgo.Record) bool { return true }, nil
	}
	// Hashes take less memory than keys. If two collide, one event goes unchecked in this run.
	seed := maphash.MakeSeed()
	lastOfKey := map[uint64]int64{}
	err := s.scan(ctx, p, from, func(event *kgo.Record) {
		if event.Key != nil {
			lastOfKey[maphash.Bytes(seed, event.Key)] = event.Offset
		}
	})
	lagMs := s.number(p.topic, "min.compaction.lag.ms")
	tombstoneMs := s.number(p.topic, "delete.retention.ms")
	return func(event *kgo.Record) bool {
		ageMs := max(0, time.Since(event.Timestamp).Milliseconds())
		if event.Key == nil || ageMs < lagMs {
			return true
		}
		isLast := lastOfKey[maphash.Bytes(seed, event.Key)] == event.Offset
		return isLast && (event.Value != nil || ageMs < tombstoneMs)
	}, err
}
