package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	// readPageKeys bounds what one request returns for one range.
	readPageKeys = 2000
	// An attempt at a read has readTimeout, doubled for each one that failed.
	readTimeout    = 2 * time.Second
	maxReadTimeout = 8 * time.Second
	// maxReadRestarts bounds how often a read of Latest begins again because
	// its revision was compacted between two pages.
	maxReadRestarts = 3
)

// Read implements Catalog. It keeps trying for as long as ctx allows.
func (e *Etcd) Read(ctx context.Context, at Revision, ranges ...Range) (View, error) {
	defer func(began time.Time) { e.metrics.readSeconds.Observe(time.Since(began).Seconds()) }(time.Now())
	for restarts := 0; ; restarts++ {
		view, err := e.read(ctx, at, ranges)
		if at != Latest || !errors.Is(err, ErrCompacted) || restarts == maxReadRestarts {
			return view, err
		}
	}
}

// A cursor is what remains to be read of one range.
//
// To answer a reverse read etcd loads every value of the range, whatever the
// limit. So only keys are read in reverse, to find where the wanted ones start,
// and the values are read forwards from there.
type cursor struct {
	index int
	rest  Range
	seek  bool // the next page is those keys
}

func (e *Etcd) read(ctx context.Context, at Revision, ranges []Range) (View, error) {
	view := View{Revision: at, Ranges: make([][]Item, len(ranges))}
	queue := make([]cursor, len(ranges))
	for i, r := range ranges {
		queue[i] = cursor{index: i, rest: r, seek: r.Reverse && r.Limit > 0 && r.End != ""}
	}
	for len(queue) > 0 || view.Revision == Latest {
		batch := queue[:min(len(queue), MaxOps)]
		queue = queue[len(batch):]
		req := &pb.TxnRequest{}
		for _, c := range batch {
			req.Success = append(req.Success, e.prefix.read(c.page(), view.Revision))
		}
		resp, err := e.query(ctx, e.prefix.linearizable(req))
		if err != nil {
			return View{}, err
		}
		if view.Revision == Latest {
			view.Revision = Revision(resp.Header.Revision)
		}
		for i, c := range batch {
			page := resp.Responses[i].GetResponseRange()
			items, more := c.advance(e.prefix.appendItems(nil, page.Kvs), page.More)
			view.Ranges[c.index] = append(view.Ranges[c.index], items...)
			if more {
				queue = append(queue, c)
			}
		}
	}
	for i, r := range ranges {
		if r.Reverse {
			slices.Reverse(view.Ranges[i])
		}
	}
	return view, nil
}

func (c *cursor) page() Range {
	page := c.rest
	if c.seek {
		page.KeysOnly = true
		return page
	}
	page.Reverse = false
	if page.Limit == 0 || page.Limit > readPageKeys {
		page.Limit = readPageKeys
	}
	return page
}

// advance takes a page and returns the items to keep, in key order.
func (c *cursor) advance(page []Item, truncated bool) (keep []Item, more bool) {
	switch {
	case len(page) == 0:
		return nil, false
	case c.seek && c.rest.KeysOnly:
		slices.Reverse(page)
		return page, false
	case c.seek:
		c.seek, c.rest.Start = false, page[len(page)-1].Key
		return nil, true
	case c.rest.Limit == len(page):
		return page, false
	}
	c.rest.Start = page[len(page)-1].Key + "\x00"
	c.rest.Limit = max(c.rest.Limit-len(page), 0)
	return page, truncated
}

// query sends a request that only reads until some member answers it.
func (e *Etcd) query(ctx context.Context, req *pb.TxnRequest) (resp *pb.TxnResponse, err error) {
	retry := backoff.Backoff{Min: 10 * time.Millisecond, Max: 250 * time.Millisecond}
	for timeout := readTimeout; ; timeout = min(2*timeout, maxReadTimeout) {
		route, err := e.router.pick(ctx)
		if err != nil {
			return nil, fmt.Errorf("catalog: read: %w", err)
		}
		if resp := e.nearby.query(ctx, route, req); resp != nil {
			e.router.noteTerm(route, resp.Header)
			return resp, nil
		}
		attempt, cancel := context.WithTimeout(ctx, timeout)
		err = e.router.call(attempt, route.current, func(ctx context.Context) error {
			resp, err = route.member.kv().Txn(ctx, req)
			return err
		})
		cancel()
		switch {
		case err == nil:
			e.router.noteTerm(route, resp.Header)
			return resp, nil
		case errors.Is(err, rpctypes.ErrGRPCCompacted):
			return nil, ErrCompacted
		case permanent(err):
			return nil, fmt.Errorf("catalog: read: %w", err)
		case retry.Wait(ctx) != nil:
			return nil, fmt.Errorf("catalog: read: %w", errors.Join(ctx.Err(), err))
		}
	}
}

func permanent(err error) bool {
	switch status.Code(err) {
	case codes.InvalidArgument, codes.OutOfRange, codes.PermissionDenied, codes.Unauthenticated:
		return true
	}
	return false
}
