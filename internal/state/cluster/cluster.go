// Package cluster ties one catalog to one bucket, and holds the fence that
// every catalog write passes.
//
// The fence has two parts. The identity, with its epoch, stops a node from
// writing to a catalog other than the one that it joined. The horizon stops a
// stalled writer from naming an object that the sweep has since deleted.
package cluster

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	prefix        = "cluster/"
	identityKey   = prefix + "identity"
	generationKey = prefix + "generation"
	horizonKey    = prefix + "horizon"
)

const joinTimeout = 15 * time.Second

// ErrReplaced means that the catalog is no longer the one that this node
// joined. All that the node remembers is void, so it must start again.
var ErrReplaced = errors.New("the catalog was restored or replaced while this node ran; restart the node")

// A Cluster is one node's membership of a cluster.
type Cluster struct {
	catalog catalog.Catalog
	store   objstore.Store

	identity Identity
	stored   []byte // identity, as the catalog holds it
	mirror   *catalog.Mirror
	replaced chan struct{}

	generation atomic.Uint32
	writer     string // makes this process's names unique
	names      atomic.Uint64
}

// Join binds an empty catalog and an empty bucket together, or checks that
// they belong together already. It returns ErrMismatch if they do not.
func Join(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*Cluster, error) {
	c := &Cluster{catalog: cat, store: store, writer: randomHex(8), replaced: make(chan struct{}, 1)}
	if err := c.bind(ctx); err != nil {
		return nil, err
	}
	if err := c.Verify(ctx); err != nil {
		return nil, err
	}
	c.mirror = catalog.NewMirror(cat, catalog.MirrorConfig{Range: catalog.Prefix(prefix), Hint: true, OnChange: c.observe})
	return c, c.Sync(ctx)
}

// Await is Join for a node that is starting. It keeps trying while the catalog
// or the store cannot be reached, and says so.
func Await(ctx context.Context, cat catalog.Catalog, store objstore.Store, log *slog.Logger) (*Cluster, error) {
	backoff := catalog.Backoff{Min: 100 * time.Millisecond, Max: 2 * time.Second}
	for {
		try, cancel := context.WithTimeout(ctx, joinTimeout)
		c, err := Join(try, cat, store)
		cancel()
		if err == nil || errors.Is(err, ErrMismatch) || backoff.Wait(ctx) != nil {
			return c, err
		}
		log.Warn("waiting for the catalog and the object store", "error", err)
	}
}

// Identity returns the identity under which the node joined.
func (c *Cluster) Identity() Identity { return c.identity }

// Run follows the current generation until ctx ends, or until it must return
// ErrReplaced.
func (c *Cluster) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() {
		defer close(done)
		c.mirror.Run(ctx)
	}()
	select {
	case <-c.replaced:
		return ErrReplaced
	case <-ctx.Done():
		return nil
	}
}

// Sync learns the current generation now. Call it when a guarded commit fails.
func (c *Cluster) Sync(ctx context.Context) error { return c.mirror.Sync(ctx) }

func (c *Cluster) observe(items []catalog.Item) {
	same := false
	for _, item := range items {
		switch item.Key {
		case identityKey:
			same = string(item.Value) == string(c.stored)
		case generationKey:
			c.generation.Store(uint32(decodeGeneration(item.Value)))
		}
	}
	if !same {
		select {
		case c.replaced <- struct{}{}:
		default:
		}
	}
}

func randomHex(n int) string {
	b := make([]byte, n)
	rand.Read(b)
	return hex.EncodeToString(b)
}
