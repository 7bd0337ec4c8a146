package vitals

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// inTime leaves a second of the five for the move.
const inTime = 4 * time.Second

var (
	halfStopped = condition{pause: 200 * ms, between: 200 * ms}
	frozen      = condition{pause: time.Hour, between: time.Second}
)

var faults = map[string]struct {
	condition
	signals []Signal
}{
	"stopped half the time": {halfStopped, []Signal{CPU, Stalls}},
	"stopped 40%":           {condition{pause: 200 * ms, between: 300 * ms}, []Signal{CPU, Stalls}},
	"frozen":                {frozen, []Signal{Silent}},
	"slow to the store":     {condition{toStore: 300 * ms}, []Signal{Upload}},
	"slow to the catalog":   {condition{toCatalog: 200 * ms}, []Signal{Catalog}},
	"cut off":               {condition{toCatalog: time.Hour}, []Signal{Silent}},
}

func TestSlowSeatsAreFoundInTimeAndTheirMatesAreNot(t *testing.T) {
	for name, fault := range faults {
		for _, size := range []struct{ seats, slow int }{{2, 1}, {3, 1}, {3, 2}, {6, 2}, {40, 10}} {
			t.Run(fmt.Sprintf("%s/%d of %d", name, size.slow, size.seats), func(t *testing.T) {
				if size.seats > 2*cellSeats {
					tier.Slow(t)
				}
				t.Parallel()
				withFleet(t, size.seats, 4, func(t *testing.T, f *fleet) {
					f.afflict(fault.condition, 0, size.slow)
					time.Sleep(inTime)
					f.wantFound(t, 0, size.slow, fault.signals...)
					time.Sleep(20 * time.Second)
					f.wantFound(t, 0, size.slow, fault.signals...)
				})
			})
		}
	}
}

func TestALoneSeatIsComparedWithAWitness(t *testing.T) {
	for name, fault := range faults {
		if fault.signals[0] == Silent {
			continue // it loses its lease
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFleet(t, 1, 2, func(t *testing.T, f *fleet) {
				f.afflict(fault.condition, 0, 1)
				time.Sleep(inTime)
				f.wantFound(t, 0, 1, fault.signals...)
			})
		})
	}
}

func TestFaultsThatOnlyPeersShowAreFoundInTime(t *testing.T) {
	for name, c := range map[string]struct {
		condition
		seat   int
		signal Signal
	}{
		"a crowded core":           {condition{encode: 100 * ms}, 1, CPU},
		"slow from the store":      {condition{fromStore: 400 * ms}, 1, Download},
		"slow to clients":          {condition{toClients: 500 * ms}, 1, Clients},
		"a sequencer's slow links": {condition{toPeers: 200 * ms}, 0, Network},
		"a mate's slow link":       {condition{toPeers: 200 * ms}, 1, Network},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
				f.afflict(c.condition, c.seat, c.seat+1)
				time.Sleep(inTime)
				f.wantFound(t, c.seat, c.seat+1, c.signal)
			})
		})
	}
}

func TestNobodyIsFoundInAHealthyHour(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	length := time.Hour
	if testing.Short() {
		length = 5 * time.Minute
	}
	withFleet(t, 6, 6, func(t *testing.T, f *fleet) {
		f.afflict(condition{pause: 150 * ms, between: 20 * time.Second}, 0, 12)
		time.Sleep(length)
		f.wantNobody(t)
		if probes := f.probes.Load(); probes > 0 {
			t.Errorf("%d probes", probes)
		}
	})
}

func TestOnePauseIsNoFinding(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		for range 20 {
			hang(&f.brokers[0].wakes, time.Second)
			time.Sleep(10*time.Second + 37*ms)
		}
		f.wantNobody(t)
	})
}

func TestWhatSlowsEverybodyIsNoFinding(t *testing.T) {
	for name, c := range map[string]condition{
		"store":      {toStore: 400 * ms, fromStore: 400 * ms},
		"catalog":    {toCatalog: 200 * ms},
		"processors": {pause: 200 * ms, between: 200 * ms, encode: 100 * ms},
		"clients":    {toClients: 400 * ms},
		"network":    {toPeers: 200 * ms},
	} {
		for _, seats := range []int{1, 2, 3, 12} {
			t.Run(fmt.Sprintf("%s/%d", name, seats), func(t *testing.T) {
				t.Parallel()
				withFleet(t, seats, 3, func(t *testing.T, f *fleet) {
					for range 4 {
						f.afflict(c, 0, seats+3)
						time.Sleep(15 * time.Second)
						f.afflict(condition{}, 0, seats+3)
						time.Sleep(15*time.Second + 37*ms)
					}
					f.wantNobody(t)
				})
			})
		}
	}
}

