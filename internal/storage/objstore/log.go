package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// logFolders hold the segments and the offset records, for which clients wait.
// Log buckets take the key ranges of these (see Spread), and nothing else. They are in order.
var logFolders = []string{"log/", "offsets/"}

const (
	// LogBucketCount is how many log buckets a cluster has, if it has any.
	LogBucketCount = 3
	// logQuorum is the fewest that can hold a stored object.
	logQuorum = 2

	// thirdPutLinger is how long the last PUT may go on after the call has returned.
	// It bounds the memory and the connections that a hung bucket can hold.
	thirdPutLinger = 250 * time.Millisecond
)

// A LogBucket is a low-latency bucket, which may be lost with its zone.
type LogBucket struct {
	Name string
	// Store may list in any order, and need take only prefixes that end in a slash.
	Store Store
	// Zone is empty if it is not known. The bucket then counts as a zone of its own.
	Zone string
	// Near says that it is in this node's zone.
	Near bool
}

// A logBucket is what this node knows of a LogBucket.
type logBucket struct {
	LogBucket
	bit  uint8 // stands for it in a set
	zone uint8 // the set of those in its zone
	standing
}

// A LogStore is a Store that keeps segments and notes in three log buckets, and all else in the main one.
// The log buckets of any one zone may hang, fail or be emptied. See journal/log-buckets.md.
//
//   - An object is stored once log buckets in two zones have it, or the main one (log_zones.go).
//   - One copy proves that it exists.
//   - It is absent only if the main bucket lacks it, and so do all log buckets, or intact ones that leave out only one zone (log_owner.go).
//   - Where a writer and a restore have each got a name in some buckets, the main one has the outcome (log_fence.go).
//
// So a PUT that failed may show up later, as in any bucket. But it may also vanish again, so
// whoever builds on an object that no writer has confirmed must read it as Lasting.
type LogStore struct {
	Store // the main bucket

	mainName  string
	buckets   []*logBucket
	medianGet atomic.Int64
	reads     readHistory
	// hasDeed is set once a log bucket has named one. Level 6 took two copies in one zone for stored, and PutDeed mends those.
	hasDeed atomic.Bool
}

// NewLogStore joins log buckets to the main one, which has the given name.
func NewLogStore(main Store, mainName string, buckets [LogBucketCount]LogBucket) *LogStore {
	l := &LogStore{Store: main, mainName: mainName}
	l.medianGet.Store(int64(firstMedianGet))
	l.reads.seed = maphash.MakeSeed()
	for i, b := range buckets {
		l.buckets = append(l.buckets, &logBucket{LogBucket: b, bit: 1 << i, zone: zoneMates(buckets, i)})
	}
	return l
}

// Log implements Store.
func (l *LogStore) Log() *LogStore { return l }

// Log implements Store.
func (s *S3) Log() *LogStore { return nil }

// Log implements Store.
func (m *Memory) Log() *LogStore { return nil }

// Log implements Store.
func (f *Faulty) Log() *LogStore { return f.inner.Log() }

// Names returns those of the log buckets, in order. A nil LogStore has none.
func (l *LogStore) Names() (names []string) {
	if l == nil {
		return nil
	}
	for _, b := range l.buckets {
		names = append(names, b.Name)
	}
	slices.Sort(names)
	return names
}

// isInLog reports whether a name, or all names with a prefix, are the log buckets'. It is false
// for the objects that a restore or an earlier release has put straight into one of logFolders.
func isInLog(name string) bool {
	for _, folder := range logFolders {
		if rest, found := strings.CutPrefix(name, folder); found {
			return len(rest) >= 2 && strings.ContainsAny(rest[:1], "0123456789abcdef") && rest[1] == '/'
		}
	}
	return false
}

// forOneBucket strips a context of what is meant for a store that is alone. The
// other buckets do the job of an eager hedge, and copies count only under the same name.
func forOneBucket(ctx context.Context) context.Context {
	if IsUrgent(ctx) {
		ctx = Foreground(ctx)
	}
	return context.WithValue(context.WithValue(ctx, nameChoiceKey{}, nil), othersKey{}, nil)
}

