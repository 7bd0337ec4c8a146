package sequence

import (
	"os"
	"strings"
	"time"
)

// Trial reports whether SEAT_X names a design. It is not for a release.
func Trial(name string) bool { return strings.Contains(trials, name) }

var trials = os.Getenv("SEAT_X")

func (t *tenure) hasHadTime(o *offer) bool {
	waited := time.Since(o.arrived)
	return !o.member.record.isOnProbation() && (Trial("t100") && waited >= 90*time.Millisecond || Trial("t200") && waited >= 190*time.Millisecond)
}
