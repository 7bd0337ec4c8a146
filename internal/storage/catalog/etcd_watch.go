package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Watch implements Catalog. It breaks when calls move to another member, so a
// paused member cannot keep it silent.
func (e *Etcd) Watch(ctx context.Context, r Range, after Revision, deliver func([]Change)) error {
	route, err := e.router.pick(ctx)
	if err != nil {
		return err
	}
	e.metrics.watches.Inc()
	defer e.metrics.watches.Dec()
	ctx, cancel := bind(ctx, route.current)
	defer cancel()

	// Revision 1 is the empty catalog, and 0 would mean "from now".
	create := &pb.WatchCreateRequest{StartRevision: int64(max(after, 1)) + 1}
	create.Key, create.RangeEnd = e.prefix.bounds(r)
	stream, err := pb.NewWatchClient(route.member.conn).Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	}
	for err == nil {
		var resp *pb.WatchResponse
		switch resp, err = stream.Recv(); {
		case err != nil:
		case resp.CompactRevision != 0:
			return ErrCompacted
		case resp.Canceled:
			err = errors.New(resp.CancelReason)
		case len(resp.Events) > 0:
			changes := make([]Change, len(resp.Events))
			for i, event := range resp.Events {
				changes[i] = Change{Item: e.prefix.item(event.Kv), Deleted: event.Type == mvccpb.Event_DELETE}
			}
			deliver(changes)
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	nudge(e.router.prompt)
	return fmt.Errorf("%w: %w", errWatchBroken, err)
}

// withdrawTimeout bounds how long a stopping node tries to remove its
// announcement, which expires anyway.
const withdrawTimeout = time.Second

// Announce implements Catalog, with a lease. etcd rounds ttl up to two seconds.
func (e *Etcd) Announce(ctx context.Context, key string, value []byte, ttl time.Duration) {
	a := announcement{etcd: e, key: key, value: value, ttl: ttl}
	backoff := Backoff{Min: 50 * time.Millisecond, Max: max(ttl/3, 50*time.Millisecond)}
	for ctx.Err() == nil {
		if a.renew(ctx) != nil {
			_ = backoff.Wait(ctx)
			continue
		}
		backoff.Reset()
		_ = sleep(ctx, ttl/3)
	}

	if a.lease != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
		defer cancel()
		_ = a.call(ctx, func(ctx context.Context, leases pb.LeaseClient) error {
			_, err := leases.LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: a.lease})
			return err
		})
	}
}

type announcement struct {
	etcd  *Etcd
	key   string
	value []byte
	ttl   time.Duration
	lease int64 // zero if there is none
	put   bool  // the key was written under lease

	renewals int
}

// checkEvery is how many renewals pass between looks at the key itself.
const checkEvery = 8

// renew extends the lease, and replaces whichever of lease and key is gone.
func (a *announcement) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if err := a.call(ctx, a.keepLease); err != nil {
		return err
	}
	req := a.etcd.prefix.txn(Txn{Then: []Op{Put(a.key, a.value)}})
	if a.put {
		// A predecessor that took the key back and then stopped has deleted it.
		if a.renewals++; a.renewals%checkEvery != 0 {
			return nil
		}
		if item, err := Get(ctx, a.etcd, a.key); err != nil || item.Revision != 0 {
			return err
		}
	}
	req.Success[0].GetRequestPut().Lease = a.lease
	_, err := a.etcd.send(ctx, req)
	a.put = err == nil
	return err
}

func (a *announcement) keepLease(ctx context.Context, leases pb.LeaseClient) error {
	if a.lease != 0 {
		stream, err := leases.LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: a.lease}); err != nil {
			return err
		}
		if resp, err := stream.Recv(); err != nil || resp.TTL > 0 {
			return err
		}
	}
	resp, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64((a.ttl + time.Second - 1) / time.Second)})
	a.lease, a.put = resp.GetID(), false
	return err
}

func (a *announcement) call(ctx context.Context, fn func(context.Context, pb.LeaseClient) error) error {
	route, err := a.etcd.router.pick(ctx)
	if err != nil {
		return err
	}
	return a.etcd.router.call(ctx, route.current, func(ctx context.Context) error {
		return fn(ctx, pb.NewLeaseClient(route.member.conn))
	})
}
