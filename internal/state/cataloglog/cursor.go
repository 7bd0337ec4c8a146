package cataloglog

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const cursorKey = ownPrefix + "cursor"

var cursorFormat = envelope.Format{Tag: "TU", Version: 1}

// A cursor says how far the bucket has followed the catalog's keys. It is stored in the
// catalog, after the log object that it covers. The next log object depends on nothing
// else, so any node can write it.
type cursor struct {
	level level.Level
	// through is a revision up to which the bucket has every change, but for owed.
	through catalog.Revision
	// newest and previous are the Revisions of the last two log objects.
	newest, previous catalog.Revision
	// listed counts the keys, which is all that shows a deletion.
	listed int
	// owed are keys whose values failed their check, and are to be read again.
	owed []string
	// sound is the last through at which nothing was owed that holds back a restore.
	sound catalog.Revision
}

// firstCursor comes before a log object with all values.
func firstCursor(l level.Level) cursor {
	return cursor{level: l, through: emptyCatalog, newest: emptyCatalog, previous: emptyCatalog}
}

// holdsBackRestore reports whether a restore needs older events' objects for as long
// as a key is owed.
func holdsBackRestore(key string) bool { return !groupstore.Keys.Contains(key) }

// hasTopic reports whether a restore would bring back a topic as of a change. For want of a value, a
// restore takes the topics from before that, and carries over the later ones whose own values it has.
func (c *cursor) hasTopic(change topic.Change) bool {
	if change.Revision <= c.sound {
		return true
	}
	isOwed := slices.ContainsFunc(c.owed, topic.Key(change.Name).Contains)
	return c.canGoBack() && change.Revision <= c.through && !isOwed
}

// canGoBack reports whether a restore is sure to find a log object for which no value is lacking.
func (c *cursor) canGoBack() bool { return c.sound > 0 }

// undoes reports whether a restore, for want of a value, would take topics, schemas and users from before a revision.
func (c *cursor) undoes(revision catalog.Revision) bool {
	return revision > c.sound && slices.ContainsFunc(c.owed, func(key string) bool { return !standsAlone(key) })
}

func (c *cursor) encode() []byte {
	b := cursorFormat.Begin(nil)
	for _, n := range []int64{int64(c.level), int64(c.through), int64(c.newest), int64(c.previous), int64(c.listed)} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	b = append(b, 0) // no lanes
	b = binary.AppendUvarint(b, uint64(len(c.owed)))
	for _, key := range c.owed {
		b = envelope.AppendBytes(b, key)
	}
	b = binary.AppendUvarint(b, uint64(c.sound))
	return cursorFormat.End(b, 0)
}

func decodeCursor(data []byte) (cursor, error) {
	payload, err := cursorFormat.Open(data)
	if err != nil {
		return cursor{}, err
	}
	r := envelope.NewReader(payload)
	c := firstCursor(level.Level(r.AtMost(math.MaxUint8)))
	c.through = catalog.Revision(r.AtMost(math.MaxInt64))
	c.newest = catalog.Revision(r.AtMost(int64(c.through)))
	c.previous = catalog.Revision(r.AtMost(int64(c.newest)))
	c.listed = int(r.AtMost(math.MaxInt32))
	// Up to level 3 it had two numbers for each lane.
	for range 2 * r.Count() {
		r.Uvarint()
	}
	for range r.Count() {
		c.owed = append(c.owed, string(r.Bytes()))
	}
	c.sound = catalog.Revision(r.AtMost(int64(c.through)))
	return c, r.Close()
}
