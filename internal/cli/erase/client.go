// Package erase is `tarn erase`: it finds events through any broker, orders them erased, and follows the receipt.
// It prints no key.
package erase

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/api/erasures"
	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/state/erasure"
)

const (
	// timeout is how long one request is tried again, once any broker has answered.
	timeout   = 5 * time.Minute
	pollEvery = 500 * time.Millisecond
	// stalledAfter so long without progress, the status says what may be wrong.
	stalledAfter = time.Minute
)

// A Client works on the erasures of one topic.
type Client struct {
	Topic string
	// Find returns a broker that answers.
	Find func(context.Context) (client.Routes, error)

	routes   atomic.Pointer[client.Routes]
	answered atomic.Bool
	status   atomic.Pointer[string]
}

// Status says what the Client is doing. It may be called at any time.
func (c *Client) Status() string {
	if status := c.status.Load(); status != nil {
		return *status
	}
	return "asking a broker"
}

func (c *Client) setStatus(format string, args ...any) {
	c.status.Store(new(fmt.Sprintf(format, args...)))
}

// ask goes on with another broker if one fails. Every request may be repeated: a second order for the same offsets finds them gone.
func (c *Client) ask(ctx context.Context, method, path string, body, reply any) error {
	retry := backoff.Backoff{Min: 200 * time.Millisecond, Max: 5 * time.Second}
	for deadline := time.Now().Add(timeout); ; {
		err := c.askOnce(ctx, method, "/erasures/"+url.PathEscape(c.Topic)+path, body, reply)
		refusal, refused := errors.AsType[*client.Refusal](err)
		final := err == nil || refused && refusal.Status < http.StatusInternalServerError
		if final || !c.answered.Load() || time.Now().After(deadline) {
			return err
		}
		c.routes.Store(nil)
		c.setStatus("trying again: %v", err)
		if retry.Wait(ctx) != nil {
			return err
		}
	}
}

func (c *Client) askOnce(ctx context.Context, method, path string, body, reply any) error {
	routes := c.routes.Load()
	if routes == nil {
		found, err := c.Find(ctx)
		if err != nil {
			return err
		}
		routes = &found
		c.routes.Store(routes)
		c.answered.Store(true)
	}
	return routes.Ask(ctx, method, path, body, reply)
}

// Order has what a search found erased. That takes several erasures if it is very many separate events.
// After an error, those that it returns go on all the same.
func (c *Client) Order(ctx context.Context, found *Found, keepSnapshots bool) (receipts []erasure.Receipt, _ error) {
	parts := slices.Collect(slices.Chunk(found.offsets, erasure.MaxRanges))
	// Replaced files may have events of the keys even if the topic has none.
	if len(parts) == 0 {
		parts = []erasure.Set{nil}
	}
	for _, part := range parts {
		var receipt erasure.Receipt
		order := erasures.Submission{Target: found.target, Offsets: part, WholeKeys: found.wholeKeys && len(parts) == 1, KeepSnapshots: keepSnapshots, Gaps: found.Gaps()}
		err := c.ask(ctx, http.MethodPost, "", order, &receipt)
		if isConflict(err) {
			if again := c.afterRestore(ctx, found); again != nil {
				more, err := c.Order(ctx, again, keepSnapshots)
				return append(receipts, more...), err
			}
		}
		if err != nil {
			return receipts, err
		}
		receipts = append(receipts, receipt)
	}
	return receipts, nil
}

// Receipt returns one erasure's.
func (c *Client) Receipt(ctx context.Context, id string) (receipt erasure.Receipt, _ error) {
	if !erasure.IsID(id) {
		return receipt, fmt.Errorf("%q is not the id of an erasure; --list shows them", id)
	}
	err := c.ask(ctx, http.MethodGet, "/"+id, nil, &receipt)
	return receipt, err
}

// List returns the receipts of the open erasures, and of the newest others.
func (c *Client) List(ctx context.Context) (receipts []erasure.Receipt, _ error) {
	err := c.ask(ctx, http.MethodGet, "", nil, &receipts)
	return receipts, err
}

// Await keeps receipts up to date until all have come far enough, or to their end.
func (c *Client) Await(ctx context.Context, receipts []erasure.Receipt, farEnough func(erasure.Stage) bool) error {
	for i := range receipts {
		r := &receipts[i]
		for movedAt := time.Now(); !farEnough(r.Stage) && !r.Stage.IsLast(); {
			c.setStatus("%s", doing(r, time.Since(movedAt) > stalledAfter))
			if err := backoff.Sleep(ctx, pollEvery); err != nil {
				return err
			}
			next, err := c.Receipt(ctx, r.ID)
			if err != nil {
				return err
			}
			if next != *r {
				movedAt = time.Now()
			}
			*r = next
		}
	}
	return nil
}
