package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// LogFolder holds the segments. Log buckets take the folders within it, and nothing else.
const LogFolder = "log/"

const (
	// LogBucketCount is how many log buckets a cluster has, if it has any. An object is stored once logQuorum have it.
	LogBucketCount = 3
	logQuorum      = 2

	// thirdPutLinger is how long the last PUT may go on after the call has returned.
	// It bounds the memory and the connections that a hung bucket can hold.
	thirdPutLinger = 250 * time.Millisecond

	// A read turns to the other buckets after lateMedians times the usual time of one.
	lateMedians = 2
	// firstMedianGet is the usual time until one has been seen, and each read then moves that by one part in medianSteps.
	firstMedianGet = 10 * time.Millisecond
	leastMedianGet = time.Millisecond
	medianSteps    = 32
	logGetPerMiB   = 10 * time.Millisecond
)

// A LogBucket is a low-latency bucket, which may be lost with its zone.
type LogBucket struct {
	Name string
	// Store may list in any order, and need take only prefixes that end in a slash.
	Store Store
	// Near says that it is in this node's zone.
	Near bool
}

// A logBucket is what this node knows of a LogBucket.
type logBucket struct {
	LogBucket
	bit uint8 // stands for it in a set
	standing
}

// A LogStore is a Store that keeps LogFolder in three log buckets, and all else in the main one.
// Any one log bucket may hang, fail or be emptied. See journal/log-buckets.md.
//
//   - An object is stored once two log buckets have it, or the main one.
//   - One copy proves that it exists.
//   - It is absent only if the main bucket lacks it, and so do all log buckets, or two that are intact (log_owner.go).
//
// So a PUT that failed may show up later, as in any bucket. But it may also vanish
// again, so whoever builds on an object that it has only listed must Preserve it.
type LogStore struct {
	Store // the main bucket

	mainName  string
	buckets   []*logBucket
	medianGet atomic.Int64
	reads     readHistory
}

// NewLogStore joins log buckets to the main one, which has the given name.
func NewLogStore(main Store, mainName string, buckets [LogBucketCount]LogBucket) *LogStore {
	l := &LogStore{Store: main, mainName: mainName}
	l.medianGet.Store(int64(firstMedianGet))
	l.reads.seed = maphash.MakeSeed()
	for i, b := range buckets {
		l.buckets = append(l.buckets, &logBucket{LogBucket: b, bit: 1 << i})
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

// Takes reports whether an object is written to the log buckets. A nil LogStore takes none.
func (l *LogStore) Takes(name string) bool { return l != nil && isInLog(name) }

// isInLog takes a name or a prefix. It is false for the segments that a restore or an earlier
// release has put straight into LogFolder. Their names begin with a letter that no folder's does.
func isInLog(name string) bool {
	return strings.HasPrefix(name, LogFolder) && !strings.HasPrefix(name, LogFolder+"g")
}

// Put implements Store. It writes to all three log buckets at once, so the third does a twin's job.
func (l *LogStore) Put(ctx context.Context, name string, data []byte) error {
	if !isInLog(name) || ctx.Value(preserveKey{}) != nil {
		return l.Store.Put(ctx, name, data)
	}
	return l.putInLog(ctx, name, data)
}

// ProbeWrite is the function of that name, for the log buckets. No listing shows those few objects.
func (l *LogStore) ProbeWrite(ctx context.Context) error {
	return l.putInLog(asProbe(ctx), probeName(), probeBody[:])
}

func (l *LogStore) putInLog(ctx context.Context, name string, data []byte) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	// Copies count only under the same name, so PutAny gets no choice.
	sending := context.WithValue(context.WithoutCancel(ctx), nameChoiceKey{}, nil)
	if IsUrgent(ctx) {
		sending = Foreground(sending)
	}
	sending, stop := context.WithCancel(sending)
	defer context.AfterFunc(ctx, stop)()
	p := newPoll(l, func(b *logBucket) ([]byte, error) { return nil, b.Store.Put(sending, name, data) })
	if err := p.awaitQuorum(); err != nil {
		stop()
		return fmt.Errorf("put %s: %w", name, cmp.Or(ctx.Err(), err))
	}
	time.AfterFunc(thirdPutLinger, func() {
		p.strikeSilent()
		stop()
	})
	return nil
}

type preserveKey struct{}

// Preserve copies an object that is Thin to the main bucket, so that it outlasts any log bucket.
func Preserve(ctx context.Context, s Store, o Object) error {
	if !o.Thin {
		return nil
	}
	data, err := s.Get(ctx, o.Name, Whole)
	if err != nil {
		return err
	}
	return s.Put(context.WithValue(ctx, preserveKey{}, true), o.Name, data)
}

// Get implements Store. It asks one log bucket, and the others if that is late or lacks the object.
func (l *LogStore) Get(ctx context.Context, name string, r Range) ([]byte, error) {
	if !isInLog(name) {
		return l.Store.Get(ctx, name, r)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p := newPoll(l, func(b *logBucket) ([]byte, error) { return b.Store.Get(ctx, name, r) })
	patience := lateMedians*time.Duration(l.medianGet.Load()) + perMiB(logGetPerMiB, r.Length)
	first := l.firstChoice(l.reads.source(name, r))
	p.askFirst(first, patience)
	if err := p.awaitVerdict(ctx); err != nil {
		// The main bucket's copy would do, though its denial would prove nothing.
		if data, mainErr := l.Store.Get(ctx, name, r); mainErr == nil {
			return data, nil
		}
		return nil, fmt.Errorf("get %s: %w", name, err)
	}
	if p.data != nil {
		p.strikeIfSilent(first)
		l.reads.note(name, r, p.answered[len(p.answered)-1])
		l.observeGet(time.Since(p.began))
		return p.data, nil
	}

	// This comes last, since Mend copies to it before a log bucket counts as intact.
	data, err := l.Store.Get(ctx, name, r)
	if errors.Is(err, ErrNotFound) && p.tooShort {
		return nil, fmt.Errorf("get %s %v: %w", name, r, ErrRange)
	}
	return data, err
}

// firstChoice returns the bucket in this node's zone, or else any, but none that is avoided.
// If the bucket with some bit has just answered the same read, it returns the one after that.
func (l *LogStore) firstChoice(last uint8) *logBucket {
	for i := 0; last != 0 && i < len(l.buckets); i++ {
		if next := l.buckets[(bits.Len8(last)+i)%len(l.buckets)]; !next.avoided() {
			return next
		}
	}
	start := rand.N(len(l.buckets))
	choice := l.buckets[start]
	for i := range l.buckets {
		b := l.buckets[(start+i)%len(l.buckets)]
		switch avoided := b.avoided(); {
		case avoided && b.takeTrial(), !avoided && b.Near:
			return b
		case !avoided:
			choice = b
		}
	}
	return choice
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

// Delete implements Store. A log bucket that misses it lists the objects again once it is back.
func (l *LogStore) Delete(ctx context.Context, names ...string) error {
	inLog := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isInLog(name) })
	if len(inLog) > 0 {
		deleting, stop := context.WithCancel(ctx)
		defer stop()
		p := newPoll(l, func(b *logBucket) ([]byte, error) { return nil, b.Store.Delete(deleting, inLog...) })
		if err := p.awaitVerdict(ctx); err != nil {
			return fmt.Errorf("delete %s and %d more: %w", inLog[0], len(inLog)-1, err)
		}
	}
	return l.Store.Delete(ctx, names...)
}