// Spares on the same cores have no work, and so look well.
func TestSeatsThatAreAllOverloadedHaveABacklog(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 24, func(t *testing.T, f *fleet) {
		f.afflict(condition{encode: 400 * ms, pause: 100 * ms, between: 100 * ms}, 0, 6)
		time.Sleep(20 * time.Second)
		if !f.findings().Backlog {
			t.Error("there is no backlog")
		}
		f.afflict(condition{}, 0, 6)
		time.Sleep(20 * time.Second)
		if f.findings().Backlog {
			t.Error("the backlog has not ended")
		}
		f.wantNobody(t)
	})
}

func TestNobodyIsFoundAmongSeatsThatAreUnevenlyStarved(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 6, func(t *testing.T, f *fleet) {
		f.afflict(condition{encode: 160 * ms}, 0, 4)
		f.afflict(condition{encode: 900 * ms, toStore: 300 * ms}, 4, 6)
		time.Sleep(20 * time.Second)
		f.wantNobody(t)
		if found := f.findings(); !found.Backlog || len(found.Slow) > 0 {
			t.Errorf("found %+v", found)
		}
	})
}

func TestNobodyIsFoundWhenTheStoreOrTheCatalogReturns(t *testing.T) {
	for _, seats := range []int{1, 3, 6} {
		t.Run(fmt.Sprint(seats), func(t *testing.T) {
			t.Parallel()
			withFleet(t, seats, 2, func(t *testing.T, f *fleet) {
				for i := range 12 {
					hang(&f.storeBack, time.Duration(1+i)*1037*ms)
					time.Sleep(20 * time.Second)
					hang(&f.catalogBack, time.Duration(1+i)*1037*ms)
					time.Sleep(20 * time.Second)
				}
				f.wantNobody(t)
			})
		})
	}
}

func TestASeatThatStaysSlowAfterTheOthersRecoverIsFound(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 2 * time.Second}, 0, 5)
		time.Sleep(90 * time.Second)
		f.afflict(condition{}, 1, 5)
		time.Sleep(15 * time.Second)
		f.wantFound(t, 0, 1, Upload)
	})
}

func TestASeatThatStaysSlowAfterAnOutageIsFound(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
		hang(&f.storeBack, 12*time.Second)
		f.afflict(condition{toStore: 600 * ms}, 0, 1)
		time.Sleep(10 * time.Second)
		f.wantFound(t, 0, 1, Upload)
	})
}

// A consumer whose own machine is starved is late on all its seats, and some of those are always noisy.
func TestLateConsumersConvictNoSeatWhoseOwnWorkIsOnTime(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{stolen: 0.05}, 0, 8)
		f.afflict(condition{stolen: 0.45}, 0, 1)
		f.afflict(condition{stolen: 0.45, lag: 2 * time.Second}, 1, 2)
		f.afflict(condition{stolen: 0.05, lag: 5 * time.Second}, 2, 3)
		time.Sleep(inTime + 20*time.Second)
		f.wantNobody(t)
	})
}

func TestANoisySeatIsFoundIfItsUploadsSlowDownAsItsConsumersFallBehind(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		time.Sleep(newcomerTime)
		f.afflict(condition{stolen: 0.45, toStore: 100 * ms, lag: 2 * time.Second}, 1, 2)
		time.Sleep(inTime)
		f.wantFound(t, 1, 2, Upload)
	})
}

func TestASuccessorIsGivenTimeToCatchUpUnlessItStalls(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		for _, seated := range []bool{false, true} {
			f.brokers[0].meter.SetSeated(seated)
			f.brokers[1].meter.SetSeated(seated)
			time.Sleep(500 * ms)
		}
		f.afflict(halfStopped, 0, 1)
		f.afflict(condition{encode: 400 * ms, toStore: 200 * ms, fromStore: 300 * ms}, 1, 2)
		time.Sleep(inTime)
		f.wantFound(t, 0, 1, Stalls)
		time.Sleep(newcomerTime)
		f.wantFound(t, 0, 2, Stalls, CPU)
	})
}

