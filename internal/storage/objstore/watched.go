package objstore

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Patience is long enough for a hedged request, however unlucky.
	Patience = 4 * time.Second

	checkEvery = time.Second
	probeEvery = 700 * time.Millisecond
	// queuedProbeEvery takes the place of probeEvery while the store has a queue. It leaves a second try within Patience.
	queuedProbeEvery = 3 * probeEvery

	// probeObject only ever gets the same zeros. They fill many packets, since
	// a path may lose the large ones alone.
	probeObject = "cluster/probe"
	probeBytes  = 16 << 10
)

// A Watched is a Store that notices when it is no longer answered. A node that
// reaches only the catalog would otherwise keep its share of the work, and do
// none of it. Reads and writes are watched apart, because a node needs both.
// Watching costs nothing while calls succeed, or none is made.
type Watched struct {
	Store
	reads, writes way
	largeWrites   way    // apart, or small ones that get through would answer for them
	folder        string // see WatchFolder
	folderWrites  *way
	called        chan struct{}

	// queuedAt is when the last answer came, if it took longer than probeEvery. Otherwise it is nil.
	queuedAt atomic.Pointer[time.Time]
}

// A way is one kind of call.
type way struct {
	probe   func(context.Context) error
	waiting atomic.Int64
	answers atomic.Uint64
	failed  atomic.Bool // the last call to end did
}

// Watch returns a Watched for s.
func Watch(s Store) *Watched {
	w := &Watched{Store: s, called: make(chan struct{}, 1)}
	w.writes.probe = func(ctx context.Context) error { return s.Put(Foreground(ctx), probeObject, make([]byte, probeBytes)) }
	w.largeWrites.probe = w.writes.probe
	w.reads.probe = func(ctx context.Context) error {
		_, err := s.Get(Foreground(ctx), probeObject, Whole)
		return err
	}
	return w
}

// WatchFolder also watches the writes to one folder apart, since a policy or a store can
// fail those alone. probe makes an object there, which somebody else must remove.
// It is called before w is used.
func (w *Watched) WatchFolder(folder string, probe func() (name string, data []byte)) {
	w.folder = folder
	w.folderWrites = &way{probe: func(ctx context.Context) error {
		name, data := probe()
		return w.Store.Put(Foreground(ctx), name, data)
	}}
}

// withFolder returns ways, and the folder's if one is watched.
func (w *Watched) withFolder(ways ...*way) []*way {
	if w.folderWrites != nil {
		return append(ways, w.folderWrites)
	}
	return ways
}

// Get implements Store.
func (w *Watched) Get(ctx context.Context, name string, r Range) (data []byte, err error) {
	defer func(began time.Time) { w.noteTime(began, err) }(time.Now())
	w.begin(&w.reads)
	defer func() { w.reads.end(err) }()
	return w.Store.Get(ctx, name, r)
}

// Put implements Store.
func (w *Watched) Put(ctx context.Context, name string, data []byte) (err error) {
	defer func(began time.Time) { w.noteTime(began, err) }(time.Now())
	y := &w.writes
	if len(data) >= probeBytes {
		y = &w.largeWrites
	}
	w.begin(y)
	defer func() { y.end(err) }()
	if w.folderWrites != nil && strings.HasPrefix(name, w.folder) {
		w.begin(w.folderWrites)
		defer func() { w.folderWrites.end(err) }()
	}
	return w.Store.Put(ctx, name, data)
}

func (w *Watched) begin(y *way) {
	y.waiting.Add(1)
	select {
	case w.called <- struct{}{}:
	default:
	}
}

// noteTime learns from a call of any way whether the store has a queue.
func (w *Watched) noteTime(began time.Time, err error) {
	switch {
	case !isAnswer(err):
	case time.Since(began) > probeEvery:
		w.queuedAt.Store(new(time.Now()))
	default:
		w.queuedAt.Store(nil)
	}
}

// hasQueue reports whether the store does answer this node, but late.
func (w *Watched) hasQueue() bool {
	at := w.queuedAt.Load()
	return at != nil && time.Since(*at) < Patience
}

func isAnswer(err error) bool { return err == nil || errors.Is(err, ErrNotFound) }

