package cataloglog

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

var anchorRanges = []catalog.Range{catalog.Key(cluster.EraKey), catalog.Key(cluster.CheckedHorizonKey)}

// anchorIn takes a view that ends with anchorRanges. The result is true once it has the heads of that revision, or later ones.
func anchorIn(view catalog.View, epoch uint16) *claims.Anchor {
	first := len(view.Ranges) - len(anchorRanges)
	return &claims.Anchor{
		Era:     cluster.DecodeEra(epoch, view.Ranges[first]),
		Horizon: cluster.DecodeCheckedHorizon(view.First(first + 1)),
		Heads:   map[lane.Band]claims.Head{},
	}
}

func appendAnchor(b []byte, a *claims.Anchor) []byte {
	b = binary.AppendUvarint(b, uint64(a.Horizon))
	b = binary.AppendUvarint(b, uint64(a.Era))
	b = binary.AppendUvarint(b, uint64(len(a.Heads)))
	var last lane.Band
	for _, band := range slices.Sorted(maps.Keys(a.Heads)) {
		b = binary.AppendUvarint(b, uint64(band-last))
		b = binary.AppendUvarint(b, uint64(a.Heads[band].Position))
		b = binary.AppendUvarint(b, uint64(a.Heads[band].Term))
		last = band
	}
	return b
}

func decodeAnchor(r *envelope.Reader) *claims.Anchor {
	a := &claims.Anchor{
		Horizon: cluster.Generation(r.AtMost(math.MaxUint32)),
		Era:     cluster.Era(r.Uvarint()),
		Heads:   map[lane.Band]claims.Head{},
	}
	var band lane.Band
	for range r.Count() {
		band += lane.Band(r.AtMost(math.MaxUint32))
		a.Heads[band] = claims.Head{Position: lane.Position(r.Uvarint()), Term: lane.Position(r.Uvarint())}
	}
	return a
}
