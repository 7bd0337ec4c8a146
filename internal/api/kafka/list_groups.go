package kafka

// ListGroups, versions 0 to 5. Unlike in Kafka, one broker lists all groups, and the others none.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
)

func (s *Server) listGroups(ctx context.Context, who *caller, req *kmsg.ListGroupsRequest) *kmsg.ListGroupsResponse {
	passes := func(filter []string, value string) bool {
		return len(filter) == 0 || slices.ContainsFunc(filter, func(want string) bool { return strings.EqualFold(want, value) })
	}
	groups, err := s.cfg.Groups.List(ctx)
	// Nobody knows whether this client has had them from the successor too, so either answer could be wrong.
	// So could the answer to a retry, which would be "none". This is the one code that no client retries.
	if len(groups) > 0 && s.cfg.Router.HandingOver() {
		groups = nil
		err = kerr.UnknownServerError
	}
	resp := &kmsg.ListGroupsResponse{ErrorCode: groupCode(err)}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if who.onCluster(access.Describe) != nil && who.onGroup(access.Describe, name) != nil {
			continue
		}
		g := groups[name]
		out := kmsg.ListGroupsResponseGroup{Group: name, ProtocolType: g.ProtocolType, GroupState: string(g.Phase), GroupType: "classic"}
		if g.Incremental {
			out.GroupType = "consumer"
		}
		if passes(req.StatesFilter, out.GroupState) && passes(req.TypesFilter, out.GroupType) {
			resp.Groups = append(resp.Groups, out)
		}
	}
	return resp
}
