package catalogserver

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// confessionID marks the requests that confess writes. The ids that etcd gives to
// requests hold the time, and so are never as small.
const confessionID = 1

// confess makes a catalog that may have lost writes say so before it says
// anything else. Brokers and compactors then stop, and only a restore, with its
// new epoch, lets them write again.
//
// A write through etcd would race with theirs. So the seal is put straight into
// this member's log, in a term above all others. No quorum can form without a
// member that was overridden, and none of those votes for a log without a seal.
//
// member is the folder to seal. A copy is sealed before it is installed, since an
// installed one counts as a good disk, whether or not the override is remembered.
func (m *Member) confess(member string) error {
	requests, err := confession(member)
	if err != nil {
		return err
	}
	w, log, err := openLog(member, wal.Open)
	if err != nil {
		return err
	}
	// Raft takes two entries of one term and index for the same, so each member
	// has terms of its own.
	members := uint64(len(m.names))
	term := (log.state.GetTerm()/members+1)*members + uint64(slices.Index(m.names, m.cfg.Name))
	log.state.Term, log.state.Vote = &term, log.ids.NodeID

	var entries []*raftpb.Entry
	for i, request := range requests {
		request.Header = &pb.RequestHeader{ID: confessionID}
		data, err := proto.Marshal(request)
		if err != nil {
			return errors.Join(err, w.Close())
		}
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(log.last().Index + 1 + uint64(i)), Data: data})
	}
	m.log.Warn("writes may have been lost, so the catalog is sealed until `tarn restore` has run")
	// The term goes first, so that no crash leaves an entry from a term to come.
	return errors.Join(w.Save(log.state, nil), w.Save(log.state, entries), w.Sync(), w.Close())
}

// confession returns the requests that seal every cluster in a member's database.
// A full etcd would refuse the seals, so each member's alarm is lifted first. The
// next write raises it again.
func confession(member string) (requests []*pb.InternalRaftRequest, _ error) {
	seals := &pb.TxnRequest{}
	err := withDatabase(member, func(db database) error {
		for _, peer := range db.members() {
			lift := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: uint64(peer.ID), Alarm: pb.AlarmType_NOSPACE}
			requests = append(requests, &pb.InternalRaftRequest{Alarm: lift})
		}
		prefixes, err := db.clusterPrefixes()
		for _, prefix := range prefixes {
			put := &pb.PutRequest{Key: []byte(prefix + tarn.SealKey), Value: []byte(tarn.SealLost)}
			seals.Success = append(seals.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		return err
	})
	return append(requests, &pb.InternalRaftRequest{Txn: seals}), err
}

// finishConfession seals the member's own log if a power cut has left only the first
// entries of a confession there. Those already outrank every other member's log.
func (m *Member) finishConfession() error {
	entries := m.own.log.entries
	if len(entries) == 0 {
		return nil
	}
	var last pb.InternalRaftRequest
	isRequest := proto.Unmarshal(entries[len(entries)-1].GetData(), &last) == nil
	if !isRequest || last.GetHeader().GetID() != confessionID || last.Alarm == nil {
		return nil
	}
	// This also cuts off a torn record.
	if err := forgoVote(m.disk.member(), 0); err != nil {
		return err
	}
	if err := m.confess(m.disk.member()); err != nil {
		return err
	}
	m.own = m.disk.examine()
	return nil
}

// clusterPrefixes returns the key prefix of each cluster in the database, and the
// default one, whose cluster may be so new that it is only in the log.
func (db database) clusterPrefixes() ([]string, error) {
	prefixes := map[string]bool{store.DefaultPrefix: true}
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafeCreateBucket(schema.Key)
	err := tx.UnsafeForEach(schema.Key, func(id, value []byte) error {
		r, err := parseRecord(id, value)
		if prefix, ok := bytes.CutSuffix(r.key, []byte(tarn.IdentityKey)); ok {
			prefixes[string(prefix)] = true
		}
		return err
	})
	return slices.Sorted(maps.Keys(prefixes)), err
}
