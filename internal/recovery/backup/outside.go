package backup

import (
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// ErrOutsideEtcd refuses a catalog that is not `tarn catalog`. It counts as cluster.ErrMismatch,
// since waiting does not help.
var ErrOutsideEtcd error = outsideEtcdError{}

type outsideEtcdError struct{}

func (outsideEtcdError) Error() string {
	return "the catalog must be `tarn catalog`, and not an outside etcd, where one old disk can lose confirmed writes; nothing was changed. " +
		"To move a cluster, stop its brokers and compactors, and start `tarn catalog` with --import-etcd (see docs/operate/catalog.md). " +
		"If this is `tarn catalog` of an earlier release, first restart its members on this one, one at a time"
}

func (outsideEtcdError) Is(target error) bool { return target == cluster.ErrMismatch }

// CheckOwnCatalog returns ErrOutsideEtcd unless cat is served by `tarn catalog`, whose members
// write an incarnation under the default prefix before they answer any client.
func CheckOwnCatalog(ctx context.Context, cat catalog.Reader) error {
	etcd, isEtcd := cat.(shared)
	if !isEtcd {
		return nil
	}
	incarnation, err := catalog.Get(ctx, etcd.Under(catalog.DefaultPrefix), cluster.IncarnationKey)
	switch {
	case err != nil && ctx.Err() != nil:
		return err
	case err != nil:
		// Only an outside etcd has users, and so refuses a read.
		return fmt.Errorf("%w; an outside etcd cannot be the catalog (see docs/operate/catalog.md)", err)
	case incarnation.Revision == 0:
		return ErrOutsideEtcd
	}
	return nil
}
