// Package cluster ties one catalog to one bucket, and holds the fence that
// every catalog write passes.
//
// The fence has three parts. The identity, with its epoch, stops a node from
// writing to a catalog other than the one that it joined. The seal stops all
// writing to a catalog that has lost something. The horizon stops a stalled
// writer from naming an object that the sweep has since deleted.
package cluster

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	prefix = "cluster/"

	keptKey       = prefix + "kept"
	generationKey = prefix + "generation"
	horizonKey    = prefix + "horizon"
)

// IdentityKey is in every catalog that holds a cluster.
const IdentityKey = prefix + "identity"

// Keys is the part of the catalog that this package keeps the fence in.
var Keys = catalog.Prefix(prefix)

const (
	joinTimeout = 15 * time.Second
	// verifyEvery bounds how long a node goes on with an old catalog that is
	// still up after a restore into another.
	verifyEvery = 10 * time.Second
)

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
	stopped  chan error // why the node must stop

	seen     atomic.Int64 // the highest revision that the catalog has answered with
	void     atomic.Bool  // the catalog has gone back
	readOnly atomic.Bool

	generation atomic.Uint32
	writer     string // makes this process's names unique
	names      atomic.Uint64
}

// Join binds an empty catalog and an empty bucket together, or checks that
// they belong together already. It returns ErrMismatch if they do not.
func Join(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*Cluster, error) {
	c := &Cluster{catalog: cat, store: store, writer: randomHex(8), stopped: make(chan error, 1)}
	if err := c.bind(ctx); err != nil {
		return nil, err
	}
	if err := c.Verify(ctx); err != nil {
		return nil, err
	}
	c.mirror = catalog.NewMirror(c.Catalog(), catalog.MirrorConfig{Range: Keys, Hint: true, OnChange: c.observe})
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
// ErrReplaced or ErrMismatch.
func (c *Cluster) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { c.mirror.Run(ctx) })
	wg.Go(func() {
		for pause := (catalog.Backoff{Min: verifyEvery, Max: verifyEvery}); pause.Wait(ctx) == nil; {
			if err := c.Verify(ctx); errors.Is(err, ErrMismatch) {
				c.stop(err)
			}
		}
	})
	select {
	case err := <-c.stopped:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (c *Cluster) stop(reason error) {
	select {
	case c.stopped <- reason:
	default:
	}
}

// Sync learns the current generation now. Call it when a guarded commit fails.
func (c *Cluster) Sync(ctx context.Context) error { return c.mirror.Sync(ctx) }

func (c *Cluster) observe(items []catalog.Item) {
	same, seal := false, ""
	for _, item := range items {
		switch item.Key {
		case IdentityKey:
			same = string(item.Value) == string(c.stored)
		case SealKey:
			seal = string(item.Value)
		case generationKey:
			c.generation.Store(uint32(decodeGeneration(item.Value)))
		}
	}
	c.readOnly.Store(seal != "")
	if !same {
		c.stop(ErrReplaced)
	} else if seal == SealLost {
		c.stop(errLost)
	}
}

func randomHex(n int) string {
	b := make([]byte, n)
	rand.Read(b)
	return hex.EncodeToString(b)
}
