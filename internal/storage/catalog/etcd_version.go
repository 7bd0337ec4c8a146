package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// oldestEtcd is the first release that is known to count the puts of nested transactions against its
// quota, and those carry all entries. Before 3.6.9 a member can also give a stale read after a pause.
var oldestEtcd = semver.Version{Major: 3, Minor: 6, Patch: 18}

var errOldEtcd = errors.New("the catalog needs etcd " + oldestEtcd.String() + " or later")

// status fails for a member that is too old, so that no call is routed to it.
func (m *etcdMember) status(ctx context.Context, options ...grpc.CallOption) (*pb.StatusResponse, error) {
	reply, err := pb.NewMaintenanceClient(m.conn).Status(ctx, &pb.StatusRequest{}, options...)
	if status.Code(err) == codes.PermissionDenied {
		return nil, fmt.Errorf("%w, and %s tells its status only to root, as 3.6.9 does", errOldEtcd, m.address)
	}
	if err != nil {
		return nil, err
	}
	// A private build may have a version in no known form.
	version, err := semver.NewVersion(reply.Version)
	if err == nil && version.LessThan(oldestEtcd) {
		return nil, fmt.Errorf("%w, and %s runs %s", errOldEtcd, m.address, version)
	}
	return reply, nil
}
