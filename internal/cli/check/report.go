package check

import (
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/format/hole"
)

// maxShown bounds the violations that a Report spells out.
const maxShown = 100

// A Violation is one piece of damage. What names the object or the catalog key.
type Violation struct {
	In   string `json:"in"`
	What string `json:"what"`
}

// A Report is what an audit saw.
type Report struct {
	Violations int         `json:"violations"`
	Found      []Violation `json:"found"`
	Depth      Depth       `json:"depth"`

	Topics     int   `json:"topics"`
	Lanes      int   `json:"lanes"`
	Entries    int64 `json:"entries"`     // in the catalog
	TailEvents int64 `json:"tail_events"` // that no table has yet
	Files      int64 `json:"table_files"`
	FileBytes  int64 `json:"table_file_bytes"`
	Rows       int64 `json:"table_rows"`
	// Holes are the offsets, in tables and tails, that have no event for a recorded cause.
	Holes hole.Counts `json:"holes"`

	EventsStored int64 `json:"events_read_from_store"`
	EventsServed int64 `json:"events_compared_with_brokers"`

	Objects        int64 `json:"objects"`
	Bytes          int64 `json:"bytes"`
	UnnamedObjects int64 `json:"unnamed_objects"`
	UnnamedBytes   int64 `json:"unnamed_bytes"`
}

func (r *Report) add(more *Report) {
	r.Entries, r.TailEvents = r.Entries+more.Entries, r.TailEvents+more.TailEvents
	r.Files, r.FileBytes, r.Rows = r.Files+more.Files, r.FileBytes+more.FileBytes, r.Rows+more.Rows
	r.Holes = r.Holes.Plus(more.Holes)
}

// Summary returns the Report for people.
func (r *Report) Summary() string {
	var b strings.Builder
	mb := func(bytes int64) float64 { return float64(bytes) / 1e6 }
	fmt.Fprintf(&b, "stream      %d lanes with %d entries in the catalog; %d events wait for their tables\n", r.Lanes, r.Entries, r.TailEvents)
	fmt.Fprintf(&b, "tables      %d, with %d rows in %d files of %.1f MB\n", r.Topics, r.Rows, r.Files, mb(r.FileBytes))
	if !r.Holes.IsZero() {
		fmt.Fprintf(&b, "holes       %v\n", r.Holes)
	}
	fmt.Fprintf(&b, "events      %d read from the store, %d compared with what brokers serve (depth: %s)\n", r.EventsStored, r.EventsServed, r.Depth)
	fmt.Fprintf(&b, "bucket      %d objects of %.1f MB; %d of %.1f MB are unnamed: new, or waiting for the sweep\n",
		r.Objects, mb(r.Bytes), r.UnnamedObjects, mb(r.UnnamedBytes))
	fmt.Fprintf(&b, "violations  %d\n", r.Violations)
	for _, v := range r.Found {
		fmt.Fprintf(&b, "  %s: %s\n", v.In, v.What)
	}
	if more := r.Violations - len(r.Found); more > 0 {
		fmt.Fprintf(&b, "  and %d more\n", more)
	}
	return b.String()
}
