package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/cutoff/cutofftest"
)

// holdBack loses all that the open connections' clients send. release lets TCP deliver it, once the broker has noticed the cuts.
func (f *fixture) holdBack() (release func()) {
	heals := map[*conn]func(){}
	for _, c := range f.open.all() {
		heals[c] = cutofftest.Deafen(f, c.tcp)
	}
	return func() {
		for c, heal := range heals {
			f.await("the cut is noticed", func() bool { return !c.cuts.HeldSince(time.Now()).IsZero() })
			heal()
		}
	}
}

// librdkafka never repeats an admin request, so nothing but the cut may speak against one.
func TestNoRequestThatTheNetworkHeldBackUndoesANewerOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	requests := []kmsg.Request{
		deletionOfT(), f.produce(batchOf("x")), &kmsg.AlterClientQuotasRequest{},
		resetOf("g", 2), resetOf("g", 9), &kmsg.DeleteGroupsRequest{Groups: []string{"g"}}, offsetDeletionOf("g"),
	}
	var held []*client
	for range requests {
		held = append(held, f.dialWith("librdkafka", "2.16.1"))
	}
	harmless := f.dialWith("librdkafka", "2.16.1")
	creator := f.dialWith("librdkafka", "2.16.1")
	release := f.holdBack()
	idle := f.dialWith("librdkafka", "2.16.1")
	for i, c := range held {
		c.send(requests[i])
	}
	harmless.send(resetOf("another", 1))
	creator.send(&kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: 1, ReplicationFactor: 1}}})
	f.remake()
	quota := kmsg.AlterClientQuotasRequestEntry{
		Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: "client-id", Name: new("another")}},
		Ops:    []kmsg.AlterClientQuotasRequestEntryOp{{Key: "producer_byte_rate", Value: 1 << 20}},
	}
	quotas := &kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{quota}}
	expect(t, "the later quota", ask[*kmsg.AlterClientQuotasResponse](f.dial(), quotas).Entries[0].ErrorCode, 0)
	expect(t, "reading the topics", f.cfg.Topics.Sync(t.Context()), nil)
	expect(t, "the later commit", resetOver(f.dial(), "g", 5), 0)

	release()
	for i, c := range held {
		if i >= 3 {
			c.receive() // a request about a group is refused first
		}
		c.expectClosed()
	}
	expect(t, "the new topic is there", f.hasTopic("t"), true)
	expect(t, "its events", f.eventsOfT(), 0)
	expect(t, "the offset", f.offsetOf("g"), 5)
	expect(t, "a late change that undoes nothing", creator.receive().(*kmsg.CreateTopicsResponse).Topics[0].ErrorCode, 0)
	expect(t, "a late commit that undoes nothing", harmless.receive().(*kmsg.OffsetCommitResponse).Topics[0].Partitions[0].ErrorCode, 0)

	expect(t, "a commit after a mere silence", resetOver(idle, "g", 2), 0)
	expect(t, "a deletion after it", ask[*kmsg.DeleteTopicsResponse](idle, deletionOfT()).Topics[0].ErrorCode, 0)
}
