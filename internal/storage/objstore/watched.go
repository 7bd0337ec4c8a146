package objstore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// SilenceTimeout is long enough for a hedged request, however unlucky.
	SilenceTimeout = 4 * time.Second

	checkEvery = time.Second
	probeEvery = 700 * time.Millisecond
	// queuedProbeEvery takes the place of probeEvery while the store has a queue. It leaves a second try within SilenceTimeout.
	queuedProbeEvery = 3 * probeEvery

	// A store that answers late is given slowAnswers times the slowest of its last
	// rememberedAnswers before it counts as silent, up to MaxSilenceTimeout.
	slowAnswers       = 1.5
	rememberedAnswers = 8
	answerMemory      = time.Minute
	// MaxSilenceTimeout is the longest that a node waits for a store which is late.
	MaxSilenceTimeout = 12 * time.Second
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
	answers       answerTimes
	stragglers    stragglers
}

// answerTimes are how long the latest answers took, of any way.
type answerTimes struct {
	mu    sync.Mutex
	took  [rememberedAnswers]time.Duration
	count int
	last  time.Time
}

func (a *answerTimes) note(began time.Time, err error) {
	if !isAnswer(err) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last = time.Now()
	a.count++
	a.took[a.count%rememberedAnswers] = a.last.Sub(began)
}

// showQueue reports whether the store does answer this node, but late.
func (a *answerTimes) showQueue() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.last) < SilenceTimeout && a.took[a.count%rememberedAnswers] > probeEvery
}

// allowance is how long the next answer may take, to judge by the latest.
func (a *answerTimes) allowance() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.last) > answerMemory {
		return 0
	}
	return min(time.Duration(slowAnswers*float64(slices.Max(a.took[:]))), MaxSilenceTimeout)
}

// A way is one kind of call.
type way struct {
	probe    func(context.Context) error
	waiting  atomic.Int64
	answers  atomic.Uint64
	answered atomic.Pointer[time.Time] // when the last of them came
	failed   atomic.Bool               // the last call to end did
}

// Watch returns a Watched for s.
func Watch(s Store) *Watched {
	w := &Watched{Store: s, called: make(chan struct{}, 1), stragglers: stragglers{store: s}}
	w.writes.probe = func(ctx context.Context) error { return ProbeWrite(ctx, s) }
	w.largeWrites.probe = w.writes.probe
	w.reads.probe = func(ctx context.Context) error { return probeRead(ctx, s) }
	return w
}

