package live

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tarnhq/tarn/internal/state/fair"
)

const (
	// maxLoads bounds the union reads that one broker works on. One user gets half.
	maxLoads = 256
	// maxWaitingLoads is how many more one user may have waiting.
	maxWaitingLoads = 256
)

// ErrGreedy means that a load was refused because of its user's other loads.
var ErrGreedy = errors.New("too many union reads at once")

type userKey struct{}

// ForUser returns a context whose union reads count towards a user's share.
func ForUser(ctx context.Context, user string) context.Context {
	return context.WithValue(ctx, userKey{}, user)
}

// admit waits until the load's user is within their share of this broker.
func (l *Loader) admit(ctx context.Context) (user string, _ error) {
	user, _ = ctx.Value(userKey{}).(string)
	err := l.loads.Enter(ctx, user)
	if err == nil || errors.Is(err, context.Canceled) {
		return user, err
	}
	held := l.loads.Held(user)
	if held == 0 {
		return user, fmt.Errorf("this broker is busy with other users' union reads: %w", err)
	}
	l.offenders.Note(user)
	return user, fmt.Errorf("%w: %s has %d running on this broker, and more waiting; try again when some have ended", ErrGreedy, user, held)
}

// callers are the users who wait for one table.
type callers struct {
	mu    sync.Mutex
	loads map[string]int
}

func (c *callers) add(user string, loads int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.loads == nil {
		c.loads = map[string]int{}
	}
	c.loads[user] += loads
	if c.loads[user] == 0 {
		delete(c.loads, user)
	}
}

// lightest returns the caller with the fewest loads of any table. Shared work is done
// in that name, or a greedy user's queue would hold up all who read the same table.
func (c *callers) lightest(loads *fair.Slots) (lightest string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	least := maxLoads + 1
	for user := range c.loads {
		if held := loads.Held(user); held < least {
			lightest, least = user, held
		}
	}
	return lightest
}
