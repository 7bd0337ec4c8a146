package sequence

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// A band looks at its clock every busyTick while anybody waits for it, and otherwise every idleTick.
	busyTick = 25 * time.Millisecond
	idleTick = time.Second
)

// A band is one broker's dealings with one band, whether it is the sequencer or not. One goroutine
// owns it, and never waits: whatever is slow runs beside it, and posts its result.
type band struct {
	s  *Sequencer
	id lane.Band

	mu      sync.Mutex
	mailbox []func() // emptied as fast as it fills, since nothing in it waits
	posted  chan struct{}

	tenure               *tenure // nil unless this broker is the sequencer
	takeover             takeover
	withdrawPauseRequest context.CancelFunc
}

func newBand(s *Sequencer, id lane.Band) *band {
	return &band{s: s, id: id, posted: make(chan struct{}, 1), takeover: takeover{self: s.cfg.Broker}, withdrawPauseRequest: func() {}}
}

// post has the band's goroutine call do.
func (b *band) post(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mailbox = append(b.mailbox, do)
	wake.Notify(b.posted)
}

func (b *band) run(ctx context.Context) {
	tick := time.NewTimer(idleTick)
	defer tick.Stop()
	defer func() { b.endTenure(b.s.cfg.Broker, Nobody) }()
	for ctx.Err() == nil {
		b.readMail()
		b.seekTenure(ctx)
		period := idleTick
		if t := b.tenure; t != nil {
			t.advance()
			if t.isBusy() {
				period = busyTick
			}
		} else if b.retire() {
			return
		}

		due := time.Now().Add(period)
		tick.Reset(period)
		select {
		case <-ctx.Done():
		case <-b.posted:
		case <-tick.C:
		}
		// A timer that fires late shows that this process stood still. Writers must not be blamed for that time.
		if late := time.Since(due); late > busyTick && b.tenure != nil {
			b.tenure.noteOwnStall(late)
		}
	}
}

func (b *band) readMail() {
	b.mu.Lock()
	mail := b.mailbox
	b.mailbox = nil
	b.mu.Unlock()
	for _, do := range mail {
		do()
	}
}

// retire reports whether the goroutine may end. The next message starts another.
func (b *band) retire() bool {
	if !b.takeover.isForgettable() {
		return false
	}
	b.s.mu.Lock()
	defer b.s.mu.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.mailbox) > 0 {
		return false
	}
	delete(b.s.bands, b.id)
	return true
}

func (b *band) receive(from *session, request Request) {
	if from.closed.Load() {
		return
	}
	switch request := request.(type) {
	case *Join:
		b.join(from, request, false)
		return
	case *Insist:
		b.takeover.noteWait(request)
		b.join(from, &request.Join, true)
		return
	case *Take:
		if b.tenure != nil {
			b.tenure.noteTake(from, request)
		}
		return
	}
	if b.tenure == nil {
		return // the writer has been sent a Redirect
	}
	// A writer that has had no Welcome from this tenure sends all its offers again once it gets one.
	m := b.tenure.memberOn(from)
	if m == nil {
		return
	}
	switch request := request.(type) {
	case *Offer:
		b.tenure.takeOffer(m, request)
	case *Report:
		b.tenure.takeReport(m, request)
	}
}

func (b *band) join(from *session, join *Join, insists bool) {
	if b.tenure != nil {
		b.tenure.welcome(from, join.Writer)
	} else {
		b.takeover.join(from, join, insists)
	}
}

func (b *band) disconnect(c *session) {
	b.takeover.leave(c)
	if b.tenure == nil {
		return
	}
	if m := b.tenure.memberOn(c); m != nil {
		b.tenure.dismiss(m)
	}
}

// hinted returns the broker that routing would have sequence the band.
func (b *band) hinted() int32 {
	if b.s.cfg.Hint == nil {
		return b.s.cfg.Broker
	}
	return b.s.cfg.Hint(b.id)
}
