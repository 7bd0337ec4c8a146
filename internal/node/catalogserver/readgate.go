package catalogserver

// etcd runs all the reads that one round of Raft releases at once. Thousands of them then hold the lock of
// the key index and fill the scheduler's queues, so that commits, heartbeats and renewals of leases wait behind them.
// Nodes answer that with more reads. So only a few run at a time. See journal/a-catalog-that-stays-overloaded.md.

import (
	"context"
	"runtime"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// minRunningReads keeps one large read from holding up all others on a small machine.
const minRunningReads = 2

// A readGate lets reads run in turn, and drops those whose callers have given up.
//
// A read takes etcd's two steps apart, so that it holds no turn while it waits for the other members. First the member
// catches up with all that was committed when the read came. Then the read is served from its copy, as a "serializable" one.
type readGate struct {
	server   *server
	caughtUp *catalog.Fresh[struct{}]
	running  chan struct{}
}

func newReadGate(s *server) *readGate {
	kv := v3rpc.NewKVServer(s.EtcdServer) // which gives errors their codes
	catchUp := func(ctx context.Context) (struct{}, error) {
		// This may outlive the calls that wait for it.
		if !s.closing.TryRLock() {
			return struct{}{}, rpctypes.ErrGRPCStopped
		}
		defer s.closing.RUnlock()
		_, err := kv.Range(ctx, &pb.RangeRequest{Key: []byte{0}, CountOnly: true})
		return struct{}{}, err
	}
	return &readGate{server: s, caughtUp: catalog.NewFresh(catchUp), running: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, minRunningReads))}
}

func (g *readGate) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	read, isTxn := request.(*pb.TxnRequest)
	if !isTxn || !txn.IsTxnReadonly(read) {
		return serve(ctx, request)
	}
	if _, err := g.caughtUp.Get(ctx); err != nil {
		return nil, err
	}
	select {
	case g.running <- struct{}{}:
		defer func() { <-g.running }()
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	if reply, ok := g.server.readUncounted(ctx, read); ok {
		return reply, nil
	}
	for _, op := range slices.Concat(read.Success, read.Failure) {
		op.GetRequestRange().Serializable = true
	}
	return serve(ctx, read)
}
