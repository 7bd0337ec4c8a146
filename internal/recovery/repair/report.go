package repair

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/record"
)

// maxShown bounds each of the Summary's lists. The Report itself has everything.
const maxShown = 100

// A Report is what a repair did, and what it left.
type Report struct {
	// Violations counts what is still wrong. In a dry run that is all that was found.
	Violations int  `json:"violations"`
	DryRun     bool `json:"dry_run"`

	Repaired   []Fix     `json:"mended"`
	Unrepaired []Problem `json:"unmended"`

	Lost          []Loss         `json:"lost"`
	LostEvents    int64          `json:"lost_events"`   // the offsets of Lost, less EarlierHoles
	EarlierHoles  int64          `json:"earlier_holes"` // those that had no event before, at places that only the damage knew
	LostProducers []ProducerLoss `json:"lost_producers"`
	Aborts        []Abort        `json:"aborts"`

	// Accounts are the objects that tell of the losses that this repair accepted.
	Accounts []string `json:"accounts"`
}

// A Fix is damage that was undone, with no event lost.
type Fix struct {
	In     string `json:"in"`
	Object string `json:"object"` // or catalog key
	How    string `json:"how"`
}

// A Problem is damage that stays, and is not a loss to be accepted.
type Problem struct {
	In   string `json:"in"`
	What string `json:"what"`
}

// A Loss is a partition's offsets from First up to, but without, End, whose events
// are in no object that can be read.
type Loss struct {
	Topic     string        `json:"topic"`
	Partition int32         `json:"partition"`
	First     record.Offset `json:"first"`
	End       record.Offset `json:"end"`
	Object    string        `json:"object"`
	Accepted  bool          `json:"accepted"` // they are a hole now
	// Withheld says that other objects have rows here, and that some of those may be of deleted keys.
	Withheld bool `json:"withheld,omitempty"`
	// InDoubt says that segments may have rows here, but that nothing tells whether their transactions committed.
	InDoubt bool `json:"in_doubt,omitempty"`

	// earlierHoles counts the offsets that were holes already, here or in the
	// object's later losses in this partition.
	earlierHoles int64
}

// A ProducerLoss is a lane that has lost some of its producers' sequence numbers.
// Until that is accepted, those producers are refused.
type ProducerLoss struct {
	Lane   uint32   `json:"lane"`
	Topics []string `json:"topics"`
	Object string   `json:"object"`
	// SavedTrailer is set if Object is a segment. The sweep may have deleted that, after saving its claims here.
	SavedTrailer string `json:"saved_trailer,omitempty"`
	Accepted     bool   `json:"accepted"`
}

// An Abort is an open transaction that has lost events. Accepting the loss aborts it.
type Abort struct {
	TransactionalID string `json:"transactional_id"`
	Topic           string `json:"topic"`
	Object          string `json:"object"`
	Accepted        bool   `json:"accepted"`
}

func (r *Report) add(more *Report) {
	r.Repaired = append(r.Repaired, more.Repaired...)
	r.Unrepaired = append(r.Unrepaired, more.Unrepaired...)
	r.Lost = append(r.Lost, more.Lost...)
	r.LostProducers = append(r.LostProducers, more.LostProducers...)
	r.Aborts = append(r.Aborts, more.Aborts...)
	r.Accounts = append(r.Accounts, more.Accounts...)
}

// mentions reports whether an object was repaired, or has lost events.
func (r *Report) mentions(object string) bool {
	return slices.ContainsFunc(r.Repaired, func(m Fix) bool { return m.Object == object }) ||
		slices.ContainsFunc(r.Lost, func(l Loss) bool { return l.Object == object })
}

// finish sorts the lists, drops what was reported twice, and works out the totals.
func (r *Report) finish(dryRun bool) {
	r.DryRun = dryRun
	r.Repaired = tidy(r.Repaired, func(a, b Fix) int { return cmp.Or(cmp.Compare(a.In, b.In), cmp.Compare(a.Object, b.Object)) })
	r.Unrepaired = tidy(r.Unrepaired, func(a, b Problem) int { return cmp.Or(cmp.Compare(a.In, b.In), cmp.Compare(a.What, b.What)) })
	r.Lost = tidy(r.Lost, func(a, b Loss) int {
		return cmp.Or(cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.First, b.First))
	})
	r.LostProducers = tidy(r.LostProducers, func(a, b ProducerLoss) int { return cmp.Compare(a.Lane, b.Lane) })
	r.Aborts = tidy(r.Aborts, func(a, b Abort) int { return cmp.Compare(a.TransactionalID, b.TransactionalID) })
	r.Accounts = tidy(r.Accounts, strings.Compare)

	r.Violations, r.LostEvents, r.EarlierHoles = len(r.Unrepaired), 0, 0
	if dryRun {
		r.Violations += len(r.Repaired)
	}
	for _, l := range r.Lost {
		r.LostEvents += int64(l.End-l.First) - l.earlierHoles
		r.EarlierHoles += l.earlierHoles
		if !l.Accepted {
			r.Violations++
		}
	}
	for _, l := range r.LostProducers {
		if !l.Accepted {
			r.Violations++
		}
	}
}

