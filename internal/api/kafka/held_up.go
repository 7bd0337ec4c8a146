package kafka

// Not making a change that its client has given up on.
//
// A request can lie in the socket of a broker that is paused or cut off. Its client times out,
// has another broker make the change, and goes on. Carried out then, the request would delete
// a newer topic of that name, or put back a setting that has been replaced.
// See journal/bug-late-change-destroys-newer-events.md.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// shortestAbsence is less than a silent broker takes to drop out of the routing.
const shortestAbsence = time.Second

var errHeldUp = refusal{kerr.RequestTimedOut, "this broker has been away since the request was sent, so the change was not made; send it again"}

// changing is decoded for a request that changes topics, users, ACLs or quotas.
//
// One that may have been held up closes its connection. A client that still wants
// the change then sends it over a new one, which no error would make most of them do.
func changing[Req kmsg.Request, Resp kmsg.Response](oldest, newest int16, handle func(*Server, context.Context, *caller, Req) Resp) *api {
	var none Req
	handle = lasting(vetoing(handle))
	a := newAPI(kmsg.Key(none.Key()), oldest, newest, func(c *conn, r *request, out *encoder) error {
		req, err := c.decode(r)
		if err != nil {
			return err
		}
		ctx, watch := c.charging(r.who), newAbsenceWatch(c.server.cfg.Router.From(r.who.zone), r.sentAfter, r.received)
		checking, cancel := context.WithTimeout(ctx, changeLimit)
		defer cancel()
		if err := watch.check(checking); errors.Is(err, errHeldUp) {
			return dropHeldUp
		} else if err != nil {
			cancel()
			ctx = checking // so that each change fails as it does without a catalog
		}
		if c.mayMeanOlderTopic(checking, r, req) {
			return dropRemade
		}
		resp := handle(c.server, withWatch(ctx, watch), r.who, req.(Req))
		if madeOrDeletedTopic(resp) && !onlyValidates(req) {
			c.ownTopics = time.Now()
		}
		return c.respond(r, resp, out)
	})
	a.changes = true
	return a
}

// mayMeanOlderTopic reports whether a request names a topic that another connection has deleted, and
// that was made again, since the request may have been sent. A proxy or the network can hold it back so long.
//
// A fresh request over an idle connection looks the same. So only Java's client is doubted,
// since no other always sends the request again without failing its call.
func (c *conn) mayMeanOlderTopic(ctx context.Context, r *request, req kmsg.Request) bool {
	if !r.who.groups.java {
		return false
	}
	topics, sent := c.server.cfg.Topics, r.sentAfter
	if c.ownTopics.After(sent) {
		sent = c.ownTopics
	}
	doubted := slices.DeleteFunc(topicsHarmedBy(req), func(name string) bool {
		return !topics.DeletedSince(name, sent) || r.who.onTopic(access.Describe, name) != nil
	})
	if len(doubted) == 0 {
		return false
	}
	exists := func(name string) bool { return topics.Current().ByName(name) != nil }
	return topics.Sync(ctx) != nil || slices.ContainsFunc(doubted, exists)
}

// topicsHarmedBy returns the names of the topics whose events a request can delete.
func topicsHarmedBy(req kmsg.Request) (names []string) {
	switch req := req.(type) {
	case *kmsg.DeleteTopicsRequest:
		names = slices.Clone(req.TopicNames)
		for _, t := range req.Topics {
			names = append(names, orEmpty(t.Topic))
		}
	case *kmsg.DeleteRecordsRequest:
		for _, t := range req.Topics {
			names = append(names, t.Topic)
		}
	case *kmsg.AlterConfigsRequest:
		for _, resource := range req.Resources {
			names = append(names, resource.ResourceName)
		}
	case *kmsg.IncrementalAlterConfigsRequest:
		for _, resource := range req.Resources {
			names = append(names, resource.ResourceName)
		}
	}
	return names
}

// madeOrDeletedTopic reports whether a reply says so. Its client has then not
// had that done elsewhere, so it has not given up on this connection.
func madeOrDeletedTopic(resp kmsg.Response) bool {
	switch resp := resp.(type) {
	case *kmsg.CreateTopicsResponse:
		return slices.ContainsFunc(resp.Topics, func(t kmsg.CreateTopicsResponseTopic) bool { return t.ErrorCode == 0 })
	case *kmsg.DeleteTopicsResponse:
		return slices.ContainsFunc(resp.Topics, func(t kmsg.DeleteTopicsResponseTopic) bool { return t.ErrorCode == 0 })
	}
	return false
}

