package peer

// A coordinator tells all brokers of the consumers whose commits are backed up, since any may serve their
// fetches. That is a hint: one that is lost costs only time. See journal/braking-fetches.md.

import (
	"maps"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/stream/sequence"
)

const (
	// BrakeMemory is how long a broker remembers a brake.
	BrakeMemory = 12 * time.Second
	// maxBrakes bounds those that it remembers. Further consumers go unbraked.
	maxBrakes = 64 << 10
)

// A brake names consumers by numbers, on whose meaning the brokers agree.
type brake struct{ Consumers []uint64 }

// brakes is what a broker has been told, and the links over which it tells others.
type brakes struct {
	mu    sync.RWMutex
	told  map[uint64]time.Time
	swept time.Time
	links map[int32]*link
}

// Brake tells this broker and some others that consumers must slow down. It does not block.
func (n *Network) Brake(brokers []int32, consumers []uint64) {
	message := &brake{consumers[:min(len(consumers), maxItems)]}
	n.brakes.note(message)
	for _, broker := range brokers {
		if broker != n.cfg.Self {
			n.brakeLink(broker).send(message)
		}
	}
}

// Braked returns when this broker was last told of a consumer, unless that is longer ago than BrakeMemory.
func (n *Network) Braked(consumer uint64) (at time.Time, braked bool) {
	n.brakes.mu.RLock()
	defer n.brakes.mu.RUnlock()
	at, braked = n.brakes.told[consumer]
	return at, braked && time.Since(at) < BrakeMemory
}

func (b *brakes) note(message *brake) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Sub(b.swept) >= BrakeMemory {
		maps.DeleteFunc(b.told, func(_ uint64, at time.Time) bool { return now.Sub(at) >= BrakeMemory })
		b.swept = now
	}
	for _, consumer := range message.Consumers {
		if _, known := b.told[consumer]; known || len(b.told) < maxBrakes {
			b.told[consumer] = now
		}
	}
}

// brakeLink returns a link that carries only brakes, so that they neither wait for offers nor delay them.
func (n *Network) brakeLink(broker int32) *link {
	n.brakes.mu.Lock()
	defer n.brakes.mu.Unlock()
	l := n.brakes.links[broker]
	if l == nil || l.open.Err() != nil {
		l = newLink(n, broker, deaf{})
		n.spawn(l.run) // which fails only once the link has ended
		n.brakes.links[broker] = l
	}
	return l
}

// deaf is the receiver of a link that expects no replies.
type deaf struct{}

func (deaf) Receive(sequence.Reply) {}
func (deaf) Closed()                {}
