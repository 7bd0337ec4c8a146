package catalog

import (
	"errors"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// confess makes a catalog that may have lost writes say so before it says
// anything else. Brokers and compactors then stop, and only a restore, with its
// new epoch, lets them write again.
//
// A write through etcd would race with theirs. So the seal is put straight into
// this member's log, in a term above all others. No quorum can form without a
// member that was overridden, and none of those votes for a log without a seal.
func (m *Member) confess(done step) error {
	if !done.lossy {
		return nil
	}
	prefixes, err := clusterPrefixes(m.disk.member())
	if err != nil {
		return err
	}
	seals := &pb.TxnRequest{}
	for _, prefix := range prefixes {
		put := &pb.PutRequest{Key: []byte(prefix + tarn.SealKey), Value: []byte(tarn.SealLost)}
		seals.Success = append(seals.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	request, err := proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: 1}, Txn: seals})
	if err != nil {
		return err
	}

	w, log, err := openLog(m.disk.member(), wal.Open)
	if err != nil {
		return err
	}
	// Raft takes two entries of one term and index for the same, so each member
	// has terms of its own.
	members := uint64(len(m.names))
	term := (log.state.GetTerm()/members+1)*members + uint64(slices.Index(m.names, m.cfg.Name))
	log.state.Term, log.state.Vote = &term, log.ids.NodeID
	entry := &raftpb.Entry{Term: &term, Index: new(log.last().Index + 1), Data: request}
	m.log.Warn("writes may have been lost, so the catalog is sealed until `tarn restore` has run")
	// The term goes first, so that no crash leaves an entry from a term to come.
	return errors.Join(w.Save(log.state, nil), w.Save(log.state, []*raftpb.Entry{entry}), w.Sync(), w.Close())
}

// clusterPrefixes returns the key prefix of each cluster in a member's database,
// and the default one, whose cluster may be so new that it is only in the log.
func clusterPrefixes(member string) ([]string, error) {
	prefixes := map[string]bool{store.DefaultPrefix: true}
	err := withDatabase(member, func(db database) error {
		tx := db.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		tx.UnsafeCreateBucket(schema.Key)
		return tx.UnsafeForEach(schema.Key, func(_, value []byte) error {
			var kv mvccpb.KeyValue
			err := proto.Unmarshal(value, &kv)
			if prefix, ok := strings.CutSuffix(string(kv.Key), tarn.IdentityKey); ok {
				prefixes[prefix] = true
			}
			return err
		})
	})
	return slices.Sorted(maps.Keys(prefixes)), err
}
