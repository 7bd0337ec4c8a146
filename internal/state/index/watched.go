package index

// Where tables are many, the folded files of one that nobody loads wait as proposals, and share a
// commit. Whoever loads such a table sets its WatchedKey, and waits for the files that are older than
// that key. While the key is there, no file waits. See journal/unread-tables.md.

import (
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// WatchedPrefix is followed by the ID of a table that has been loaded lately. The value is empty.
	WatchedPrefix = "watched/"
	// MaxUnwatchedWait is how long the files of any other table may wait.
	MaxUnwatchedWait = 75 * time.Second
	// ManyTables is the number above which a cluster saves on the requests of each.
	ManyTables = 512
)

// WatchedKey returns a table's key under WatchedPrefix.
func WatchedKey(id topic.ID) string { return WatchedPrefix + id.String() }

// FilesMayWait reports whether a cluster has so many tables that those which are not watched save commits.
func FilesMayWait(set *topic.Set) bool { return len(set.All()) > ManyTables }

// ProposalKeys returns the range of a table's proposals, without their values.
func ProposalKeys(id topic.ID) catalog.Range {
	keys := catalog.Prefix(proposalPrefix(id))
	keys.KeysOnly = true
	return keys
}
