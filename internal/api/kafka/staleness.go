package kafka

// Not letting a change undo something newer, after its client has given up on it. See journal/staleness-is-one-value.md.
//
// Each request that changes the cluster gets a staleness as it is read, and that is asked before each of its commits.
// It stops the commit if the client has closed the connection, if this broker has been away (conn_stale.go),
// or if the client may have left unseen and the commit's target has changed since.
//
// A client leaves unseen when its close is stuck behind requests that are not being read.
// While the reading goroutine waits at an empty socket that cannot be so, and changes race as they do in Kafka.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/quota"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

var (
	errStale    = refusal{kerr.RequestTimedOut, "this broker has been away since the request was sent, so the change was not made; send it again"}
	errOutdated = refusal{kerr.RequestTimedOut, "the request waited, and what it names may have changed meanwhile, so the change was not made; send it again"}
	// errNewerTopic has a code that was true at some moment during the request.
	errNewerTopic = refusal{kerr.UnknownTopicOrPartition, "the topic that has this name now was made after the request began, and is left as it is"}
)

// A staleness is all that tells whether one request is still wanted.
type staleness struct {
	c *conn
	// sentAfter is how early it may have been sent: see dateRequests.
	sentAfter time.Time
	// read is when it was. It is zero if the request may have waited in the socket, behind another.
	read time.Time
	base *baseline
	// settled says that base has been moved up to the request's beginning, if it could be. renewed says that it could.
	settled, renewed bool

	routingRead atomic.Pointer[time.Time] // when the last reading began
}

// A baseline is the cluster as it was when a client was last known to want its changes. Requests that have
// waited behind one another share one. Once the first is queued, only the writing goroutine uses it.
type baseline struct {
	at time.Time
	settings
	// own has the version in which the connection has left each target that it has changed since.
	own map[target]version
}

// settings are all that a change can undo, but for events and groups.
type settings struct {
	topics *topic.Set
	users  *access.Set // nil in an open cluster
	quotas *quota.Set
}

// A target is what one commit changes.
type target struct {
	kind targetKind
	name string // of a topic or a user
}

type targetKind int

const (
	aTopic targetKind = iota
	aUser
	allACLs
	allQuotas
)

// A version differs whenever its target does.
type version struct {
	topic    topic.ID // zero if there is none of that name
	revision catalog.Revision
	digest   [sha256.Size]byte
	quotas   *quota.Set
}

func (s *Server) settings() settings {
	now := settings{topics: s.cfg.Topics.Current()}
	if s.cfg.Users.Secured() {
		now.users = s.cfg.Users.Current()
	}
	if s.cfg.Quotas != nil {
		now.quotas = s.cfg.Quotas.Current()
	}
	return now
}

func (s settings) versionOf(t target) (v version) {
	switch t.kind {
	case aTopic:
		if found := s.topics.ByName(t.name); found != nil {
			v.topic = found.ID
			v.revision = s.topics.Revision(found)
		}
	case aUser:
		v.digest = sha256.Sum256(fmt.Appendf(nil, "%#v", s.users.Credentials(t.name)))
	case allACLs:
		v.digest = sha256.Sum256(fmt.Appendf(nil, "%#v", s.users.ACLs()))
	case allQuotas:
		v.quotas = s.quotas
	}
	return v
}

func (b *baseline) versionOf(t target) version {
	if v, changed := b.own[t]; changed {
		return v
	}
	return b.settings.versionOf(t)
}

// newStaleness is for a request that has just been read. Only the reading goroutine calls it.
func (c *conn) newStaleness(r *request) *staleness {
	if c.base == nil {
		c.base = &baseline{at: r.arrived, settings: c.server.settings()}
	}
	s := &staleness{c: c, sentAfter: c.sentAfter, base: c.base}
	if !r.behind {
		s.read = r.arrived
	}
	return s
}

type stalenessKey struct{}

// stalenessOf returns that of the request which a handler is answering, or nil if that changes nothing.
func stalenessOf(ctx context.Context) *staleness {
	s, _ := ctx.Value(stalenessKey{}).(*staleness)
	return s
}

