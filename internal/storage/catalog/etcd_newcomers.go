package catalog

// An outside etcd can be put back one member at a time, so that some connection always lasts. The member that is
// back first then leads a history of its own, under the same address and cluster id, and perhaps at a later revision.
//
// So a member is a newcomer from each new connection until it has been seen to follow the leader that calls
// go to. No read is sent to a newcomer for being nearby, and it is a break if all calls move to one.
// An ordinary election is none, since its winner has followed the last leader.

import (
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/connectivity"

	"github.com/tarnhq/tarn/internal/base/wake"
)

// DistrustNewcomers is for a catalog whose members do not see to it themselves that they have one history.
func DistrustNewcomers(c Catalog) {
	if wary, ok := c.(interface{ DistrustNewcomers() }); ok {
		wary.DistrustNewcomers()
	}
}

// DistrustNewcomers is what the function of that name calls.
func (e *Etcd) DistrustNewcomers() {
	e.links.wary.Store(true)
	wake.Notify(e.links.prompt)
}

// newcomers is a part of links.
type newcomers struct {
	mu     sync.Mutex
	inUse  *etcdMember
	proven map[*etcdMember]bool
	// changes counts what makes an answer that is under way prove nothing.
	changes int
}

func (l *links) isNewcomer(m *etcdMember) bool {
	if !l.wary.Load() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.proven[m]
}

// arrive is for a connection that has had no call yet.
func (l *links) arrive(m *etcdMember) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.proven, m)
	l.changes++
	if m == l.inUse {
		l.beginHistory(m)
	}
	if l.wary.Load() {
		wake.Notify(l.prompt)
	}
}

// moveTo comes before any call goes to m. sameLeader says that it has just named the leader of the calls so far.
func (l *links) moveTo(m *etcdMember, sameLeader bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.proven[m] && !sameLeader {
		l.beginHistory(m)
	}
	l.inUse = m
	l.proven[m] = true
}

// beginHistory makes newcomers of all members but one. The caller holds mu.
func (l *links) beginHistory(m *etcdMember) {
	l.proven = map[*etcdMember]bool{m: true}
	l.changes++
	if l.wary.Load() {
		l.breaks.Add(1)
	}
}

// vet asks the newcomers that are connected whom they follow, and reports whether any is left.
func (l *links) vet(ctx context.Context, inUse *route) (left bool) {
	for _, m := range l.members {
		if m.conn.GetState() == connectivity.Ready && l.isNewcomer(m) && !l.vetOne(ctx, m, inUse) {
			left = true
		}
	}
	return left
}

func (l *links) vetOne(ctx context.Context, m *etcdMember, inUse *route) bool {
	l.mu.Lock()
	changes := l.changes
	l.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := pb.NewMaintenanceClient(m.conn).Status(ctx, &pb.StatusRequest{})

	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil && changes == l.changes && inUse.hasLeaderOf(status) {
		l.proven[m] = true
	}
	return l.proven[m]
}

func (r *route) hasLeaderOf(status *pb.StatusResponse) bool {
	return r != nil && r.etcdID == status.Header.GetClusterId() && r.term == status.RaftTerm && r.leaderID == status.Leader
}
