package catalogserver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/protobuf/proto"
)

// A raftLog is what etcd would load from a member's write-ahead log.
type raftLog struct {
	ids     *pb.Metadata
	base    position // the entries up to here are in the database
	entries []*raftpb.Entry
	state   *raftpb.HardState
	// overtaken is the record of base, if that of an older snapshot comes after it.
	overtaken *walpb.Snapshot
}

func (l raftLog) last() position {
	if n := len(l.entries); n > 0 {
		return position{Term: l.entries[n-1].GetTerm(), Index: l.entries[n-1].GetIndex()}
	}
	return l.base
}

// at returns the position of an entry from base to last.
func (l raftLog) at(index uint64) (_ position, found bool) {
	switch {
	case index < l.base.Index || index > l.last().Index:
		return position{}, false
	case index == l.base.Index:
		return l.base, true
	}
	return position{Term: l.entries[index-l.base.Index-1].GetTerm(), Index: index}, true
}

// begun reports whether the entries that name the first members were stored.
func (l raftLog) begun() bool { return l.state.GetCommit() > 0 }

// readLog reads a log without changing it, even while etcd appends to it.
func readLog(member string) (log raftLog, err error) {
	defer catchPanic(&err)
	// A log that is open for reading closes itself at the end.
	_, log, err = openLog(member, wal.OpenForRead)
	return log, err
}

// verifyLog checks every record of a log, and keeps none.
func verifyLog(member string) (err error) {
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
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), walDir(member))
	newest, isLast = &walpb.Snapshot{}, true
	for _, snapshot := range snapshots {
		if isLast = snapshot.GetIndex() >= newest.GetIndex(); isLast {
			newest = snapshot
		}
	}
	return newest, isLast, err
}

func openLog(member string, open func(*zap.Logger, string, *walpb.Snapshot) (*wal.WAL, error)) (*wal.WAL, raftLog, error) {
	base, isLast, err := newestSnapshot(member)
	if err != nil {
		return nil, raftLog{}, err
	}
	w, err := open(zap.NewNop(), walDir(member), base)
	if err != nil {
		return nil, raftLog{}, err
	}
	log := raftLog{ids: &pb.Metadata{}, base: position{Term: base.GetTerm(), Index: base.GetIndex()}}
	if !isLast {
		log.overtaken = base
	}
	var ids []byte
	if ids, log.state, log.entries, err = w.ReadAll(); err == nil {
		err = proto.Unmarshal(ids, log.ids)
	}
	if err != nil {
		w.Close()
		return nil, raftLog{}, err
	}
	return w, log, nil
}

// forgoVote makes sure that the member gives no new vote in term or before,
// where it may have given one that its disk does not show. It records a vote
// for the member itself, which no candidate has.
func forgoVote(member string, term uint64) error {
	_, err := extendLog(member, term, suffix{})
	return err
}

// extendLog is forgoVote that then appends some entries, and returns the whole log.
func extendLog(member string, term uint64, more suffix) (raftLog, error) {
	w, log, err := openLog(member, wal.Open)
	// A crash can tear the last record, which was then never acknowledged.
	if errors.Is(err, io.ErrUnexpectedEOF) {
		if cause := repairLog(member); cause != nil {
			return raftLog{}, fmt.Errorf("cutting a torn record off its log: %w (%w)", cause, err)
		}
		w, log, err = openLog(member, wal.Open)
	}
	if err != nil {
		return raftLog{}, err
	}
	// etcd goes by the last record.
	if log.overtaken != nil {
		err = w.SaveSnapshot(log.overtaken)
	}
	// The term goes first, so that no crash leaves an entry from a term to come.
	state := log.state
	if err == nil && (state.GetTerm() < term || state.GetVote() == 0) {
		state.Term, state.Vote = new(max(term, state.GetTerm())), log.ids.NodeID
		err = errors.Join(w.Save(state, nil), w.Sync())
	}
	if err == nil && len(more.entries) > 0 {
		// Records are read in order, so an entry replaces any of its index and all after that.
		kept := more.entries[0].GetIndex() - log.base.Index - 1
		log.entries = append(log.entries[:kept], more.entries...)
		state.Commit = new(max(state.GetCommit(), more.commit))
		err = errors.Join(w.Save(state, more.entries), w.Sync())
	}
	return log, errors.Join(err, w.Close())
}

// repairLog cuts off a torn last record. etcd first copies the whole file, which
// a full disk refuses, and tells only its logger what went wrong.
func repairLog(member string) error {
	var said strings.Builder
	encoder := zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message", ConsoleSeparator: " "})
	if wal.Repair(zap.New(zapcore.NewCore(encoder, zapcore.AddSync(&said), zap.WarnLevel)), walDir(member)) {
		return nil
	}
	return errors.New(cmp.Or(strings.TrimSpace(said.String()), "it failed"))
}

// createLog writes log as the write-ahead log of a member.
func createLog(member string, log raftLog, voters []uint64) error {
	ids, err := proto.Marshal(log.ids)
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), walDir(member), ids)
	if err != nil {
		return err
	}
	base := &walpb.Snapshot{Index: &log.base.Index, Term: &log.base.Term, ConfState: &raftpb.ConfState{Voters: voters}}
	return errors.Join(w.SaveSnapshot(base), w.Save(log.state, log.entries), w.Sync(), w.Close())
}