// tidy returns items in order, with the last of any that compare equal. The result
// is never nil, so that its JSON is a list.
func tidy[T any](items []T, compare func(a, b T) int) []T {
	items = append([]T{}, items...)
	slices.Reverse(items)
	slices.SortStableFunc(items, compare)
	return slices.CompactFunc(items, func(a, b T) bool { return compare(a, b) == 0 })
}

func (m Fix) String() string     { return fmt.Sprintf("%s: %s: %s", m.In, m.Object, m.How) }
func (p Problem) String() string { return fmt.Sprintf("%s: %s", p.In, p.What) }

func (l Loss) String() string {
	fate := "are gone"
	if l.Accepted {
		fate = "are now a hole"
	} else if l.InDoubt {
		fate = "are of transactions whose outcome is no longer known"
	}
	return fmt.Sprintf("topic %s, partition %d: offsets %d to %d %s (%s)", l.Topic, l.Partition, l.First, l.End-1, fate, l.Object)
}

func (l ProducerLoss) String() string {
	fate := "its earlier producers are refused"
	if l.Accepted {
		fate = "a batch that an earlier producer sends again may be stored twice"
	}
	object := l.Object
	if l.SavedTrailer != "" {
		object += ", or " + l.SavedTrailer
	}
	return fmt.Sprintf("lane %d (%s): sequence numbers are gone, so %s (%s)", l.Lane, strings.Join(l.Topics, ", "), fate, object)
}

func (a Abort) String() string {
	fate := "--accept-loss aborts it"
	if a.Accepted {
		fate = "it is aborted"
	}
	return fmt.Sprintf("topic %s: the open transaction of %q has lost events, so %s (%s)", a.Topic, a.TransactionalID, fate, a.Object)
}

// Summary returns the Report for people.
func (r *Report) Summary() string {
	var b strings.Builder
	if r.DryRun {
		b.WriteString("This is a dry run. Nothing has been changed.\n")
		fmt.Fprintf(&b, "can repair  %d\n", len(r.Repaired))
	} else {
		fmt.Fprintf(&b, "repaired    %d\n", len(r.Repaired))
	}
	list(&b, r.Repaired)
	fmt.Fprintf(&b, "lost        %d events in %d ranges, and producer state in %d lanes\n", r.LostEvents, len(r.Lost), len(r.LostProducers))
	list(&b, r.Lost)
	if r.EarlierHoles > 0 {
		fmt.Fprintf(&b, "  %d of those offsets were holes already, and are not counted\n", r.EarlierHoles)
	}
	list(&b, r.LostProducers)
	list(&b, r.Aborts)
	if len(r.Unrepaired) > 0 {
		fmt.Fprintf(&b, "unrepaired  %d\n", len(r.Unrepaired))
		list(&b, r.Unrepaired)
	}
	for _, account := range r.Accounts {
		fmt.Fprintf(&b, "account     %s\n", account)
	}
	fmt.Fprintf(&b, "violations  %d\n", r.Violations)
	if slices.ContainsFunc(r.Lost, func(l Loss) bool { return !l.Accepted }) {
		b.WriteString("Put the objects back if the bucket has versions or a replica. Otherwise --accept-loss makes their offsets a hole.\n")
	}
	if slices.ContainsFunc(r.Lost, func(l Loss) bool { return l.Withheld && !l.Accepted }) {
		b.WriteString("Older objects have rows of a compacted file whose hole map is lost too. --accept-revived-keys takes them, though deleted keys may then come back.\n")
	}
	if slices.ContainsFunc(r.LostProducers, func(l ProducerLoss) bool { return !l.Accepted }) {
		b.WriteString("--accept-loss lets those producers go on. A batch that was stored but not acknowledged may then be stored twice.\n")
	}
	return b.String()
}

func list[T fmt.Stringer](b *strings.Builder, items []T) {
	for _, item := range items[:min(len(items), maxShown)] {
		fmt.Fprintf(b, "  %v\n", item)
	}
	if more := len(items) - maxShown; more > 0 {
		fmt.Fprintf(b, "  and %d more\n", more)
	}
}
