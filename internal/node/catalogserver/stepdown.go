package catalogserver

// A leader whose heartbeats arrive and whose entries do not, as with a wrong MTU, keeps the lead and commits nothing.
// Nor can it hand over, since its successor would first need those entries. So it falls silent, and the others
// hold an election. To Raft that is only a loss of messages. See journal/stuck-catalog-leader.md.

import (
	"context"
	"maps"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	// stuckChecks is how many checks in a row must find the same entry waiting. Unlike time, they stand still in a pause.
	stuckChecks = int(slowFor/probeEvery) + 1
	// stepDownTime is enough for an election with one split vote.
	stepDownTime = 4 * electionMs * time.Millisecond
)

// A commitWatch notices a leader that commits nothing.
type commitWatch struct {
	committed uint64
	checks    int
}

// isStuck takes one check. waiting says that this member leads, has entries to commit, and could be done without.
func (w *commitWatch) isStuck(committed uint64, waiting bool) bool {
	if !waiting || committed != w.committed {
		*w = commitWatch{committed: committed}
		return false
	}
	w.checks++
	return w.checks >= stuckChecks
}

// canDoWithout reports whether the other members are a majority that answer each other in time.
func (r readings) canDoWithout(leader string, members int) bool {
	others := maps.Clone(r)
	delete(others, leader)
	for name := range others {
		if c, known := others.cost(name, members); known && c.total() < electionMs*time.Millisecond {
			return true
		}
	}
	return false
}

// stepDownWhenStuck runs until ctx ends.
func (m *Member) stepDownWhenStuck(ctx context.Context, etcd *server) {
	var watch commitWatch
	for backoff.Sleep(ctx, probeEvery) == nil {
		last, _ := etcd.recent.Storage.LastIndex() // which never fails
		committed := etcd.CommittedIndex()
		waiting := etcd.leads() && last > committed && m.speed.readings(time.Now(), m.cfg.Name).canDoWithout(m.cfg.Name, len(m.names))
		if !watch.isStuck(committed, waiting) {
			continue
		}
		m.log.Warn("giving up the leadership: the other members answer, but get no entries from this one; check its network and MTU")
		etcd.PauseSending()
		_ = backoff.Sleep(ctx, stepDownTime) // the loop ends with ctx
		etcd.ResumeSending()
		watch = commitWatch{}
	}
}
