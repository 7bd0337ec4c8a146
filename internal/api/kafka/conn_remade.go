package kafka

// Sparing a topic that was made again from a request that the network or a proxy has held back.
//
// The broker was never away, so conn_stale.go does not apply, and a fresh request over an idle connection
// looks the same. So only a client is doubted whose call survives a close. See journal/stale-requests.md.

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
)

// mayMeanOlderTopic reports whether a request names a topic that another connection
// has deleted, and that was made again, since the request may have been sent.
func (c *conn) mayMeanOlderTopic(ctx context.Context, r *request, req kmsg.Request) bool {
	if !c.client.Profile().ResendsChanges {
		return false
	}
	topics, sent := c.server.cfg.Topics, c.sentAfter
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
