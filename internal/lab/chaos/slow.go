package chaos

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
)

// clients stands for the load's end of a connection, as a node's name does for the other.
const clients = "clients"

// A sickness is what is wrong with a node's network.
type sickness struct {
	// delay is added to each round trip.
	delay time.Duration
	// lossPercent of all reads are held up for resendDelay, as TCP's would be.
	lossPercent int
	// bytesPerSecond, if set, is shared by all the node's connections, each way.
	bytesPerSecond int
}

const resendDelay = 200 * time.Millisecond

var (
	delayed = sickness{delay: 200 * time.Millisecond}
	lossy   = sickness{lossPercent: 10}
	capped  = sickness{bytesPerSecond: 2 << 20}
)

// A slowLink is a sickness between one node and those whose names begin with one of towards.
type slowLink struct {
	sickness
	node    string
	towards []up.Role
	// Under a cap, these are when the node will have sent and received all that is queued.
	sent, received time.Time
}

// slowness is the slow links that are in force.
type slowness struct {
	mu    sync.Mutex
	links []*slowLink
}

func (s *slowness) impose(link *slowLink) (lift func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links = append(s.links, link)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.links = slices.DeleteFunc(s.links, func(l *slowLink) bool { return l == link })
	}
}

// arrival returns when bytes that are sent now arrive, or the zero time if nothing slows them.
func (s *slowness) arrival(sender, receiver string, bytes int) (at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, link := range s.links {
		other, queue := receiver, &link.sent
		if receiver == link.node {
			other, queue = sender, &link.received
		}
		onTheWay := slices.ContainsFunc(link.towards, func(role up.Role) bool { return strings.HasPrefix(other, string(role)) })
		if sender != link.node && receiver != link.node || !onTheWay {
			continue
		}
		at = latest(at, time.Now())
		if link.bytesPerSecond > 0 {
			*queue = latest(*queue, at).Add(time.Duration(bytes) * time.Second / time.Duration(link.bytesPerSecond))
			at = *queue
		}
		// All the delay goes one way, since a client's reads have no delayLine.
		if receiver == link.node {
			at = at.Add(link.delay)
		}
		if rand.IntN(100) < link.lossPercent {
			at = at.Add(resendDelay)
		}
	}
	return at
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// lineWrites bounds a delayLine, much as a socket's buffer does.
const lineWrites = 64

// A delayLine makes writes late without making them wait for each other. It keeps their order.
type delayLine struct {
	sink io.Writer

	mu      sync.Mutex
	pending []chan struct{} // each is closed when its write is done
}

// write reports an error only for a write that was not delayed. A later one finds the rest.
func (l *delayLine) write(data []byte, at time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if at.IsZero() {
		l.keepPending(0)
		_, err := l.sink.Write(data)
		return err
	}
	l.keepPending(lineWrites)
	var before chan struct{}
	if n := len(l.pending); n > 0 {
		before = l.pending[n-1]
	}
	done := make(chan struct{})
	l.pending = append(l.pending, done)
	data = bytes.Clone(data)
	time.AfterFunc(time.Until(at), func() {
		defer close(done)
		if before != nil {
			<-before
		}
		_, _ = l.sink.Write(data)
	})
	return nil
}

// wait returns when all has been written.
func (l *delayLine) wait() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keepPending(0)
}

func (l *delayLine) keepPending(most int) {
	for len(l.pending) > most {
		<-l.pending[0]
		l.pending = l.pending[1:]
	}
}

// slowWays makes a node's ways to some of the others sick.
func slowWays(how sickness, towards ...up.Role) func(*nemesis, running) error {
	return func(n *nemesis, f running) error {
		defer n.switchboard.slowness.impose(&slowLink{sickness: how, node: f.node.Name, towards: towards})()
		if f.node.Role == up.Broker {
			defer n.network.slowness.impose(&slowLink{sickness: how, node: f.node.Address, towards: towards})()
		}
		f.wait()
		return nil
	}
}

// stopping lets a node run only in between pauses. Short ones are how a CPU quota works.
func stopping(pause, between time.Duration) func(*nemesis, running) error {
	return func(n *nemesis, f running) error {
		for end := time.Now().Add(f.length); time.Now().Before(end) && f.ctx.Err() == nil; sleep(f.ctx, between) {
			if err := n.pause(running{ctx: f.ctx, node: f.node, length: pause}); err != nil {
				return err
			}
		}
		return nil
	}
}
