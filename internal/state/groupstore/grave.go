package groupstore

import (
	"fmt"
	"hash/crc32"
	"net/url"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	gravePrefix = "groups/deleted/"
	// maxGraves bounds what deleted groups leave behind. Their names share these keys.
	maxGraves = 4096
)

var graveFormat = envelope.Format{Tag: "GD", Version: 1}

// A grave is written by a group's deletion, and compared by its creation. An
// absent head alone would let a stalled creation revive a deleted group. It also
// carries the head's Owner and Since over to the group's next life.
type grave struct {
	Name  string           `json:"Name"` // as in the head's key
	Owner Owner            `json:"Owner"`
	Since catalog.Revision `json:"Since"`

	revision catalog.Revision // zero if there is none
}

func graveKey(name string) string {
	return fmt.Sprintf("%s%03x", gravePrefix, crc32.ChecksumIEEE([]byte(name))%maxGraves)
}

func openGrave(item catalog.Item) (g grave, err error) {
	if g.revision = item.Revision; g.revision != 0 {
		err = graveFormat.Unmarshal(item.Value, &g)
	}
	return g, err
}

// since returns a revision after which none but owner has written for a group
// that does not exist. If another name has the grave, all that is known is that
// this group was not deleted later.
func (g grave) since(name string, owner Owner) catalog.Revision {
	if g.Name == url.PathEscape(name) && g.Owner == owner {
		return g.Since
	}
	return g.revision
}
