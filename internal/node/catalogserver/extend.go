package catalogserver

// A member whose disk is sound keeps its database, and takes only the entries that its log lacks. It
// ends up with the log, the term and the spent vote that a copy would have given it, so the argument
// of recovery.go holds for both. See journal/restarts-without-a-copy.md.

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

// errNeedsCopy means that the donor's log does not go on from this member's.
var errNeedsCopy = errors.New("the two logs do not meet")

// anchor returns the newest entry that is known to be committed and holds a request, or zero.
//
// Raft takes two logs for the same up to an entry of one term and index. That fails once all disks have been
// rolled back, since the terms are then used again. A request's bytes have an id, which no other history repeats.
func (o *ownDisk) anchor() uint64 {
	for _, entry := range slices.Backward(o.log.Entries) {
		request, isRequest := etcddisk.RequestOf(entry)
		if entry.GetIndex() <= o.committed() && isRequest && request.GetHeader().GetID() > dataLossID {
			return entry.GetIndex()
		}
	}
	return 0
}

// committed may go by the database, since etcd does not sync its log for a commit alone.
func (o *ownDisk) committed() uint64 { return max(o.log.State.GetCommit(), o.database.Applied.Index) }

// isExtendable reports whether the disk needs nothing but entries.
func (o *ownDisk) isExtendable() bool {
	if o.database == nil || o.wantsCopy {
		return false
	}
	return o.database.Verified && o.database.IsProven(o.log) && o.anchor() != 0
}

// lacking returns those of a donor's entries that the log must take, in place of any that it has from there on.
// The donor's begin at the anchor.
func (o *ownDisk) lacking(donors []*raftpb.Entry) ([]*raftpb.Entry, error) {
	anchor := o.anchor()
	own := o.log.Entries[anchor-o.log.Base.Index-1:]
	shared := 0
	for shared < min(len(own), len(donors)) && isSameEntry(own[shared], donors[shared]) {
		shared++
	}
	// A committed entry is never replaced, and the database may have applied it.
	if anchor+uint64(shared) <= o.committed() {
		return nil, errNeedsCopy
	}
	return donors[shared:], nil
}

func isSameEntry(a, b *raftpb.Entry) bool {
	samePlace := a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm()
	return samePlace && a.GetType() == b.GetType() && bytes.Equal(a.GetData(), b.GetData())
}

// fetchSuffix returns errNeedsCopy if no later try would do better.
func (m *Member) fetchSuffix(ctx context.Context, next step) (etcddisk.Suffix, error) {
	path := entriesPath + "?from=" + strconv.FormatUint(m.own.anchor(), 10)
	if next.fresh != (etcddisk.Position{}) {
		path += "&with=log"
	}
	body, err := m.ask(ctx, http.MethodPost, next.donor, path)
	// An earlier release answers so too, since it does not know the path.
	if refusal, ok := errors.AsType[peerRefusal](err); ok && refusal.status == http.StatusNotFound {
		return etcddisk.Suffix{}, errNeedsCopy
	} else if err != nil {
		return etcddisk.Suffix{}, err
	}
	defer body.Close()
	entries, end, err := readCopy(gob.NewDecoder(body), io.Discard)
	if err != nil {
		return etcddisk.Suffix{}, err
	}
	if end.Cluster != next.cluster {
		return etcddisk.Suffix{}, fmt.Errorf("it now belongs to catalog %s", end.Cluster)
	}
	lacking, err := m.own.lacking(entries)
	if err != nil {
		return etcddisk.Suffix{}, err
	}
	last := etcddisk.RaftLog{Entries: entries}.Last()
	if last.Compare(next.fresh) < 0 {
		return etcddisk.Suffix{}, errors.New("its log is not as fresh as it was")
	}
	return etcddisk.Suffix{Entries: lacking, Commit: min(end.Commit, last.Index), Term: last.Term}, nil
}

// serveEntries gives this member's log, from an entry on, to one that is recovering. With a leader it
// goes up to a barrier. Without one it goes to the end, and etcd need not have been started.
func (m *Member) serveEntries(w http.ResponseWriter, r *http.Request) {
	from, err := strconv.ParseUint(r.FormValue("from"), 10, 64)
	if err != nil {
		http.Error(w, "from must be the index of an entry", http.StatusBadRequest)
		return
	}
	var entries []*raftpb.Entry
	var end copyEnd
	if r.FormValue("with") == "log" {
		entries, end, err = m.loggedFrom(from)
	} else {
		entries, end, err = m.committedFrom(r.Context(), from)
	}
	if errors.Is(err, errNeedsCopy) {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	enc := gob.NewEncoder(w)
	if err := writeEntries(enc, entries); err == nil {
		_ = enc.Encode(piece{End: &end}) // the other member will ask again
	}
}

// loggedFrom returns all entries from an index on, whether or not they are committed.
func (m *Member) loggedFrom(from uint64) (_ []*raftpb.Entry, end copyEnd, err error) {
	var log etcddisk.RaftLog
	if found := m.evidence.Load(); found != nil && found.Stage == stageLogged {
		log = found.log
		end.Cluster = found.Cluster
	} else if etcd := m.etcd.Load(); etcd != nil {
		log, err = etcddisk.ReadLog(m.disk.member())
		end.Cluster = etcd.cluster
		if etcd.led() {
			// The log may have the new incarnation by now, and the other member would write a second.
			err = errors.New("it has a leader now")
		}
	} else {
		err = errors.New(*m.waiting.Load())
	}
	if err != nil {
		return nil, end, err
	}
	if from <= log.Base.Index || from > log.Last().Index {
		return nil, end, errNeedsCopy
	}
	end.Commit = log.State.GetCommit()
	return log.Entries[from-log.Base.Index-1:], end, nil
}

// committedFrom returns the entries from an index on, up to at least a barrier that it commits.
func (m *Member) committedFrom(ctx context.Context, from uint64) (_ []*raftpb.Entry, end copyEnd, err error) {
	etcd := m.etcd.Load()
	if etcd == nil {
		return nil, end, errors.New("not running")
	}
	if err := etcd.commitBarrier(ctx); err != nil {
		return nil, end, err
	}
	end = copyEnd{Cluster: etcd.cluster, Commit: etcd.CommittedIndex()}
	// etcd counts entries as committed before it has put them into its log in memory,
	// where others may yet be in their place. It has done so before it commits any later one.
	if err := etcd.commitBarrier(ctx); err != nil {
		return nil, end, err
	}
	if from > end.Commit {
		return nil, end, errNeedsCopy
	}
	entries, err := etcd.recent.Storage.Entries(from, end.Commit+1, uint64(m.cfg.CatchUpBytes))
	if errors.Is(err, raft.ErrCompacted) || err == nil && from+uint64(len(entries)) <= end.Commit {
		return nil, end, errNeedsCopy
	}
	return entries, end, err
}
