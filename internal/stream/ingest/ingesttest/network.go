// Package ingesttest joins the writers and sequencers of a test's brokers, in memory.
package ingesttest

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// SilentAfter is how long a broker must have been cut off for its links to be Silent.
const SilentAfter = 300 * time.Millisecond

// A Network carries the messages of one cluster. The zero value delivers them at once.
type Network struct {
	// Delay is the time of each message between two brokers. It must be set before any starts.
	Delay time.Duration

	mu    sync.Mutex
	nodes map[int32]*Node
	links map[*link]bool
}

// A Node is one broker's write path.
type Node struct {
	*ingest.Writer
	Sequencer *sequence.Sequencer

	network *Network
	cutOff  time.Time     // zero unless it is; guarded by Network.mu
	cuts    map[*Node]cut // of its writer's links; guarded likewise
	pumps   sync.WaitGroup
}

// Add makes a broker's writer and its sequencer, which gets all that it can from the
// writer's settings. It replaces any other that has the id writing.Broker.
func (n *Network) Add(writing ingest.Config, sequencing sequence.Config) *Node {
	sequencing.Broker = writing.Broker
	sequencing.Catalog = writing.Catalog
	sequencing.Store = writing.Store
	sequencing.Cluster = writing.Cluster
	sequencing.Topics = writing.Topics
	sequencing.Now = writing.Now
	sequencing.Hint = writing.Hint
	sequencing.Lost = writing.Lost
	sequencing.Committed = writing.Tail.Committed
	sequencing.PutClaims = ingest.Bucket{Cluster: writing.Cluster, Store: writing.Store}.PutClaims
	sequencing.Logger = writing.Logger
	sequencing.Registerer = writing.Registerer

	node := &Node{Sequencer: sequence.New(sequencing), network: n, cuts: map[*Node]cut{}}
	writing.Sequencers = node
	node.Writer = ingest.New(writing)

	n.mu.Lock()
	defer n.mu.Unlock()
	if n.nodes == nil {
		n.nodes = map[int32]*Node{}
		n.links = map[*link]bool{}
	}
	n.nodes[writing.Broker] = node
	return node
}

// Run works until ctx ends. To the other brokers that is a crash.
func (node *Node) Run(ctx context.Context) {
	var parts sync.WaitGroup
	parts.Go(func() { node.Writer.Run(ctx) })
	parts.Go(func() { node.Sequencer.Run(ctx) })
	<-ctx.Done()

	n := node.network
	n.mu.Lock()
	for id, other := range n.nodes {
		if other == node {
			delete(n.nodes, id)
		}
	}
	n.mu.Unlock()
	node.BreakLinks()
	parts.Wait()
	node.pumps.Wait()
}

// CutOff holds back all messages between this broker and the others, or lets them go on.
func (node *Node) CutOff(cut bool) {
	n := node.network
	n.mu.Lock()
	defer n.mu.Unlock()
	node.cutOff = time.Time{}
	if cut {
		node.cutOff = time.Now()
	}
	for l := range n.links {
		l.changed.Broadcast()
	}
}

// A Fault is a way in which the links from one writer to one sequencer fail.
type Fault int

// The zero Fault is none.
const (
	LosesAll Fault = iota + 1
	LosesReplies
	Refuses
)

type cut struct {
	fault Fault
	since time.Time
}

// CutLinkTo gives a fault to the links from this broker's writer to another's sequencer, and not to those the other way.
func (node *Node) CutLinkTo(other *Node, fault Fault) {
	n := node.network
	n.mu.Lock()
	defer n.mu.Unlock()
	node.cuts[other] = cut{fault, time.Now()}
	for l := range n.links {
		if l.fault() == Refuses {
			l.close()
		}
		l.changed.Broadcast()
	}
}

// BreakLinks closes those between this broker and the others. What is on its way is lost.
func (node *Node) BreakLinks() {
	n := node.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for l := range n.links {
		if l.from == node || l.to == node {
			l.close()
		}
	}
}

// RoundTripTimeout implements sequence.Dialer.
func (node *Node) RoundTripTimeout() time.Duration { return SilentAfter }

// Dial implements sequence.Dialer.
func (node *Node) Dial(broker int32, writer sequence.Receiver) sequence.Link {
	n := node.network
	n.mu.Lock()
	to := n.nodes[broker]
	if to == node {
		n.mu.Unlock()
		return node.Sequencer.Connect(writer)
	}
	defer n.mu.Unlock()
	l := &link{from: node, to: to, changed: sync.NewCond(&n.mu)}
	if to == nil || l.fault() == Refuses {
		l.closed = true
		node.pumps.Go(writer.Closed)
		return l
	}
	n.links[l] = true
	node.pumps.Go(func() {
		far := to.Sequencer.Connect(l)
		pump(l, &l.requests, LosesAll, func(r sequence.Request) { far.Send(r) })
		far.Close()
	})
	node.pumps.Go(func() {
		pump(l, &l.replies, LosesReplies, writer.Receive)
		writer.Closed()
	})
	return l
}

// A link is a writer's sequence.Link, and its sequencer's sequence.Receiver. It is guarded by Network.mu.
type link struct {
	from, to *Node
	changed  *sync.Cond
	closed   bool
	requests []packet[sequence.Request]
	replies  []packet[sequence.Reply]
}

type packet[T any] struct {
	message T
	due     time.Time
}

func push[T any](l *link, queue *[]packet[T], messages ...T) {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	for _, m := range messages {
		*queue = append(*queue, packet[T]{m, time.Now().Add(l.from.network.Delay)})
	}
	l.changed.Broadcast()
}

// pump delivers one direction's messages until the link closes. heldBy is the least fault that stops them.
func pump[T any](l *link, queue *[]packet[T], heldBy Fault, deliver func(T)) {
	mu := l.changed.L
	mu.Lock()
	defer mu.Unlock()
	for !l.closed {
		held := l.fault() == heldBy || l.fault() == LosesAll
		if len(*queue) == 0 || held || !l.from.cutOff.IsZero() || !l.to.cutOff.IsZero() {
			l.changed.Wait()
			continue
		}
		next := (*queue)[0]
		wait := time.Until(next.due)
		if wait <= 0 {
			*queue = (*queue)[1:]
		}
		mu.Unlock()
		if wait <= 0 {
			deliver(next.message)
		} else {
			time.Sleep(wait)
		}
		mu.Lock()
	}
}

func (l *link) Send(requests ...sequence.Request) { push(l, &l.requests, requests...) }

func (l *link) Receive(reply sequence.Reply) { push(l, &l.replies, reply) }

func (l *link) fault() Fault { return l.from.cuts[l.to].fault }

func (l *link) Silent() bool {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	long := func(node *Node) bool { return !node.cutOff.IsZero() && time.Since(node.cutOff) >= SilentAfter }
	own := l.from.cuts[l.to]
	faulty := own.fault != 0 && time.Since(own.since) >= SilentAfter
	return !l.closed && (faulty || long(l.from) || long(l.to))
}

func (l *link) Close() {
	l.changed.L.Lock()
	defer l.changed.L.Unlock()
	l.close()
}

func (l *link) Closed() { l.Close() }

func (l *link) close() {
	l.closed = true
	delete(l.from.network.links, l)
	l.changed.Broadcast()
}
