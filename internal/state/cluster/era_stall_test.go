package cluster

import (
	"testing"
	"time"
)

func TestAStallOfTheCatalogBeginsNoEra(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(3)
		before := succeeded(m.Era(t.Context()))
		cutOff(3*time.Second, f.nodes...)
		if succeeded(m.Era(t.Context())) != before {
			t.Error("a stall of three seconds has ended the era")
		}
	})
}
