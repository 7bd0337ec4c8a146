package objstore

// An object's name decides which part of the store holds it. If that part hangs, so does every hedge
// and retry of a call. A caller that could use another name asks to be told early.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// StragglingAfter is the usual timeout of a caller that could use another name. Hedges have had their chance by then.
	StragglingAfter = 700 * time.Millisecond
	// MaxNames are tried for one object at most.
	MaxNames = 6

	// stragglingPerMiB is added to a caller's timeout.
	stragglingPerMiB = 100 * time.Millisecond
	// A call is no straggler until it has taken stragglingRatio times as long as any of the last few of its class.
	stragglingRatio = 2
	// quickAnswer is several times what a healthy store takes.
	quickAnswer = 500 * time.Millisecond
	// A node with no other call to compare with makes a probe, once in stragglerProbeEvery.
	stragglerProbeEvery = 3 * time.Second
)

// ErrStraggling means that a call was given up because it took long while others were quick. A PUT may still take effect.
var ErrStraggling = errors.New("objstore: no answer for this object, while the store answers for others")

// A straggleLimit travels in the context, so it passes through every Store that wraps another.
type straggleLimit struct {
	timeout time.Duration
	tell    func() // in place of ending the call, unless it is nil
}

type straggleLimitKey struct{}

// WithStraggleTimeout lets a Watched end each call with ErrStraggling once timeout has passed. Zero takes that back.
//
// That never happens while the store is slow for all. But the caller should allow more time with each try.
func WithStraggleTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return OnStraggling(ctx, timeout, nil)
}

// OnStraggling is WithStraggleTimeout for a caller that lets the call go on, and tries something else beside it.
// tell is called at most once for each call, before that returns, and must not wait.
func OnStraggling(ctx context.Context, timeout time.Duration, tell func()) context.Context {
	return context.WithValue(ctx, straggleLimitKey{}, straggleLimit{timeout, tell})
}

// Renaming calls write again for as long as it straggles, a few times at most. Each time it must take new names.
// Only the last two tries are allowed longer, in case the object is just large: a run of bad luck is likelier.
func Renaming(ctx context.Context, write func(context.Context) error) (err error) {
	caller, _ := ctx.Value(straggleLimitKey{}).(straggleLimit)
	for try := range MaxNames {
		if try >= MaxNames-2 {
			caller.timeout *= 2
		}
		if err = write(WithStraggleTimeout(ctx, caller.timeout)); !errors.Is(err, ErrStraggling) {
			break
		}
	}
	return err
}

// stragglers tells calls that hang from a store that is slow.
type stragglers struct {
	store Store

	mu     sync.Mutex
	recent map[class][]time.Duration // of the last rememberedAnswers
	// quickBegan is when the youngest call began that was answered within quickAnswer.
	quickBegan time.Time
	probed     time.Time
}

// watch times one call, which uses the context that it returns. end takes the call's error, and gives the one to return.
func (s *stragglers) watch(ctx context.Context, op Op, size int64) (_ context.Context, end func(error) error) {
	began, kind := time.Now(), classOf(op, size)
	caller, _ := ctx.Value(straggleLimitKey{}).(straggleLimit)
	if caller.timeout == 0 {
		return ctx, func(err error) error {
			s.note(kind, began, err)
			return err
		}
	}

	ctx, cancel := context.WithCancelCause(ctx)
	done := make(chan struct{})
	watchdog := time.AfterFunc(caller.timeout+perMiB(stragglingPerMiB, size), func() {
		defer close(done)
		for !s.isStraggling(ctx, kind, began) {
			if sleep(ctx, overdueCheckEvery) != nil {
				return
			}
		}
		if caller.tell != nil {
			caller.tell()
		} else {
			cancel(ErrStraggling)
		}
	})
	return ctx, func(err error) error {
		cancel(nil)
		if !watchdog.Stop() {
			<-done
		}
		s.note(kind, began, err)
		if !isAnswer(err) && errors.Is(context.Cause(ctx), ErrStraggling) {
			return ErrStraggling
		}
		return err
	}
}

func (s *stragglers) note(kind class, began time.Time, err error) {
	if !isAnswer(err) {
		return
	}
	took := time.Since(began)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.recent == nil {
		s.recent = map[class][]time.Duration{}
	}
	recent := append(s.recent[kind], took)
	s.recent[kind] = recent[max(0, len(recent)-rememberedAnswers):]
	if took < quickAnswer && began.After(s.quickBegan) {
		s.quickBegan = began
	}
}

func (s *stragglers) isStraggling(ctx context.Context, kind class, began time.Time) bool {
	s.mu.Lock()
	usual := slices.ContainsFunc(s.recent[kind], func(took time.Duration) bool { return time.Since(began) < stragglingRatio*took })
	othersQuick := s.quickBegan.After(began.Add(-sameMoment))
	mustProbe := !usual && !othersQuick && time.Since(s.probed) >= stragglerProbeEvery
	if mustProbe {
		s.probed = time.Now()
	}
	s.mu.Unlock()

	if mustProbe {
		ctx, cancel := context.WithTimeout(ctx, quickAnswer)
		defer cancel()
		return isAnswer(probeRead(ctx, s.store))
	}
	return !usual && othersQuick
}
