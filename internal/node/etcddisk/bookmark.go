package etcddisk

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// BookmarkKey is in etcd's auth bucket, where every release passes over a key that it does not know.
// Members have no format level to wait for, and an earlier release takes a new key in meta for damage.
const BookmarkKey = "tarnBookmark"

var bookmarkFormat = envelope.Format{Tag: "BM", Version: 1}

// A Bookmark repeats a database's position, which etcd stores without a checksum. It is written in the
// same transaction, together with the state that the database had there. See docs/internals/formats/member.md.
//
// An etcd without a guard goes on and leaves the bookmark behind. But as long as the state is the
// same, going on from the bookmark is right all the same: the later entries will again do what they did.
type Bookmark struct {
	At    Position
	State State
}

// A State stands for all in a database that decides what an entry does.
type State struct {
	Revision int64  // of the newest record
	others   uint64 // the sum of the checksums of the keys in otherBuckets
}

// otherBuckets are those that entries change besides the records.
var otherBuckets = []backend.Bucket{schema.Alarm, schema.Cluster, schema.Lease, schema.Members}

func (s *State) add(bucket string, key, value []byte) {
	if slices.ContainsFunc(otherBuckets, func(b backend.Bucket) bool { return b.String() == bucket }) {
		s.others += uint64(crc32.Checksum(slices.Concat([]byte(bucket), key, value), crcTable))
	}
}

func (b Bookmark) encode() []byte {
	data := bookmarkFormat.Begin(nil)
	for _, n := range []uint64{b.At.Term, b.At.Index, uint64(b.State.Revision), b.State.others} {
		data = binary.BigEndian.AppendUint64(data, n)
	}
	return bookmarkFormat.End(data, 0)
}

func decodeBookmark(data []byte) (Bookmark, error) {
	const numbers = 4
	payload, err := bookmarkFormat.Open(data)
	if err != nil {
		return Bookmark{}, err
	}
	if len(payload) != 8*numbers {
		return Bookmark{}, fmt.Errorf("%w: a bookmark of %d bytes", envelope.ErrCorrupt, len(payload))
	}
	n := func(i int) uint64 { return binary.BigEndian.Uint64(payload[8*i:]) }
	return Bookmark{At: Position{Term: n(0), Index: n(1)}, State: State{Revision: int64(n(2)), others: n(3)}}, nil
}

// keepBookmark makes every later transaction of the guard's database end with a bookmark.
// hooks is where that database keeps etcd's own last step, which writes the position.
func (g *Guard) keepBookmark(hooks *backend.Hooks) {
	// etcd commits only under this lock.
	g.batch.LockOutsideApply()
	defer g.batch.Unlock()
	writePosition := *hooks
	*hooks = backend.NewHooks(func(tx backend.UnsafeReadWriter) {
		writePosition.OnPreCommitUnsafe(tx)
		putBookmark(tx, g.totals.Revision)
	})
	g.batch.changed = true // so that there is a next transaction
}

// putBookmark describes a database as tx has it. revision is that of its newest record.
func putBookmark(tx backend.UnsafeReadWriter, revision int64) {
	b := Bookmark{State: State{Revision: revision}}
	b.At.Index, b.At.Term = schema.UnsafeReadConsistentIndex(tx)
	for _, bucket := range otherBuckets {
		_ = tx.UnsafeForEach(bucket, func(key, value []byte) error { // fails only if this does
			b.State.add(bucket.String(), key, value)
			return nil
		})
	}
	tx.UnsafePut(schema.Auth, []byte(BookmarkKey), b.encode())
}

// RenewBookmark follows a change to a database that etcd has not opened. Otherwise a member
// that is killed before etcd starts would find a bookmark that no longer fits.
func (db Database) RenewBookmark(revision int64) {
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	for _, bucket := range append([]backend.Bucket{schema.Auth}, otherBuckets...) {
		tx.UnsafeCreateBucket(bucket)
	}
	putBookmark(tx, revision)
}

// IsProven reports whether it is known which entries the database has applied. Without a bookmark
// it is not: a sound disk and one whose position is damaged can have the very same bytes.
func (c *Contents) IsProven(log RaftLog) bool {
	_, fits := c.Bookmarked(log)
	// The first start was killed before it had written one.
	isUnused := c.Applied.Index == 0 && c.Totals.Records == 0
	return fits || isUnused
}

// Bookmarked returns the bookmark's position, if the database is as it was there and the log goes through it.
func (c *Contents) Bookmarked(log RaftLog) (Position, bool) {
	b := c.Bookmark
	if b == nil || b.State != c.State {
		return Position{}, false
	}
	// An earlier release may have written a digest since, and a position before that counts as damage.
	if c.Digest != nil && c.Digest.Applied > b.At.Index {
		return Position{}, false
	}
	logged, found := log.at(b.At.Index)
	return b.At, found && logged == b.At
}
