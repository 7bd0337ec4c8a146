// Package settings keeps the settings on which all nodes of a cluster must agree.
//
// Each is one key in the catalog. The first node to need it stores its own value, and every later
// one takes that as it starts. A node whose flag says otherwise is refused, so a stray flag neither
// changes the cluster nor is ignored. See docs/internals/formats/settings.md and journal/safe-defaults.md.
package settings

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	prefix = "settings/"
	// maxCommits lets a node start, and serve reads, although its catalog takes no writes.
	maxCommits = 5
)

// Keys is the part of the catalog that holds the settings.
var Keys = catalog.Prefix(prefix)

// ErrDiffers refuses a node whose flag contradicts the cluster.
var ErrDiffers = errors.New("drop the flag, or add --change-settings to make it the cluster's")

var format = envelope.Format{Tag: "SE", Version: 1}

// A Setting is one value that a cluster has.
type Setting[T any] struct {
	key, flag string
	initial   T
	normalize func(T) T // so that equal values compare equal
	show      func(T) string
}

// Grace is how long replaced files are kept for running queries.
var Grace = Setting[time.Duration]{
	key: prefix + "grace", flag: "--grace", initial: time.Hour,
	normalize: func(d time.Duration) time.Duration { return d },
	show:      time.Duration.String,
}

// SuperUsers are the names to which neither ACLs nor one user's limits apply.
var SuperUsers = Setting[[]string]{
	key: prefix + "super-users", flag: "--super-user", initial: []string{access.Admin},
	normalize: func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) },
	show:      func(names []string) string { return fmt.Sprintf("%q", strings.Join(names, ",")) },
}

// stored is the payload of a setting's key.
type stored[T any] struct {
	Value T `json:"value"`
}

// A Wish is what a node's flags say about a setting.
type Wish[T any] struct {
	Given  *T   // nil without the flag
	Change bool // Given replaces the cluster's value
}

func (s Setting[T]) own(wish Wish[T]) T {
	if wish.Given == nil {
		return s.initial
	}
	return s.normalize(*wish.Given)
}

func (s Setting[T]) decode(item catalog.Item) (T, error) {
	var payload stored[T]
	if err := format.Unmarshal(item.Value, &payload); err != nil {
		return payload.Value, fmt.Errorf("catalog key %s: %w; run `tarn repair`, or give %s with --change-settings", s.key, err, s.flag)
	}
	return s.normalize(payload.Value), nil
}

// Read returns the cluster's value, or the node's own if there is none yet. It stores and refuses nothing.
func (s Setting[T]) Read(ctx context.Context, member *cluster.Cluster, wish Wish[T]) (T, error) {
	item, err := s.get(ctx, member)
	if err != nil || item.Revision == 0 {
		return s.own(wish), err
	}
	return s.decode(item)
}

// Agree returns the value by which a node that is starting must go.
func (s Setting[T]) Agree(ctx context.Context, member *cluster.Cluster, wish Wish[T], log *slog.Logger) (T, error) {
	own := s.own(wish)
	replaces := wish.Given != nil && wish.Change
	retry := backoff.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	var failure error
	for commits := 0; ; commits++ {
		item, err := s.get(ctx, member)
		if err != nil {
			return own, err
		}
		if item.Revision != 0 {
			current, err := s.decode(item)
			switch {
			case err != nil && !replaces:
				return own, err
			case err == nil && (wish.Given == nil || reflect.DeepEqual(current, own)):
				return current, nil
			case !replaces:
				return own, fmt.Errorf("the cluster has %s=%s, and this node was given %s; %w", s.flag, s.show(current), s.show(own), ErrDiffers)
			}
		}
		if commits == maxCommits {
			log.Warn("could not store a setting for the whole cluster; using this node's own", "flag", s.flag, "value", s.show(own), "error", failure)
			return own, nil
		}

		_, failure = member.Commit(ctx, cluster.NoObjects, catalog.Txn{
			If:       []catalog.Cond{catalog.Unchanged(s.key, item.Revision)},
			Then:     []catalog.Op{catalog.Put(s.key, format.Marshal(stored[T]{own}))},
			Replaces: true,
		})
		if failure == nil {
			log.Info("stored a setting for the whole cluster; running nodes take it when they restart", "flag", s.flag, "value", s.show(own))
			return own, nil
		}
		// If another node has stored its value, the next read finds that.
		if err := retry.Wait(ctx); err != nil {
			return own, err
		}
	}
}

// get waits for the catalog if it must.
func (s Setting[T]) get(ctx context.Context, member *cluster.Cluster) (catalog.Item, error) {
	for retry := (backoff.Backoff{Min: 50 * time.Millisecond, Max: time.Second}); ; {
		item, err := catalog.Get(ctx, member.Catalog(), s.key)
		isFinal := errors.Is(err, cluster.ErrMismatch) || errors.Is(err, cluster.ErrReplaced)
		if err == nil || isFinal || retry.Wait(ctx) != nil {
			return item, err
		}
	}
}
