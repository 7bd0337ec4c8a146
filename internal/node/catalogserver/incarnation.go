package catalogserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"github.com/tarnhq/tarn/internal/base/backoff"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// renewTimeout bounds one try at the write. A leader may be replaced while it is on its way.
const renewTimeout = 2 * time.Second

// openToClients lets the client port answer, once nodes can tell that the catalog has restarted.
//
// Disks that were put back look just as they did, and so a node that was away would go on with them.
// But every member has had to restart for that, and none can have found another that was serving. So
// such a member first rewrites each cluster's incarnation, which every read and commit of a node looks at.
//
// Raft gives a member that has joined a serving one that write, or a later one. But the first releases
// wrote none, and nodes refuse a catalog without one. So it writes that of the default prefix if it must.
func (m *Member) openToClients(ctx context.Context, etcd *server, joinedServing bool) error {
	select {
	case <-etcd.ReadyNotify():
	case <-ctx.Done():
		return nil
	}
	prefixes, err := prefixesToRenew(ctx, etcd, joinedServing)
	if err != nil {
		return fmt.Errorf("finding the clusters in the database: %w", err)
	}
	retry := backoff.Backoff{Min: 20 * time.Millisecond, Max: 400 * time.Millisecond}
	for len(prefixes) > 0 && renewIncarnations(ctx, etcd, prefixes) != nil {
		if retry.Wait(ctx) != nil {
			return nil
		}
	}
	close(etcd.open)
	return nil
}

func prefixesToRenew(ctx context.Context, etcd *server, joinedServing bool) ([]string, error) {
	if !joinedServing {
		return database{etcd.Backend()}.clusterPrefixes()
	}
	stored, err := etcd.Range(ctx, &pb.RangeRequest{Key: []byte(store.DefaultPrefix + tarn.IncarnationKey), Serializable: true})
	if err != nil || len(stored.Kvs) > 0 {
		return nil, err
	}
	return []string{store.DefaultPrefix}, nil
}

func renewIncarnations(ctx context.Context, etcd *server, prefixes []string) error {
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
	renew := &pb.TxnRequest{}
	for _, prefix := range prefixes {
		put := &pb.PutRequest{Key: []byte(prefix + tarn.IncarnationKey), Value: incarnation}
		renew.Success = append(renew.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	_, err := etcd.Txn(ctx, renew)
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
