// Package fanout remembers which producers need more connections than one to each broker.
//
// The broker that sees a producer starve is not the only one that it will ask for
// Metadata, and all must give it the same answer. So the finding is kept in the catalog,
// and every broker has a copy. It is a hint: without it a producer is slow, and still right.
//
// api/kafka/steering/aliases.go says how a Grant becomes connections. See docs/internals/formats/routes.md.
package fanout

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// Prefix has a key for each client with a Grant.
	Prefix = "fanout/"

	// MaxTopics is the most that one Grant names.
	MaxTopics = 1000
	// maxNamed is about the most that all name together. It bounds each broker's copy at a few MiB.
	maxNamed = 20_000
	// maxUserNamed is the same for one user, who can make up client ids.
	maxUserNamed = maxNamed / 2

	// A Grant is written again when its client asks for Metadata after renewAfter. Stock
	// clients ask every five minutes, so one that is older than dropAfter has no client.
	renewAfter = 20 * time.Minute
	dropAfter  = time.Hour

	writeTimeout = time.Second
)

var (
	format = envelope.Format{Tag: "FO", Version: 1}

	errNone = errors.New("this broker keeps no grants")
	errFull = errors.New("too many producers have more connections already")
	errBusy = errors.New("another grant is being written")
)

// A Client is a producer as far as brokers can tell them apart.
type Client struct{ User, Host, ID string }

func (c Client) key() string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q%q%q", c.User, c.Host, c.ID))
	return fmt.Sprintf("%s%x", Prefix, sum[:16])
}

// A Grant gives a client a connection for each Run neighbouring partitions of some
// topics. The zero value gives none. It never changes once it is shared.
type Grant struct {
	Run    int32      `json:"Run"`
	Topics []topic.ID `json:"Topics"`
	// User is whose share it counts against. Replace sets it.
	User string `json:"User,omitempty"`

	revision catalog.Revision
	seen     time.Time // when this broker first read that revision
}

// Covers reports whether the Grant is for a topic.
func (g Grant) Covers(id topic.ID) bool { return slices.Contains(g.Topics, id) }

// Same reports whether two Grants of one client come from one write.
func (g Grant) Same(other Grant) bool { return g.revision == other.revision }

// Aging reports whether the Grant must be written again if it is still wanted.
func (g Grant) Aging() bool { return g.Run > 0 && time.Since(g.seen) > renewAfter }

// A Registry keeps a broker's copy of the Grants, and changes them. A nil one has none.
type Registry struct {
	cluster *cluster.Cluster
	mirror  *catalog.Mirror
	grants  atomic.Pointer[map[string]Grant] // by key
	writing atomic.Bool
}

// New returns a Registry that is empty until it is Run.
func New(member *cluster.Cluster) *Registry {
	r := &Registry{cluster: member}
	r.grants.Store(&map[string]Grant{})
	r.mirror = catalog.NewMirror(member.Catalog(), catalog.MirrorConfig{Range: catalog.Prefix(Prefix), Hint: true, OnChange: r.take})
	return r
}

// Run keeps the copy up to date until ctx ends.
func (r *Registry) Run(ctx context.Context) { r.mirror.Run(ctx) }

func (r *Registry) take(items []catalog.Item) {
	known := *r.grants.Load()
	grants := make(map[string]Grant, len(items))
	for _, item := range items {
		g := known[item.Key]
		if g.revision != item.Revision {
			g = decode(item.Value)
			g.revision = item.Revision
			g.seen = time.Now()
		}
		grants[item.Key] = g
	}
	r.grants.Store(&grants)
}

// decode takes a value that it cannot use for no Grant.
func decode(value []byte) Grant {
	var g Grant
	if format.Unmarshal(value, &g) != nil || g.Run <= 0 || len(g.Topics) > MaxTopics {
		return Grant{}
	}
	return g
}

// Of returns a client's Grant as last seen.
func (r *Registry) Of(c Client) Grant {
	if r == nil {
		return Grant{}
	}
	return (*r.grants.Load())[c.key()]
}

// Replace stores next as a client's Grant, if that is still old. Grants that no client
// has renewed go in the same commit. A broker makes one such commit at a time, and
// refuses others meanwhile: those who still need one will ask again.
func (r *Registry) Replace(ctx context.Context, c Client, old, next Grant) error {
	if r == nil {
		return errNone
	}
	if !r.writing.CompareAndSwap(false, true) {
		return errBusy
	}
	defer r.writing.Store(false)

	next.User = ""
	if c.User != access.Anonymous {
		next.User = c.User
	}
	key := c.key()
	txn := catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(key, old.revision)},
		Then: []catalog.Op{catalog.Put(key, format.Marshal(next))},
	}
	named, mine := len(next.Topics), len(next.Topics)
	for other, g := range *r.grants.Load() {
		switch {
		case other == key:
		case time.Since(g.seen) <= dropAfter:
			named += max(len(g.Topics), 1)
			if g.User == next.User {
				mine += max(len(g.Topics), 1)
			}
		case len(txn.Then) < catalog.MaxOps/2:
			txn.Then = append(txn.Then, catalog.Delete(catalog.Key(other)))
		}
	}
	full := named > maxNamed || next.User != "" && mine > maxUserNamed
	if full && len(next.Topics) > len(old.Topics) {
		return errFull
	}

	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := r.cluster.Commit(ctx, cluster.NoObjects, txn)
	// After a conflict too: the caller then finds what was written instead.
	return errors.Join(err, r.mirror.Sync(ctx))
}
