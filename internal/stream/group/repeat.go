package group

// Many applications keep a map of all that they have read, and commit the whole of it each time. So a member
// goes on naming its last offset in a partition that it has lost, or in a topic that has been deleted.
//
// To store that again would undo the new owner's commits, and to refuse it would fail each of the application's from then on.
// But it was stored once, so like a producer's retry it is confirmed and has no second effect.
// In a transaction nothing is confirmed without being staged, so there a repeat that would undo something is refused.
// See journal/repeated-commits.md.

import (
	"context"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	// maxAuthors is for how many members a partition's last commit is remembered.
	maxAuthors = 4
	// spareAuthored is how many partitions of deleted topics are surely remembered.
	spareAuthored = 64
	// endsTimeout is short, since the whole group waits.
	endsTimeout = time.Second
)

// An author is a member, with what it last committed for a partition.
type author struct {
	member string
	// stored is its last offset that has counted. sent is its last of all, which may be only staged, or aborted.
	stored, sent membership.Committed
	ticket       lane.Ticket // under which sent was staged, if it was
	consumed     bool        // the group was reading the topic when the member first committed that
}

// authors holds who committed for each partition, the latest first. It goes by names, and so outlasts a topic.
// It is not stored, or each rebalance would write every member again. Only what a member does repeat goes into the roster.
type authors struct {
	of      map[Partition][]author
	pruneAt int
}

func committed(p groupstore.Partition, o groupstore.Offset) membership.Committed {
	return membership.Committed{Topic: p.Topic, Index: p.Index, At: o.At, Metadata: crc32.ChecksumIEEE([]byte(o.Metadata))}
}

func (a *authors) last(p Partition, member string) (_ author, known bool) {
	for _, by := range a.of[p] {
		if by.member == member {
			return by, true
		}
	}
	return author{}, false
}

func (a *authors) note(p Partition, latest author, topics *topic.Set) {
	if a.of == nil {
		a.of = map[Partition][]author{}
	}
	if len(a.of) >= a.pruneAt {
		maps.DeleteFunc(a.of, func(p Partition, _ []author) bool { return topics.ByName(p.Topic) == nil })
		a.pruneAt = 2*len(a.of) + spareAuthored
	}
	others := slices.DeleteFunc(a.of[p], func(by author) bool { return by.member == latest.member })
	a.of[p] = slices.Insert(others[:min(len(others), maxAuthors-1)], 0, latest)
}

// noteAuthor records a member's commit for a name. The topic of p is zero if it was a deleted one.
func (g *group) noteAuthor(member string, p groupstore.Partition, o Offset, consumed bool) {
	named := committed(p, o.Offset)
	g.authors.note(o.Partition, author{member: member, stored: named, sent: named, consumed: consumed}, g.topics)
	g.Roster.OutdateRepeat(member, named)
}

// noteStager is noteAuthor for a staged offset, which is not its member's last commit until noteSettled.
func (g *group) noteStager(commit *Commit, p groupstore.Partition, o Offset, consumed bool) {
	last, _ := g.authors.last(o.Partition, commit.MemberID)
	latest := author{member: commit.MemberID, stored: last.stored, sent: committed(p, o.Offset), ticket: commit.In.Ticket(), consumed: consumed}
	g.authors.note(o.Partition, latest, g.topics)
}

// noteSettled is for an offset that a transaction has committed.
func (g *group) noteSettled(p groupstore.Partition, o Offset) {
	named := committed(p, o.Offset)
	for i, by := range g.authors.of[o.Partition] {
		if by.sent == named && g.fates[by.ticket] == lane.Committed {
			g.authors.of[o.Partition][i].stored = named
			g.Roster.OutdateRepeat(by.member, named)
		}
	}
}

// wasConsumed reports whether a member repeats its last commit, and the group was reading the topic at that or a later one.
func (g *group) wasConsumed(member string, p groupstore.Partition, o Offset) bool {
	named := committed(p, o.Offset)
	noted := g.Roster.Repeats(member, named)
	consumed := noted
	for _, by := range g.authors.of[o.Partition] {
		consumed = consumed || by.consumed
		if by.member == member {
			return consumed && by.stored == named
		}
	}
	return noted
}

// noteRepeat reports whether a member's commit for a partition that it has lost was stored before.
func (g *group) noteRepeat(member string, p groupstore.Partition, o Offset) bool {
	stored, has := g.Offsets.Get(p)
	if !has {
		return false
	}
	named := committed(p, o.Offset)
	last, _ := g.authors.last(o.Partition, member)
	if named != last.stored && named != committed(p, stored) {
		return g.Roster.Repeats(member, named)
	}
	g.Roster.NoteRepeat(member, named, g.topics)
	return true
}

// leftOver returns the partitions in which a member repeats what it committed for a deleted topic of the same name.
// It may also have read the new one exactly as far, so only an offset beyond the partition's end counts.
func (g *group) leftOver(ctx context.Context, commit *Commit) (map[Partition]bool, error) {
	var suspects []Offset
	var ends []read.Seek
	for _, o := range commit.Offsets {
		p, exists := o.resolve(g.topics)
		last, known := g.authors.last(o.Partition, commit.MemberID)
		if exists && known && last.sent.Topic != p.Topic && last.sent.At == o.At {
			suspects = append(suspects, o)
			ends = append(ends, read.Seek{Topic: g.topics.ByID(p.Topic), Partition: p.Index, Timestamp: read.Latest})
		}
	}
	if len(suspects) == 0 {
		return nil, nil
	}

	ctx, cancel := context.WithTimeout(ctx, endsTimeout)
	defer cancel()
	g.c.cfg.Reader.ListOffsets(ctx, ends)
	left := map[Partition]bool{}
	for i, o := range suspects {
		if ends[i].Err != nil {
			return nil, kerr.CoordinatorLoadInProgress
		}
		left[o.Partition] = o.At > int64(ends[i].Offset)
	}
	return left, nil
}
