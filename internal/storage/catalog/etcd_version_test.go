package catalog

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// A statusOnly is a leader that answers nothing but Status.
type statusOnly struct {
	pb.UnimplementedMaintenanceServer
	version string
	err     error
}

func (s *statusOnly) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Header: &pb.ResponseHeader{ClusterId: 1, MemberId: 1}, Leader: 1, Version: s.version}, s.err
}

func TestAnEtcdThatIsTooOldGetsNoCallsAndIsNamed(t *testing.T) {
	for _, c := range []struct {
		member  *statusOnly
		refusal string
	}{
		{&statusOnly{version: "3.5.21"}, "runs 3.5.21"},
		{&statusOnly{version: "3.6.12"}, "runs 3.6.12"},
		{&statusOnly{err: rpctypes.ErrGRPCPermissionDenied}, "only to root"},
		{&statusOnly{version: "3.6.18"}, ""},
		{&statusOnly{version: "3.10.0"}, ""},
		{&statusOnly{version: "private"}, ""},
	} {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		server := grpc.NewServer()
		pb.RegisterMaintenanceServer(server, c.member)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		cat := must(Dial(EtcdConfig{Endpoints: []string{listener.Addr().String()}}))
		t.Cleanup(cat.Close)

		// Until the first probe is answered, nothing is known of any member.
		err := errNoLeader
		for errors.Is(err, errNoLeader) {
			ctx, cancel := context.WithTimeout(t.Context(), probeRest)
			_, err = cat.router.pick(ctx)
			cancel()
		}
		refused := errors.Is(err, errOldEtcd)
		if refused != (c.refusal != "") || refused && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%q, %v: got %v", c.member.version, c.member.err, err)
		}
	}
}
