package admission

// Some admin requests make their changes one by one, for as long as they list more. They keep no
// budget meanwhile, or they would keep it from everybody else: what they take is held instead. So a
// crowd of them would be decoded at once, and their connections shed. Here they wait, unread.

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// A tenant's such requests may keep about half of what all connections may, in so many parts.
const (
	changingParts = 1 << 10
	largestChange = changingParts / 8 * 7 // a modest one fits beside it
	changeGrowth  = 64                    // a guess at what one keeps, for each byte of its frame
	smallChange   = 2 << 10               // a frame that never waits
)

// A ChangeTurn is one request's part of what its tenant's changes may keep. The zero ChangeTurn holds nothing.
type ChangeTurn struct {
	of    *semaphore.Weighted
	parts int64
}

// AwaitChange waits while the tenant has many such requests under way. It fails only when ctx ends.
func (c *Conn) AwaitChange(ctx context.Context, frameBytes int) (ChangeTurn, error) {
	if frameBytes <= smallChange {
		return ChangeTurn{}, nil
	}
	parts := min(1+int64(frameBytes)*changeGrowth*changingParts*2/int64(c.controller.held.Bytes), largestChange)
	if err := c.tenant.changing.Acquire(ctx, parts); err != nil {
		return ChangeTurn{}, err
	}
	return ChangeTurn{c.tenant.changing, parts}, nil
}

// Release lets the tenant's next requests in. A second call does nothing.
func (t *ChangeTurn) Release() {
	if t.of != nil {
		t.of.Release(t.parts)
	}
	*t = ChangeTurn{}
}