func (y *way) end(err error) {
	y.note(err)
	y.waiting.Add(-1)
}

func (y *way) note(err error) (answered bool) {
	if errors.Is(err, context.Canceled) {
		return false // which says nothing about the store
	}
	answered = isAnswer(err)
	if y.failed.Store(!answered); answered {
		y.answers.Add(1)
	}
	return answered
}

func (y *way) owesAnswer() bool { return y.waiting.Load() > 0 || y.failed.Load() }

// works reports whether a probe, or any other call, is answered in time. Probes
// overlap, because one that was sent during an outage may hang beyond its end.
// While the store has a queue, they are queuedGap apart.
func (w *Watched) works(ctx context.Context, patience, queuedGap time.Duration, y *way) bool {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	before := y.answers.Load()
	var sent time.Time
	for ctx.Err() == nil && y.answers.Load() == before {
		if !w.hasQueue() || time.Since(sent) >= queuedGap {
			sent = time.Now()
			probes.Go(func() {
				began := time.Now()
				err := y.probe(ctx)
				w.noteTime(began, err)
				if y.note(err) {
					cancel()
				}
			})
		}
		_ = sleep(ctx, probeEvery)
	}
	return y.answers.Load() != before
}

// all reports whether every one of the ways works.
func (w *Watched) all(ctx context.Context, patience, queuedGap time.Duration, ways ...*way) bool {
	var broken atomic.Bool
	var probes sync.WaitGroup
	for _, y := range ways {
		probes.Go(func() {
			if !w.works(ctx, patience, queuedGap, y) {
				broken.Store(true)
			}
		})
	}
	probes.Wait()
	return !broken.Load()
}

// Answers reports whether the store answers both a read and a write in time.
func (w *Watched) Answers(ctx context.Context, patience time.Duration) bool {
	// All brokers ask this when one has a doubt. In a queue a later probe does not
	// overtake an earlier one, and only lengthens the wait for everybody.
	return w.all(ctx, patience, queuedProbeEvery, w.withFolder(&w.reads, &w.largeWrites)...)
}

// AwaitSilence returns once reads or writes have gone unanswered for a second,
// and then a probe for patience. While other calls are answered late, it first waits
// for as long as patience falls short of Patience. It fails only if ctx ends. It is for
// one caller at a time.
func (w *Watched) AwaitSilence(ctx context.Context, patience time.Duration) error {
	for ctx.Err() == nil {
		owing := map[*way]uint64{}
		for _, y := range w.withFolder(&w.reads, &w.writes, &w.largeWrites) {
			if y.owesAnswer() {
				owing[y] = y.answers.Load()
			}
		}
		if len(owing) == 0 {
			select {
			case <-w.called:
			case <-ctx.Done():
			}
			continue
		}
		_ = sleep(ctx, checkEvery)
		// The calls are probably in that queue, and probes would only join them.
		for allowed := patience; allowed < Patience && w.hasQueue(); allowed += checkEvery {
			_ = sleep(ctx, checkEvery)
		}
		var silent []*way
		for y, before := range owing {
			if y.answers.Load() == before && y.owesAnswer() {
				silent = append(silent, y)
			}
		}
		// These keep their pace. A compactor may have too few other PUTs for its checkup to find it slow.
		if !w.all(ctx, patience, probeEvery, silent...) {
			break
		}
	}
	return ctx.Err()
}

// While keeps work going until ctx ends, except from when awaitFault returns nil
// until the store answers again.
func (w *Watched) While(ctx context.Context, log *slog.Logger, work func(context.Context), awaitFault func(context.Context) error) {
	for {
		working, stop := context.WithCancel(ctx)
		var wg sync.WaitGroup
		wg.Go(func() { work(working) })
		err := awaitFault(ctx)
		stop()
		if wg.Wait(); err != nil {
			return
		}
		log.Warn("the store does not answer; leaving this node's work to the others until it does")
		for answers := false; !answers; answers = w.Answers(ctx, Patience) {
			if sleep(ctx, checkEvery) != nil {
				return
			}
		}
		log.Info("the store answers again")
	}
}

// sleep waits for d, unless ctx ends first.
func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	t := time.NewTimer(d)
	defer t.Stop()
	select {
	case <-t.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
