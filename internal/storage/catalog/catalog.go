// Package catalog is the door to the small compare-and-swap store in which
// every decision of a cluster is made.
//
// Read and Commit are linearizable. Watch and Announce are hints: they may be
// late or wrong, and nothing may depend on them for safety.
package catalog

import (
	"context"
	"errors"
	"time"
)

// Errors say what the caller may conclude.
var (
	// ErrConflict: not applied, because a condition failed. Re-read and decide again.
	ErrConflict = errors.New("catalog: version changed")
	// ErrUnknown: it may have applied, or may still. Find out before acting.
	ErrUnknown = errors.New("catalog: outcome unknown")
	// ErrTooLarge: not applied, and it never will be in this shape.
	ErrTooLarge = errors.New("catalog: transaction too large")
	// ErrCompacted: the history at that revision is gone. Start again from Latest.
	ErrCompacted = errors.New("catalog: revision compacted")
)

// Limits of one transaction. They are those of an etcd with default settings.
const (
	// MaxOps bounds the longest list of a Txn (If, or Then and Parts together)
	// plus the longest list of any of its parts.
	MaxOps = 128
	// MaxBytes bounds the keys and values of a Txn.
	MaxBytes = 1 << 20
)

// commitTimeout is how long a Commit waits for an answer before it reports
// ErrUnknown.
const commitTimeout = 2 * time.Second

// A Revision numbers the catalog's states. Each commit that writes makes one.
type Revision int64

// Latest asks Read for the current state.
const Latest Revision = 0

// A Reader is all of the catalog that most packages get. They write through
// cluster.Cluster, which adds the fence.
type Reader interface {
	// Read returns any number of ranges, of any size, as of one revision.
	// History is kept for a few seconds only.
	Read(ctx context.Context, at Revision, ranges ...Range) (View, error)

	// Watch calls deliver with the changes to r after the given revision, in
	// order and with whole revisions together, until ctx ends or the watch
	// breaks. It always returns an error.
	Watch(ctx context.Context, r Range, after Revision, deliver func([]Change)) error
}

// Catalog is implemented by etcd and by Memory.
type Catalog interface {
	Reader

	// Commit applies txn atomically and sends it at most once. Every error
	// is ErrConflict, ErrTooLarge, ErrBroken or ErrUnknown.
	Commit(ctx context.Context, txn Txn) (Result, error)

	// Announce keeps key set to value until ctx ends, and then deletes it. If
	// the caller dies or is cut off the key vanishes after about ttl, and is
	// put back when the caller returns.
	Announce(ctx context.Context, key string, value []byte, ttl time.Duration)
}

// A Range is the keys in [Start, End), or just Start if End is empty.
type Range struct {
	Start, End string
	Limit      int  // at most this many keys, if not zero
	Reverse    bool // from the last key down
	KeysOnly   bool // leave values out

	// These are for Watch, and a Catalog may ignore them.
	PutsOnly bool // deletions are not wanted
	Nearby   bool // it is busy, so the member in this zone should serve it
}

// Key returns the range of one key.
func Key(key string) Range { return Range{Start: key} }

// Prefix returns the range of all keys that begin with prefix, whose last byte
// must not be 0xff.
func Prefix(prefix string) Range {
	end := []byte(prefix)
	end[len(end)-1]++
	return Range{Start: prefix, End: string(end)}
}

// Contains reports whether key lies in r.
func (r Range) Contains(key string) bool {
	if r.End == "" {
		return key == r.Start
	}
	return r.Start <= key && key < r.End
}

// An Item is a key with its value and the revision that last wrote it.
type Item struct {
	Key      string
	Value    []byte
	Revision Revision
}

// A View holds the items of each range that was read, in key order, or last
// key first for a Reverse range.
type View struct {
	Revision Revision
	Ranges   [][]Item
}

// First returns the first item of range i, or the zero Item if it is empty.
func (v View) First(i int) Item {
	if len(v.Ranges[i]) == 0 {
		return Item{}
	}
	return v.Ranges[i][0]
}

// Get reads one key. An absent key gives an Item with revision zero, which is
// what Unchanged takes for "absent".
func Get(ctx context.Context, c Reader, key string) (Item, error) {
	view, err := c.Read(ctx, Latest, Key(key))
	if err != nil {
		return Item{}, err
	}
	return view.First(0), nil
}

// A Change is a write or a deletion seen by Watch.
type Change struct {
	Item
	Deleted bool
}
