package cluster

import (
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
)

func TestAStallOfTheCatalogBeginsNoEra(t *testing.T) {
	forEachFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(3)
		before := succeeded(m.Era(t.Context()))
		cutOff(3*time.Second, f.nodes...)
		var verdict error
		if succeeded(m.Era(t.Context())) != before {
			verdict = errors.New("a stall of three seconds has ended the era")
		}
		if !f.bundled {
			knownbug.Shows(t, verdict)
		} else if verdict != nil {
			t.Error(verdict)
		}
	})
}
