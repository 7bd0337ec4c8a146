package schema

import (
	"math"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// restoreGap is more ids than can be given out in the time that a restore loses.
const restoreGap = 1_000_000

// Keys is the part of the catalog that the registry keeps.
var Keys = catalog.Prefix(prefix)

// SentinelKey is the one of Keys that every change must rewrite, or nodes miss it.
const SentinelKey = headKey

// SkipIDs takes the items of Keys from a backup. Producers and stored events may
// carry ids that are newer than those. It returns the write that keeps any such
// id from being given to another schema, and the range that it rules out.
func SkipIDs(items []catalog.Item) (op catalog.Op, first, last ID, err error) {
	s := new(Set).next(items)
	if err := s.Damage(); err != nil {
		return op, 0, 0, err
	}
	h := s.head
	h.Skipped = ID(min(int64(s.lastID)+restoreGap, math.MaxInt32-1))
	return catalog.Put(headKey, headFormat.Marshal(h)), s.lastID + 1, h.Skipped, nil
}
