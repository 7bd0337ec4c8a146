package catalogserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// renewTimeout bounds one try at the write. A leader may be replaced while it is on its way.
const renewTimeout = 2 * time.Second

// proposalTimeout is how long a member that starts waits for etcd's own first entry, before it proposes another.
const proposalTimeout = 500 * time.Millisecond

// defaultIncarnationKey stands for all, since they are renewed together.
var defaultIncarnationKey = []byte(store.DefaultPrefix + tarn.IncarnationKey)

// openToClients lets the client port answer, once nodes can tell that the catalog has restarted.
//
// Disks that were rolled back look just as they did, and so a node that was away would go on with them.
// But every member has had to restart for that, and none can have found another that was serving. So
// such a member first sees to it that each cluster's incarnation is rewritten, which every read and commit of a node looks at.
//
// Raft gives a member that has joined a serving one that write, or a later one. But the first releases
// wrote none, and nodes refuse a catalog without one. So it writes that of the default prefix if it must.
func (m *Member) openToClients(ctx context.Context, etcd *server, joinedServing bool) error {
	if !etcd.awaitCurrent(ctx) {
		return nil
	}
	retry := backoff.Backoff{Min: 20 * time.Millisecond, Max: 400 * time.Millisecond}
	var prefixes []string
	for {
		stored, err := etcd.Range(ctx, &pb.RangeRequest{Key: defaultIncarnationKey, Serializable: true})
		if err != nil {
			return fmt.Errorf("reading the incarnation: %w", err)
		}
		var revision int64
		if len(stored.Kvs) > 0 {
			if joinedServing || etcd.hasRenewed(stored.Kvs[0].Value) {
				break
			}
			revision = stored.Kvs[0].ModRevision
		}
		if prefixes == nil {
			if prefixes, err = prefixesToRenew(etcd, joinedServing); err != nil {
				return fmt.Errorf("finding the clusters in the database: %w", err)
			}
		}
		if renewIncarnations(ctx, etcd, prefixes, revision) == nil {
			break
		}
		if retry.Wait(ctx) != nil {
			return nil
		}
	}
	close(etcd.open)
	return nil
}

// awaitCurrent returns true once this member has applied an entry that it proposed itself, or false if ctx ends first.
// etcd proposes one as it starts. But that is lost if no stream to the leader is up yet, and is repeated only after 6.5 s.
func (s *server) awaitCurrent(ctx context.Context) bool {
	for {
		select {
		case <-s.ReadyNotify():
			return true
		case <-ctx.Done():
			return false
		case <-time.After(proposalTimeout):
		}
		isFounded := s.ClusterVersion() != nil
		if isFounded && s.led() && s.commitBarrier(ctx) == nil {
			return true
		}
	}
}

// hasRenewed reports whether an incarnation was written after all that this member recovered. No disk had
// that entry, so no node has met the incarnation before. A second one would make all nodes join twice.
func (s *server) hasRenewed(incarnation []byte) bool {
	last, _ := s.recent.Storage.LastIndex()
	if last <= s.recovered {
		return false
	}
	entries, _ := s.recent.Storage.Entries(s.recovered+1, last+1, math.MaxUint64) // none, if etcd has dropped some
	return etcddisk.MayPut(entries, defaultIncarnationKey, incarnation)
}

func prefixesToRenew(etcd *server, joinedServing bool) ([]string, error) {
	if joinedServing {
		return []string{store.DefaultPrefix}, nil
	}
	return etcddisk.Database{Backend: etcd.Backend()}.ClusterPrefixes()
}

// renewIncarnations fails if that of the default prefix is no longer at revision, as when another member was first.
func renewIncarnations(ctx context.Context, etcd *server, prefixes []string, revision int64) error {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	// A full catalog must open too, since only a node can free it. The next write raises the alarm again.
	for _, alarm := range etcd.Alarms() {
		if alarm.Alarm != pb.AlarmType_NOSPACE {
			continue
		}
		lift := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := etcd.Alarm(ctx, lift); err != nil {
			return err
		}
	}

	incarnation := []byte(rand.Text())
	unchanged := &pb.Compare{Key: defaultIncarnationKey, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
	renew := &pb.TxnRequest{Compare: []*pb.Compare{unchanged}}
	for _, prefix := range prefixes {
		put := &pb.PutRequest{Key: []byte(prefix + tarn.IncarnationKey), Value: incarnation}
		renew.Success = append(renew.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	result, err := etcd.Txn(ctx, renew)
	if err == nil && !result.Succeeded {
		return errors.New("another member has renewed it")
	}
	if !errors.Is(err, etcderrors.ErrNoSpace) {
		return err
	}
	// etcd applies the write that first exceeds its quota, and still answers with an error.
	stored, err := etcd.Range(ctx, &pb.RangeRequest{Key: []byte(prefixes[0] + tarn.IncarnationKey)})
	if err == nil && (len(stored.Kvs) == 0 || !bytes.Equal(stored.Kvs[0].Value, incarnation)) {
		return etcderrors.ErrNoSpace
	}
	return err
}

// isOpen reports whether the client port answers.
func (s *server) isOpen() bool {
	select {
	case <-s.open:
		return true
	default:
		return false
	}
}
