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

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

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
	check(os.Remove(etcddisk.DatabasePath(d.member())))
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
	w, log, err := etcddisk.OpenLog(member, wal.Open)
	torn := &raftpb.Entry{Term: new(log.Last().Term), Index: new(log.Last().Index + 1), Data: bytes.Repeat([]byte("torn"), 1000)}
	check(errors.Join(err, w.Save(log.State, []*raftpb.Entry{torn}), w.Close()))
	path := must(filepath.Glob(filepath.Join(etcddisk.WALDir(member), "*.wal")))[0]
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