// Put implements Store. It writes to all three log buckets at once, so it takes as long as the middle one.
func (l *LogStore) Put(ctx context.Context, name string, data []byte) error {
	if !isInLog(name) {
		return l.Store.Put(ctx, name, data)
	}
	put := l.putInLog
	if IsCreate(ctx) && len(data) <= MaxFenceBytes {
		put = l.putFence
	}
	err := ctx.Err()
	if err == nil {
		err = put(forOneBucket(ctx), name, data)
	}
	if err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	return nil
}

func (l *LogStore) putInLog(ctx context.Context, name string, data []byte) error {
	sending, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, stop)()
	p := newPoll(l, func(b *logBucket) ([]byte, error) { return nil, b.Store.Put(sending, name, data) })
	if err := p.awaitStored(len(data), func() error { return l.Store.Put(sending, name, data) }); err != nil {
		stop()
		return cmp.Or(ctx.Err(), err)
	}
	time.AfterFunc(thirdPutLinger, func() {
		p.strikeSilent()
		stop()
	})
	return nil
}

// Delete implements Store. A log bucket that misses it lists the objects again once it is back.
func (l *LogStore) Delete(ctx context.Context, names ...string) error {
	inLog := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isInLog(name) })
	if len(inLog) == 0 {
		return l.Store.Delete(ctx, names...)
	}
	deleting, stop := context.WithCancel(ctx)
	defer stop()
	p := newPoll(l, func(b *logBucket) ([]byte, error) { return nil, b.Store.Delete(deleting, inLog...) })
	err := p.awaitVerdict(deleting, never)
	var inMain []string
	if err == nil {
		inMain, err = l.findInMain(ctx, inLog)
	}
	if err != nil {
		return fmt.Errorf("delete %s and %d more: %w", inLog[0], len(inLog)-1, err)
	}
	return l.Store.Delete(ctx, append(slices.DeleteFunc(slices.Clone(names), isInLog), inMain...)...)
}

// findInMain returns those of some names of the log that the main bucket has, which are few. To delete the others
// there would leave a marker for each in a bucket with versioning. One that a stale listing hides waits for the next sweep.
func (l *LogStore) findInMain(ctx context.Context, names []string) (found []string, _ error) {
	sorted := slices.Sorted(slices.Values(names))
	first, last := sorted[0], sorted[len(sorted)-1]
	prefix := first
	for !strings.HasPrefix(last, prefix) {
		prefix = prefix[:len(prefix)-1]
	}
	for o, err := range ListAfter(ctx, l.Store, prefix, first[:len(first)-1]) {
		if err != nil {
			return nil, err
		}
		if o.Name > last {
			break
		}
		if _, isNamed := slices.BinarySearch(sorted, o.Name); isNamed {
			found = append(found, o.Name)
		}
	}
	return found, nil
}

// ProveDates implements Store. Each log bucket dates its own PUTs, and so needs its own proof.
// Without that, every PUT would be followed by a look at the main bucket.
func (l *LogStore) ProveDates(ctx context.Context) {
	var trials sync.WaitGroup
	for _, b := range l.buckets {
		trials.Go(func() { b.Store.ProveDates(ctx) })
	}
	l.Store.ProveDates(ctx)
	trials.Wait()
}

// checkCreate is CheckCreate for the log buckets that answer. A nil LogStore passes.
func (l *LogStore) checkCreate(ctx context.Context) error {
	if l == nil {
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p := newPoll(l, func(b *logBucket) ([]byte, error) {
		trials, err := tryCreate(ctx, b.Store)
		_ = b.Store.Delete(ctx, trials...) // nothing collects them there, but they are small
		return nil, err
	})
	err := p.awaitQuorum(never)
	p.awaitThird(never)
	if failure := errors.Join(p.failures...); errors.Is(failure, ErrUnconditional) {
		return failure
	}
	return err
}