func TestASuccessorThatHoldsProducersBackIsGivenHalfAMinute(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		for _, seated := range []bool{false, true} {
			f.brokers[1].meter.SetSeated(seated)
			time.Sleep(500 * ms)
		}
		f.afflict(condition{encode: 400 * ms, pause: 100 * ms, between: 100 * ms, limited: true}, 1, 2)
		time.Sleep(28 * time.Second)
		f.wantNobody(t)
		time.Sleep(inTime)
		f.wantFound(t, 1, 2, CPU)
	})
}

func TestASlowSeatIsFoundThoughOutagesKeepComing(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
		hang(&f.storeBack, 3*time.Second)
		f.afflict(condition{toStore: 800 * ms}, 0, 1)
		for range 2 {
			time.Sleep(5 * time.Second)
			hang(&f.storeBack, 3*time.Second)
		}
		time.Sleep(3 * time.Second)
		f.wantFound(t, 0, 1, Upload)
	})
}

func TestAnOverwhelmedSeatKeepsItsWorkAndASickOneBesideItDoesNot(t *testing.T) {
	t.Parallel()
	withFleet(t, 12, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{encode: 300 * ms}, 0, 12)
		f.afflict(condition{toStore: 500 * ms, toCatalog: 300 * ms, encode: 300 * ms, pause: 100 * ms, between: 100 * ms}, 0, 2)
		f.afflict(condition{toStore: 500 * ms}, 2, 4)
		time.Sleep(14 * time.Second)
		if f.wantFound(t, 2, 4, Upload); !f.findings().Backlog {
			t.Error("there is no backlog")
		}
	})
}

func TestASeatThatKeepsBeingStoppedIsFoundBesideSeatsThatAreOnlyBehind(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{encode: 400 * ms}, 0, 6)
		time.Sleep(inTime)
		f.afflict(halfStopped, 4, 5)
		time.Sleep(inTime)
		if f.wantFound(t, 4, 5, Stalls); !f.findings().Backlog {
			t.Error("there is no backlog")
		}
	})
}

func TestASeatWithLittleTrafficIsFoundOnlyForALongWaitForCPU(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{loadPercent: 1}, 0, 6)
		time.Sleep(20 * time.Second)
		f.afflict(condition{loadPercent: 1, encode: 60 * ms}, 1, 2)
		time.Sleep(2 * inTime)
		f.wantNobody(t)
		f.afflict(condition{loadPercent: 1, encode: 200 * ms}, 1, 2)
		time.Sleep(inTime)
		f.wantFound(t, 1, 2, CPU)
	})
}

func TestASequencerThatHidesItsDelayIsOutvotedAndOneAccuserConvictsNoOther(t *testing.T) {
	t.Parallel()
	withFleet(t, 12, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 400 * ms, toPeers: 200 * ms, hides: true}, 3, 4)
		f.afflict(condition{accuses: true}, 2, 3) // it blames its own link
		time.Sleep(inTime)
		f.wantFound(t, 2, 4, Network)
	})
}

func TestAMateThatHidesItsDelayIsFound(t *testing.T) {
	t.Parallel()
	withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{toStore: 400 * ms, toPeers: 200 * ms, hides: true}, 1, 2)
		time.Sleep(6 * time.Second)
		var verdict error
		if slow := f.findings().Slow; len(slow) != 1 || slow[0].ID != 1 {
			verdict = fmt.Errorf("found %v", slow)
		}
		knownbug.Shows(t, verdict)
	})
}

func TestABrokerIsStarvedByLastingStallsAndNotByOnePause(t *testing.T) {
	t.Parallel()
	withFleet(t, 1, 0, func(t *testing.T, f *fleet) {
		meter := f.brokers[0].meter
		hang(&f.brokers[0].wakes, 3*time.Second)
		for range 20 {
			time.Sleep(100 * ms)
			if meter.Starved() {
				t.Fatal("one pause has starved it")
			}
		}
		f.afflict(condition{pause: 400 * ms, between: 100 * ms}, 0, 1)
		time.Sleep(3 * time.Second)
		if !meter.Starved() || meter.Lost() < 0.5 {
			t.Errorf("starved: %v, with %.2f of its time lost", meter.Starved(), meter.Lost())
		}
	})
}

