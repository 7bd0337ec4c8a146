package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A read turns to the other buckets after lateMedians times the usual time of one.
	lateMedians = 2
	// firstMedianGet is the usual time until one has been seen, and each read then moves that by one part in medianSteps.
	firstMedianGet = 10 * time.Millisecond
	leastMedianGet = time.Millisecond
	medianSteps    = 32
	logGetPerMiB   = 10 * time.Millisecond
)

type lastingKey struct{}

// Lasting has a GET succeed only once its object will outlast the loss of any zone. One
// whose copies are all in one is first copied to the main bucket. Without log buckets it changes nothing.
func Lasting(ctx context.Context) context.Context { return context.WithValue(ctx, lastingKey{}, true) }

// Get implements Store. It asks one log bucket, and the others if that is late or lacks the object.
func (l *LogStore) Get(ctx context.Context, name string, r Range) ([]byte, error) {
	if !isInLog(name) {
		return l.Store.Get(ctx, name, r)
	}
	wanted := 1
	if ctx.Value(lastingKey{}) != nil {
		wanted = logQuorum
	}
	asking, stop := context.WithCancel(forOneBucket(ctx))
	defer stop()
	p := newPoll(l, func(b *logBucket) ([]byte, error) { return b.Store.Get(asking, name, r) })
	enough := func() bool {
		copies := setOf(p.copies(r))
		return wanted == 1 && copies != 0 || l.isStoredIn(copies)
	}
	order := l.readOrder(l.reads.source(name, r))
	hedgeDelay := lateMedians*time.Duration(l.medianGet.Load()) + perMiB(logGetPerMiB, r.Length)
	p.askFirst(order[:wanted], hedgeDelay)
	doubt := p.awaitVerdict(asking, enough)

	copies := p.copies(r)
	if len(copies) == 0 {
		return l.getElsewhere(ctx, name, r, p, doubt)
	}
	chosen := copies[0]
	if i := slices.IndexFunc(copies, func(c logReply) bool { return c.from == order[0] }); i >= 0 {
		chosen = copies[i]
	}
	l.reads.note(name, r, chosen.from)
	if enough() {
		p.strikeIfSilent(order[0])
		l.observeGet(time.Since(p.began))
		return chosen.data, nil
	}

	err := l.preserve(asking, chosen.from, name)
	if errors.Is(err, ErrExists) {
		return l.Store.Get(ctx, name, r)
	} else if err != nil {
		return nil, fmt.Errorf("get %s: keeping its only copy: %w", name, err)
	}
	return chosen.data, nil
}

// copies returns the replies that have what a read asks for. One that may be a whole fence is not among them.
func (p *poll) copies(r Range) (found []logReply) {
	for _, reply := range p.answers {
		mayBeFence := len(reply.data) <= MaxFenceBytes && (r == Whole || int64(len(reply.data)) != r.Length)
		if reply.err == nil && !mayBeFence {
			found = append(found, reply)
		}
	}
	return found
}

// getElsewhere ends a read for which no log bucket has a copy. doubt is why one of them still might.
func (l *LogStore) getElsewhere(ctx context.Context, name string, r Range, p *poll, doubt error) ([]byte, error) {
	// The main bucket comes last, since Repair copies to it before a log bucket counts as intact.
	data, err := l.Store.Get(ctx, name, r)
	switch {
	case err == nil:
		return data, nil
	case doubt != nil:
		return nil, fmt.Errorf("get %s: %w", name, doubt)
	case !errors.Is(err, ErrNotFound):
		return nil, err
	case p.first(nil) != nil:
		return p.first(nil).data, nil // it is that small
	case p.first(ErrRange) != nil:
		return nil, fmt.Errorf("get %s %v: %w", name, r, ErrRange)
	}
	return nil, err
}

// readOrder returns the buckets with that of this node's zone first, and any that is avoided last. If the
// bucket with some bit has just answered the same read, it begins with the one after that.
func (l *LogStore) readOrder(last uint8) []*logBucket {
	start := slices.IndexFunc(l.buckets, func(b *logBucket) bool { return b.Near })
	if last != 0 {
		start = bits.Len8(last) % len(l.buckets)
	} else if start < 0 {
		start = rand.N(len(l.buckets))
	}
	var preferred, avoided []*logBucket
	for _, b := range slices.Concat(l.buckets[start:], l.buckets[:start]) {
		// Only the first is sure to be asked, so only that can have its trial.
		if b.avoided() && (len(preferred) > 0 || !b.takeTrial()) {
			avoided = append(avoided, b)
		} else {
			preferred = append(preferred, b)
		}
	}
	return append(preferred, avoided...)
}

// observeGet moves the estimate of the median. Of two steps at once one may be lost, which does no harm.
func (l *LogStore) observeGet(took time.Duration) {
	median := time.Duration(l.medianGet.Load())
	step := median / medianSteps
	if took < median {
		step = -step
	}
	l.medianGet.Store(int64(max(median+step, leastMedianGet)))
}
