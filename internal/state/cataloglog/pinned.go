package cataloglog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// pinnedEntries reads pages of entries as of a revision, even once the catalog has dropped that.
//
// Entries never change, and are trimmed only from the oldest on. So a later revision has the
// same page, if it still has the entry that the page begins with, or follows.
type pinnedEntries struct {
	catalog.Reader
	ranges  []catalog.Range // each from its first entry to its last
	dropped atomic.Bool
}

// pinEntries notes where each range's entries begin and end at a revision.
func pinEntries(ctx context.Context, cat catalog.Reader, at catalog.Revision, ranges []catalog.Range) (*pinnedEntries, error) {
	var ends []catalog.Range
	for _, first := range keysOnly(ranges) {
		first.Limit = 1
		last := first
		last.Reverse = true
		ends = append(ends, first, last)
	}
	view, err := cat.Read(ctx, at, ends...)
	if err != nil {
		return nil, err
	}
	p := &pinnedEntries{Reader: cat}
	for i := range ranges {
		if first, last := view.First(2*i), view.First(2*i+1); first.Revision != 0 {
			p.ranges = append(p.ranges, catalog.Range{Start: first.Key, End: last.Key + afterKey})
		}
	}
	return p, nil
}

// Read implements catalog.Reader, for the pages that readPages makes of p.ranges.
func (p *pinnedEntries) Read(ctx context.Context, at catalog.Revision, pages ...catalog.Range) (catalog.View, error) {
	if !p.dropped.Load() {
		view, err := p.Reader.Read(ctx, at, pages...)
		if !errors.Is(err, catalog.ErrCompacted) {
			return view, err
		}
		p.dropped.Store(true)
	}

	var footholds []catalog.Range
	for _, page := range pages {
		footholds = append(footholds, catalog.Key(strings.TrimSuffix(page.Start, afterKey)))
	}
	view, err := p.Reader.Read(ctx, catalog.Latest, slices.Concat(pages, keysOnly(footholds))...)
	if err != nil {
		return view, err
	}
	isLater := func(item catalog.Item) bool { return item.Revision > at }
	for i, foothold := range footholds {
		if view.First(len(pages)+i).Revision == 0 || slices.ContainsFunc(view.Ranges[i], isLater) {
			return catalog.View{}, fmt.Errorf("the entries from %s on were trimmed or repaired before they could be read: %w", foothold.Start, catalog.ErrCompacted)
		}
	}
	return catalog.View{Revision: at, Ranges: view.Ranges[:len(pages)]}, nil
}