// begin returns the context of the request's handler. That ends at the first commit to find the client's end closed.
// The connection's phases go on, since batches with acks=0 may still be unread.
func (s *staleness) begin(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithValue(parent, stalenessKey{}, s))
	return cluster.WithVeto(ctx, func(context.Context) error {
		if !s.c.clientLeft() {
			return nil
		}
		cancel() // or the rest would use up the pace of others' changes
		return context.Canceled
	}), cancel
}

// settle moves the baseline up to now, at a request's first call, if the client is known to be there.
// Changes from before the request are no reason to stop it, so the caller has just read what it can change. s may be nil.
func (s *staleness) settle() {
	if s == nil || s.settled {
		return
	}
	s.settled = true
	s.renewed = s.isWanted()
	if s.renewed {
		*s.base = baseline{at: time.Now(), settings: s.c.server.settings()}
	}
}

// changesTopics reports whether requests of a kind do.
func changesTopics(key kmsg.Key) bool {
	switch key {
	case kmsg.CreateTopics, kmsg.CreatePartitions, kmsg.DeleteTopics, kmsg.DeleteRecords, kmsg.AlterConfigs, kmsg.IncrementalAlterConfigs:
		return true
	}
	return false
}

// isWanted reports whether the client is known not to have given up yet.
// None does in so little time as shortestAbsence, and goes on elsewhere.
func (s *staleness) isWanted() bool {
	return s.c.listening.Load() || time.Since(s.read) < shortestAbsence
}

// clientLeft asks the kernel, which sees a close before the reading goroutine does.
func (c *conn) clientLeft() bool {
	if c.tcp == nil {
		return false
	}
	path, _ := readPathInfo(c.tcp)
	return path.closed
}

// checkAway is asked before each commit, since an absence can begin in the middle of a request.
func (s *staleness) checkAway(ctx context.Context) error {
	router := s.c.server.cfg.Router
	// An absence does not fit into a shorter time.
	if last := s.routingRead.Load(); last == nil || time.Since(*last) >= shortestAbsence {
		began := time.Now()
		if err := router.Sync(ctx); err != nil {
			return err
		}
		s.routingRead.Store(&began)
	}
	if router.AwaySince(s.sentAfter) {
		return errStale
	}
	return nil
}

// changeTarget has do change one target, unless that could undo something newer than the request.
func changeTarget(ctx context.Context, t target, do func(context.Context) error) error {
	s := stalenessOf(ctx)
	if err := do(s.guard(ctx, t)); err != nil || s == nil {
		return err
	}
	s.noteOwn(t, s.c.server.settings().versionOf(t))
	return nil
}

// guard returns the context for a change to a target. s may be nil.
//
// Each commit compares what it was planned from, and the veto sees settings at least as new. So nothing comes between the two.
func (s *staleness) guard(ctx context.Context, t target) context.Context {
	if s == nil {
		return ctx
	}
	expected := s.base.versionOf(t)
	return cluster.WithVeto(ctx, func(context.Context) error {
		if s.c.listening.Load() || s.c.server.settings().versionOf(t) == expected {
			return nil
		}
		return errOutdated
	})
}

// noteOwn follows a change that the connection has made. s may be nil.
func (s *staleness) noteOwn(t target, left version) {
	if s == nil {
		return
	}
	if s.base.own == nil {
		s.base.own = map[target]version{}
	}
	s.base.own[t] = left
}

// whileWanted is changeTarget for a target that no baseline has. It is changed only while the client is known to be there.
func whileWanted(ctx context.Context) context.Context {
	s := stalenessOf(ctx)
	return cluster.WithVeto(ctx, func(context.Context) error {
		if s == nil || s.isWanted() {
			return nil
		}
		return errOutdated
	})
}

// checkName refuses a topic that another connection has made since the baseline. s may be nil.
func (s *staleness) checkName(t *topic.Topic) error {
	if s == nil || s.base.topics.Unreadable(t.Name) != nil || s.base.versionOf(target{aTopic, t.Name}).topic == t.ID {
		return nil
	}
	if !s.renewed {
		return errOutdated // it may be older than the request after all
	}
	return errNewerTopic
}

// doubtedSince returns the moment after which the request may undo no other connection's
// change to a group. That is the zero time while its client is known to be there. s may be nil.
func (s *staleness) doubtedSince() time.Time {
	if s == nil || s.c.listening.Load() {
		return time.Time{}
	}
	return s.base.at
}
