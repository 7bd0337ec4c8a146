package claims

import (
	"context"
	"hash/crc32"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// trailerCounter counts the reads of segments that are there.
type trailerCounter struct {
	objstore.Store
	reads atomic.Int64
}

func (s *trailerCounter) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	if err == nil && strings.HasPrefix(name, segment.Folder) {
		s.reads.Add(1)
	}
	return data, err
}

// A chainWriter stores segments as a broker does.
type chainWriter struct {
	t       *testing.T
	cluster *cluster.Cluster
	store   objstore.Store
}

func (w chainWriter) put(name string, claims ...*lane.BandEntry) {
	var encoded [][]byte
	for _, c := range claims {
		encoded = append(encoded, c.Encode())
	}
	data := segment.AppendTrailer([]byte("blocks"), encoded)
	must(PutSegment(w.t.Context(), w.cluster, w.store, name, data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))))
}

func (w chainWriter) claim(era uint64, after *lane.BandEntry) *lane.BandEntry {
	name := w.cluster.NewSegmentName(false)
	claim := must(after.Claim(era, name, 0, nil))
	w.put(name, claim)
	return claim
}

// advance begins a generation, and so a link.
func (w chainWriter) advance() {
	fence := must(w.cluster.Fence(w.t.Context()))
	must(w.cluster.Advance(w.t.Context(), fence, fence.Horizon))
	must(0, w.cluster.Sync(w.t.Context()))
}

func TestSummariesSpareTrailersAndChangeNoResult(t *testing.T) {
	tier.Slow(t)
	const (
		busyClaims    = 4 * maxParallelReads
		perGeneration = 256
		// Each of these has one segment, among the oldest.
		slow, late, laterEra = band + 1, band + 2, band + 3
	)
	store := objstore.NewMemory()
	w := chainWriter{t: t, cluster: must(cluster.Join(t.Context(), catalog.NewMemory(), store)), store: store}
	openers := map[lane.Band]Head{}
	opened := func(b lane.Band) *lane.BandEntry {
		opener := b.Opener(nil, 1, 0)
		openers[b] = HeadOf(opener)
		return opener
	}

	// Every generation has a summary of its own.
	slowClaim := w.claim(era, opened(slow))
	w.advance()
	withoutClaim := w.cluster.NewSegmentName(false)
	w.put(withoutClaim)
	w.advance()
	ofLaterEra := w.claim(era+1, opened(laterEra))
	busy := []*lane.BandEntry{opened(band)}
	for i := range busyClaims {
		if i%perGeneration == 0 {
			w.advance()
		}
		busy = append(busy, w.claim(era, busy[i]))
	}
	lateClaim := must(opened(late).Claim(era, withoutClaim, 0, nil))
	w.put(w.cluster.NewSegmentName(true), lateClaim)

	// The last is a catalog that lacks more than is read at once.
	for _, lacking := range []int{0, 3, 2*maxParallelReads + 1} {
		from := Anchor{Era: era, Heads: map[lane.Band]Head{
			band: HeadOf(busy[busyClaims-lacking]), slow: openers[slow], late: openers[late], laterEra: HeadOf(ofLaterEra),
		}}
		counter := &trailerCounter{Store: store}
		got := must(FollowByName(t.Context(), w.cluster, counter, from))
		if want := must(Follow(t.Context(), store, from)); !reflect.DeepEqual(got, want) {
			t.Errorf("lacking %d: the result is not that of reading every trailer", lacking)
		}
		for b, claim := range map[lane.Band]*lane.BandEntry{slow: slowClaim, late: lateClaim} {
			if s := got.Bands[b]; s == nil || s.End != claim.Position {
				t.Errorf("lacking %d: band %d goes on with %+v", lacking, b, s)
			}
		}
		if s := got.Bands[laterEra]; s == nil || !s.Lost {
			t.Errorf("lacking %d: a later era has been overlooked", lacking)
		}
		if reads, most := counter.reads.Load(), max(maxParallelReads, lacking)+perGeneration+3; reads > int64(most) {
			t.Errorf("lacking %d: it read %d trailers, and %d would do", lacking, reads, most)
		}
	}
}
