package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	// nearbyTimeout is how late the nearby member may be with a read or a watch.
	nearbyTimeout = 300 * time.Millisecond
	// nearbyRest is how long it is then left alone.
	nearbyRest = 30 * time.Second

	// A read is slow from slowRead on, if that is also slowReadRatio times a commit, which has more to do.
	// So many slow reads within slowReadsWithin show a member that stalls too briefly for nearbyTimeout.
	slowRead, slowReadRatio = 50 * time.Millisecond, 4
	slowReads               = 3
	slowReadsWithin         = 4 * time.Second
)

var errNearbyLate = errors.New("catalog: the member in this zone is late")

// nearby is the member in this node's zone. It has every key anyway, so reads and
// watches that it serves send nothing between zones again. A read is as fresh as from
// the leader: the member asks it how far to catch up, before it answers.
//
// It is only a saving. When it fails or is late, calls go where all the others do.
type nearby struct {
	member    *etcdMember  // nil if there is none
	restsTill atomic.Int64 // since started
	started   time.Time
	// committed is a revision that this node's newest commit has seen.
	committed atomic.Int64

	mu         sync.Mutex
	commitTime time.Duration // zero until there has been one
	slowAt     []time.Time   // of the reads that count
}

func (n *nearby) noteCommit(revision int64, took time.Duration) {
	n.committed.Store(revision)
	n.mu.Lock()
	defer n.mu.Unlock()
	// It rises at once and falls slowly, so that a slow leader is not taken for a slow follower.
	n.commitTime = max(took, n.commitTime*3/4)
}

// noteRead gives the member a rest if it keeps being slower than the leader.
func (n *nearby) noteRead(began time.Time) {
	now := time.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.commitTime == 0 || now.Sub(began) < max(slowRead, slowReadRatio*n.commitTime) {
		return
	}
	n.slowAt = slices.DeleteFunc(n.slowAt, func(at time.Time) bool { return now.Sub(at) > slowReadsWithin })
	// The reads that one stall holds up count once.
	if len(n.slowAt) == 0 || began.After(n.slowAt[len(n.slowAt)-1]) {
		n.slowAt = append(n.slowAt, now)
	}
	if len(n.slowAt) >= slowReads {
		n.rest()
	}
}

// resting returns how much longer the member is left alone.
func (n *nearby) resting() time.Duration {
	return time.Duration(n.restsTill.Load()) - time.Since(n.started)
}

func (n *nearby) rest() { n.restsTill.Store(int64(time.Since(n.started) + nearbyRest)) }

// differsFrom reports whether there is a nearby member that usual does not lead to.
func (n *nearby) differsFrom(usual *route) bool { return n.member != nil && n.member != usual.member }

// query makes one attempt, and returns nil if the usual member must be asked.
func (n *nearby) query(ctx context.Context, usual *route, req *pb.TxnRequest) *pb.TxnResponse {
	if !n.differsFrom(usual) || n.resting() > 0 {
		return nil
	}
	attempt, cancel := context.WithTimeout(ctx, nearbyTimeout)
	defer cancel()
	attempt, unbind := bind(attempt, usual.current)
	defer unbind()
	began := time.Now()
	resp, err := n.member.kv().Txn(attempt, req)
	n.noteRead(began)
	if err != nil && ctx.Err() == nil && !permanent(err) {
		n.rest()
	}
	if err == nil && resp.GetHeader().GetClusterId() != usual.etcdID {
		n.rest()
		return nil
	}
	return resp
}

// supervise returns when a watch has fallen behind this node's own commits, or its
// member does not answer, or ctx ends. heard is the revision of the watch's last message,
// and supervise sets it to zero to see whether another comes.
func (n *nearby) supervise(ctx context.Context, stream pb.Watch_WatchClient, heard *atomic.Int64) error {
	ask := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}
	for {
		due := n.committed.Load()
		heard.Store(0)
		answered := func() bool { return heard.Load() >= max(due, 1) }
		if err := backoff.Sleep(ctx, nearbyTimeout); err != nil {
			return err
		}
		if n.resting() > 0 {
			return errNearbyLate
		}
		// A quiet watch must be asked. etcd ignores that while the watch is catching up.
		for asked := 0; !answered(); asked++ {
			if asked == 2 {
				return errNearbyLate
			}
			if err := stream.Send(ask); err != nil {
				return err
			}
			if err := backoff.Sleep(ctx, nearbyTimeout/2); err != nil {
				return err
			}
		}
	}
}