// vetoing has each commit of a change look again, since an absence can begin in the middle of it.
func vetoing[Req, Resp any](handle func(*Server, context.Context, *caller, Req) Resp) func(*Server, context.Context, *caller, Req) Resp {
	return func(s *Server, ctx context.Context, who *caller, req Req) Resp {
		return handle(s, cluster.WithVeto(ctx, watchOf(ctx).checkBeforeCommit), who, req)
	}
}

// lastReceived returns when the kernel last got data. A paused broker's goes on
// taking connections and requests, which then only look as if they had just come. A later
// request can hide an earlier one, so a connection that has had no reply counts from its opening.
func (c *conn) lastReceived() time.Time {
	var path pathInfo
	if c.tcp != nil {
		path, _ = readPathInfo(c.tcp)
	}
	return time.Now().Add(-max(path.silent, path.age))
}

// An absenceWatch finds out whether the broker has been away since one request was sent.
type absenceWatch struct {
	routing  route.Viewpoint
	sent     time.Time // at the earliest, which is a guess
	received time.Time // by this machine
	checked  time.Time // it had not been until then
}

func newAbsenceWatch(routing route.Viewpoint, sent, received time.Time) *absenceWatch {
	w := &absenceWatch{routing: routing, sent: sent, received: received, checked: sent}
	if received.Before(sent) {
		w.checked = received
	}
	return w
}

// check returns errHeldUp if it has. A nil watch finds nothing.
func (w *absenceWatch) check(ctx context.Context) error {
	if w == nil || time.Since(w.checked) < shortestAbsence {
		return nil
	}
	began := time.Now()
	if err := w.routing.Sync(ctx); err != nil {
		return err
	}
	lay := time.Since(w.received) >= shortestAbsence && w.routing.AwaySince(w.received)
	// What the network held up in a cut-off comes afterwards, and looks like any request after a
	// silence. So that guess counts only if the client may have had another broker to turn to.
	if lay || w.routing.AwayAloneSince(w.sent) {
		return errHeldUp
	}
	w.checked = began
	return nil
}

// checkBeforeCommit is check for a change that is under way. One that has only sat out a stall of the catalog goes on.
func (w *absenceWatch) checkBeforeCommit(ctx context.Context) error {
	if time.Since(w.checked) < shortestAbsence {
		return nil
	}
	if err := w.routing.Sync(ctx); err != nil {
		return err
	}
	if w.routing.AwayAloneSince(w.received) {
		return errHeldUp
	}
	return nil
}

// firstProduceByID is the version of Produce from which no name can come to mean another topic.
const firstProduceByID = 13

var errOlderThanTopic = refusal{kerr.NotLeaderForPartition, "this broker has been away, and the batch may be older than its topic; send it again"}

// refuseForOlderTopics refuses the batches without a sequence number that may have been sent
// to an earlier topic of the same name. A producer that has not given up on one sends it again.
func (c *conn) refuseForOlderTopics(r *request) {
	p := r.produce
	if p.acks == 0 || p.SentAfter.IsZero() || r.version >= firstProduceByID {
		return
	}
	sent := c.backlog.cleared // TCP goes on trying after its client has given up
	for i := range p.Batches {
		b := &p.Batches[i]
		if b.Err == nil && b.Producer == record.NoProducer && b.Topic.CreatedMs >= sent.UnixMilli() && c.awayAloneSince(r, sent) {
			b.Err = errOlderThanTopic
		}
	}
}

// awayAloneSince is the routing's AwayAloneSince, by news that is too recent to have missed an absence.
func (c *conn) awayAloneSince(r *request, moment time.Time) bool {
	routing := c.server.cfg.Router.From(r.who.zone)
	if time.Since(c.routingRead) >= shortestAbsence {
		ctx, cancel := context.WithTimeout(c.working, cmp.Or(c.server.cfg.RoutingPatience, time.Second))
		defer cancel()
		_ = routing.Sync(ctx) // a catalog that stalls is no reason to refuse
		c.routingRead = time.Now()
	}
	return routing.AwayAloneSince(moment)
}

type watchKey struct{}

// withWatch lets a request that changes several topics look again before each.
func withWatch(ctx context.Context, w *absenceWatch) context.Context {
	return context.WithValue(ctx, watchKey{}, w)
}

func watchOf(ctx context.Context) *absenceWatch {
	w, _ := ctx.Value(watchKey{}).(*absenceWatch)
	return w
}
