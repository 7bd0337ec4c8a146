package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
)

// withdrawTimeout bounds how long a stopping node tries to remove its
// announcement, which expires anyway.
const withdrawTimeout = time.Second

// Announce implements Catalog, with a lease. etcd rounds ttl up to two seconds.
//
// The lease and the key are kept side by side. A renewal needs no round of Raft, but a read or
// a write of the key does, and a busy catalog can take longer over that than the lease lasts.
func (e *Etcd) Announce(ctx context.Context, key string, value []byte, ttl time.Duration) {
	a := announcement{etcd: e, key: key, value: value, ttl: ttl, renewed: make(chan struct{}, 1)}
	var keeper sync.WaitGroup
	keeper.Go(func() { a.keepKey(ctx) })
	retry := a.retries()
	for ctx.Err() == nil {
		began := time.Now()
		if a.renew(ctx) != nil {
			_ = retry.Wait(ctx)
			continue
		}
		retry.Reset()
		wake.Notify(a.renewed)
		// A starved node takes long to see the reply, and the lease is running meanwhile.
		_ = backoff.Sleep(ctx, ttl/3-time.Since(began))
	}

	keeper.Wait()
	a.hangUp()
	if lease := a.lease.Load(); lease != 0 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawTimeout)
		defer cancel()
		_ = a.call(ctx, func(ctx context.Context, route *route) error {
			_, err := route.member.leases().LeaseRevoke(ctx, &pb.LeaseRevokeRequest{ID: lease})
			return err
		})
	}
}

type announcement struct {
	etcd  *Etcd
	key   string
	value []byte
	ttl   time.Duration

	lease   atomic.Int64 // zero if there is none
	renewed chan struct{}

	// One stream carries all renewals, for as long as calls go to its member.
	stream    pb.Lease_LeaseKeepAliveClient
	endStream func()
}

// checkEvery is how many renewals pass between looks at the key itself.
const checkEvery = 8

func (a *announcement) retries() backoff.Backoff {
	return backoff.Backoff{Min: 50 * time.Millisecond, Max: max(a.ttl/3, 50*time.Millisecond)}
}

// renew extends the lease, or replaces it if it is gone.
func (a *announcement) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	return a.call(ctx, a.keepLease)
}

// keepKey writes the key under each new lease, and again if it is gone, until ctx ends.
func (a *announcement) keepKey(ctx context.Context) {
	var writtenUnder int64
	retry := a.retries()
	for renewals := 1; ; renewals++ {
		select {
		case <-ctx.Done():
			return
		case <-a.renewed:
		}
		// A predecessor that took the key back and then stopped has deleted it.
		if renewals%checkEvery == 0 && writtenUnder == a.lease.Load() && a.isKeyGone(ctx) {
			writtenUnder = 0
		}
		lease := a.lease.Load()
		if lease == 0 || lease == writtenUnder {
			continue
		}
		req := a.etcd.prefix.txn(Txn{Then: []Op{Put(a.key, a.value)}})
		req.Success[0].GetRequestPut().Lease = lease
		if _, err := a.etcd.send(ctx, req); err != nil {
			_ = retry.Wait(ctx)
			wake.Notify(a.renewed)
			continue
		}
		retry.Reset()
		writtenUnder = lease
	}
}

func (a *announcement) isKeyGone(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	item, err := Get(ctx, a.etcd, a.key)
	return err == nil && item.Revision == 0
}

func (a *announcement) keepLease(ctx context.Context, route *route) error {
	if a.lease.Load() != 0 {
		if alive, err := a.extend(ctx, route); err != nil || alive {
			return err
		}
	}
	resp, err := route.member.leases().LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64((a.ttl + time.Second - 1) / time.Second)})
	a.lease.Store(resp.GetID())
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
		_ = a.stream.Send(&pb.LeaseKeepAliveRequest{ID: a.lease.Load()})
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
