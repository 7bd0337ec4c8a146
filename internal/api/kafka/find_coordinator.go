package kafka

// FindCoordinator, versions 0 to 6. From version 4 it takes many keys.
//
// Only groups have coordinators. Asking for a transaction's gets an error that
// clients do not retry.

import (
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const groupKeyType = 0

func (s *Server) findCoordinator(ctx context.Context, who *caller, req *kmsg.FindCoordinatorRequest) *kmsg.FindCoordinatorResponse {
	keys := req.CoordinatorKeys
	if req.Version < 4 {
		keys = []string{req.CoordinatorKey}
	}
	resp := kmsg.NewPtrFindCoordinatorResponse()
	resp.Coordinators = s.coordinators(ctx, who, req.CoordinatorType, keys)
	if req.Version < 4 {
		c := resp.Coordinators[0]
		resp.ErrorCode, resp.ErrorMessage, resp.NodeID, resp.Host, resp.Port = c.ErrorCode, c.ErrorMessage, c.NodeID, c.Host, c.Port
	}
	return resp
}

func (s *Server) coordinators(ctx context.Context, who *caller, keyType int8, keys []string) []kmsg.FindCoordinatorResponseCoordinator {
	found := make([]kmsg.FindCoordinatorResponseCoordinator, len(keys))
	refuse := func(code int16, why string) []kmsg.FindCoordinatorResponseCoordinator {
		for i, key := range keys {
			found[i] = kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: -1, Port: -1, ErrorCode: code, ErrorMessage: &why}
		}
		return found
	}
	if keyType != groupKeyType {
		// Such a client gives up at either code, and shows the message only with this one.
		if who.groups.client.Profile().HidesAuthorizationMessages {
			return refuse(kerr.InvalidRequest.Code, errTransactions.Error())
		}
		return refuse(kerr.TransactionalIDAuthorizationFailed.Code, errTransactions.Error())
	}
	// Each name is a read of the catalog, so it takes the right first.
	permitted := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return who.onGroup(access.Describe, key) != nil })
	var brokers []route.Broker
	var err error
	if len(permitted) > 0 {
		brokers, err = s.cfg.Groups.Find(ctx, permitted...)
	}
	if err != nil {
		return refuse(groupCode(err), "the catalog cannot be reached")
	}
	for i, key := range keys {
		found[i] = kmsg.FindCoordinatorResponseCoordinator{Key: key, NodeID: -1, Port: -1, ErrorCode: groupCode(who.onGroup(access.Describe, key))}
		if found[i].ErrorCode == 0 {
			found[i].NodeID, found[i].Host, found[i].Port, brokers = brokers[0].ID, brokers[0].Host, brokers[0].Port, brokers[1:]
		}
	}
	return found
}
