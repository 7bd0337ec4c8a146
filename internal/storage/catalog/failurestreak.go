package catalog

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// maxQuietStreak is several calls' timeouts, and less than the lag that tables promise.
const maxQuietStreak = 10 * time.Second

// A FailureStreak decides when the failures of work that is tried again are worth a line in the log.
//
// A call that times out now and then is part of a healthy cluster's life on a busy machine,
// and the next try makes it good. The zero FailureStreak is ready, and may be shared.
type FailureStreak struct {
	failingSince atomic.Pointer[time.Time]
}

// Persists takes the outcome of each try, the good ones too. It reports whether that is
// an error which waiting does not cure, or the work has failed for some time without a success.
func (p *FailureStreak) Persists(err error) bool {
	if err == nil {
		p.failingSince.Store(nil)
		return false
	}
	return !IsTimeout(err) || p.TimedOut()
}

// IsTimeout reports whether a call has only had no answer in time.
func IsTimeout(err error) bool {
	return errors.Is(err, ErrUnknown) || errors.Is(err, context.DeadlineExceeded)
}

// TimedOut is Persists for a try that is known to have had no answer in time.
func (p *FailureStreak) TimedOut() bool {
	now := time.Now()
	p.failingSince.CompareAndSwap(nil, &now)
	since := p.failingSince.Load()
	return since != nil && now.Sub(*since) >= maxQuietStreak
}
