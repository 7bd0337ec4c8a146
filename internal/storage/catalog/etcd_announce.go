package catalog

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

// withdrawTimeout bounds how long a stopping node tries to remove its
// announcement, which expires anyway.
const withdrawTimeout = time.Second

// Announce implements Catalog, with a lease. etcd rounds ttl up to two seconds.
func (e *Etcd) Announce(ctx context.Context, key string, value []byte, ttl time.Duration) {
	a := announcement{etcd: e, key: key, value: value, ttl: ttl}
	retry := backoff.Backoff{Min: 50 * time.Millisecond, Max: max(ttl/3, 50*time.Millisecond)}
	for ctx.Err() == nil {
		began := time.Now()
		if a.renew(ctx) != nil {
			_ = retry.Wait(ctx)
			continue
		}
		retry.Reset()
		// A starved node takes long to see the reply, and the lease is running meanwhile.
		_ = backoff.Sleep(ctx, ttl/3-time.Since(began))
	}

	if a.hangUp(); a.lease != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
		defer cancel()
		_ = a.call(ctx, func(ctx context.Context, route *route) error {
			_, err := route.member.leases().LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: a.lease})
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
	// One stream carries all renewals, for as long as calls go to its member.
	stream    pb.Lease_LeaseKeepAliveClient
	endStream func()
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

func (a *announcement) keepLease(ctx context.Context, route *route) error {
	if a.lease != 0 {
		if alive, err := a.extend(ctx, route); err != nil || alive {
			return err
		}
	}
	resp, err := route.member.leases().LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64((a.ttl + time.Second - 1) / time.Second)})
	a.lease, a.put = resp.GetID(), false
	return err
}

func (a *announcement) extend(ctx context.Context, route *route) (alive bool, err error) {
	if a.stream != nil && a.stream.Context().Err() != nil {
		a.hangUp()
	}
	var open context.Context
	if a.stream == nil {
		open, a.endStream = bind(context.Background(), route.current)
	}
	defer context.AfterFunc(ctx, a.endStream)()
	if a.stream == nil {
		a.stream, err = route.member.leases().LeaseKeepAlive(open)
	}
	if err == nil {
		// A failed Send only says io.EOF, and Recv gives the reason.
		_ = a.stream.Send(&pb.LeaseKeepAliveRequest{ID: a.lease})
		var resp *pb.LeaseKeepAliveResponse
		resp, err = a.stream.Recv()
		alive = resp.GetTTL() > 0
	}
	if err != nil {
		a.hangUp()
	}
	return alive, err
}

func (a *announcement) hangUp() {
	if a.endStream != nil {
		a.endStream()
	}
	a.stream, a.endStream = nil, nil
}

func (a *announcement) call(ctx context.Context, fn func(context.Context, *route) error) error {
	route, err := a.etcd.router.pick(ctx)
	if err != nil {
		return err
	}
	return a.etcd.router.call(ctx, route.current, func(ctx context.Context) error { return fn(ctx, route) })
}
