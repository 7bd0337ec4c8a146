// Package claims finds, in the trailers of segments, the entries that follow what a catalog or a log object has.
//
// An entry with events is committed only after it is in the bucket, as a claim. But not every claim there
// was committed: its term may have been cut short. Three things tell those apart:
//
//   - A claim proves that its term was opened, and that only openers lie between its base and its term.
//   - A term has one claim for a position.
//   - Claims are committed in order.
//
// A claim also says how far its band was committed when it was made, which proves the loss of an earlier one.
//
// So the result has every entry that was committed, and after those only some that could have been.
// A restore calls this, and so does a node that rolls forward. See journal/restore-from-claims.md.
package claims

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// An Anchor is where the claims take over. Every entry of Era that was committed
// after Heads is an opener, or has its claim and its blocks in segments from Horizon on.
type Anchor struct {
	Era     cluster.Era
	Horizon cluster.Generation
	Heads   map[lane.Band]Head // a band that has no entry may be absent
}

// A Head is the newest of a band's entries that are known to be committed.
type Head struct{ Position, Term lane.Position }

// HeadOf returns the Head of a band whose newest entry is e.
func HeadOf(e *lane.BandEntry) Head { return Head{Position: e.Position, Term: e.Term} }

// A Sequel is what follows a band's Head.
type Sequel struct {
	// Entries are in order, and each names a copy of its segment that is in the bucket.
	// Every other position up to End was an opener, which the bucket proves to have been committed.
	Entries []*lane.BandEntry
	End     lane.Position
	// Stranded are claims beyond End, in order. They were never committed, unless
	// the bucket has lost a segment, or the Anchor is older than the last sweep.
	Stranded []*lane.BandEntry
	// Lost says that the bucket proves commits beyond End, or has claims of a later era.
	Lost bool
}

// IsProvenBeyond reports whether something is known to have been committed after the Head that s follows.
func (s *Sequel) IsProvenBeyond(head Head) bool {
	hasOpeners := s.End > head.Position+lane.Position(len(s.Entries))
	return hasOpeners || s.Lost
}

// follow is the rule, for one band. usable returns a claim as it may be committed, or nil if its blocks cannot be had.
func follow(era uint64, head Head, all []*lane.BandEntry, usable func(*lane.BandEntry) *lane.BandEntry) *Sequel {
	slices.SortFunc(all, func(a, b *lane.BandEntry) int {
		return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Position, b.Position))
	})
	claimFor := map[Head]*lane.BandEntry{}
	baseOf := map[lane.Position]lane.Position{} // by term
	for _, c := range all {
		if c.Era == era {
			claimFor[HeadOf(c)] = c
			baseOf[c.Term] = c.Base
		}
	}
	terms := slices.Sorted(maps.Keys(baseOf))

	s := new(Sequel)
	for {
		// An opener beats any claim for its position, since it was written to cut that claim.
		next := head.Position + 1
		opened := slices.IndexFunc(terms, func(term lane.Position) bool { return baseOf[term] < next && next <= term })
		if opened >= 0 {
			head = Head{Position: terms[opened], Term: terms[opened]}
			continue
		}
		claim := claimFor[Head{Position: next, Term: head.Term}]
		if claim == nil {
			break
		}
		entry := usable(claim)
		if entry == nil {
			break
		}
		s.Entries = append(s.Entries, entry)
		head.Position = next
	}
	s.End = head.Position

	for _, c := range all {
		isLater := c.Era > era || c.Era == era && c.Term > head.Position
		isBeyond := c.Era == era && c.Term == head.Term && c.Position > head.Position
		if isLater || isBeyond {
			s.Stranded = append(s.Stranded, c)
		}
		s.Lost = s.Lost || isLater || isBeyond && c.Committed > head.Position
	}
	return s
}
