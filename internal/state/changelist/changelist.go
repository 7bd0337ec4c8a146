// Package changelist records which keys each change to a mirrored range wrote, so that
// a catalog.Mirror reads those and not the whole range. See docs/internals/formats/topic.md.
//
// A list is stored under the revision of the sentinel that its change replaced, and gets the
// revision of the new one. So lists form a chain, and a change that left none shows as a gap.
// Nobody has to leave one: after a gap, a Mirror reads everything.
package changelist

import (
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Prefix holds all lists.
const Prefix = "changes/"

// keptRevisions is how long a list stays. A busy catalog makes that many in some seconds.
const keptRevisions = 1 << 14

var format = envelope.Format{Tag: "CH", Version: 1}

// A Chain is the lists of one range, and is named after that. It implements catalog.ChangeLists.
type Chain string

func (c Chain) key(replaced catalog.Revision) string {
	return fmt.Sprintf("%s%s/%016x", Prefix, c, int64(replaced))
}

// Note returns what to add to a transaction that writes keys, and replaces the sentinel of the given revision.
func (c Chain) Note(replaced catalog.Revision, written []catalog.Op) []catalog.Op {
	var payload []byte
	for _, op := range written {
		keys := op.Keys()
		if keys.End != "" {
			return nil
		}
		payload = envelope.AppendBytes(payload, keys.Start)
	}
	ops := []catalog.Op{catalog.Put(c.key(replaced), format.Seal(payload))}
	if replaced > keptRevisions {
		ops = append(ops, catalog.Delete(catalog.Range{Start: c.key(0), End: c.key(replaced - keptRevisions)}))
	}
	return ops
}

// After returns the range of the lists of all changes since the sentinel had a revision.
func (c Chain) After(sentinel catalog.Revision) catalog.Range {
	lists := catalog.Prefix(Prefix + string(c) + "/")
	lists.Start = c.key(sentinel)
	return lists
}

// Between returns the keys that were written between two revisions of the sentinel, if the lists cover that.
func (c Chain) Between(from, to catalog.Revision, lists []catalog.Item) (keys []string, whole bool) {
	for _, list := range lists {
		written, err := decode(list.Value)
		if err != nil || list.Key != c.key(from) {
			return nil, false
		}
		keys = append(keys, written...)
		from = list.Revision
	}
	return keys, from == to
}

func decode(value []byte) (keys []string, _ error) {
	payload, err := format.Open(value)
	if err != nil {
		return nil, err
	}
	in := envelope.NewReader(payload)
	for in.Len() > 0 {
		keys = append(keys, string(in.Bytes()))
	}
	return keys, in.Close()
}
