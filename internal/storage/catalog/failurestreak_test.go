package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyFailuresThatLastOrCannotPassAreWorthReporting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timedOut := fmt.Errorf("%w: %w", ErrUnknown, context.DeadlineExceeded)
		var streak FailureStreak
		for i, try := range []struct {
			after time.Duration
			err   error
			want  bool
		}{
			{0, timedOut, false},
			{commitTimeout, nil, false},
			{time.Hour, timedOut, false},
			{maxQuietStreak - time.Second, context.DeadlineExceeded, false},
			{time.Second, timedOut, true},
			{time.Second, timedOut, true},
			{time.Second, nil, false},
			{time.Second, errors.New("corrupt data"), true},
		} {
			time.Sleep(try.after)
			if got := streak.Persists(try.err); got != try.want {
				t.Errorf("try %d, with %v: got %v, want %v", i, try.err, got, try.want)
			}
		}
	})
}
