package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestTopicGivenByNameAndByIDIsNotDeleted(t *testing.T) {
	f := newFixture(t)
	other := must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "other", Partitions: 1}))
	got := ask[*kmsg.DeleteTopicsResponse](f.dial(), &kmsg.DeleteTopicsRequest{Version: 6, Topics: []kmsg.DeleteTopicsRequestTopic{
		{TopicID: f.topic.ID}, {Topic: new("t")}, {TopicID: other.ID},
	}}).Topics
	expect(t, "answers", len(got), 2)
	expect(t, "codes", [2]int16{got[0].ErrorCode, got[1].ErrorCode}, [2]int16{kerr.InvalidRequest.Code, 0})
	expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)
	left := f.cfg.Topics.Current()
	expect(t, "which are left", [2]bool{left.ByName("t") != nil, left.ByName("other") != nil}, [2]bool{true, false})
}
