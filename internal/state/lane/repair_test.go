package lane

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// repair installs a Repair of the lane as it is now, unless edit returns false.
func (r *rig) repair(edit func(*Repair, *Checkpoint) bool, meanwhile ...func(*Repair)) {
	band := must(r.ReadBand(ctx, rigBand))
	m := NewRepair(rigLane, band)
	if edit(m, band.Checkpoints[rigLane]) {
		must(0, m.Stage(ctx, r.Store, r.name()))
		for _, overtake := range meanwhile {
			overtake(m)
		}
		r.writeOther(2) // the band does not wait for a repair
		must(r.catalog.Commit(ctx, must(m.Txn(ctx, r.catalog))))
	}
}

// Whatever part of the producers' state is lost, and whatever brokers still
// remember, a batch gets Kafka's answer or is held. It is never stored twice, and
// never taken for one that was stored.
func TestLostProducersAreDerivedOrHeldAndNeverMisjudged(t *testing.T) {
	tier.Slow(t)
	var derived, held, answeredAfterLoss int
	property := func(t *rapid.T) {
		r, m := newRig(), &model{history: map[[2]int64][]modelBatch{}}
		r.boundsIDs = rapid.Bool().Draw(t, "bounds ids")
		brokers := []*State{r.load(), r.load()}
		broker := func(t *rapid.T) **State {
			s := &brokers[rapid.IntRange(0, 1).Draw(t, "broker")]
			r.send(*s, Batch{Producer: record.NoProducer, Count: 1, Slot: Slots - 1}) // to catch up
			return s
		}
		lost := false
		write := func(t *rapid.T) {
			b := m.draw(t, rapid.SampledFrom([]Slot{0, 1}).Draw(t, "slot"))
			got := r.send(brokers[rapid.IntRange(0, 1).Draw(t, "broker")], b)
			if got.Err == ErrHeld && lost { //nolint:errorlint // it must be that very error
				held++
				return
			}
			if want := m.write(b); got != want {
				t.Fatalf("got %v, want %v", got, want)
			}
			if lost && b.Producer != record.NoProducer {
				answeredAfterLoss++
			}
		}
		// The band is checkpointed while a repair is under way. One that fences allows no events meanwhile.
		overtake := func(t *rapid.T) func(*Repair) {
			return func(repair *Repair) {
				for range rapid.IntRange(0, 2).Draw(t, "checkpoints meanwhile") {
					if !repair.Appends() {
						write(t)
					}
					r.writeOther(2)
					r.stage(nil)
					must(repair.Txn(ctx, r.catalog))
				}
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": write, "write again": write, "and again": write,
			"restart":    func(t *rapid.T) { *broker(t) = r.load() },
			"checkpoint": func(t *rapid.T) { r.checkpoint(*broker(t)) },
			"carry": func(*rapid.T) {
				r.writeOther(1)
				r.stage(nil)
			},
			"fold": func(*rapid.T) { r.folded = FoldedTo(1<<Slots-1, r.load().Head) },
			"idle": func(t *rapid.T) { r.keepBusy(*broker(t), 2*IdleAfter+time.Minute) },
			"lose hot": func(t *rapid.T) {
				r.repair(func(m *Repair, c *Checkpoint) bool {
					switch {
					case c.Hot.Object == "":
						return false
					case m.DeriveHot():
						derived++
					default:
						must(0, m.HoldHot(1<<62, m.base.Hot.Object))
						lost = true
					}
					return true
				}, overtake(t))
			},
			"lose cold": func(t *rapid.T) {
				r.repair(func(m *Repair, c *Checkpoint) bool {
					if len(c.Cold) > 0 {
						m.HoldCold(rapid.SampledFrom(c.Cold).Draw(t, "run"))
						lost = true
					}
					return len(c.Cold) > 0
				}, overtake(t))
			},
		})
	}
	metAll := func() bool { return derived > 0 && held > 0 && answeredAfterLoss > 0 }
	// The twenty histories of a short run can miss one of the three by chance.
	const mostRounds = 5
	for round := 0; round < mostRounds && !metAll(); round++ {
		rapid.Check(t, property)
	}
	if !metAll() {
		t.Errorf("%d checkpoints were derived, %d batches held and %d answered after a loss", derived, held, answeredAfterLoss)
	}
}

