package kafka

// DeleteGroups, versions 0 to 2.

import (
	"context"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/stream/group"
)

func (s *Server) deleteGroups(ctx context.Context, who *caller, req *kmsg.DeleteGroupsRequest) *kmsg.DeleteGroupsResponse {
	resp := new(kmsg.DeleteGroupsResponse)
	for _, name := range req.Groups {
		who.nextChange()
		err := who.onGroup(access.Delete, name)
		if err == nil {
			err = who.groups.deleting(ctx, func(conn group.Connection) error { return s.cfg.Groups.Delete(ctx, name, conn) })
		}
		resp.Groups = append(resp.Groups, kmsg.DeleteGroupsResponseGroup{Group: name, ErrorCode: groupCode(err)})
	}
	return resp
}
