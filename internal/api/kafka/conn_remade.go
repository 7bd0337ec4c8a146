package kafka

// Sparing a topic that was made again, or any newer change, from a request that the network or a proxy has held back.
//
// If neither end was away, conn_stale.go does not apply, and a fresh request over an idle connection looks
// the same. So only a client is doubted that can be made to ask again, unseen. See journal/stale-requests.md.

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

var errRemade = refusal{kerr.NotController, "the topic was made again since this connection was opened; to delete the new one, ask again"}

// mayMeanOlderTopic reports whether a request names a topic that another connection
// has deleted, and that was made again, since the request may have been sent.
func (c *conn) mayMeanOlderTopic(ctx context.Context, r *request, req kmsg.Request) bool {
	quirks := c.client.Profile()
	asksAgain := quirks.ResendsChanges || r.api.key == kmsg.DeleteTopics && quirks.RetriesTopicDeletions()
	if !asksAgain {
		return false
	}
	topics, sent := c.server.cfg.Topics, c.sentAfter
	if c.ownTopics.After(sent) {
		sent = c.ownTopics
	}
	if c.askedAgain.After(sent) && !r.arrived.Before(c.askedAgain) {
		sent = c.askedAgain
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

// askAgain refuses the whole of a request that mayMeanOlderTopic, in the way that makes its client repeat it.
func (c *conn) askAgain(r *request, req kmsg.Request, out *encoder) error {
	deletion, ok := req.(*kmsg.DeleteTopicsRequest)
	if !ok || c.client.Profile().ResendsChanges {
		return dropRemade
	}
	c.askedAgain = time.Now()
	resp := kmsg.NewPtrDeleteTopicsResponse()
	for _, ref := range distinct(topicsToDelete(deletion)) {
		answer := deletionAnswer(ref)
		answer.ErrorCode, answer.ErrorMessage = explained(errRemade)
		resp.Topics = append(resp.Topics, answer)
	}
	return c.respond(r, resp, out)
}

// firstProduceByID is the version of Produce from which it says which topic of a name it means.
const firstProduceByID = 13

// mayFeedOlderTopic is mayMeanOlderTopic for a Produce whose topics have been found.
func (c *conn) mayFeedOlderTopic(r *request) bool {
	batches := r.produce.Batches
	if r.version >= firstProduceByID || len(batches) == 0 {
		return false
	}
	sent := c.sentAfter
	// A client has given up on nothing that comes without a lull.
	isBusyUnsequenced := c.unsequenced.Load() && !c.groups.followsLull()
	if isBusyUnsequenced || c.unheard.Load() || !c.client.Profile().SurvivesHangUp(batches[0].Records) {
		// A close could lose or repeat this producer's events, so only a known cut is worth it.
		sent = c.cuts.HeldSince(r.arrived)
	}
	if sent.IsZero() {
		return false
	}
	sentMs := sent.UnixMilli()
	var last *topic.Topic
	for i := range batches {
		t := batches[i].Topic
		if t != nil && t != last && t.CreatedMs >= sentMs && c.server.cfg.Topics.DeletedSince(t.Name, sent) {
			return true
		}
		last = t
	}
	return false
}

// changeHeldSince returns how early a change may have been sent, or the zero time if it is taken for fresh.
func (c *conn) changeHeldSince(r *request) time.Time {
	// A proxy leaves no trace but a lull. The repetition follows none, since it comes over a new connection.
	if c.groups.followsLull() && c.client.Profile().ResendsChanges {
		return r.stale.sentAfter
	}
	return c.cuts.HeldSince(r.arrived)
}

// mayUndo reports whether what a request would change may have changed since it may have been sent.
func (s *Server) mayUndo(ctx context.Context, who *caller, req kmsg.Request, sent time.Time) bool {
	names := topicsHarmedBy(req)
	switch req := req.(type) {
	case *kmsg.AlterClientQuotasRequest:
		return s.cfg.Quotas.ChangedSince(ctx, sent)
	case *kmsg.CreateACLsRequest, *kmsg.DeleteACLsRequest, *kmsg.AlterUserSCRAMCredentialsRequest:
		return s.cfg.Users.Secured() // a later deletion that had no match leaves no trace
	case *kmsg.AlterConfigsRequest:
		if slices.ContainsFunc(req.Resources, func(r kmsg.AlterConfigsRequestResource) bool { return isUndated(r.ResourceType) }) {
			return true
		}
	case *kmsg.IncrementalAlterConfigsRequest:
		if slices.ContainsFunc(req.Resources, func(r kmsg.IncrementalAlterConfigsRequestResource) bool { return isUndated(r.ResourceType) }) {
			return true
		}
	case *kmsg.CreateTopicsRequest:
		for _, t := range req.Topics {
			names = append(names, t.Topic)
		}
	case *kmsg.CreatePartitionsRequest:
		for _, t := range req.Topics {
			names = append(names, t.Topic)
		}
	case *kmsg.DeleteRecordsRequest:
		toTheEnd := func(p kmsg.DeleteRecordsRequestTopicPartition) bool { return p.Offset == -1 }
		for _, t := range req.Topics {
			if slices.ContainsFunc(t.Partitions, toTheEnd) {
				return true // which may have moved
			}
		}
	}
	changed := func(name string) bool {
		// Who may not describe a topic is refused either way, and so learns nothing of it.
		return who.onTopic(access.Describe, name) != nil || s.cfg.Topics.ChangedSince(name, sent)
	}
	return s.cfg.Topics.Sync(ctx) != nil || slices.ContainsFunc(names, changed)
}

// isUndated is true of the settings whose last change no broker remembers.
func isUndated(kind kmsg.ConfigResourceType) bool { return kind == kmsg.ConfigResourceTypeGroupConfig }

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
