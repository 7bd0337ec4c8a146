package chaos

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

// committedTopic is what the witnesses' groups commit offsets for. It has no events.
const committedTopic = "witness_offsets"

// commitHistory is one client's commits of ever greater offsets, one at a time.
type commitHistory struct {
	// floor is the last offset that was acknowledged.
	floor int64
	// open are the commits that may still take effect. One that got no reply has
	// its broker's address, and one that was reported as unknown has none.
	open map[int64]string
}

func (h *commitHistory) record(offset int64, address string, err error) {
	code, answered := errors.AsType[*kerr.Error](err)
	switch {
	case err == nil:
		h.floor = offset
		// One coordinator may read its connections in any order.
		maps.DeleteFunc(h.open, func(_ int64, sentTo string) bool { return sentTo != address })
	case !answered:
		h.open[offset] = address
	case code == kerr.CoordinatorNotAvailable:
		h.open[offset] = ""
	}
}

func (h *commitHistory) allows(offset int64) bool {
	_, open := h.open[offset]
	return open || offset == h.floor
}

// committer keeps a connection to every broker, so that a commit can wait
// unread in a paused one while newer commits go elsewhere.
type committer struct {
	*stand
	group   string
	clients map[string]*wire.Client
	last    int64
	history commitHistory
}

func newCommitter(s *stand, group string) *committer {
	c := &committer{stand: s, group: group, clients: map[string]*wire.Client{}, history: commitHistory{verify.NoOffset, map[int64]string{}}}
	for _, broker := range s.brokers {
		c.clients[broker.Address] = s.wire.Client()
	}
	return c
}

// choose mostly obeys FindCoordinator, and sometimes asks a broker that should refuse.
func (c *committer) choose(ctx context.Context) (string, error) {
	if rand.IntN(4) == 0 {
		return c.anyBroker().Address, nil
	}
	return c.coordinator(ctx, c.group)
}

func (c *committer) round(ctx context.Context) error {
	address, err := c.choose(ctx)
	if err != nil {
		return err
	}
	c.last++
	failed := commit(ctx, c.clients[address], address, c.group, "", -1, c.last)
	c.history.record(c.last, address, failed)

	if address, err = c.choose(ctx); err != nil {
		return err
	}
	offset, err := committed(ctx, c.clients[address], address, c.group)
	if err == nil && !c.history.allows(offset) {
		c.checker.Violate(CommitFence, "group %s had offset %d acknowledged, with %v still open, and then %s told it %d",
			c.group, c.history.floor, slices.Sorted(maps.Keys(c.history.open)), address, offset)
	}
	return errors.Join(failed, err)
}

// joiner joins one group again and again, each time as a new member.
type joiner struct {
	*stand
	member     string // the last one
	generation int32
}

func (j *joiner) round(ctx context.Context) error {
	const group, session = "witness-generations", time.Second
	address, err := j.coordinator(ctx, group)
	if err != nil {
		return err
	}
	client := j.wire.Client()
	defer client.Close()
	join := kmsg.NewPtrJoinGroupRequest()
	join.Group, join.ProtocolType, join.Protocols = group, "witness", []kmsg.JoinGroupRequestProtocol{{Name: "none"}}
	join.SessionTimeoutMillis, join.RebalanceTimeoutMillis = int32(session.Milliseconds()), int32(session.Milliseconds())
	joined, err := wire.Ask[*kmsg.JoinGroupResponse](ctx, client, address, join, 2*session)
	if err == nil && joined.ErrorCode == kerr.MemberIDRequired.Code {
		join.MemberID = joined.MemberID
		joined, err = wire.Ask[*kmsg.JoinGroupResponse](ctx, client, address, join, 2*session)
	}
	if err != nil {
		return err
	}
	if err := kerr.ErrorForCode(joined.ErrorCode); err != nil {
		return err
	}
	oldMember, old := j.member, j.generation
	j.member, j.generation = joined.MemberID, joined.Generation
	if oldMember == "" {
		return nil
	}
	if joined.Generation <= old {
		j.checker.Violate(Generation, "%s gave a new member generation %d, after generation %d", address, joined.Generation, old)
	}
	for _, to := range []string{address, j.anyBroker().Address} {
		if commit(ctx, client, to, group, oldMember, old, 1) == nil {
			j.checker.Violate(Generation, "%s took a commit from generation %d, after generation %d had begun", to, old, joined.Generation)
		}
	}
	return nil
}

func (s *stand) coordinator(ctx context.Context, group string) (string, error) {
	request := kmsg.NewPtrFindCoordinatorRequest()
	request.CoordinatorKey = group
	reply, err := askOnce[*kmsg.FindCoordinatorResponse](ctx, s, request)
	if err != nil {
		return "", err
	}
	return wire.Address(reply.Host, reply.Port), kerr.ErrorForCode(reply.ErrorCode)
}

func commitRequest(group, member string, generation int32, offset int64) *kmsg.OffsetCommitRequest {
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.MemberID, request.Generation = group, member, generation
	request.Topics = []kmsg.OffsetCommitRequestTopic{{Topic: committedTopic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1}}}}
	return request
}

func commit(ctx context.Context, client *wire.Client, address, group, member string, generation int32, offset int64) error {
	reply, err := wire.Ask[*kmsg.OffsetCommitResponse](ctx, client, address, commitRequest(group, member, generation, offset), 0)
	if err != nil {
		return err
	}
	if len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1 {
		return errIncomplete
	}
	return kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode)
}

func committed(ctx context.Context, client *wire.Client, address, group string) (int64, error) {
	request := kmsg.NewPtrOffsetFetchRequest()
	request.Group, request.Topics = group, []kmsg.OffsetFetchRequestTopic{{Topic: committedTopic, Partitions: []int32{0}}}
	reply, err := wire.Ask[*kmsg.OffsetFetchResponse](ctx, client, address, request, 0)
	switch {
	case err != nil:
		return 0, err
	case reply.ErrorCode != 0:
		return 0, kerr.ErrorForCode(reply.ErrorCode)
	case len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1:
		return 0, errIncomplete
	}
	got := reply.Topics[0].Partitions[0]
	return got.Offset, kerr.ErrorForCode(got.ErrorCode)
}
