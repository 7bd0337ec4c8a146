package txn

// How pages reach the bucket, and come back from it.
//
// A log object of the catalog log lists the whole catalog, so no transaction waits for one. The node that has written a
// page stores a LedgerRecord instead, of all pages that are not confirmed. So the records and the catalog log together have
// every confirmed page without a gap, and a restore or a roll-forward appends those that its catalog lacks.
// Only the first page that a cluster ever has waits for a log object too.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxRecordBytes is where a LedgerRecord leaves further pages to the next. Only an outage of the store leaves so many.
const maxRecordBytes = 1 << 20

// ErrLacksPages is Extend's finding that some LedgerRecords follow pages which neither they nor the catalog have.
var ErrLacksPages = errors.New("the ledger of transactions lacks pages that were confirmed")

// A LedgerRecord has consecutive pages.
type LedgerRecord struct {
	// Era tells which history they are of. Revision is one at which the catalog had them all, and is not stored.
	Era      cluster.Era
	Revision catalog.Revision

	pages []*page
}

// A RecordWriter stores them. *groupstore.RecordWriter does.
type RecordWriter interface {
	// AddPages never blocks. Its result is closed once any restore or roll-forward will find the pages, which may be never.
	// A LedgerRecord takes the place of any that still waits.
	AddPages(LedgerRecord) (stored <-chan struct{})
}

// record returns one of the oldest pages that are not confirmed.
func (s *State) record(era cluster.Era) LedgerRecord {
	count := 0
	for bytes := 0; count < len(s.unconfirmed) && bytes < maxRecordBytes; count++ {
		bytes += len(s.unconfirmed[count].sealed)
	}
	return LedgerRecord{Era: era, Revision: s.revision, pages: s.unconfirmed[:count:count]}
}

func (n LedgerRecord) last() Position { return n.pages[len(n.pages)-1].Mark.Position }

// Encode returns nothing for a LedgerRecord without pages.
func (n LedgerRecord) Encode() []byte {
	if len(n.pages) == 0 {
		return nil
	}
	b := binary.AppendUvarint(nil, uint64(n.Era))
	for _, pg := range n.pages {
		b = envelope.AppendBytes(b, pg.sealed)
	}
	return b
}

// Recorded gathers the pages of LedgerRecords. They overlap, so each is kept once. The zero Recorded is empty.
type Recorded struct {
	eras map[string]cluster.Era // the newest that has each page, by its stored form
}

// Add takes what LedgerRecord.Encode has returned, unless that is of an era before the catalog's.
func (n *Recorded) Add(encoded []byte, since cluster.Era) error {
	if len(encoded) == 0 {
		return nil
	}
	if n.eras == nil {
		n.eras = map[string]cluster.Era{}
	}
	r := envelope.NewReader(encoded)
	era := cluster.Era(r.Uvarint())
	for r.Len() > 0 {
		if sealed := r.Bytes(); era >= since && era >= n.eras[string(sealed)] {
			n.eras[string(sealed)] = era
		}
	}
	return r.Close()
}

// byPosition returns the pages at each position, those of later eras first. A catalog that
// was rolled back may have lost a page whose LedgerRecord landed too late, and given its position to another.
func (n Recorded) byPosition() (map[Position][]*page, error) {
	pages := map[Position][]*page{}
	for sealed := range n.eras {
		pg, err := openPage([]byte(sealed))
		if err != nil {
			return nil, fmt.Errorf("a ledger record: %w", err)
		}
		pages[pg.Mark.Position] = append(pages[pg.Mark.Position], pg)
	}
	for _, rivals := range pages {
		slices.SortFunc(rivals, func(a, b *page) int { return cmp.Compare(n.eras[string(b.sealed)], n.eras[string(a.sealed)]) })
	}
	return pages, nil
}

// Extend gives a catalog the recorded pages that follow its newest. It then confirms all that is recorded, since
// a client may have been told so by a page that is lost. It reports whether it has written anything.
func (n Recorded) Extend(ctx context.Context, cat catalog.Reader, commit func(catalog.Txn) error) (wrote bool, _ error) {
	if len(n.eras) == 0 {
		return false, nil
	}
	recorded, err := n.byPosition()
	if err != nil {
		return false, err
	}
	s, err := Read(ctx, cat)
	if err != nil {
		return false, err
	}

	var lacking []*page
	after := s.head
	for {
		rivals := recorded[s.head.Position+1]
		next := slices.IndexFunc(rivals, s.isFollowedBy)
		if next < 0 {
			break
		}
		if err := s.apply(rivals[next], 0); err != nil {
			return false, err
		}
		lacking = append(lacking, rivals[next])
	}
	// A page at the next position that does not follow is of a history that was given up.
	hasGap := len(recorded[s.head.Position+1]) == 0 && slices.Max(slices.Collect(maps.Keys(recorded))) > s.head.Position
	if closing := s.confirming(recorded); closing != nil {
		lacking = append(lacking, closing)
	}

	for len(lacking) > 0 {
		step := catalog.Txn{If: after.isNewest()}
		for bytes := 0; len(lacking) > 0 && len(step.Then) < catalog.MaxOps/2 && bytes < maxPageBytes; lacking = lacking[1:] {
			step.Then = append(step.Then, lacking[0].put())
			bytes += len(lacking[0].sealed)
			after = lacking[0].Mark
		}
		if err := commit(step); err != nil {
			return wrote, err
		}
		wrote = true
	}
	if hasGap {
		return wrote, fmt.Errorf("%w: it ends at %d", ErrLacksPages, s.head.Position)
	}
	return wrote, nil
}

// confirming returns a page that confirms the recorded changes, or nil if all are confirmed.
func (s *State) confirming(recorded map[Position][]*page) *page {
	for _, own := range slices.Backward(s.unconfirmed) {
		isOwn := func(pg *page) bool { return pg.Mark == own.Mark }
		if len(own.Changes) > 0 && slices.ContainsFunc(recorded[own.Mark.Position], isOwn) {
			closing := newDraft(s, nil, 0).page
			closing.Confirmed = own.Mark.Position
			return &closing
		}
	}
	return nil
}
