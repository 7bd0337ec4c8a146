package sequence_test

// Takeovers that meet a second fault.

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// It answers pings, so it is not silent, and it has no term in which to stall.
func TestABandThatIsHandedToABrokerWithoutTheCatalogGoesOn(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		z.brokers[2].quiet()
		z.brokers[2].catalog.CutOff(true)
		z.hint.Store(3)
		z.during(time.Minute).wantBelow(t, 1500*time.Millisecond, 1, 2)
		z.wantTerms(4)
	})
}

// The writers are sent from the one to the other, and neither has a writer of its own to complain.
func TestABandThatAnIdleBrokerHandsToAFailedOneGoesOn(t *testing.T) {
	for name, fail := range map[string]func(*broker){"dead": func(b *broker) { b.stop() }, "silent": func(b *broker) { b.CutOff(true) }} {
		t.Run(name, func(t *testing.T) {
			inZones(t, func(t *testing.T, z *zones) {
				z.brokers[0].quiet()
				z.brokers[2].quiet()
				z.during(time.Second)
				fail(z.brokers[2])
				z.hint.Store(3)
				z.during(time.Minute).wantBelow(t, time.Second, 2)
				z.wantTerms(4)
			})
		})
	}
}

// A takeover then lasts many times as long as a usual turn.
func TestTakeoversOnASlowCatalogDoNotVoidEachOther(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		for _, b := range z.brokers {
			b.catalog.SetFaults(catalog.Faults{Latency: 700 * time.Millisecond})
		}
		z.brokers[0].quiet()
		z.brokers[0].CutOff(true)
		z.hint.Store(0) // or each try to hand the band back would be a term
		z.during(time.Minute).wantBelow(t, 8*time.Second, 2, 3)
		z.wantTerms(2)
	})
}

func TestAStallOfTheWholeCatalogReplacesNoSequencer(t *testing.T) {
	inZones(t, func(t *testing.T, z *zones) {
		cutOff := func(cut bool) {
			for _, b := range z.brokers {
				b.catalog.CutOff(cut)
			}
		}
		for stall := 300 * time.Millisecond; stall < 1800*time.Millisecond; stall += 100 * time.Millisecond {
			cutOff(true)
			time.Sleep(stall)
			cutOff(false)
			time.Sleep(15 * time.Second)
		}
		z.wantTerms(1)
	})
}
