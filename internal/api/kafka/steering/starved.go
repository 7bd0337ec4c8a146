package steering

// Noticing a producer that needs more connections. See aliases.go.
//
// A broker cannot tell at a client's first Metadata what it is for, or how much it will
// send. But a producer that starves keeps all five of its requests in flight, and
// each is for another partition. It is then granted eight times the connections,
// and is refused some batches, which makes it ask for Metadata. That repeats until it is fed.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/fanout"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// IdempotentWindow is how many requests an idempotent producer keeps in flight on a connection.
	IdempotentWindow = 5
	// starvedFor is how long a connection is watched before each step.
	starvedFor = 1500 * time.Millisecond
	// widening is by how much each step multiplies the connections.
	widening = 8
	// With leastRun partitions to a connection, each has its turn within two round trips.
	leastRun = 8
	// mostGranted is about the most connections of one client. Each is a thread there.
	mostGranted = 512
	// mostSampled bounds what a connection remembers of its requests.
	mostSampled = 64
	// A client asks only about the topics for which it was refused. So for promptFor all its
	// batches are. Refusals wait for no store, so it gets round every partition in that time.
	promptFor = 400 * time.Millisecond
	// mostReminders is for a client that cannot follow, because other brokers see it at another address.
	mostReminders = 3
)

// A starvation watches one connection.
type starvation struct {
	produced atomic.Bool // it has carried an idempotent batch, of a client that sends one partition in a request

	// The rest is the reading goroutine's.
	reminders int  // of the client's present grant, since it was last fed
	was       bool // starved, when it was last judged

	// These are about the requests since began.
	began     time.Time
	grant     fanout.Grant // the client's at that time
	requests  int
	filled    int       // how many of them filled the window
	sampled   []sampled // the first few, each once
	prompting bool      // it is being made to ask for Metadata
}

type sampled struct {
	topic     topic.ID
	partition int32
}

// starved reports whether more connections would have helped.
func (s *starvation) starved() bool {
	// Replies come a flush at a time, so a client that never has room fills its window once for each five requests.
	neverIdle := s.filled*(IdempotentWindow+1) >= s.requests
	return neverIdle && len(s.sampled) > leastRun
}

// Starved reports whether the connection's producer had too few connections when it was last judged.
func (c *Conn) Starved() bool { return c.starvation.was }

// feedStarved reports whether it has refused the request's batch, to make its producer ask for Metadata.
func (c *Conn) feedStarved(ctx context.Context, p *Produce) (prompting bool) {
	if !c.client.Profile().OnePartitionPerRequest || p.From.Connections > 1 || len(p.Batches) != 1 {
		return false
	}
	b, s := &p.Batches[0], &c.starvation
	if b.Err != nil || b.Producer == record.NoProducer {
		return false
	}
	s.produced.Store(true)

	// At the end of each period the connection is judged, and a new period begins.
	if p.Arrived.Sub(s.began) >= starvedFor {
		s.was = s.starved()
		if !s.was {
			s.reminders = 0 // it will need more if it asks for Metadata where it has not produced
		}
		s.prompting = s.was && c.widen(ctx, p.From)
		s.began = time.Now()
		s.grant = c.controller.cfg.Fanout.Of(p.From.inFanout())
		s.requests = 0
		s.filled = 0
		s.sampled = s.sampled[:0]
	}

	if s.prompting && time.Since(s.began) < promptFor {
		b.Err = ErrMoved
		return true
	}

	s.requests++
	if p.Unanswered >= IdempotentWindow-1 {
		s.filled++
	}
	at := sampled{b.Topic.ID, b.Partition}
	if len(s.sampled) < mostSampled && !slices.Contains(s.sampled, at) {
		s.sampled = append(s.sampled, at)
	}
	return false
}

// widen reports whether Metadata would now give a starved client more connections.
func (c *Conn) widen(ctx context.Context, who Client) bool {
	cfg, s := &c.controller.cfg, &c.starvation
	client := who.inFanout()
	if !cfg.Fanout.Of(client).Same(s.grant) {
		s.reminders = 0
		return false // another of its connections has seen to it
	}

	// Under the present grant, would these partitions be on several connections? Then the client has yet to follow it.
	routes, known := c.controller.Routes(who.Zone), cfg.Topics.Current()
	var topics []*topic.Topic
	leaders := map[int32]bool{}
	for _, at := range s.sampled {
		t := known.ByID(at.topic)
		if t == nil || !t.Has(at.partition) {
			continue
		}
		leaders[granted(s.grant, t).leader(routes, t, at.partition)] = true
		if !slices.Contains(topics, t) {
			topics = append(topics, t)
		}
	}
	if len(leaders) > 1 && s.grant.Run > 0 {
		s.reminders++
		return s.reminders <= mostReminders // it has not heard of the grant that it has
	}
	if cfg.Crowded() {
		return false
	}

	// Each step puts fewer partitions on a connection. Before the first, it has all that this broker writes.
	run := s.grant.Run
	if run == 0 {
		run = partitionsAt(cfg.Router.Self().ID, routes, topics)
	}
	next := extended(s.grant, topics, run/widening, known)
	if equalGrants(next, s.grant) {
		return false
	}
	if err := cfg.Fanout.Replace(ctx, client, s.grant, next); err != nil {
		cfg.Logger.Debug("cannot give a producer more connections", "host", who.Host, "error", err)
		return false
	}
	cfg.Logger.Info("giving a producer more connections",
		"host", who.Host, "client_id", admission.Clipped(who.ID), "partitions_per_connection", next.Run)
	return true
}

func partitionsAt(broker int32, routes *route.Table, topics []*topic.Topic) (count int32) {
	for _, t := range topics {
		for partition := range t.Partitions {
			if id, _ := t.Place(partition); routes.Lane(id).ID == broker {
				count++
			}
		}
	}
	return count
}

// extended returns a Grant for the topics of g that still exist, and for more. Its Run is as near to run as the limits allow.
func extended(g fanout.Grant, more []*topic.Topic, run int32, known *topic.Set) fanout.Grant {
	var next fanout.Grant
	var partitions int32
	add := func(t *topic.Topic) {
		if t != nil && len(next.Topics) < fanout.MaxTopics && !next.Covers(t.ID) {
			next.Topics = append(next.Topics, t.ID)
			partitions += t.Partitions
		}
	}
	for _, id := range g.Topics {
		add(known.ByID(id))
	}
	for _, t := range more {
		add(t)
	}
	next.Run = max(run, leastRun, (partitions+mostGranted-1)/mostGranted)
	return next
}

func equalGrants(a, b fanout.Grant) bool { return a.Run == b.Run && slices.Equal(a.Topics, b.Topics) }
