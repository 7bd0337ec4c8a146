package lane

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// BandLanes is the number of lanes in a band. It is part of the stored formats.
const BandLanes = 16

// A Band is BandLanes consecutive lanes. They have one commit order, and are folded into the same files.
type Band uint32

// Band returns the band that the lane is in.
func (id ID) Band() Band { return Band(id / BandLanes) }

// InBand returns the lane's place in its band.
func (id ID) InBand() int { return int(id % BandLanes) }

// FirstLane returns the lowest lane of b.
func (b Band) FirstLane() ID { return ID(b) * BandLanes }

// Lanes yields each lane of b, with its place.
func (b Band) Lanes() iter.Seq2[int, ID] {
	return func(yield func(int, ID) bool) {
		for i := range BandLanes {
			if !yield(i, b.FirstLane()+ID(i)) {
				return
			}
		}
	}
}

// BandPrefix is the catalog prefix of all bands' entries.
const BandPrefix = "band/"

// lastPosition is the highest that a key can name.
const lastPosition Position = 1<<(4*positionDigits) - 1

func (b Band) prefix() string { return fmt.Sprintf("%s%08x/", BandPrefix, uint32(b)) }

// Key returns the key of the entry at position p.
func (b Band) Key(p Position) string {
	return fmt.Sprintf("%s%08x/%012x", BandPrefix, uint32(b), uint64(p))
}

// ParseBandKey reverses Key.
func ParseBandKey(key string) (Band, Position, error) {
	b, p, err := parseKey(key, BandPrefix)
	return Band(b), p, err
}

// parseKey reads the number and the position that follow prefix.
func parseKey(key, prefix string) (uint32, Position, error) {
	rest, ok := strings.CutPrefix(key, prefix)
	if ok && len(rest) == idDigits+1+positionDigits {
		id, err1 := strconv.ParseUint(rest[:idDigits], 16, 32)
		p, err2 := strconv.ParseUint(rest[idDigits+1:], 16, 64)
		if err1 == nil && err2 == nil {
			return uint32(id), Position(p), nil
		}
	}
	return 0, 0, fmt.Errorf("catalog key %q is not an entry's", key)
}

// After returns the keys of the entries after position p.
func (b Band) After(p Position) catalog.Range {
	r := catalog.Prefix(b.prefix())
	r.Start = b.Key(p + 1)
	return r
}

// BandEntries returns the keys of all entries of the bands from first to last.
func BandEntries(first, last Band) catalog.Range {
	return catalog.Range{Start: first.prefix(), End: catalog.Prefix(last.prefix()).End}
}

// Newest returns the key, without its value, of the band's newest entry. That
// entry alone tells where all of the band's partitions end, and who sequences it.
func (b Band) Newest() catalog.Range {
	r := b.NewestEntry()
	r.KeysOnly = true
	return r
}

// NewestEntry is Newest with the value.
func (b Band) NewestEntry() catalog.Range {
	r := b.After(0)
	r.Reverse = true
	r.Limit = 1
	return r
}

// Checkpoints returns the keys of the checkpoints of the band's lanes.
func (b Band) Checkpoints() catalog.Range {
	return catalog.Range{Start: b.FirstLane().checkpointKey(), End: (b.FirstLane() + BandLanes - 1).checkpointKey() + "\x00"}
}

// MaxMissed bounds the entries that one failed Append reads.
const MaxMissed = 64

// Append returns the step that adds encoded entries after position head, or
// else reads the entries that are there instead. With no entries it only
// confirms that head is the newest.
func (b Band) Append(head Position, entries [][]byte) catalog.Part {
	later := b.After(head)
	part := catalog.Part{If: []catalog.Cond{catalog.Empty(later)}, Else: later}
	part.Else.Limit = MaxMissed
	for i, e := range entries {
		part.Then = append(part.Then, catalog.Put(b.Key(head+1+Position(i)), e))
	}
	return part
}

// trim returns the deletion of the entries before position p.
func (b Band) trim(p Position) catalog.Op {
	return catalog.Delete(catalog.Range{Start: b.Key(0), End: b.Key(p)})
}
