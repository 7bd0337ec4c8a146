package sequence

import (
	"os"
	"strings"
)

// Trial reports whether SEAT_X names a design. It is not for a release.
func Trial(name string) bool { return strings.Contains(trials, name) }

var trials = os.Getenv("SEAT_X")
