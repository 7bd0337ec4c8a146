package catalogserver

import (
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
)

// dataLossID marks the requests that recordDataLoss writes. The ids that etcd gives to
// requests hold the time, and so are never as small.
const dataLossID = 1

// recordDataLoss makes a catalog that may have lost writes say so before it says
// anything else. Brokers and compactors then stop, and only a restore, with its
// new epoch, lets them write again.
//
// A write through etcd would race with theirs. So the seal is put straight into
// this member's log, in a term above all others. No quorum can form without a
// member that was overridden, and none of those votes for a log without a seal.
//
// member is the folder to seal. A copy is sealed before it is installed, since an
// installed one counts as a good disk, whether or not the override is remembered.
func (m *Member) recordDataLoss(member string) error {
	requests, err := dataLossRequests(member)
	if err != nil {
		return err
	}
	w, log, err := etcddisk.OpenLog(member, wal.Open)
	if err != nil {
		return err
	}
	// Raft takes two entries of one term and index for the same, so each member
	// has terms of its own.
	members := uint64(len(m.names))
	term := (log.State.GetTerm()/members+1)*members + uint64(slices.Index(m.names, m.cfg.Name))
	log.State.Term, log.State.Vote = &term, log.IDs.NodeID

	var entries []*raftpb.Entry
	for i, request := range requests {
		request.Header = &pb.RequestHeader{ID: dataLossID}
		data, err := proto.Marshal(request)
		if err != nil {
			return errors.Join(err, w.Close())
		}
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(log.Last().Index + 1 + uint64(i)), Data: data})
	}
	m.log.Warn("writes may have been lost, so the catalog is sealed until `tarn restore` has run")
	// The term goes first, so that no crash leaves an entry from a term to come.
	return errors.Join(w.Save(log.State, nil), w.Save(log.State, entries), w.Sync(), w.Close())
}

// dataLossRequests returns the requests that seal every cluster in a member's database.
// A full etcd would refuse the seals, so each member's alarm is lifted first. The
// next write raises it again.
func dataLossRequests(member string) (requests []*pb.InternalRaftRequest, _ error) {
	seals := &pb.TxnRequest{}
	err := etcddisk.WithDatabase(member, func(db etcddisk.Database) error {
		for _, peer := range db.Members() {
			lift := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: uint64(peer.ID), Alarm: pb.AlarmType_NOSPACE}
			requests = append(requests, &pb.InternalRaftRequest{Alarm: lift})
		}
		prefixes, err := db.ClusterPrefixes()
		for _, prefix := range prefixes {
			put := &pb.PutRequest{Key: []byte(prefix + tarn.SealKey), Value: []byte(tarn.SealLost)}
			seals.Success = append(seals.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		return err
	})
	return append(requests, &pb.InternalRaftRequest{Txn: seals}), err
}

// finishRecordingDataLoss seals the member's own log if a power cut has left only the first
// entries of recordDataLoss there. Those already outrank every other member's log.
func (m *Member) finishRecordingDataLoss() error {
	entries := m.own.log.Entries
	if len(entries) == 0 {
		return nil
	}
	var last pb.InternalRaftRequest
	isRequest := proto.Unmarshal(entries[len(entries)-1].GetData(), &last) == nil
	if !isRequest || last.GetHeader().GetID() != dataLossID || last.Alarm == nil {
		return nil
	}
	// This also cuts off a torn record.
	if err := etcddisk.ForgoVote(m.disk.member(), 0); err != nil {
		return err
	}
	if err := m.recordDataLoss(m.disk.member()); err != nil {
		return err
	}
	m.own = m.disk.examine()
	return nil
}
