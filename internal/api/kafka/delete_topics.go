package kafka

// DeleteTopics, versions 0 to 6.
//
//   - A topic's table goes with it.
//   - The request's timeout bears only on the wait for the transcript: see awaitDurable.

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func (s *Server) deleteTopics(ctx context.Context, who *caller, req *kmsg.DeleteTopicsRequest) *kmsg.DeleteTopicsResponse {
	for _, name := range req.TopicNames { // before version 6
		req.Topics = append(req.Topics, kmsg.DeleteTopicsRequestTopic{Topic: &name})
	}
	resp := kmsg.NewPtrDeleteTopicsResponse()
	for _, asked := range req.Topics {
		ref := topicRef{id: asked.TopicID, byID: true}
		if asked.Topic != nil {
			ref = topicRef{name: *asked.Topic}
		}
		answer := kmsg.DeleteTopicsResponseTopic{Topic: asked.Topic, TopicID: asked.TopicID}
		answer.ErrorCode, answer.ErrorMessage = explained(s.change(ctx, who.to(access.Delete), ref, func(ctx context.Context, t *topic.Topic) error {
			answer.Topic, answer.TopicID = &t.Name, t.ID
			return s.cfg.Topics.Delete(ctx, t.ID)
		}))
		resp.Topics = append(resp.Topics, answer)
	}
	return resp
}

// change calls do with the topic that ref names now. An older view could give
// the id of a deleted topic that had the same name.
func (s *Server) change(ctx context.Context, p permit, ref topicRef, do func(context.Context, *topic.Topic) error) error {
	if !ref.byID && p.check(ref.name) != nil { // before it costs the catalog a read
		return errTopicDenied
	}
	ctx, cancel := context.WithTimeout(ctx, changeLimit)
	defer cancel()
	if err := s.cfg.Topics.Sync(ctx); err != nil {
		return err
	}
	finder := s.topicFinder(ctx, p)
	t, err := finder.lookUp(ref, 0)
	if err != nil {
		return err
	}
	return do(ctx, t)
}
