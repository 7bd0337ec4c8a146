package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/wake"
)

// Commit implements Catalog.
func (e *Etcd) Commit(ctx context.Context, txn Txn) (Result, error) {
	if err := txn.check(); err != nil {
		return Result{}, err
	}
	if err := e.checkRoom(txn); err != nil {
		e.metrics.txns.WithLabelValues("unknown").Inc()
		return Result{}, err
	}
	began := time.Now()
	resp, err := e.send(ctx, e.prefix.txn(txn))
	e.metrics.commitSeconds.Observe(time.Since(began).Seconds())

	switch {
	case errors.Is(err, ErrBroken):
		return Result{}, err
	case errors.Is(err, rpctypes.ErrGRPCTooManyOps), errors.Is(err, rpctypes.ErrGRPCRequestTooLarge):
		return Result{}, fmt.Errorf("%w: etcd's limits are below its defaults: %w", ErrTooLarge, err)
	case err != nil:
		// Even errors that sound final are not: etcd applies some of the
		// writes that it answers with "database space exceeded".
		e.metrics.txns.WithLabelValues("unknown").Inc()
		return Result{}, fmt.Errorf("%w: %w", ErrUnknown, err)
	case !resp.Succeeded:
		e.metrics.txns.WithLabelValues("conflict").Inc()
		return Result{}, ErrConflict
	}
	result := e.prefix.result(txn, resp)
	e.metrics.applied(txn, result)
	return result, nil
}

// proposalDropped is Raft's refusal to put a write into its log, as while the
// leadership is being handed over. Such a write can never apply.
const proposalDropped = "raft proposal dropped"

// send gets req into the catalog's log at most once.
func (e *Etcd) send(ctx context.Context, req *pb.TxnRequest) (resp *pb.TxnResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	retry := backoff.Backoff{Min: 10 * time.Millisecond, Max: 100 * time.Millisecond}
	for {
		route, err := e.router.pick(ctx)
		if err != nil {
			return nil, err
		}
		check := &lastCheck{links: e.links}
		began := time.Now()
		err = e.router.call(ctx, route.leader, func(ctx context.Context) error {
			resp, err = route.member.kv().Txn(ctx, req, check.option())
			return err
		})
		if check.refused.Load() {
			return nil, ErrBroken
		}
		e.router.noteTerm(route, resp.GetHeader())
		e.nearby.noteCommit(resp.GetHeader().GetRevision(), time.Since(began))
		if status.Convert(err).Message() != proposalDropped {
			return resp, err
		}
		wake.Notify(e.router.prompt)
		if retry.Wait(ctx) != nil {
			return nil, err
		}
	}
}
