package catalogserver

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// A stuckKeys stands before a member. While it is stuck it answers no read or commit, and still passes on all else.
type stuckKeys struct {
	member *grpc.ClientConn
	stuck  atomic.Bool

	renewals atomic.Int64
	// mostMeanwhile is the most renewals that have come during one call that got no answer.
	mostMeanwhile atomic.Int64
}

// pass relies on each request having one reply. An Empty keeps the fields that it does not know.
func (s *stuckKeys) pass(_ any, from grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(from)
	if method == pb.KV_Txn_FullMethodName && s.stuck.Load() {
		before := s.renewals.Load()
		<-from.Context().Done()
		s.mostMeanwhile.Store(max(s.mostMeanwhile.Load(), s.renewals.Load()-before))
		return from.Context().Err()
	}
	to, err := s.member.NewStream(from.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	for {
		var request, reply emptypb.Empty
		if err := from.RecvMsg(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		err := to.SendMsg(&request)
		if method == pb.Lease_LeaseKeepAlive_FullMethodName {
			s.renewals.Add(1)
		} else {
			err = errors.Join(err, to.CloseSend())
		}
		if err := errors.Join(err, to.RecvMsg(&reply)); err != nil {
			return err
		}
		if err := from.SendMsg(&reply); err != nil {
			return err
		}
	}
}

func TestALeaseIsRenewedWhileReadsAndCommitsGetNoAnswer(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 1)
	door := &stuckKeys{member: must(grpc.NewClient(c.members[0].Config.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy()))}
	defer door.member.Close()
	socket := must(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(grpc.UnknownServiceHandler(door.pass))
	var running sync.WaitGroup
	defer running.Wait()
	defer server.Stop()
	running.Go(func() { _ = server.Serve(socket) })
	node := must(store.Dial(store.EtcdConfig{Endpoints: []string{socket.Addr().String()}}))
	defer node.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()

	door.stuck.Store(true)
	running.Go(func() { node.Announce(ctx, "alive", nil, 2*time.Second) })
	c.await("renewals during the key's write", func() bool { return door.mostMeanwhile.Load() >= 2 })
	door.stuck.Store(false)
	c.await("the key", func() bool { return c.get("alive").Revision != 0 })

	door.mostMeanwhile.Store(0)
	door.stuck.Store(true)
	c.await("renewals during a look at the key", func() bool { return door.mostMeanwhile.Load() >= 2 })
}

func TestAFollowerAnswersACrowdWithAllThatWasCommitted(t *testing.T) {
	tier.Slow(t)
	c := startCluster(t, 3)
	_, followers := c.roles()
	follower := must(store.Dial(store.EtcdConfig{Endpoints: []string{followers[0].Config.Listen}}))
	defer follower.Close()
	var crowd sync.WaitGroup
	for range 50 {
		crowd.Go(func() {
			for range 20 {
				committed := c.put("key", nil)
				if view := must(follower.Read(t.Context(), store.Latest, store.Key("key"))); view.First(0).Revision < committed {
					t.Errorf("read revision %d after %d", view.First(0).Revision, committed)
				}
			}
		})
	}
	crowd.Wait()
}