func TestHoldSparesNewProducersAndEndsAfterADay(t *testing.T) {
	r := newRig()
	r.folded = FoldedTo(0, 0)
	s := r.load()
	r.send(s, Batch{Producer: 1, Count: 1})
	r.send(s, Batch{Producer: 1, Sequence: 1, Count: 1})
	r.checkpoint(s)
	r.repair(func(m *Repair, _ *Checkpoint) bool { return !m.DeriveHot() && m.HoldHot(2, m.base.Hot.Object) == nil })

	expect(t, r.send(s, Batch{Producer: 1, Count: 1}), -1, ErrHeld)
	expect(t, r.send(s, Batch{Producer: 2, Count: 1}), 2, nil)
	r.checkpoint(s)
	s = r.load()
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 2, Count: 1}), -1, ErrHeld)

	r.nowMs += ForgetAfter.Milliseconds() + 1
	expect(t, r.send(s, Batch{Producer: 1, Sequence: 2, Count: 1}), -1, ErrUnknownProducer)
	r.keepBusy(s, time.Second)
	if c := r.checkpoint(s); c.Hold != (Hold{}) {
		t.Errorf("the hold outlives its day: %+v", c.Hold)
	}
}

func TestAProducerCarriesOnThoughItsStateIsLost(t *testing.T) {
	r := newRig()
	r.folded = FoldedTo(0, 0)
	s := r.load()
	r.send(s, Batch{Producer: 1, Count: 1})
	r.send(s, Batch{Producer: 1, Sequence: 1, Count: 1})
	r.checkpoint(s)
	r.repair(func(m *Repair, _ *Checkpoint) bool { return m.DeriveHot() || m.HoldHot(2, m.base.Hot.Object) == nil })

	knownbug.Shows(t, r.send(s, Batch{Producer: 1, Sequence: 2, Count: 1}).Err)
}

func TestHoldSparesAProducerThatIsNewerThanTheLostCheckpoint(t *testing.T) {
	r := newRig()
	r.folded, r.boundsIDs = FoldedTo(0, 0), true
	s := r.load()
	r.send(s, Batch{Producer: 1, Count: 1})
	r.send(s, Batch{Producer: 1, Sequence: 1, Count: 1})
	r.checkpoint(s)
	r.repair(func(m *Repair, _ *Checkpoint) bool { return !m.DeriveHot() && m.HoldHot(100, m.base.Hot.Object) == nil })

	s = r.load()
	if got := r.send(s, Batch{Producer: 1, Sequence: 2, Count: 1}); !errors.Is(got.Err, ErrHeld) {
		t.Errorf("the lost producer got %v", got)
	}
	if got := r.send(s, Batch{Producer: 2, Count: 1}); got.Err != nil {
		t.Errorf("a newer one got %v", got)
	}
}

func TestProducersAreNotGivenUpBehindABatchThatCameMeanwhile(t *testing.T) {
	r := newRig()
	s := r.load()
	r.send(s, Batch{Producer: 1, Count: 1})
	r.checkpoint(s)
	m := NewRepair(rigLane, must(r.ReadBand(ctx, rigBand)))
	must(0, errors.Join(m.HoldHot(2, m.base.Hot.Object), m.Stage(ctx, r.Store, r.name())))
	early := must(m.Txn(ctx, r.catalog))

	r.send(s, Batch{Producer: 1, Sequence: 1, Count: 1})
	if _, err := r.catalog.Commit(ctx, early); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("the transaction from before gave %v", err)
	}
	if _, err := m.Txn(ctx, r.catalog); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("asking again gave %v", err)
	}
}

func TestARepairOfSpillsKeepsThoseThatCameMeanwhile(t *testing.T) {
	r := newRig()
	s := r.load()
	spill := func() []Spill {
		r.keepBusy(s, 2*time.Second)
		return r.checkpoint(s).Spills
	}
	var before, overtaking []Spill
	for len(before) < 3 {
		before = spill()
	}
	entries := must(r.ReadSpill(ctx, before[1]))
	r.repair(func(m *Repair, _ *Checkpoint) bool {
		m.DropSpill(before[0])
		m.ReplaceSpill(before[1], entries)
		return true
	}, func(*Repair) { overtaking = spill() })

	after := must(r.ReadCheckpoint(ctx, rigLane)).Spills
	if len(after) != 3 || after[0].Extent == before[1].Extent || after[0].Newest != before[1].Newest || !slices.Equal(after[1:], overtaking[2:]) {
		t.Errorf("the spills %v became %v", overtaking, after)
	}
}

func TestAHoldIsNotInstalledOverEventsThatACheckpointHasTrimmedMeanwhile(t *testing.T) {
	r := newRig()
	r.folded = FoldedTo(0, 0)
	s := r.load()
	r.sendOnes(s, 0, 0, 2)
	r.checkpoint(s)
	m := NewRepair(rigLane, must(r.ReadBand(ctx, rigBand)))
	must(0, errors.Join(m.HoldHot(2, "damaged"), m.Stage(ctx, r.Store, r.name())))
	if m.Hold().Object != "damaged" {
		t.Errorf("the hold blames %s", m.Hold().Object)
	}

	r.send(s, Batch{Producer: 2, Count: 1})
	r.writeOther(2)
	r.stage(nil)
	if _, err := m.Txn(ctx, r.catalog); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("got %v", err)
	}
}
