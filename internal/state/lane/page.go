package lane

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A Page is some of a band's entries, with its lanes' checkpoints, at one revision.
// It never changes, so the readers of all its lanes may share it.
type Page struct {
	read  *bandRead
	after Position
}

func allSlotsAfter(id ID, after Position, limit int) Query {
	return Query{Lane: id, Folded: FoldedTo(1<<Slots-1, after), Limit: limit}
}

// ReadPage reads up to limit entries after a position.
func (l Log) ReadPage(ctx context.Context, band Band, after Position, limit int) (*Page, error) {
	q := allSlotsAfter(band.FirstLane(), after, limit)
	p := &Page{read: &bandRead{band: band, queries: []*Query{&q}}, after: after}
	view, err := l.Catalog.Read(ctx, catalog.Latest, band.Checkpoints(), p.read.entryKeys())
	if err != nil {
		return nil, err
	}
	p.read.take(view.Ranges[0], view.Ranges[1])
	return p, nil
}

// EntriesAfter returns how many the Page has that follow a position, or zero if it begins later.
func (p *Page) EntriesAfter(after Position) int {
	if after < p.after {
		return 0
	}
	return len(p.read.after(after))
}

// Size returns about how much memory the Page takes.
func (p *Page) Size() (bytes int) {
	const decodedBytes = 700
	for _, item := range slices.Concat(p.read.checkpoints, p.read.items) {
		bytes += len(item.Value) + decodedBytes
	}
	return bytes
}

// TailIn is Tails for all slots of one of a Page's lanes. Where the Page ends it sets More only if the limit is reached.
func (l Log) TailIn(ctx context.Context, p *Page, id ID, after Position, limit int) (Tail, error) {
	checkpoint, err := decodeCheckpoint(id.checkpointIn(p.read.checkpoints))
	if err != nil {
		return Tail{}, err
	}
	q := allSlotsAfter(id, after, limit)
	return l.tail(ctx, q, p.read, checkpoint, q.spillsOf(checkpoint))
}
