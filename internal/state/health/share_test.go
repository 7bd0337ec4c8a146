package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/tier"
)

var allWrite = layout{writerEvery: 1, tellsBusy: true}

// requests returns those of all health checks so far, by kind.
func (f *fleet) requests(t *testing.T) map[requestKind]float64 {
	byKind := map[requestKind]float64{}
	for _, registry := range f.metrics {
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, family := range families {
			if family.GetName() != "tarn_health_requests_total" {
				continue
			}
			for _, m := range family.Metric {
				byKind[requestKind(m.Label[0].GetValue())] += m.Counter.GetValue()
			}
		}
	}
	return byKind
}

// Every node's delays swing all the time, so that each has reason to suspect itself, and none says that it is full.
func TestHealthChecksOf240OverloadedNodesStayAFewPercentOfTheirWork(t *testing.T) {
	tier.Slow(t)
	withLayout(t, 240, allWrite, func(t *testing.T, f *fleet) {
		for _, delay := range []time.Duration{300 * ms, 0, 900 * ms, 200 * ms, 2 * time.Second, 500 * ms} {
			for i := range f.nodes {
				f.afflict(condition{toStore: delay + rand.N(delay/4+1), toCatalog: delay / 10}, i, i+1)
			}
			time.Sleep(3 * time.Second)
		}

		sent, work := f.requests(t), float64(f.work.Load())
		t.Logf("%v beside %.0f calls of real work", sent, work)
		toShared := sent[storeProbe] + sent[catalogProbe] + sent[suspicionRequest] + sent[reportRequest] + sent[judgeRequest]
		if sent[suspicionRequest] == 0 || toShared > 0.03*work || sent[peerProbe] > 0.03*work {
			t.Error("want suspicions, and at most 3% for the store and the catalog, and for peers")
		}
		if moves := f.moves.Load(); moves > 0 {
			t.Errorf("the standings changed %d times: %v", moves, f.monitors[0].Standings().Verdicts)
		}
	})
}

func TestStallsOfSingleNodesSetFewOthersProbing(t *testing.T) {
	withLayout(t, 200, layout{writerEvery: 100, tellsBusy: true}, func(t *testing.T, f *fleet) {
		const stalls = 10
		for i := range stalls {
			writer := i % 2 * 100
			f.afflict(condition{toStore: 400 * ms}, writer, writer+1)
			time.Sleep(800 * ms)
			f.afflict(condition{}, writer, writer+1)
			time.Sleep(1200 * ms)
		}
		most := panelSize * int64(2*stalls*time.Second/probePeriod)
		if probes := f.probes.Load(); probes == 0 || probes > most {
			t.Errorf("%d probes, want at most %d", probes, most)
		}
	})
}

func TestAFullWriterIsAvoidedOnlyIfItGetsMuchLessDone(t *testing.T) {
	for name, c := range map[string]struct {
		condition
		avoided int
	}{
		"merely full":   {condition{toStore: 600 * ms, answering: 300 * ms, full: true}, 0},
		"full and sick": {condition{toStore: 600 * ms, full: true, throttled: true}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			withLayout(t, 5, allWrite, func(t *testing.T, f *fleet) {
				time.Sleep(time.Minute)
				f.afflict(c.condition, 0, 1)
				// Another's stall starts a round, in which the full one is on the panel.
				f.afflict(condition{toStore: 400 * ms}, 1, 2)
				time.Sleep(800 * ms)
				f.afflict(condition{}, 1, 2)
				time.Sleep(6 * time.Second)
				f.wantAvoided(t, 0, c.avoided)
			})
		})
	}
}

func TestSuspectsThatFindNoPlaceGetTheirTurn(t *testing.T) {
	withLayout(t, 60, allWrite, func(t *testing.T, f *fleet) {
		const sick = 3 * minSuspects
		f.afflict(condition{toStore: 400 * ms}, 0, sick)
		time.Sleep(12 * time.Second)
		f.wantAvoided(t, 0, sick)
	})
}

func TestAStoreNodeThatHangsGetsNoWriterAvoided(t *testing.T) {
	withLayout(t, 20, layout{writerEvery: 2, tellsBusy: true}, func(t *testing.T, f *fleet) {
		f.hungParts.Store(10)
		time.Sleep(3 * time.Minute)
		if moves := f.moves.Load(); moves > 0 {
			t.Errorf("the standings changed %d times: %v", moves, f.monitors[0].Standings().Verdicts)
		}
	})
}
