package catalogserver

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// watchForCopy returns a function that says whether a member has replaced its database since the call.
func (c *cluster) watchForCopy(p *process) (copied func() bool) {
	file := must(os.Open(p.database())) // while it is open, no other file gets its number
	c.Cleanup(func() { file.Close() })
	return func() bool { return !os.SameFile(must(file.Stat()), must(os.Stat(p.database()))) }
}

func (p *process) hasLogged(key string) bool {
	return slices.ContainsFunc(must(etcddisk.ReadLog(p.disk().member())).Entries, func(entry *raftpb.Entry) bool {
		return strings.Contains(string(entry.GetData()), store.DefaultPrefix+key)
	})
}

func TestASoundDiskTakesOnlyTheEntriesThatItLacks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.putPrecious()
	p := c.members[0]
	c.kill(p)
	rollBack := c.backUp(p)
	for _, key := range []string{"missed", "forgotten"} {
		// The second time the disk is an old one, and the leader remembers how far it had got.
		rollBack()
		copied := c.watchForCopy(p)
		rev := c.put(key, nil)
		c.start(p)
		c.await("a start", func() bool { return p.report().Running })
		if !p.hasLogged(key) {
			t.Errorf("it could vote without %s", key)
		}
		c.awaitReady(p)
		if copied() {
			t.Error("it took a copy")
		}
		c.wantKept(key, rev)
		c.wantSameData()
		c.kill(p)
	}
}

func TestAfterAPowerLossNoSoundDiskIsReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	l := newLag(t)
	l.kill(l.c)
	var copied []func() bool
	for _, p := range l.members {
		copied = append(copied, l.watchForCopy(p))
	}
	l.start(l.members...)
	l.awaitReady(l.members...)
	l.wantKept("x", l.revision)
	l.wantSameData()
	for i, p := range l.members {
		if copied[i]() {
			t.Errorf("%s took a copy", p.Config.Name)
		}
	}
}

func TestADiskOnWhichDamageWasSeenIsReplacedThoughItPassesItsChecks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	c.putPrecious()
	p := c.members[0]
	c.kill(p)
	_ = must(New(p.Config)).noteDamage(errors.New("a read went wrong"))
	for _, wantCopy := range []bool{true, false} {
		copied := c.watchForCopy(p)
		c.put("k", nil) // so the other two have a leader
		c.start(p)
		c.awaitReady(p)
		if copied() != wantCopy {
			t.Errorf("took a copy: %v, want %v", copied(), wantCopy)
		}
		c.put(fmt.Sprint("stored-", wantCopy), nil)
		c.await("the key to reach the disk", func() bool { return p.holds(fmt.Sprint("stored-", wantCopy)) })
		c.kill(p)
	}
}

// requestAt returns one that holds a request, or else nothing if id is zero.
func requestAt(term, index, id uint64) *raftpb.Entry {
	entry := &raftpb.Entry{Term: &term, Index: &index}
	if id != 0 {
		entry.Data = must(proto.Marshal(&pb.InternalRaftRequest{Header: &pb.RequestHeader{ID: id}}))
	}
	return entry
}

func TestALogIsExtendedOnlyByOneOfTheSameHistory(t *testing.T) {
	// Entry 11 is the anchor, 12 is committed too, and 13 and 14 are not known to be.
	stored := []*raftpb.Entry{requestAt(2, 11, 111), requestAt(3, 12, 0), requestAt(3, 13, 113), requestAt(3, 14, 114)}
	with := func(shared int, more ...*raftpb.Entry) []*raftpb.Entry { return slices.Concat(stored[:shared], more) }
	for name, c := range map[string]struct {
		donors []*raftpb.Entry
		meets  bool
	}{
		"longer":                           {with(4, requestAt(3, 15, 115)), true},
		"shorter, of a later term":         {with(2, requestAt(4, 13, 0)), true},
		"another committed entry":          {with(1, requestAt(4, 12, 0), requestAt(4, 13, 213)), false},
		"ends before what is committed":    {with(1), false},
		"the same terms, after a rollback": {with(0, requestAt(2, 11, 211), stored[1], requestAt(3, 13, 213)), false},
		"nothing":                          {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			state := &raftpb.HardState{Term: new(uint64(3)), Commit: new(uint64(11))}
			check(etcddisk.CreateLog(dir, etcddisk.RaftLog{IDs: &pb.Metadata{NodeID: new(uint64(7))}, Base: etcddisk.Position{Term: 2, Index: 10}, Entries: stored, State: state}, nil))
			own := &ownDisk{log: must(etcddisk.ReadLog(dir)), database: &etcddisk.Contents{Applied: etcddisk.Position{Term: 3, Index: 12}}}

			lacking, err := own.lacking(c.donors)
			if errors.Is(err, errNeedsCopy) == c.meets {
				t.Fatalf("got %v, %v", lacking, err)
			}
			if !c.meets {
				return
			}
			returned := must(etcddisk.ExtendLog(dir, 5, etcddisk.Suffix{Entries: lacking, Commit: 13}))
			for _, log := range []etcddisk.RaftLog{returned, must(etcddisk.ReadLog(dir))} {
				if !slices.EqualFunc(log.Entries, c.donors, isSameEntry) {
					t.Errorf("the log is %v, and the donor's %v", log.Entries, c.donors)
				}
				if s := log.State; s.GetTerm() != 5 || s.GetVote() != 7 || s.GetCommit() != 13 {
					t.Errorf("its state is %v", s)
				}
			}
		})
	}
}

// Each further incarnation makes every node join again.
func TestMembersThatStartTogetherWriteOneIncarnation(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	before := c.get(tarn.IncarnationKey)
	c.kill(c.members...)
	c.start(c.members...)
	c.awaitReady(c.members...)
	// Nothing else is written.
	if got := c.get(tarn.IncarnationKey).Revision; got != before.Revision+1 {
		t.Errorf("the incarnation has gone from revision %d to %d", before.Revision, got)
	}
}
