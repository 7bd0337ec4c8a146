package groupstore

import (
	"fmt"
	"hash/crc32"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	tombstonePrefix = "groups/deleted/"
	// maxTombstones bounds what deleted groups leave behind. Their names share these keys.
	maxTombstones = 4096
)

var tombstoneFormat = envelope.Format{Tag: "GD", Version: 1}

// A tombstone is written by a group's deletion, and its revision is compared by the group's creation.
// An absent head alone would let a stalled creation revive a deleted group.
type tombstone struct {
	Name  string           `json:"Name"` // as in the head's key
	Owner Owner            `json:"Owner"`
	Since catalog.Revision `json:"Since"` // only older releases set it
}

func tombstoneKey(name string) string {
	return fmt.Sprintf("%s%03x", tombstonePrefix, crc32.ChecksumIEEE([]byte(name))%maxTombstones)
}

// checkTombstone returns an error if there is one, and it cannot be decoded.
func checkTombstone(item catalog.Item) error {
	if item.Revision == 0 {
		return nil
	}
	return tombstoneFormat.Unmarshal(item.Value, new(tombstone))
}

// BlankTombstone returns the write that replaces a damaged one of TombstoneKeys. Only their revisions count.
func BlankTombstone(key string) catalog.Op {
	return catalog.Put(key, tombstoneFormat.Marshal(tombstone{}))
}
