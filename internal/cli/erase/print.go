package erase

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/state/erasure"
)

// maxShown bounds the partitions and the offsets that a preview lists for people.
const maxShown = 20

func events(n int64) string { return humanize.Comma(n) + " " + english.PluralWord(int(n), "event", "") }

func date(ms int64) string {
	if ms <= 0 {
		return "an unknown time"
	}
	return time.UnixMilli(ms).UTC().Format(time.RFC3339)
}

// Print shows what would be erased.
func (f *Found) Print(p client.Printer) error {
	return p.Print(f, func(w io.Writer) {
		f.printEvents(w)
		f.printGaps(w)
	})
}

func (f *Found) printEvents(w io.Writer) {
	if f.Events == 0 {
		fmt.Fprintf(w, "No event of %s matches.\n", f.Topic)
		return
	}
	fmt.Fprintf(w, "Found %s in %s, from %s to %s:\n", events(f.Events), f.Topic, date(f.OldestMs), date(f.NewestMs))
	fmt.Fprintln(w, "PARTITION\tEVENTS\tFIRST OFFSET\tLAST OFFSET")
	for _, p := range f.Partitions[:min(len(f.Partitions), maxShown)] {
		fmt.Fprintf(w, "%d\t%d\t%d\t%d\n", p.Partition, p.Events, p.First, p.Last)
	}
	if more := len(f.Partitions) - maxShown; more > 0 {
		fmt.Fprintf(w, "and %d more\n", more)
	}
}

// doing says what an erasure is at.
func doing(r *erasure.Receipt, stalled bool) string {
	switch r.Stage {
	case erasure.Removing:
		text := fmt.Sprintf("removing: %s of %s have left the table", humanize.Comma(r.Events-r.Left), events(r.Events))
		if stalled {
			text += "; this needs a compactor, and waits for table.lag.ms and open transactions"
		}
		return text
	case erasure.Removed:
		return "removed from the table; waiting for brokers' caches and older snapshots"
	case erasure.Hidden:
		return "hidden from all readers; " + cmp.Or(r.Why, "looking for copies in the bucket")
	case erasure.Gone:
		return "gone: no object in the bucket has these events"
	default:
		return "failed, so erase these events again: " + r.Why
	}
}

// PrintReceipts shows each in full.
func PrintReceipts(p client.Printer, receipts []erasure.Receipt) error {
	return p.Print(receipts, func(w io.Writer) {
		for i := range receipts {
			printReceipt(w, &receipts[i])
		}
	})
}

func printReceipt(w io.Writer, r *erasure.Receipt) {
	fmt.Fprintf(w, "Receipt %s\n", r.ID)
	fmt.Fprintf(w, "  Erases\t%s of %s\n", events(r.Events), r.Topic)
	if r.MayLeaveEvents() {
		fmt.Fprintf(w, "  INCOMPLETE\tother events may be left: %s\n", describe(r.Gaps))
	} else if r.Unmatched > 0 {
		fmt.Fprintf(w, "  Unmatched\t%s, which was allowed\n", describe(r.Gaps))
	}
	fmt.Fprintf(w, "  Ordered\t%s, by %s\n", date(r.RequestedMs), r.User)
	fmt.Fprintf(w, "  State\t%s\n", doing(r, false))
	if r.Stage.IsHidden() {
		fmt.Fprintf(w, "  Hidden\t%s\n", date(r.HiddenMs))
	}
	switch {
	case r.Stage == erasure.Gone:
		fmt.Fprintf(w, "  Gone\t%s\n", date(r.GoneMs))
	case r.ExpectedMs > 0:
		fmt.Fprintf(w, "  Gone\tnot yet; expected by %s\n", date(r.ExpectedMs))
	default:
		fmt.Fprintln(w, "  Gone\tnot yet; expected about a grace period after they are hidden")
	}
	fmt.Fprintln(w, "  Not covered\twhat consumers and engines have copied, and the bucket's own versions and replicas")
	if !r.Stage.IsLast() {
		fmt.Fprintf(w, "  Ask again\ttarn erase %s --receipt %s\n", r.Topic, r.ID)
	}
}

// PrintList shows each in one line.
func PrintList(p client.Printer, receipts []erasure.Receipt) error {
	return p.Print(receipts, func(w io.Writer) {
		fmt.Fprintln(w, "RECEIPT\tORDERED\tUSER\tEVENTS\tSTATE")
		for i := range receipts {
			r := &receipts[i]
			state := string(r.Stage)
			if r.MayLeaveEvents() {
				state += ", INCOMPLETE"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", r.ID, date(r.RequestedMs), cmp.Or(r.User, "-"), r.Events, state)
		}
	})
}
