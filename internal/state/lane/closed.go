package lane

// A broker of an earlier release may read after an upgrade, before it learns that it is fenced. It takes
// the lack of newer entries for the end of a lane. So the upgrade ends each lane with a key that is
// in every range that such a broker reads, and that it cannot parse. It then sends its clients elsewhere.

import (
	"context"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// closedName stands in the place of a position, and sorts after all of them.
	closedName = "moved"
	// ownKeysPerRead bounds one read of FirstOwnEntry.
	ownKeysPerRead = 256
)

var closedFormat = envelope.Format{Tag: "LM", Version: 1}

func (id ID) closedKey() string { return id.entryPrefix() + closedName }

// Close returns the write after which no earlier release can read the lane.
func (id ID) Close() catalog.Op { return catalog.Put(id.closedKey(), closedFormat.Seal(nil)) }

// FirstOwnEntry returns the first of some keys under EntryPrefix that Close has not written, or "".
func FirstOwnEntry(ctx context.Context, cat catalog.Reader, at catalog.Revision, keys catalog.Range) (string, error) {
	keys.Limit = ownKeysPerRead
	keys.KeysOnly = true
	for {
		view, err := cat.Read(ctx, at, keys)
		if err != nil || len(view.Ranges[0]) == 0 {
			return "", err
		}
		for _, item := range view.Ranges[0] {
			if !strings.HasSuffix(item.Key, closedName) {
				return item.Key, nil
			}
			keys.Start = item.Key + "\x00"
		}
	}
}
