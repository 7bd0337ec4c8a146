package cluster

import (
	"testing"
	"time"
)

func TestAStallOfTheCatalogBeginsNoEra(t *testing.T) {
	forEachFleet(t, func(t *testing.T, f *fleet) {
		if !f.bundled {
			t.Skip("no node starts on an outside etcd")
		}
		m := f.start(3)
		before := succeeded(m.Era(t.Context()))
		cutOff(3*time.Second, f.nodes...)
		if succeeded(m.Era(t.Context())) != before {
			t.Error("a stall of three seconds has ended the era")
		}
	})
}
