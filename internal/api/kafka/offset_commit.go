package kafka

import (
	"cmp"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// OffsetCommit, versions 0 to 9.
//
// The timestamps and retention times of old versions are ignored. A commit over
// a connection that is older than the group's last move, or than that of its
// client's last commit, is refused, and the connection closed:
// see group.Mark and groupLink. Some commits wait for the bucket: see group.ErrNotLasting.

// A commitCall is an OffsetCommit that has been carried out, but not yet confirmed.
type commitCall struct {
	req     *kmsg.OffsetCommitRequest
	member  membership.Caller
	denied  []error // for each topic
	each    []error // for each partition of the other topics
	err     error
	receipt group.Receipt
}

func (c *conn) answerOffsetCommit(r *request, out *encoder) error {
	if r.commit == nil {
		if err := c.beginCommit(r); err != nil {
			return err
		}
	}
	ctx, groups, call := c.charging(r.who), c.server.cfg.Groups, r.commit
	byKafkaJS := call.member.Generation >= 0 && r.who.groups.mayBeKafkaJSCommit()
	kafkaJSWaits := byKafkaJS && groups.MustWait(call.receipt)
	if kafkaJSWaits {
		c.rewind.beginWait()
		defer c.rewind.endWait()
	}
	for groups.MustWait(call.receipt) && c.canLookAhead(r.who.groups) {
		c.lookAhead()
	}
	if err := groups.Confirm(ctx, call.receipt); err != nil {
		call.err = err
		if byKafkaJS {
			// It drops a seek whose commit fails, and would undo that with its next commit.
			// Once it has joined again, it goes by what is stored.
			_, _ = groups.Leave(ctx, call.req.Group, []membership.Caller{call.member})
		}
	} else if kafkaJSWaits && time.Since(r.arrived) > group.MemberPatience {
		// With a short timeout it has given up, and dropped its seek. If it has not, the
		// rest of its rewind must still be taken, so it is not put out of the group.
		_ = groups.Renew(ctx, call.req.Group)
	}
	return c.respond(r, call.response(), out)
}

// canLookAhead leaves alone a client that may yet be challenged, since that goes by when replies are sent.
func (c *conn) canLookAhead(link *groupLink) bool {
	allBegun := len(c.ahead) == 0 || c.ahead[len(c.ahead)-1].commit != nil
	return allBegun && len(c.queue) > 0 && link.present && !link.old
}

// lookAhead takes the next request from the queue, and carries it out if it is a commit. So queued
// commits share their wait for the bucket. One after the other, those of a client that commits each
// event in the background would run out of patience, however quick the bucket is.
//
// It claims no memory, since the requests before may hold some.
func (c *conn) lookAhead() {
	r := <-c.queue
	c.ahead = append(c.ahead, r)
	if r.api.key == kmsg.OffsetCommit && r.isSmallWork() && c.begin(r) == nil {
		_ = c.beginCommit(r) // it fails again in its turn
	}
}

// beginCommit sets r.commit, unless the request cannot be decoded.
func (c *conn) beginCommit(r *request) error {
	decoded, err := c.decode(r)
	if err != nil {
		return err
	}
	req, who := decoded.(*kmsg.OffsetCommitRequest), r.who
	call := &commitCall{
		req:    req,
		member: membership.Caller{MemberID: req.MemberID, InstanceID: orEmpty(req.InstanceID), Generation: req.Generation, KnowsNoEpochs: req.Version < 9},
		denied: make([]error, len(req.Topics)),
	}
	var offsets []group.Offset
	for i, t := range req.Topics {
		if call.denied[i] = cmp.Or(who.onGroup(access.Read, req.Group), who.onTopic(access.Read, t.Topic)); call.denied[i] != nil {
			continue
		}
		for _, p := range t.Partitions {
			offsets = append(offsets, group.Offset{
				Partition: group.Partition{Topic: t.Topic, Index: p.Partition},
				Offset:    groupstore.Offset{At: p.Offset, LeaderEpoch: p.LeaderEpoch, Metadata: orEmpty(p.Metadata)},
			})
		}
	}
	if len(offsets) > 0 {
		call.err = who.groups.changeOffsets(func(mark group.Mark) (err error) {
			call.each, call.receipt, err = c.server.cfg.Groups.BeginCommit(c.charging(who), req.Group, mark, call.member, offsets)
			return err
		})
	}
	r.commit = call
	return nil
}

func (call *commitCall) response() *kmsg.OffsetCommitResponse {
	resp, i := new(kmsg.OffsetCommitResponse), 0
	for j, t := range call.req.Topics {
		out := kmsg.OffsetCommitResponseTopic{Topic: t.Topic}
		for _, p := range t.Partitions {
			code := groupCode(call.denied[j])
			if code == 0 {
				code = outcome(call.err, call.each, i)
				i++
			}
			out.Partitions = append(out.Partitions, kmsg.OffsetCommitResponseTopicPartition{Partition: p.Partition, ErrorCode: code})
		}
		resp.Topics = append(resp.Topics, out)
	}
	return resp
}
