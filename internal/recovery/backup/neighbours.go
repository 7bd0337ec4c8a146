package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// ErrOverlap means that one cluster's keys lie, or would lie, among another's. The outer
// one would take them for its own, and a restore of it would delete them.
var ErrOverlap = fmt.Errorf("one cluster's prefix lies among the keys of another; check --catalog-prefix: %w", cluster.ErrMismatch)

// A shared catalog is one prefix of an etcd.
type shared interface {
	Prefix() string
	Under(prefix string) catalog.Reader
}

// CheckPlace returns ErrOutsideEtcd, or ErrOverlap if a catalog holds no cluster yet and is no place for one.
func CheckPlace(ctx context.Context, cat catalog.Reader) error {
	if err := CheckOwnCatalog(ctx, cat); err != nil {
		return err
	}
	identity, err := catalog.Get(ctx, cat, cluster.IdentityKey)
	if err != nil || identity.Revision != 0 {
		return err
	}
	if etcd, ok := cat.(shared); ok {
		if err := checkOutside(ctx, etcd); err != nil {
			return err
		}
	}
	return CheckInside(ctx, cat)
}

// checkOutside looks for a cluster wherever the prefix has the name of a family in it.
// The name alone proves nothing, as in /tarn-cluster/.
func checkOutside(ctx context.Context, etcd shared) error {
	prefix := etcd.Prefix()
	for end := 1; end < len(prefix); end++ {
		outer, rest := prefix[:end], prefix[end:]
		if !cataloglog.IsDeclared(rest + cluster.IdentityKey) {
			continue
		}
		identity, err := catalog.Get(ctx, etcd.Under(outer), cluster.IdentityKey)
		if err != nil {
			return err
		}
		if identity.Revision != 0 {
			return fmt.Errorf("there is a cluster at %q: %w", outer, ErrOverlap)
		}
	}
	return nil
}

// CheckInside returns ErrOverlap if another cluster lives in one of this catalog's families of keys.
func CheckInside(ctx context.Context, cat catalog.Reader) error {
	families := cataloglog.OwnKeys()
	for i := range families {
		families[i].KeysOnly = true
	}
	view, err := cat.Read(ctx, catalog.Latest, families...)
	if err != nil {
		return err
	}
	for _, items := range view.Ranges {
		for _, item := range items {
			inner, found := strings.CutSuffix(item.Key, cluster.IdentityKey)
			if !found || inner == "" {
				continue
			}
			// A client can give a group or a subject such a name, but not such a value.
			identity, err := catalog.Get(ctx, cat, item.Key)
			if err != nil {
				return err
			}
			if _, err := cluster.DecodeIdentity(identity); err == nil || errors.Is(err, cluster.ErrUnreadable) {
				return fmt.Errorf("there is a cluster at %.100q below this prefix: %w", inner, ErrOverlap)
			}
		}
	}
	return nil
}
