package index

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

var layoutFormat = envelope.Format{Tag: "LA", Version: 6, Oldest: 1}

// A Table is what the catalog holds about one topic's table at one revision.
type Table struct {
	ID   topic.ID
	Root *Root

	// Layout is the newest. Those of all files and proposals have grown into it.
	Layout         tablefile.Layout
	LayoutRevision catalog.Revision

	Proposals []*Proposal // oldest first
}

// Ranges returns the keys of one table.
func Ranges(id topic.ID) []catalog.Range {
	return []catalog.Range{catalog.Key(RootKey(id)), catalog.Key(LayoutKey(id)), catalog.Prefix(proposalPrefix(id))}
}

// BandRanges is Ranges without the proposals of other bands.
func BandRanges(id topic.ID, band Band) []catalog.Range {
	return []catalog.Range{catalog.Key(RootKey(id)), catalog.Key(LayoutKey(id)), catalog.Prefix(bandPrefix(id, band))}
}

// AllRanges returns the keys of all tables, also those of deleted topics.
func AllRanges() []catalog.Range {
	return []catalog.Range{catalog.Prefix(RootPrefix), catalog.Prefix(LayoutPrefix), catalog.Prefix(ProposalPrefix)}
}

// ReadTable reads one table as it is now.
func ReadTable(ctx context.Context, cat catalog.Reader, id topic.ID) (*Table, error) {
	view, err := cat.Read(ctx, catalog.Latest, Ranges(id)...)
	if err != nil {
		return nil, err
	}
	return DecodeTable(id, view.Ranges)
}

// Reread is ReadTable for one who has read the table before, and also returns its Rest. It neither fetches
// nor decodes a layout that is the same, which is most of a small table's bytes.
func (t *Table) Reread(ctx context.Context, cat catalog.Reader) (*Table, Rest, error) {
	rest := RestRanges(t.ID)
	view, err := cat.Read(ctx, catalog.Latest, slices.Concat(rest, t.sparingLayout(Ranges(t.ID)))...)
	if err != nil {
		return nil, Rest{}, err
	}
	next, err := t.Redecode(ctx, cat, view.Revision, view.Ranges[len(rest):])
	return next, DecodeRest(view), err
}

// BandRanges returns the keys with which Redecode reads t again, for one band.
func (t *Table) BandRanges(band Band) []catalog.Range { return t.sparingLayout(BandRanges(t.ID, band)) }

const layoutRange = 1

func (t *Table) sparingLayout(ranges []catalog.Range) []catalog.Range {
	ranges[layoutRange].KeysOnly = t.LayoutRevision != 0
	return ranges
}

// Redecode is the second half of Reread. It fetches the layout, as of the same
// revision, if that is no longer t's.
func (t *Table) Redecode(ctx context.Context, cat catalog.Reader, at catalog.Revision, ranges [][]catalog.Item) (*Table, error) {
	if t.LayoutRevision == 0 {
		return DecodeTable(t.ID, ranges)
	}
	ranges = slices.Clone(ranges)
	if layout := ranges[layoutRange]; len(layout) == 0 || layout[0].Revision != t.LayoutRevision {
		view, err := cat.Read(ctx, at, catalog.Key(LayoutKey(t.ID)))
		if err != nil {
			return nil, err
		}
		ranges[layoutRange] = view.Ranges[0]
		return DecodeTable(t.ID, ranges)
	}
	ranges[layoutRange] = nil
	next, err := DecodeTable(t.ID, ranges)
	if err == nil {
		next.Layout, next.LayoutRevision = t.Layout, t.LayoutRevision
	}
	return next, err
}

// DecodeTable decodes what was read of Ranges or BandRanges.
func DecodeTable(id topic.ID, ranges [][]catalog.Item) (*Table, error) {
	t := &Table{ID: id, Root: new(Root)}
	for _, items := range ranges {
		for _, item := range items {
			if err := t.add(item); err != nil {
				return nil, err
			}
		}
	}
	slices.SortStableFunc(t.Proposals, func(a, b *Proposal) int { return cmp.Compare(a.Revision, b.Revision) })
	return t, nil
}

// DecodeTables decodes what was read of AllRanges.
func DecodeTables(ranges [][]catalog.Item) (map[topic.ID]*Table, error) {
	grouped := map[topic.ID][]catalog.Item{}
	for _, item := range slices.Concat(ranges...) {
		id, err := TopicOf(item.Key)
		if err != nil {
			return nil, err
		}
		grouped[id] = append(grouped[id], item)
	}
	tables := make(map[topic.ID]*Table, len(grouped))
	for id, items := range grouped {
		t, err := DecodeTable(id, [][]catalog.Item{items})
		if err != nil {
			return nil, err
		}
		tables[id] = t
	}
	return tables, nil
}

func (t *Table) add(item catalog.Item) (err error) {
	switch {
	case strings.HasPrefix(item.Key, RootPrefix):
		t.Root, err = DecodeRoot(item)
		return err
	case strings.HasPrefix(item.Key, LayoutPrefix):
		t.LayoutRevision, err = item.Revision, layoutFormat.Unmarshal(item.Value, &t.Layout)
	default:
		var p *Proposal
		if p, err = decodeProposal(item.Value); err == nil {
			p.Key, p.Revision = item.Key, item.Revision
			t.Proposals = append(t.Proposals, p)
		}
	}
	if err != nil {
		return fmt.Errorf("catalog key %s: %w", item.Key, err)
	}
	return nil
}

// SetLayout returns the transaction that makes next, which has grown from
// t.Layout, the table's layout. Layouts thus form one line, and a field id can
// never get two meanings. The caller adds its guards.
func (t *Table) SetLayout(next tablefile.Layout) catalog.Txn {
	key := LayoutKey(t.ID)
	return catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(key, t.LayoutRevision)},
		Then: []catalog.Op{catalog.Put(key, layoutFormat.Marshal(next))},
	}
}

// A Frontier is a table as it will be once its proposed files are committed.
type Frontier struct {
	// Pending holds the folded files that continue the table, in order. With
	// the table's own files they hold a prefix of every partition.
	Pending []*Proposal

	root   *Root
	folded map[lane.ID]lane.Position
}

// Frontier picks the proposals that start exactly where the table ends, or
// where one that was picked before ends.
func (t *Table) Frontier() *Frontier {
	f := &Frontier{root: t.Root, folded: map[lane.ID]lane.Position{}}
	for _, p := range t.Proposals {
		if !p.IsMerge() && p.continues(f.Folded) {
			f.Pending = append(f.Pending, p)
			for _, m := range p.Moves {
				f.folded[m.Lane] = m.To
			}
		}
	}
	return f
}

// Folded returns the position up to which a lane's records are in the table or
// in Pending.
func (f *Frontier) Folded(id lane.ID) lane.Position { return max(f.folded[id], f.root.Folded(id)) }
