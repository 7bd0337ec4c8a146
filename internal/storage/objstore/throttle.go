package objstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"sync"
	"time"

	"github.com/aws/smithy-go"
)

// SlowDown is about a key range, so a node that gets many paces its requests to that part of the bucket.
// It sends a little more than the store has lately accepted from it. So any number of nodes
// together send a little more than the range allows, and follow it up as S3 splits it.
const (
	// throttleMemory is the time over which answers are counted.
	throttleMemory = 2 * time.Second
	// S3 refuses a few requests at any rate. Pacing begins at this many, and this share of the answers.
	minRefusals     = 4
	minRefusedShare = 0.1
	// throttleHold is how long it then lasts.
	throttleHold = 5 * time.Second

	overAccepted = 1.15
	// leastPace, in requests a second, comes on top, so that a node which is refused everything can find the end of that.
	leastPace = 2

	// paceSlack is how much a turnstile may catch up, since short sleeps come back late.
	paceSlack = 20 * time.Millisecond
	// forgetThrottlesEvery bounds the memory of parts that are no longer used.
	forgetThrottlesEvery = time.Minute
)

// A turnstile lets callers pass in order, at a rate that may change while they wait.
type turnstile struct {
	turn chan struct{} // holds a token while somebody is first in line, and guards next
	next time.Time
}

func newTurnstile() turnstile { return turnstile{turn: make(chan struct{}, 1)} }

// pass waits for the caller's turn. gap says how long after it the next caller may pass.
func (t *turnstile) pass(ctx context.Context, gap func() time.Duration) error {
	select {
	case t.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-t.turn }()
	wait := time.Until(t.next)
	if wait > 0 {
		if err := sleep(ctx, wait); err != nil {
			return err
		}
	}
	if wait < -paceSlack {
		t.next = time.Now().Add(-paceSlack)
	}
	t.next = t.next.Add(gap())
	return nil
}

// A throttle paces one kind of request to one part of the bucket.
type throttle struct {
	turnstile turnstile

	mu                sync.Mutex
	accepted, refused float64 // they fade over throttleMemory
	countedAt, until  time.Time
}

// note learns from an attempt. One that got no answer says nothing.
func (t *throttle) note(err error) {
	api, fromS3 := errors.AsType[smithy.APIError](err)
	_, final := errors.AsType[finalError](err)
	refused := fromS3 && isThrottling(api.ErrorCode())
	if err != nil && !fromS3 && !final {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	faded := math.Exp(-float64(now.Sub(t.countedAt)) / float64(throttleMemory))
	t.accepted *= faded
	t.refused *= faded
	t.countedAt = now
	if !refused {
		t.accepted++
		return
	}
	t.refused++
	// A node that is being paced sends too few for minRefusals.
	enough := t.refused >= minRefusals || now.Before(t.until)
	if enough && t.refused >= minRefusedShare*(t.accepted+t.refused) {
		t.until = now.Add(throttleHold)
	}
}

// gap is the time between two requests, which is zero unless they are being paced.
func (t *throttle) gap() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !time.Now().Before(t.until) {
		return 0
	}
	perSecond := overAccepted*t.accepted/throttleMemory.Seconds() + leastPace
	return time.Duration(float64(time.Second) / perSecond)
}

// await returns when one more request may be sent.
func (t *throttle) await(ctx context.Context) error {
	if t.gap() == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := t.turnstile.pass(ctx, t.gap); err != nil {
		return fmt.Errorf("the store asks for fewer requests (SlowDown): %w", err)
	}
	return nil
}

// admit is await for a call's first attempt, which must not be hedged for the time that it waits here.
// It returns the call's context, which has no eager hedge while requests are paced.
func (t *throttle) admit(ctx context.Context) (context.Context, error) {
	if t.gap() == 0 || priorityOf(ctx) == probing {
		return ctx, nil
	}
	if IsUrgent(ctx) {
		ctx = Foreground(ctx)
	}
	return ctx, t.await(ctx)
}

func (t *throttle) isUnused() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.countedAt) > forgetThrottlesEvery
}

// throttles has one for each part of the bucket that is in use. The zero value is ready.
type throttles struct {
	mu       sync.Mutex
	byPart   map[bucketPart]*throttle
	forgotAt time.Time
}

// A bucketPart is one table, all segments, or all the rest. One node sends too few
// requests to each folder of segments to judge it alone, and they are evenly loaded.
type bucketPart struct {
	op     Op
	folder string
}

func (all *throttles) of(op Op, name string) *throttle {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byPart == nil {
		all.byPart = map[bucketPart]*throttle{}
	}
	if time.Since(all.forgotAt) > forgetThrottlesEvery {
		all.forgotAt = time.Now()
		maps.DeleteFunc(all.byPart, func(_ bucketPart, t *throttle) bool { return t.isUnused() })
	}
	p := bucketPart{op, path.Dir(path.Dir(name))}
	if all.byPart[p] == nil {
		all.byPart[p] = &throttle{turnstile: newTurnstile(), countedAt: time.Now()}
	}
	return all.byPart[p]
}
