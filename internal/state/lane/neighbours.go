package lane

// A checkpoint stores the spills of a band's lanes side by side, and
// whoever reads one lane's tail mostly reads the others' too.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxJointBytes bounds one joint read. So few bytes cost less than another request.
	maxJointBytes = 256 << 10
	// maxHeldJointBytes bounds what the joint reads of one call may hold, or read in vain.
	maxHeldJointBytes = 4 << 20
)

// A jointRead is one request for several spills. Whoever first needs one of them makes it.
type jointRead struct {
	span  objstore.Range
	begun atomic.Bool
	done  chan struct{}
	data  []byte
	err   error
}

// A jointStore serves some ranges from joint reads. It is for one call.
type jointStore struct {
	objstore.Store
	reads map[Extent]*jointRead
}

// readingJointly returns a Log that reads neighbours among spills with one request. It reorders spills.
func (l Log) readingJointly(spills []Spill) Log {
	// Names sort by generation, so the oldest, which are read first, get the room.
	slices.SortFunc(spills, func(a, b Spill) int {
		return cmp.Or(cmp.Compare(a.Object, b.Object), cmp.Compare(a.Range.Offset, b.Range.Offset))
	})
	store := jointStore{Store: l.Store, reads: map[Extent]*jointRead{}}
	for held := int64(0); len(spills) > 0 && held < maxHeldJointBytes; {
		count, span := leadingNeighbours(spills)
		if count > 1 {
			read := &jointRead{span: span, done: make(chan struct{})}
			for _, spill := range spills[:count] {
				store.reads[spill.Extent] = read
			}
			held += span.Length
		}
		spills = spills[count:]
	}
	l.Store = store
	return l
}

// leadingNeighbours returns how many of the first sorted spills one read takes, and its range.
func leadingNeighbours(spills []Spill) (count int, span objstore.Range) {
	span = spills[0].Range
	for count = 1; count < len(spills); count++ {
		next := spills[count]
		length := next.Range.Offset + next.Range.Length - span.Offset
		if next.Object != spills[0].Object || length > maxJointBytes || span.Length <= 0 || next.Range.Length <= 0 {
			break
		}
		span.Length = max(span.Length, length)
	}
	return count, span
}

func (s jointStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	read := s.reads[Extent{name, r}]
	if read == nil {
		return s.Store.Get(ctx, name, r)
	}
	if read.begun.CompareAndSwap(false, true) {
		read.data, read.err = s.Store.Get(ctx, name, read.span)
		close(read.done)
	}
	<-read.done // all readers have one context

	// An object that is cut short may still have this lane's spill.
	if errors.Is(read.err, objstore.ErrRange) {
		return s.Store.Get(ctx, name, r)
	}
	if read.err != nil {
		return nil, read.err
	}
	return slices.Clone(read.data[r.Offset-read.span.Offset:][:r.Length]), nil
}
