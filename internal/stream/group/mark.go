package group

import (
	"context"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// markPeriod is the least by which the mark trails the catalog, for the sake of
// connections that a client has opened and a proxy has yet to pass on. It matters
// only for a client that sends without waiting for a first reply.
const markPeriod = 400 * time.Millisecond

// ErrOldConnection refuses a change to offsets that may have been overtaken.
// Close the connection after answering, so that the client asks again on a new
// one: more such requests may be queued behind this one.
var ErrOldConnection = fmt.Errorf("the connection is older than a change that this one could undo: %w", kerr.NotCoordinator)

// ErrUnproven refuses a change to offsets that may be older than its connection's Mark.
// Clients ask again on the same connection, and so show that they are still there.
var ErrUnproven = fmt.Errorf("the request may have been held back: %w", kerr.CoordinatorLoadInProgress)

// ErrCannotGoBack refuses for good to lower an offset for a client outside the group that has only asked
// again. That is all that such a client can do, and two old requests look the same.
var ErrCannotGoBack = fmt.Errorf("lowering an offset takes a client that logs in or opens with ApiVersions: %w", kerr.PolicyViolation)

// A Mark says when a connection was accepted: after which moment in the catalog's
// history, and in which place among this broker's connections.
//
// Compare-and-swap alone does not stop this:
//
//  1. A client sends offset 5 to broker A, which is paused before it reads it.
//  2. The client gives up and commits 9 through B, in the same generation.
//  3. B dies. A resumes, takes the group back, and only then reads the request.
//
// A's state is fresh and the request is valid. All that is wrong with it is
// its age, and the only bound on that is the age of its connection. So offsets
// are changed only over connections that were opened after the last write by
// any other coordinator. A commitOrder does the same for this coordinator's own writes.
type Mark struct {
	revision   catalog.Revision
	connection uint64
	proof      proof
	brittle    bool
	hasty      bool
	arrived    time.Time // of the request, if known
}

// A proof is how sure it is that a request was sent after its connection was accepted.
type proof int

const (
	proven proof = iota
	repeated
	likely
	unproven
)

// Mark returns the mark for a connection that is being accepted now.
func (c *Coordinator) Mark() Mark {
	return Mark{revision: catalog.Revision(c.mark.Load()), connection: c.connections.Add(1)}
}

// Unproven returns m for a request of any age, which may have been held back together with its connection.
func (m Mark) Unproven() Mark {
	m.proof = unproven
	return m
}

// Likely returns m for a request that is probably younger than m. That is enough to move offsets forward.
func (m Mark) Likely() Mark {
	m.proof = likely
	return m
}

// Repeated returns m for a client that has sent a refused request again. That is enough to move offsets
// forward, and to delete a group, for which KafkaJS can show no more.
func (m Mark) Repeated() Mark {
	m.proof = repeated
	return m
}

// Brittle returns m for a client that may not ask again when it is refused.
func (m Mark) Brittle() Mark {
	m.brittle = true
	return m
}

// Hasty returns m for a client that sends a commit before its last one is answered.
// That it seems to have asked again then shows nothing.
func (m Mark) Hasty() Mark {
	m.hasty = true
	return m
}

// ArrivedAt returns m for a request that was read at that time.
func (m Mark) ArrivedAt(t time.Time) Mark {
	m.arrived = t
	return m
}

// admit checks that a request can undo nothing that was written since it was sent.
// If it is then carried out, call noteChange.
func (g *group) admit(m Mark, c change) error {
	last := g.c.order.last(c.follows)
	since := g.Head.Since // the last write by another coordinator that it might undo
	if c.homeGrown {
		since = 0
	}
	moved := since > 0
	// If its client has changed offsets over another connection, there is no telling which came first.
	// Even a higher offset may be the older one: the client may have gone back before it arrived.
	contested := last != 0 && last != m.connection

	var err error
	switch {
	case m.connection < last, c.fromOutside && g.predatesMembersCommit(m):
		err = ErrOldConnection
	case m.proof == unproven && (moved || contested):
		err = ErrUnproven
	case m.revision < since:
		err = ErrOldConnection
	case m.proof == likely && c.stepsBack:
		err = ErrUnproven
	case m.proof == repeated && c.stepsBack:
		err = ErrCannotGoBack
	default:
		return nil
	}
	g.c.metrics.oldConnections.Inc()
	if m.revision < g.Head.Since {
		select {
		case g.c.behind <- struct{}{}:
		default:
		}
	}
	return err
}

// predatesMembersCommit reports whether the connection was already open when one of the members
// that have all left by now last committed. While members go on committing, no connection would be new enough.
//
// Most admin clients keep a connection for that long, so one that would report the refusal is let through.
func (g *group) predatesMembersCommit(m Mark) bool {
	if m.brittle || g.Roster.Len() > 0 || m.connection == g.lastCommitter {
		return false
	}
	return m.connection < g.c.order.last(anyMemberOf(g.name))
}

func (g *group) noteChange(m Mark, c change) {
	g.c.order.note(c.changes, m.connection)
	if !c.fromOutside {
		g.lastCommitter = m.connection
		nextConnection := g.c.connections.Load() + 1
		g.c.order.note(anyMemberOf(g.name), nextConnection)
	}
}

// advanceMark moves the mark until ctx ends. An old mark is always safe, and is
// only in the way once a group has changed hands. So it moves when brokers come
// or go, and when it has caused a refusal.
//
// A revision is held back until the connections that were open before it have
// their marks. The kernel queues them while a broker is paused, and no length of
// time shows that a broker has run for long enough to accept them all.
func (c *Coordinator) advanceMark(ctx context.Context) {
	for ctx.Err() == nil {
		changed := c.cfg.Router.Changed()
		if err := c.moveMark(ctx); err != nil {
			continue
		}
		select {
		case <-changed:
		case <-c.behind:
		case <-ctx.Done():
		}
	}
}

func (c *Coordinator) moveMark(ctx context.Context) error {
	read, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	view, err := c.cfg.Catalog.Read(read, catalog.Latest, catalog.Key("groups/"))
	if _ = backoff.Sleep(ctx, markPeriod); err == nil && c.cfg.AwaitAccepted != nil {
		err = c.cfg.AwaitAccepted(ctx)
	}
	if err == nil {
		c.mark.Store(int64(view.Revision))
	}
	return err
}
