package etcddisk

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func TestAPositionHasFallenOnlyIfTheLogShowsThatItsNewestRecordCameLater(t *testing.T) {
	for _, scene := range []struct {
		applied, later []string // the keys that entries put
		fallen         bool
	}{
		{[]string{"previous"}, []string{"newest"}, true},
		{[]string{"previous", "other"}, []string{"other", "newest"}, true},
		{[]string{"previous", "newest"}, []string{"newest"}, false},
		{[]string{"previous"}, []string{"other"}, false},
		{[]string{"other"}, []string{"newest"}, false},
		{nil, []string{"previous", "newest"}, false},
	} {
		log := RaftLog{Base: Position{Term: 2, Index: 100}}
		for _, key := range slices.Concat(scene.applied, scene.later) {
			log.Entries = append(log.Entries, &raftpb.Entry{Data: must(proto.Marshal(&pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte(key)}}))})
		}
		c := Contents{Totals: Totals{Records: 2}, previous: record{key: []byte("previous")}, newest: record{key: []byte("newest")}}
		c.Applied.Index = log.Base.Index + uint64(len(scene.applied))
		if c.hasFallen(log) != scene.fallen {
			t.Errorf("%+v", scene)
		}
	}
}

// settledIn returns how many entries of a log a database without a bookmark keeps, if it says that it has
// applied all. An entry raises or lifts an alarm, or else puts a key. The newest record's is "newest".
func settledIn(base uint64, hasAlarm bool, entries ...string) uint64 {
	log := RaftLog{Base: Position{Index: base}}
	for i, entry := range entries {
		request := &pb.InternalRaftRequest{Put: &pb.PutRequest{Key: []byte(entry)}}
		if action, isAlarm := map[string]pb.AlarmRequest_AlarmAction{"raise": pb.AlarmRequest_ACTIVATE, "lift": pb.AlarmRequest_DEACTIVATE}[entry]; isAlarm {
			request = &pb.InternalRaftRequest{Alarm: &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE}}
		}
		log.Entries = append(log.Entries, &raftpb.Entry{Index: new(base + 1 + uint64(i)), Data: must(proto.Marshal(request))})
	}
	c := Contents{Totals: Totals{Records: 1}, Applied: log.Last(), newest: record{key: []byte("newest")}, spaceAlarms: map[uint64]bool{1: hasAlarm}}
	return c.Settled(log).Index - base
}

func TestNoWriteThatAnAlarmMayHaveRefusedIsAppliedWithoutIt(t *testing.T) {
	for _, scene := range []struct {
		base     uint64
		hasAlarm bool
		entries  []string
		kept     uint64
	}{
		{100, false, []string{"newest", "other", "raise"}, 1},
		{100, true, []string{"newest", "other", "raise", "other"}, 1},
		{100, true, []string{"raise", "newest", "other", "lift"}, 2},
		{100, false, []string{"lift", "newest", "other", "raise", "other", "lift"}, 2},
		{0, false, []string{"newest", "other", "raise", "other", "lift"}, 1},
		// The alarm stood, or may have, and the database no longer has it.
		{0, false, []string{"newest", "raise", "newest", "other", "lift", "other"}, 5},
		{100, false, []string{"newest", "other", "lift"}, 3},
		{100, false, []string{"newest", "other", "raise", "lift"}, 4},
		{100, false, []string{"other", "lift"}, 2},
	} {
		if got := settledIn(scene.base, scene.hasAlarm, scene.entries...); got != scene.kept {
			t.Errorf("%+v: it keeps %d", scene, got)
		}
	}
}

// A member that was killed before it had caught up again would take its disk for damaged.
func TestABookmarkThatWasLeftBehindTakesNoPositionBackPastTheDigest(t *testing.T) {
	log := RaftLog{Base: Position{Term: 2, Index: 10}}
	for index := range uint64(3) {
		log.Entries = append(log.Entries, &raftpb.Entry{Term: &log.Base.Term, Index: new(log.Base.Index + 1 + index)})
	}
	c := Contents{Totals: Totals{Records: 1}, Applied: log.Last(), Digest: &Digest{Applied: 12}, Bookmark: &Bookmark{At: log.Base}}
	if got := c.Settled(log); got.Index != c.Digest.Applied {
		t.Error(got)
	}
}

func TestOnlyEntriesAfterTheNewestRecordAreAppliedAgain(t *testing.T) {
	put := func(key, value string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value)}}}
	}
	remove := func(key, end string) *pb.RequestOp {
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}}}
	}
	txn := func(ops ...*pb.RequestOp) *pb.InternalRaftRequest {
		inner := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: ops}}}
		return &pb.InternalRaftRequest{Txn: &pb.TxnRequest{Success: []*pb.RequestOp{inner}}}
	}
	written, deleted := record{key: []byte("k"), value: []byte("v")}, record{key: []byte("k"), deleted: true}
	for name, c := range map[string]struct {
		newest  record
		request *pb.InternalRaftRequest
		again   bool
	}{
		"its own put":            {written, txn(put("a", ""), put("k", "v")), false},
		"a plain put":            {written, &pb.InternalRaftRequest{Put: put("k", "v").GetRequestPut()}, false},
		"another value":          {written, txn(put("k", "w")), true},
		"another key":            {written, txn(put("j", "v"), remove("a", "z")), true},
		"its own deletion":       {deleted, txn(remove("k", "")), false},
		"a range around it":      {deleted, txn(remove("a", "z")), false},
		"a range without an end": {deleted, txn(remove("a", "\x00")), false},
		"a range before it":      {deleted, txn(remove("a", "k"), put("k", "")), true},
		"the end of its lease":   {deleted, &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}, false},
		"the end of another":     {written, &pb.InternalRaftRequest{LeaseRevoke: &pb.LeaseRevokeRequest{ID: 1}}, true},
		"the end of an alarm":    {written, &pb.InternalRaftRequest{Alarm: &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE}}, false},
	} {
		if got := mayRepeat(&raftpb.Entry{Data: must(proto.Marshal(c.request))}, c.newest); got != c.again {
			t.Errorf("%s: %v", name, got)
		}
	}
}
