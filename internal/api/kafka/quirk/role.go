package quirk

// A library gives the same name for its consumer, its producer and its admin client. A quirk of its
// consumer must not reach the other two, so where all three send the same request, the connection's role decides.
// The other quirks of consumers concern only requests that nobody else sends.

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// NoticeRequest takes in the kind of each request, before it is served.
func (c *Client) NoticeRequest(key kmsg.Key) {
	switch key {
	case kmsg.JoinGroup, kmsg.SyncGroup, kmsg.Heartbeat, kmsg.ConsumerGroupHeartbeat:
		c.isMember.Store(true)
	case kmsg.ApiVersions, kmsg.SASLHandshake, kmsg.SASLAuthenticate, kmsg.Metadata, kmsg.FindCoordinator,
		kmsg.Fetch, kmsg.ListOffsets, kmsg.OffsetForLeaderEpoch, kmsg.OffsetFetch, kmsg.OffsetCommit, kmsg.LeaveGroup:
	default:
		c.isNoConsumer.Store(true)
	}
}

// FailsAtHangUps reports whether it may be a consumer that ends if two connections in a row are closed, but outlives any wait.
func (c *Client) FailsAtHangUps() bool {
	return c.Profile().consumerFailsAtHangUps && !c.isNoConsumer.Load()
}

// AsksForOffsetsAgainAfter returns nil, or what to say when its OffsetFetch cannot be answered just now. After
// NOT_COORDINATOR or COORDINATOR_NOT_AVAILABLE its consumer would keep its partitions, and never read them.
//
// Only a member is made to look for another coordinator too. At any code that asks for that,
// librdkafka's admin client follows a null pointer, and takes its process with it.
func (c *Client) AsksForOffsetsAgainAfter() error {
	toMember := c.Profile().memberAsksAgainAfter
	if toMember == nil || c.isMember.Load() {
		return toMember
	}
	return kerr.CoordinatorLoadInProgress
}

// StaysAfterAskingAgain reports whether only a close makes it look for another coordinator then.
// It may be a consumer that chooses its own partitions, which cannot be told from an admin client.
func (c *Client) StaysAfterAskingAgain() bool {
	return !errors.Is(c.AsksForOffsetsAgainAfter(), c.Profile().memberAsksAgainAfter)
}
