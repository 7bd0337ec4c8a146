package crew

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// See docs/internals/formats/routes.md.
const (
	// Prefix begins all keys of this package.
	Prefix = "crew/"
	// PlanKey holds the Plan.
	PlanKey = Prefix + "plan"
	// ReportPrefix is followed by a compactor's name, and holds its Report.
	ReportPrefix = Prefix + "report/"

	// maxBands bounds what a stored plan can unfold to. It is 335 million partitions.
	maxBands = 1 << 20
)

var (
	planFormat   = envelope.Format{Tag: "WP", Version: 1}
	reportFormat = envelope.Format{Tag: "WR", Version: 1}
)

// A Plan says who has each band. It does not change once it is shared.
type Plan map[index.Band]Post

// A Post is one band's line in a Plan.
type Post struct {
	Owner string `json:"owner"`
	// TakenFrom is the last owner, if it lost the band for being overdue.
	TakenFrom string `json:"taken_from,omitempty"`
}

// with returns the plan that has these owners.
func (p Plan) with(owners map[index.Band]string) Plan {
	next := make(Plan, len(owners))
	for band, owner := range owners {
		next[band] = Post{Owner: owner}
		if p[band].Owner == owner {
			next[band] = p[band]
		}
	}
	return next
}

func (p Plan) gives(owners map[index.Band]string) bool {
	for band, owner := range owners {
		if p[band].Owner != owner {
			return false
		}
	}
	return true
}

// A run is adjacent bands with the same Post, as they are stored.
type run struct {
	First index.Band `json:"first"`
	Count uint32     `json:"count"`
	Post
}

// Encode returns the Plan's stored form.
func (p Plan) Encode() []byte {
	runs := []run{}
	for _, band := range slices.Sorted(maps.Keys(p)) {
		last := len(runs) - 1
		if last >= 0 && runs[last].Post == p[band] && runs[last].First+index.Band(runs[last].Count) == band {
			runs[last].Count++
		} else {
			runs = append(runs, run{First: band, Count: 1, Post: p[band]})
		}
	}
	return planFormat.Marshal(runs)
}

// DecodePlan gives an empty Plan for one that is unreadable. The next replaces it.
func DecodePlan(value []byte) Plan {
	var runs []run
	if planFormat.Unmarshal(value, &runs) != nil {
		return nil
	}
	p := Plan{}
	var bands int64
	for _, r := range runs {
		bands += int64(r.Count)
		if bands > maxBands {
			return nil
		}
		for i := range index.Band(r.Count) {
			p[r.First+i] = r.Post
		}
	}
	return p
}

// A Report is what a compactor says of itself. It writes one only when that changes.
type Report struct {
	// Share is how much of a healthy compactor's work it asks for, in percent.
	Share int `json:"share"`
	// Bands are those in which it may be folding, in order. Their next owner waits for that to end.
	Bands []index.Band `json:"bands,omitempty"`
	// Overdue are those of its own that another had better take.
	Overdue []index.Band `json:"overdue,omitempty"`
	// Urgent says that one of those is making its tables late already. It is only said once View.IsRationSpent.
	Urgent bool `json:"urgent,omitempty"`
	// Crowded says that those still advance, on a machine with no processors to spare. It is only said once View.IsOverloaded.
	Crowded bool `json:"crowded,omitempty"`
}

// Encode returns the Report's stored form.
func (r Report) Encode() []byte { return reportFormat.Marshal(r) }

// DecodeReport reports whether the value was readable.
func DecodeReport(value []byte) (r Report, ok bool) {
	if reportFormat.Unmarshal(value, &r) != nil {
		return Report{}, false
	}
	r.Share = min(max(r.Share, 0), health.FullShare)
	return r, true
}

// ReadSlow returns the share of each compactor that has less than a full one. Some may have stopped since.
func ReadSlow(ctx context.Context, from catalog.Reader) (map[string]int, error) {
	view, err := from.Read(ctx, catalog.Latest, catalog.Prefix(ReportPrefix))
	if err != nil {
		return nil, fmt.Errorf("reading which compactors are slow: %w", err)
	}
	shares := map[string]int{}
	for _, item := range view.Ranges[0] {
		if r, ok := DecodeReport(item.Value); ok && r.Share < health.FullShare {
			shares[strings.TrimPrefix(item.Key, ReportPrefix)] = r.Share
		}
	}
	return shares, nil
}

// Describe says why a compactor has a share from ReadSlow.
func Describe(share int) string {
	if share == 0 {
		return "avoided for being slow (its folds were overdue)"
	}
	return fmt.Sprintf("slow, with %d%% of its share (its folds were overdue)", share)
}