func TestObjectsThatHangAreNoFinding(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	withFleet(t, 12, 2, func(t *testing.T, f *fleet) {
		f.hungPercent.Store(25)
		time.Sleep(2 * time.Minute)
		f.wantNobody(t)
	})
}

// Its work would do the same to its successor.
func TestASeatThatIsSlowForItsOwnLoadIsNotFound(t *testing.T) {
	for name, c := range map[string]condition{
		"thrice the load":         {loadPercent: 300, encode: 150 * ms},
		"a little more, and full": {loadPercent: 130, encode: 150 * ms, strained: true},
		"a full link":             {loadPercent: 300, toStore: 400 * ms, strained: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFleet(t, 6, 2, func(t *testing.T, f *fleet) {
				f.afflict(c, 0, 1)
				time.Sleep(time.Minute)
				f.wantNobody(t)
			})
		})
	}
}

func TestAFullSeatThatGetsMuchLessDoneIsFound(t *testing.T) {
	t.Parallel()
	withFleet(t, 1, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{loadPercent: 10, toStore: 600 * ms, strained: true}, 0, 1)
		time.Sleep(inTime)
		f.wantFound(t, 0, 1, Upload)
	})
}

// The other seat has too little work to be a peer, and the capped one still carries most of its load.
func TestTheOnlyBusySeatIsFoundWhenItsLinkShrinks(t *testing.T) {
	for name, c := range map[string]condition{
		"producers wait":      {loadPercent: 80, toStore: 400 * ms, strained: true, limited: true},
		"only to the store":   {toStore: 250 * ms, strained: true},
		"only consumers wait": {toStore: 130 * ms, lag: 2 * time.Second, strained: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFleet(t, 2, 2, func(t *testing.T, f *fleet) {
				f.afflict(condition{loadPercent: 1}, 1, 2)
				time.Sleep(time.Minute)
				f.afflict(c, 0, 1)
				time.Sleep(inTime)
				f.wantFound(t, 0, 1, Upload)
			})
		})
	}
}

func TestASeatWhoseShrunkLinkHardlySlowsItsUploadsIsFound(t *testing.T) {
	t.Parallel()
	withFleet(t, 2, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{loadPercent: 1}, 1, 2)
		f.afflict(condition{loadPercent: 70, toStore: 15 * ms, lag: 2 * time.Second, strained: true}, 0, 1)
		time.Sleep(inTime)
		var verdict error
		if slow := f.findings().Slow; len(slow) != 1 || slow[0].ID != 0 {
			verdict = fmt.Errorf("found %v", slow)
		}
		knownbug.Shows(t, verdict)
	})
}

func TestASuccessorWhoseLinkIsJustAsFullKeepsItsSeat(t *testing.T) {
	t.Parallel()
	withFleet(t, 2, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{loadPercent: 1}, 1, 2)
		for _, seated := range []bool{false, true} {
			f.brokers[0].meter.SetSeated(seated)
			time.Sleep(500 * ms)
		}
		f.afflict(condition{loadPercent: 80, toStore: 400 * ms, lag: 2 * time.Second, strained: true}, 0, 1)
		time.Sleep(time.Minute)
		f.wantNobody(t)
	})
}

func TestConsumersThatLagOnAStoreThatIsSlowForAllAreNoFinding(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
		for _, extra := range []time.Duration{0, 100 * ms, 0, 300 * ms, 0, 700 * ms, 0} {
			f.afflict(condition{toStore: extra, lag: 2 * time.Second, strained: true}, 0, 5)
			time.Sleep(15*time.Second + 37*ms)
		}
		f.wantNobody(t)
	})
}

func TestALateConsumerConvictsNoSeatThatHasHardlyAnyTraffic(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 2, func(t *testing.T, f *fleet) {
		f.afflict(condition{loadPercent: 1}, 0, 1)
		time.Sleep(inTime)
		f.afflict(condition{loadPercent: 1, stolen: 0.45, lag: 5 * time.Second}, 0, 1)
		time.Sleep(20 * time.Second)
		f.wantNobody(t)
	})
}

