package kafka

import (
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// The wait for the catalog log lasts as long as the request says, within these bounds. Many requests
	// say nothing, and one client gives those 10 s. No client should give up before it hears why.
	minDurableWait = 8 * time.Second
	maxDurableWait = 20 * time.Second
	// durableGrace is how long the wait goes on in a broker that drains.
	durableGrace = 3 * time.Second
)

var errNotDurable = refusal{kerr.RequestTimedOut, "any change is in effect, but the bucket has no copy of it yet, " +
	"so losing the whole catalog would undo it; send it again to find out when it is safe"}

// awaitDurable makes a handler confirm a change only once that would outlive the loss of the catalog.
//
// The change itself does not wait. So a right can be withdrawn, and a topic deleted to
// make room, while the store is full or away. The client is then told of a timeout.
func awaitDurable[Req, Resp any](handle func(*Server, context.Context, *caller, Req) Resp) func(*Server, context.Context, *caller, Req) Resp {
	return func(s *Server, ctx context.Context, who *caller, req Req) Resp {
		resp := handle(s, ctx, who, req)
		confirmed := confirmationsIn(resp)
		if len(confirmed) == 0 || onlyValidates(req) {
			return resp
		}
		err := s.awaitCatalogLog(ctx, durableWait(req))
		if err == nil {
			s.withdrawOwedStarts(ctx, confirmed)
			s.withdrawOwedOffsets(req, confirmed)
			return resp
		}
		damaged, isBehindDamage := cluster.DamagedKeys(err)
		for _, c := range confirmed {
			// A restore that goes back to before a damaged value keeps all other new topics.
			isKept := isBehindDamage && c.newTopic != "" && !slices.ContainsFunc(damaged, topic.Key(c.newTopic).Contains)
			if !isKept {
				c.withdraw()
			}
		}
		return resp
	}
}

// withdrawOwedStarts is for DeleteRecords. A table's damaged root holds up no other change,
// but a restore would take an older one, and with it the older starts.
func (s *Server) withdrawOwedStarts(ctx context.Context, confirmed []confirmation) {
	if s.cfg.CatalogLogOwes == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, minDurableWait)
	defer cancel()
	for _, c := range confirmed {
		if t := s.cfg.Topics.Current().ByName(c.startsOf); t != nil && s.cfg.CatalogLogOwes(ctx, index.RootKey(t.ID)) {
			c.withdraw()
		}
	}
}

// withdrawOwedOffsets is the same for OffsetDelete and its group's values.
func (s *Server) withdrawOwedOffsets(req any, confirmed []confirmation) {
	if deletion, ok := req.(*kmsg.OffsetDeleteRequest); ok && s.cfg.Groups.Owed(deletion.Group) {
		for _, c := range confirmed {
			c.withdraw()
		}
	}
}

func durableWait(req any) time.Duration {
	if timed, ok := req.(kmsg.TimeoutRequest); ok {
		return min(max(millis(timed.Timeout()), minDurableWait), maxDurableWait)
	}
	return minDurableWait
}

func (s *Server) awaitCatalogLog(request context.Context, wait time.Duration) error {
	if s.cfg.AwaitCatalogLog == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request), wait)
	defer cancel()
	stop := context.AfterFunc(request, func() { time.AfterFunc(durableGrace, cancel) })
	defer stop()
	return s.cfg.AwaitCatalogLog(ctx)
}

// A confirmation is the part of a reply that tells a client that one change has been made.
type confirmation struct {
	code    *int16
	message **string // nil if the reply has none
	offset  *int64   // likewise

	newTopic string // empty unless the change is a topic's creation
	startsOf string // empty unless it is a DeleteRecords, and then its topic
}

func (c confirmation) withdraw() {
	code, message := explained(errNotDurable)
	*c.code = code
	if c.message != nil {
		*c.message = message
	}
	if c.offset != nil {
		*c.offset = noOffset
	}
}

