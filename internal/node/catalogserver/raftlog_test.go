package catalogserver

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func entryAt(index uint64) []*raftpb.Entry {
	return []*raftpb.Entry{{Term: new(uint64(2)), Index: &index}}
}

func stateAt(commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: new(uint64(2)), Commit: &commit}
}

func snapshotAt(index uint64) *walpb.Snapshot {
	return &walpb.Snapshot{Term: new(uint64(2)), Index: &index, ConfState: &raftpb.ConfState{Voters: []uint64{1}}}
}

func writeLog(member string) {
	log := raftLog{ids: &pb.Metadata{NodeID: new(uint64(1))}, base: position{2, 10}, entries: entryAt(11), state: stateAt(11)}
	check(createLog(member, log, []uint64{1}))
}

// A member that wakes from a pause may get the leader's snapshot while it is
// still taking one of its own.
func TestALogWhoseSnapshotsAreOutOfOrderCanBeRead(t *testing.T) {
	member := t.TempDir()
	writeLog(member)
	w, _, err := openLog(member, wal.Open)
	check(errors.Join(err, w.SaveSnapshot(snapshotAt(50)), w.Save(stateAt(50), nil), w.SaveSnapshot(snapshotAt(11)), w.Save(stateAt(51), entryAt(51)), w.Close()))

	if log, err := readLog(member); err != nil || log.last() != (position{2, 51}) {
		t.Fatal(log.last(), err)
	}
	check(forgoVote(member, 2))
	if all := must(wal.ValidSnapshotEntries(zap.NewNop(), walDir(member))); all[len(all)-1].GetIndex() != 50 {
		t.Error("etcd would start from the older snapshot, and find a gap")
	}
}

func TestADiskThatTakesNoWriteIsNotGivenUpAsDamaged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.put("k", nil)
	c.kill(c.members...)
	d := disk{dir: c.members[0].Config.Dir, name: "a"}
	stamps := func() map[string]time.Time {
		all := map[string]time.Time{}
		check(filepath.Walk(d.dir, func(path string, info os.FileInfo, err error) error {
			all[path] = info.ModTime()
			return err
		}))
		return all
	}
	before := stamps()
	if self := must(d.inspect(d.examine(), []string{"a"})); self.Damaged || self.Stage != stageLogged {
		t.Errorf("a good disk: %+v", self)
	}
	if !maps.Equal(before, stamps()) {
		t.Error("it wrote to the disk, and would have failed on a full one")
	}
	if self, err := d.inspect(&ownDisk{fault: os.ErrPermission}, []string{"a"}); err == nil {
		t.Errorf("a disk that may not be read: %+v", self)
	}
	check(os.Remove(databasePath(d.member())))
	if self := must(d.inspect(d.examine(), []string{"a"})); !self.Damaged {
		t.Errorf("a disk without its database: %+v", self)
	}
}

// etcd copies the whole file before it cuts off a torn record, and tells only its logger why it could not.
func TestAMemberWhoseLogWasTornByAFullDiskSaysThatItIsFull(t *testing.T) {
	const alwaysFull = "/dev/full"
	if _, err := os.Stat(alwaysFull); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	c := startCluster(t, 1)
	c.put("k", nil)
	p := c.members[0]
	c.kill(p)

	member := disk{dir: p.Config.Dir}.member()
	w, log, err := openLog(member, wal.Open)
	torn := &raftpb.Entry{Term: new(log.last().Term), Index: new(log.last().Index + 1), Data: bytes.Repeat([]byte("torn"), 1000)}
	check(errors.Join(err, w.Save(log.state, []*raftpb.Entry{torn}), w.Close()))
	path := must(filepath.Glob(filepath.Join(walDir(member), "*.wal")))[0]
	check(os.Truncate(path, int64(bytes.Index(must(os.ReadFile(path)), torn.Data))))
	check(os.Symlink(alwaysFull, path+".broken"))

	err = must(New(p.Config)).Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "disk is full") {
		t.Errorf("the member ended with: %v", err)
	}

	check(os.Remove(path + ".broken"))
	c.start(p)
	c.awaitReady(p)
}
