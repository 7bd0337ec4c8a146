package etcddisk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/protobuf/proto"
)

// A Position is the last entry of a log.
type Position struct{ Term, Index uint64 }

// Compare orders logs by freshness, as a Raft voter does.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// WALDir returns where a member's folder has etcd's write-ahead log.
func WALDir(member string) string { return filepath.Join(member, "wal") }

// A RaftLog is what etcd would load from a member's write-ahead log.
type RaftLog struct {
	IDs     *pb.Metadata
	Base    Position // the entries up to here are in the database
	Entries []*raftpb.Entry
	State   *raftpb.HardState
	// overtaken is the record of base, if that of an older snapshot comes after it.
	overtaken *walpb.Snapshot
}

// Last returns the position of the newest entry, or Base if there is none.
func (l RaftLog) Last() Position {
	if n := len(l.Entries); n > 0 {
		return Position{Term: l.Entries[n-1].GetTerm(), Index: l.Entries[n-1].GetIndex()}
	}
	return l.Base
}

// at returns the position of an entry from base to last.
func (l RaftLog) at(index uint64) (_ Position, found bool) {
	switch {
	case index < l.Base.Index || index > l.Last().Index:
		return Position{}, false
	case index == l.Base.Index:
		return l.Base, true
	}
	return Position{Term: l.Entries[index-l.Base.Index-1].GetTerm(), Index: index}, true
}

// Begun reports whether the entries that name the first members were stored.
func (l RaftLog) Begun() bool { return l.State.GetCommit() > 0 }

// ReadLog reads a log without changing it, even while etcd appends to it.
func ReadLog(member string) (log RaftLog, err error) {
	defer catchPanic(&err)
	// A log that is open for reading closes itself at the end.
	_, log, err = OpenLog(member, wal.OpenForRead)
	return log, err
}

// VerifyLog checks every record of a log, and keeps none.
func VerifyLog(member string) (err error) {
	defer catchPanic(&err)
	if _, _, err := newestSnapshot(member); err != nil {
		return fmt.Errorf("its log: %w", err)
	}
	return nil
}

// catchPanic is deferred around etcd's reading of a log. A record's checksum
// leaves out its type, and etcd panics on a record that is not of its type.
func catchPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("a record cannot be read: %v", cause)
	}
}

// newestSnapshot returns the snapshot that a log goes on from, and whether its
// record is the last. etcd records its own snapshots and the leader's from two
// goroutines, so an older one can come last, and the log has a gap after that.
func newestSnapshot(member string) (newest *walpb.Snapshot, isLast bool, _ error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), WALDir(member))
	newest, isLast = &walpb.Snapshot{}, true
	for _, snapshot := range snapshots {
		if isLast = snapshot.GetIndex() >= newest.GetIndex(); isLast {
			newest = snapshot
		}
	}
	return newest, isLast, err
}

// OpenLog opens a member's log at its newest snapshot, and reads all of it. The caller closes what wal.Open has opened.
func OpenLog(member string, open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (*wal.WAL, RaftLog, error) {
	base, isLast, err := newestSnapshot(member)
	if err != nil {
		return nil, RaftLog{}, err
	}
	w, err := open(zap.NewNop(), WALDir(member), base)
	if err != nil {
		return nil, RaftLog{}, err
	}
	log := RaftLog{IDs: &pb.Metadata{}, Base: Position{Term: base.GetTerm(), Index: base.GetIndex()}}
	if !isLast {
		log.overtaken = base
	}
	var ids []byte
	if ids, log.State, log.Entries, err = w.ReadAll(); err == nil {
		err = proto.Unmarshal(ids, log.IDs)
	}
	if err != nil {
		w.Close()
		return nil, RaftLog{}, err
	}
	return w, log, nil
}

// ForgoVote makes sure that the member gives no new vote in term or before,
// where it may have given one that its disk does not show. It records a vote
// for the member itself, which no candidate has.
func ForgoVote(member string, term uint64) error {
	_, err := ExtendLog(member, term, Suffix{})
	return err
}

// A Suffix is what a donor has given, to be appended to this member's log.
type Suffix struct {
	Entries []*raftpb.Entry
	Commit  uint64 // the entries up to here are known to be committed
	Term    uint64 // of the donor's last entry
}

// ExtendLog is ForgoVote that then appends some entries, and returns the whole log.
func ExtendLog(member string, term uint64, more Suffix) (RaftLog, error) {
	w, log, err := OpenLog(member, wal.Open)
	// A crash can tear the last record, which was then never acknowledged.
	if errors.Is(err, io.ErrUnexpectedEOF) {
		if cause := repairLog(member); cause != nil {
			return RaftLog{}, fmt.Errorf("cutting a torn record off its log: %w (%w)", cause, err)
		}
		w, log, err = OpenLog(member, wal.Open)
	}
	if err != nil {
		return RaftLog{}, err
	}
	// etcd goes by the last record.
	if log.overtaken != nil {
		err = w.SaveSnapshot(log.overtaken)
	}
	// The term goes first, so that no crash leaves an entry from a term to come.
	state := log.State
	if err == nil && (state.GetTerm() < term || state.GetVote() == 0) {
		state.Term, state.Vote = new(max(term, state.GetTerm())), log.IDs.NodeID
		err = errors.Join(w.Save(state, nil), w.Sync())
	}
	if err == nil && len(more.Entries) > 0 {
		// Records are read in order, so an entry replaces any of its index and all after that.
		kept := more.Entries[0].GetIndex() - log.Base.Index - 1
		log.Entries = append(log.Entries[:kept], more.Entries...)
		state.Commit = new(max(state.GetCommit(), more.Commit))
		err = errors.Join(w.Save(state, more.Entries), w.Sync())
	}
	return log, errors.Join(err, w.Close())
}

// repairLog cuts off a torn last record. etcd first copies the whole file, which
// a full disk refuses, and tells only its logger what went wrong.
func repairLog(member string) error {
	var said strings.Builder
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " "})
	if wal.Repair(zap.New(zapcore.NewCore(encoder, zapcore.AddSync(&said), zap.WarnLevel)), WALDir(member)) {
		return nil
	}
	return errors.New(cmp.Or(strings.TrimSpace(said.String()), "it failed"))
}

// CreateLog writes log as the write-ahead log of a member.
func CreateLog(member string, log RaftLog, voters []uint64) error {
	ids, err := proto.Marshal(log.IDs)
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), WALDir(member), ids)
	if err != nil {
		return err
	}
	base := &walpb.Snapshot{Index: &log.Base.Index, Term: &log.Base.Term, ConfState: &raftpb.ConfState{Voters: voters}}
	return errors.Join(w.SaveSnapshot(base), w.Save(log.State, log.Entries), w.Sync(), w.Close())
}
