package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// movePosition changes the number of the last applied entry in a stopped member's database.
func (p *process) movePosition(by int) {
	check(withDatabase(p.disk().member(), func(db database) error {
		at := db.applied()
		at.Index = uint64(int(at.Index) + by)
		db.setApplied(at)
		return nil
	}))
}

func TestADatabaseWhosePositionHasFallenBelowItsLastWriteIsDamaged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	p := c.members[0]
	c.putPrecious()
	c.stop(p)
	own := p.disk().examine()
	write := slices.IndexFunc(own.log.entries, func(e *raftpb.Entry) bool { return bytes.Contains(e.GetData(), []byte(preciousValue)) })
	p.movePosition(int(own.log.entries[write].GetIndex()) - int(own.database.applied.Index) - 1)
	if p.disk().examine().fault == nil {
		t.Error("it passes, and the write would be applied twice")
	}
}

// A kill leaves the last entries in the log alone, and a flipped bit can say that they were applied.
func TestADatabaseWhosePositionHasRisenSkipsNoWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	p := c.members[0]
	c.await("etcd's own first entries", func() bool { return p.holds("clusterVersion" + version.V3_7.String()) })
	c.putPrecious()
	// A copy is one transaction of the database, whatever etcd is writing.
	var lagging []byte
	p.maintenance(func(_ context.Context, m pb.MaintenanceClient) {
		stream := must(m.Snapshot(t.Context(), &pb.SnapshotRequest{}))
		for part, err := stream.Recv(); err == nil; part, err = stream.Recv() {
			lagging = append(lagging, part.Blob...)
		}
	})
	written := map[string]store.Revision{}
	for i := range 4 {
		key := fmt.Sprint("late/", i)
		written[key] = c.put(key, nil)
	}
	c.kill(p)
	check(os.WriteFile(p.database(), lagging[:len(lagging)-sha256.Size], 0o600))
	p.movePosition(2)

	c.start(p)
	c.awaitReady(p)
	for key, revision := range written {
		c.wantKept(key, revision)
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