// confirmationsIn finds the successes, and also the errors that say "that is so already".
// A client that tries again after a timeout takes those for the success of its first try.
func confirmationsIn(resp any) (found []confirmation) {
	add := func(c confirmation, already ...*kerr.Error) {
		if *c.code == 0 || slices.ContainsFunc(already, func(e *kerr.Error) bool { return e.Code == *c.code }) {
			found = append(found, c)
		}
	}
	switch resp := resp.(type) {
	case *kmsg.CreateTopicsResponse:
		for i := range resp.Topics {
			t := &resp.Topics[i]
			add(confirmation{code: &t.ErrorCode, message: &t.ErrorMessage, newTopic: t.Topic}, kerr.TopicAlreadyExists)
		}
	case *kmsg.CreatePartitionsResponse:
		for i := range resp.Topics {
			t := &resp.Topics[i]
			add(confirmation{code: &t.ErrorCode, message: &t.ErrorMessage}, kerr.InvalidPartitions)
		}
	case *kmsg.DeleteTopicsResponse:
		for i := range resp.Topics {
			t := &resp.Topics[i]
			add(confirmation{code: &t.ErrorCode, message: &t.ErrorMessage}, kerr.UnknownTopicOrPartition, kerr.UnknownTopicID)
		}
	case *kmsg.DeleteRecordsResponse:
		for _, t := range resp.Topics {
			for i := range t.Partitions {
				p := &t.Partitions[i]
				add(confirmation{code: &p.ErrorCode, offset: &p.LowWatermark, startsOf: t.Topic})
			}
		}
	case *kmsg.AlterConfigsResponse:
		for i := range resp.Resources {
			r := &resp.Resources[i]
			add(confirmation{code: &r.ErrorCode, message: &r.ErrorMessage})
		}
	case *kmsg.IncrementalAlterConfigsResponse:
		for i := range resp.Resources {
			r := &resp.Resources[i]
			add(confirmation{code: &r.ErrorCode, message: &r.ErrorMessage})
		}
	case *kmsg.CreateACLsResponse:
		for i := range resp.Results {
			r := &resp.Results[i]
			add(confirmation{code: &r.ErrorCode, message: &r.ErrorMessage})
		}
	case *kmsg.DeleteACLsResponse:
		for i := range resp.Results {
			r := &resp.Results[i]
			add(confirmation{code: &r.ErrorCode, message: &r.ErrorMessage})
		}
	case *kmsg.AlterUserSCRAMCredentialsResponse:
		for i := range resp.Results {
			r := &resp.Results[i]
			add(confirmation{code: &r.ErrorCode, message: &r.ErrorMessage}, kerr.ResourceNotFound)
		}
	case *kmsg.AlterClientQuotasResponse:
		for i := range resp.Entries {
			e := &resp.Entries[i]
			add(confirmation{code: &e.ErrorCode, message: &e.ErrorMessage})
		}
	case *kmsg.DeleteGroupsResponse:
		for i := range resp.Groups {
			add(confirmation{code: &resp.Groups[i].ErrorCode}, kerr.GroupIDNotFound)
		}
	case *kmsg.OffsetDeleteResponse:
		if resp.ErrorCode != 0 {
			add(confirmation{code: &resp.ErrorCode}, kerr.GroupIDNotFound)
		}
		for _, t := range resp.Topics {
			for i := range t.Partitions {
				add(confirmation{code: &t.Partitions[i].ErrorCode})
			}
		}
	default:
		panic("a durable request's reply is not known to confirmationsIn")
	}
	return found
}

func onlyValidates(req any) bool {
	switch req := req.(type) {
	case *kmsg.CreateTopicsRequest:
		return req.ValidateOnly
	case *kmsg.CreatePartitionsRequest:
		return req.ValidateOnly
	case *kmsg.AlterConfigsRequest:
		return req.ValidateOnly
	case *kmsg.IncrementalAlterConfigsRequest:
		return req.ValidateOnly
	case *kmsg.AlterClientQuotasRequest:
		return req.ValidateOnly
	}
	return false
}
