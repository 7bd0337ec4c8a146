package scrub

import (
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Prefix is followed by a band, and holds how far it is scrubbed.
// See docs/internals/formats/scrub.md.
const Prefix = "scrub/"

var progressFormat = envelope.Format{Tag: "SB", Version: 1}

func progressKey(band index.Band) string { return fmt.Sprintf("%s%08x", Prefix, uint32(band)) }

// progress is what the catalog holds for one band.
type progress struct {
	Quick    pass      `json:"quick"`
	Files    pass      `json:"files"`
	Findings []finding `json:"findings,omitempty"`
}

// A pass is timed in generations, which all compactors agree on.
type pass struct {
	Began cluster.Generation `json:"began"`
	At    *cursor            `json:"at,omitempty"` // nil between passes
}

// A cursor is the last unit that a pass has checked.
type cursor struct {
	unit
	To index.Serial `json:"to,omitzero"` // where a file ends in its chain
	// Through is where the file's chain ended when the pass came to it. A busy table
	// may gain files faster than they are checked, so the pass goes no further.
	Through index.Serial `json:"through,omitzero"`
}

type kind string

const (
	laneKind  kind = "lane"  // its checkpoint, and the blocks that are not folded
	tableKind kind = "table" // its index, and that its files exist
	fileKind  kind = "file"  // one table file
)

// A unit is what one step checks.
type unit struct {
	Kind   kind     `json:"kind"`
	Lane   lane.ID  `json:"lane,omitzero"`
	Topic  topic.ID `json:"topic,omitzero"`
	Object string   `json:"object,omitempty"`

	// A file is found again by one of its offsets.
	Partition int32         `json:"partition,omitzero"`
	Offset    record.Offset `json:"offset,omitzero"`
}

// A finding is a unit that was damaged when it was last checked.
type finding struct {
	unit
	What string `json:"what"`
}

func (p *progress) encode() []byte { return progressFormat.Marshal(p) }

func decodeProgress(data []byte) (p progress, err error) {
	err = progressFormat.Unmarshal(data, &p)
	return p, err
}
