package catalogserver

// To fill in a reply's Count, etcd walks its key index to the end of each range, whatever the limit. Reading n keys
// in pages therefore takes n²/page steps. Each walk holds the index's lock, for which every single write then waits.
// Tarn never looks at the count, so a member stops at the limit. See journal/reads-that-hold-up-commits.md.

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/txn"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// readUncounted serves a read from this member's copy, and counts no key after the first beyond a limit.
// If it returns false, etcd must serve the read instead, and so checks permissions and gives errors their codes.
func (s *server) readUncounted(ctx context.Context, read *pb.TxnRequest) (*pb.TxnResponse, bool) {
	if s.AuthStore().IsAuthEnabled() || len(read.Compare)+len(read.Failure) > 0 || len(read.Success) > int(s.Cfg.MaxTxnOps) ||
		slices.ContainsFunc(read.Success, isUnusual) {
		return nil, false
	}
	reply, _, err := txn.Txn(ctx, s.Logger(), read, false, uncountedStore{s.KV()}, nil, false)
	if err != nil {
		return nil, false
	}
	reply.Header.ClusterId = uint64(s.Cluster().ID())
	reply.Header.MemberId = uint64(s.MemberID())
	reply.Header.RaftTerm = s.Term()
	return reply, true
}

// isUnusual reports whether a range is of a kind that no node asks for. txn.Txn trusts its input, and panics at some of those.
func isUnusual(op *pb.RequestOp) bool {
	r := op.GetRequestRange()
	knownOrder := r.SortOrder == pb.RangeRequest_NONE || r.SortOrder == pb.RangeRequest_DESCEND
	return len(r.Key) == 0 || r.SortTarget != pb.RangeRequest_KEY || !knownOrder
}

type uncountedStore struct{ mvcc.KV }

func (s uncountedStore) Read(mode mvcc.ReadTxMode, trace *traceutil.Trace) mvcc.TxnRead {
	return uncountedRead{s.KV.Read(mode, trace)}
}

type uncountedRead struct{ mvcc.TxnRead }

func (r uncountedRead) Range(ctx context.Context, key, end []byte, options mvcc.RangeOptions) (*mvcc.RangeResult, error) {
	options.WithTotalCount = false
	return r.TxnRead.Range(ctx, key, end, options)
}