func TestStalledSparesComeLastByTheTimeThatASeatIsFound(t *testing.T) {
	t.Parallel()
	withFleet(t, 3, 6, func(t *testing.T, f *fleet) {
		f.afflict(halfStopped, 2, 5)
		time.Sleep(inTime)
		spares := f.findings().Spares
		slices.SortFunc(spares[4:], func(a, b Spare) int { return int(a.ID - b.ID) })
		if want := []Spare{{ID: 5}, {ID: 6}, {ID: 7}, {ID: 8}, {ID: 3, Noisy: true}, {ID: 4, Noisy: true}}; !slices.Equal(spares, want) {
			t.Errorf("the spares are %v", spares)
		}
		f.afflict(condition{}, 2, 5)
		time.Sleep(30 * time.Second)
		if spares := f.findings().Spares; spares[0] != (Spare{ID: 3}) {
			t.Errorf("after the fault the spares are %v", spares)
		}
	})
}

func TestANewcomersFirstCallConvictsNobody(t *testing.T) {
	seat := func(id int32, upload Delay, newcomer bool) Report {
		return Report{ID: id, Seat: true, Sequencer: id, Vitals: Vitals{Working: true, Newcomer: newcomer, Delays: map[Signal]Delay{Upload: upload}}}
	}
	if found := Judge([]Report{seat(0, Delay{28, 137}, false), seat(1, Delay{102, 133}, false), seat(2, Delay{0, 15}, true)}); len(found.Slow) > 0 {
		t.Errorf("found %v", found.Slow)
	}
}

func TestSparesAreRankedByTheirMachinesToo(t *testing.T) {
	found := Judge([]Report{
		{ID: 0, Machine: "seated", Seat: true},
		{ID: 1, Machine: "seated"},
		{ID: 2, Machine: "troubled", Avoided: true},
		{ID: 3, Machine: "troubled"},
		{ID: 4, Machine: "robbed", Vitals: Vitals{Noise: 3}},
		{ID: 5, Machine: "restless", Vitals: Vitals{Noise: 1}},
		{ID: 6, Machine: "quiet"},
	})
	if want := []Spare{{ID: 6}, {ID: 5}, {ID: 1}, {ID: 3}, {ID: 2}, {ID: 4, Noisy: true}}; !slices.Equal(found.Spares, want) {
		t.Errorf("the spares are %v", found.Spares)
	}
}

func TestReportsOf240BrokersCostLittle(t *testing.T) {
	tier.Slow(t)
	const seats, spares, seconds = 39, 201, 60
	for name, c := range map[string]struct {
		condition
		perSecond int64
	}{
		"calm":           {condition{}, 60},
		"all slow":       {condition{toStore: 2 * time.Second, toCatalog: 300 * ms}, 60},
		"all stall":      {halfStopped, 130},
		"all have noise": {condition{pause: 100 * ms, between: 3 * time.Second}, 90},
		"all idle":       {condition{idle: true}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFleet(t, seats, spares, func(t *testing.T, f *fleet) {
				f.afflict(c.condition, 0, seats+spares)
				before := f.reports.Load()
				time.Sleep(seconds * time.Second)
				reports := (f.reports.Load() - before) / seconds
				t.Logf("%d reports a second, and %d probes in all", reports, f.probes.Load())
				if reports > c.perSecond || f.probes.Load() > seconds {
					t.Errorf("want at most %d reports, and one probe, a second", c.perSecond)
				}
			})
		})
	}
}

func TestGolden(t *testing.T) {
	const stored = `{"working":true,"load_kb":21000,"full":true,"limited":true,"noise":2,` +
		`"delays":{"cpu":{"lasting_ms":8,"peak_ms":31}},"clients":{"10.0.3.9":{"lasting_ms":2,"peak_ms":3}}}`
	want := Vitals{
		Working: true, LoadKB: 21000, Full: true, Limited: true, Noise: 2,
		Delays: map[Signal]Delay{CPU: {8, 31}}, Clients: map[string]Delay{"10.0.3.9": {2, 3}},
	}
	var got Vitals
	if err := json.Unmarshal([]byte(stored), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read %+v: %v", got, err)
	}
	if written, err := json.Marshal(want); err != nil || string(written) != stored {
		t.Errorf("wrote %s: %v", written, err)
	}
}