// WatchFolder also watches the writes to one folder apart, since a policy or a store can
// fail those alone. probe makes an object there, which somebody else must remove.
// It is called before w is used.
func (w *Watched) WatchFolder(folder string, probe func() (name string, data []byte)) {
	w.folder = folder
	w.folderWrites = &way{probe: func(ctx context.Context) error {
		name, data := probe()
		return w.Store.Put(asProbe(ctx), name, data)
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
	ctx, end := w.stragglers.watch(ctx, OpGet, max(r.Length, 0))
	defer func() { err = end(err) }()
	defer func(began time.Time) { w.answers.note(began, err) }(time.Now())
	w.begin(&w.reads)
	defer func() { w.reads.end(err) }()
	return w.Store.Get(ctx, name, r)
}

// Put implements Store.
func (w *Watched) Put(ctx context.Context, name string, data []byte) (err error) {
	ctx, end := w.stragglers.watch(ctx, OpPut, int64(len(data)))
	defer func() { err = end(err) }()
	defer func(began time.Time) { w.answers.note(began, err) }(time.Now())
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

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists)
}

func (y *way) end(err error) {
	y.note(err)
	y.waiting.Add(-1)
}

func (y *way) note(err error) (answered bool) {
	if errors.Is(err, context.Canceled) {
		return false // which says nothing about the store
	}
	answered = isAnswer(err)
	y.failed.Store(!answered)
	if answered {
		y.answers.Add(1)
		y.answered.Store(new(time.Now()))
	}
	return answered
}

func (y *way) owesAnswer() bool { return y.waiting.Load() > 0 || y.failed.Load() }

// silentFor returns how long the way has gone without an answer, counting from start at the earliest.
func (y *way) silentFor(start time.Time) time.Duration {
	if at := y.answered.Load(); at != nil && at.After(start) {
		return time.Since(*at)
	}
	return time.Since(start)
}

// A trial is how probes decide whether a way works.
type trial struct {
	// timeout is called again as time passes, since late answers may lengthen it.
	timeout func() time.Duration
	// queuedGap is the time between probes while the store has a queue.
	queuedGap time.Duration
}

// works reports whether a probe, or any other call, is answered in time. Probes
// overlap, because one that was sent during an outage may hang beyond its end.
func (w *Watched) works(ctx context.Context, t trial, y *way) bool {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	before := y.answers.Load()
	began := time.Now()
	var sent time.Time
	for ctx.Err() == nil && y.answers.Load() == before {
		left := t.timeout() - time.Since(began)
		if left <= 0 {
			y.failed.Store(true)
			break
		}
		queued := w.answers.showQueue() || time.Since(began) >= SilenceTimeout
		if !queued || time.Since(sent) >= t.queuedGap {
			sent = time.Now()
			probes.Go(func() {
				began := time.Now()
				err := y.probe(ctx)
				w.answers.note(began, err)
				if y.note(err) {
					cancel()
				}
			})
		}
		_ = sleep(ctx, min(probeEvery, left))
	}
	return y.answers.Load() != before
}

// all reports whether every one of the ways works.
func (w *Watched) all(ctx context.Context, t trial, ways ...*way) bool {
	var broken atomic.Bool
	var probes sync.WaitGroup
	for _, y := range ways {
		probes.Go(func() {
			if !w.works(ctx, t, y) {
				broken.Store(true)
			}
		})
	}
	probes.Wait()
	return !broken.Load()
}

// Answers reports whether the store answers both a read and a write within
// timeout, on top of the time that its latest answers allow. When a store turns
// late, its quickest answers come first, so that time alone is too short.
func (w *Watched) Answers(ctx context.Context, timeout time.Duration) bool {
	t := trial{
		timeout: func() time.Duration { return min(timeout+w.answers.allowance(), MaxSilenceTimeout) },
		// In a queue a later probe does not overtake an earlier one, and only lengthens the wait for everybody.
		queuedGap: queuedProbeEvery,
	}
	return w.all(ctx, t, w.withFolder(&w.reads, &w.largeWrites)...)
}

// AwaitSilence returns once reads or writes have gone unanswered for a second, or for
// as long as the latest answers allow, and then a probe for timeout. So a store that
// is only late gets no probes. It fails only if ctx ends. It is for one caller at a time.
func (w *Watched) AwaitSilence(ctx context.Context, timeout time.Duration) error {
	t := trial{timeout: func() time.Duration { return timeout }, queuedGap: probeEvery}
	owedSince := map[*way]time.Time{}
	for ctx.Err() == nil {
		var silent []*way
		wait := checkEvery
		for _, y := range w.withFolder(&w.reads, &w.writes, &w.largeWrites) {
			if !y.owesAnswer() {
				delete(owedSince, y)
				continue
			}
			owedSince[y] = cmp.Or(owedSince[y], time.Now())
			if left := max(checkEvery, w.answers.allowance()) - y.silentFor(owedSince[y]); left > 0 {
				wait = min(wait, left)
			} else {
				silent = append(silent, y)
			}
		}
		switch {
		case len(owedSince) == 0:
			select {
			case <-w.called:
			case <-ctx.Done():
			}
		case len(silent) == 0:
			_ = sleep(ctx, wait)
		case !w.all(ctx, t, silent...):
			return ctx.Err()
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
		wg.Wait()
		if err != nil {
			return
		}
		log.Warn("the store does not answer; leaving this node's work to the others until it does")
		for answers := false; !answers; answers = w.Answers(ctx, SilenceTimeout) {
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
