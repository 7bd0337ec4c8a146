package grouplag

// What a user confirms is what was shown. A Plan has a Review, and a Reset that carries it makes those very moves or none.

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

// ErrOutdated refuses a Reset that would not do what its Review showed.
var ErrOutdated = errors.New("nothing was changed, since the reset would no longer do what its review showed; review it again")

// A Review stands for a Plan that somebody has seen.
type Review struct {
	// Revision is a digest of the group's revision, the topics' ids and the moves.
	Revision string `json:"revision"`
	// Targets are where the moves go. With them a reset to the end or to a time outlasts the arrival of new events.
	Targets []int64 `json:"targets,omitempty"`
}

const revisionBytes = 8

// Review is for a Plan that is complete.
func (p *Plan) Review() Review {
	digest := sha256.New()
	fmt.Fprintf(digest, "%q %d\n", p.group, p.revision)
	targets := make([]int64, len(p.Moves))
	for i, m := range p.Moves {
		fmt.Fprintln(digest, p.topics[m.Topic], m.Partition, m.From, m.To)
		targets[i] = m.To
	}
	return Review{Revision: hex.EncodeToString(digest.Sum(nil)[:revisionBytes]), Targets: targets}
}
