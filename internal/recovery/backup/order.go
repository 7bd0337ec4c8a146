package backup

import (
	"context"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const orderFolder = RestoreFolder + "unfolded/"

// PutOrder is for the migration. Claims from before level 5 do not prove which of them were committed, and earlier levels
// have none. So it stores the entries that tables lack, for a restore that has no log object of them.
// These objects never grow, and nothing deletes them.
func PutOrder(ctx context.Context, c *cluster.Cluster, store objstore.Store, entries []*lane.Entry) error {
	return putEntries(ctx, store, fmt.Sprintf("%s%04x/%s", orderFolder, c.Identity().Epoch, c.NewName()), entries)
}

// EpochOfOrder returns the epoch of the entries in an object of PutOrder's. It fails for any other object.
func EpochOfOrder(object string) (epoch uint16, ok bool) {
	if !strings.HasPrefix(object, orderFolder) {
		return 0, false
	}
	_, err := fmt.Sscanf(object, orderFolder+"%04x/", &epoch)
	return epoch, err == nil
}
