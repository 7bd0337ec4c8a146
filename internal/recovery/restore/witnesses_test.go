package restore

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/witness"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// claimIn returns the one that a segment has.
func (w *world) claimIn(name string) *lane.BandEntry {
	return must(claims.Between(w.ctx, w.Store, 0, cluster.NoObjects, func(c *lane.BandEntry) bool { return c.Segment == name }))[0]
}

// testify stores a broker's statement, some eras after the present one.
func (w *world) testify(log *witness.Log, erasLater cluster.Era) {
	era, _ := w.Cluster.CurrentEra()
	w.Must(witness.Put(w.ctx, w.Store, w.Cluster.NewName(), log.Statement(era+erasLater, 0)))
}

// strandAClaim has a segment missing and the next one stored, with neither committed.
func (w *world) strandAClaim() (missing, stranded *lane.BandEntry) {
	w.Produce(w.a, w.b)
	first, _ := w.Upload(w.a)
	second, _ := w.Upload(w.a)
	missing, stranded = w.claimIn(first), w.claimIn(second)
	w.Must(w.Store.Delete(w.ctx, first))
	return missing, stranded
}

func sequencerOf(made ...*lane.BandEntry) *witness.Log {
	log := witness.NewLog()
	for _, claim := range made {
		log.Claimed(claim)
	}
	return log
}

func TestARestoreLeavesNoHoleForASegmentThatNeverArrived(t *testing.T) {
	for name, log := range map[string]func(*world, *lane.BandEntry, *lane.BandEntry) *witness.Log{
		"its sequencer never sent it": func(_ *world, missing, stranded *lane.BandEntry) *witness.Log {
			return sequencerOf(missing, stranded)
		},
		"its sequencer cut it, and stored no later claim": func(w *world, missing, stranded *lane.BandEntry) *witness.Log {
			opener := missing.Band.Opener(w.newest(missing.Band), 1, 0)
			return sequencerOf(missing, stranded, must(opener.Claim(missing.Era, "never stored", 0, nil)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			missing, stranded := w.strandAClaim()
			before := w.consume()
			w.testify(log(w, missing, stranded), 0)

			if account := w.restore(); strings.Contains(account, "skipped") || strings.Contains(account, SalvagePrefix) {
				t.Error(account)
			}
			w.wantAllBack(before)
		})
	}
}

func TestAGapWithoutProofStaysAHole(t *testing.T) {
	for name, testify := range map[string]func(w *world, missing, stranded *lane.BandEntry){
		"its sequencer died too": func(*world, *lane.BandEntry, *lane.BandEntry) {},
		"the missing claim was sent": func(w *world, missing, stranded *lane.BandEntry) {
			log := sequencerOf(missing, stranded)
			log.Sending(missing)
			w.testify(log, 0)
		},
		"another node has rolled forward since": func(w *world, missing, stranded *lane.BandEntry) {
			w.testify(sequencerOf(missing, stranded), 0)
			other := witness.NewLog()
			other.Committed(w.newest(missing.Band))
			w.testify(other, 1)
		},
		"the statement is of an earlier term": func(w *world, missing, _ *lane.BandEntry) {
			earlier := *missing
			earlier.Term--
			earlier.Base = 0
			earlier.Position = earlier.Term + 1
			w.testify(sequencerOf(&earlier), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			missing, stranded := w.strandAClaim()
			testify(w, missing, stranded)
			if account := w.restore(); !strings.Contains(account, "0:2+2") {
				t.Error(account)
			}
		})
	}
}

// The bucket is the same as if both segments had been acknowledged, and the first then lost.
func TestARestoreWithoutAWitnessLeavesNoHoleForASegmentThatNeverArrived(t *testing.T) {
	w := newWorld(t)
	w.strandAClaim()

	var verdict error
	if account := w.restore(); strings.Contains(account, "0:2+2") {
		verdict = errors.New("offsets that nobody has seen are a hole")
	}
	knownbug.Shows(t, verdict)
}

// reusesOffsets returns an error if some partition now ends before it did.
func (w *world) reusesOffsets(before stream) error {
	after := w.consume()
	for at, end := range before.ends {
		if after.ends[at] < end {
			return fmt.Errorf("%v ended at %d, and goes on from %d", at, end, after.ends[at])
		}
	}
	return nil
}

func TestOffsetsOfALostNewestSegmentAreAHoleIfABrokerSawThemCommitted(t *testing.T) {
	w := newWorld(t)
	lost := w.Produce(w.a)
	before := w.consume()
	reader := witness.NewLog()
	reader.Committed(w.claimIn(lost))
	w.testify(reader, 0)
	w.Must(w.Store.Delete(w.ctx, lost))

	account := w.restoreDespiteDamage()
	w.Must(w.reusesOffsets(before))
	if !strings.Contains(account, "0:1+1    1:1+1") || !strings.Contains(account, "0:1    1:1\n") || !strings.Contains(account, "even if it was acknowledged") {
		t.Error(account)
	}
}

// skipEverywhere restores with SkipOffsets, into a catalog in which a restore without it is waiting.
func (w *world) skipEverywhere() (account string) {
	cat := catalog.NewMemory()
	cfg := w.config(cat)
	must(Run(w.ctx, cfg))
	cfg.SkipOffsets = true
	account = must(Run(w.ctx, cfg))
	w.adopt(cat, account)
	return account
}

func TestTheGeneralSkipReusesNoOffsetOfASegmentThatNobodyKnowsOf(t *testing.T) {
	w := newWorld(t)
	lost := w.Produce(w.a)
	before := w.consume()
	w.Must(w.Store.Delete(w.ctx, lost))

	account := w.skipEverywhere()
	w.Must(w.reusesOffsets(before))
	if strings.Count(account, fmt.Sprintf(":1+%d", generalSkip)) != 4 || !strings.Contains(account, "even if it was acknowledged") {
		t.Error(account)
	}
}

func TestARestoreFromAFileGoesOnFromTheFurthestEndOfAnyEarlierRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		w.skipEverywhere()
		before := w.consume()

		w.restoreFromFile(file)
		w.Must(w.reusesOffsets(before))
	})
}

func TestARestoreFromAFileKeepsTheEventsThatFollowAnEarlierRestoresHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		w.skipEverywhere()
		name := w.Produce(w.a)

		account := w.restoreFromFile(file)
		if after := w.consume(); after.events[place{"a", 0, record.Offset(1 + generalSkip)}] != name {
			t.Errorf("%d events are salvaged:\n%s", len(after.salvaged), account)
		}
	})
}

func TestARestoreTellsOfLostLogObjectsThatABrokerKnewOf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, areLost := range []bool{false, true} {
			w := newWorld(t)
			earlier := w.logObjects()
			w.Create("late", 1)
			w.record()
			newest := must(cataloglog.Find(w.ctx, w.Store, w.Cluster.Identity().ID)).Root.Revision
			era, _ := w.Cluster.CurrentEra()
			w.Must(witness.Put(w.ctx, w.Store, w.Cluster.NewName(), witness.NewLog().Statement(era, newest)))
			if areLost {
				w.Must(w.Store.Delete(w.ctx, slices.DeleteFunc(w.logObjects(), func(name string) bool { return slices.Contains(earlier, name) })...))
			}

			if account := w.restoreDespiteDamage(); strings.Contains(account, "CONFIRMED CHANGES MAY BE UNDONE") != areLost {
				t.Error(account)
			}
		}
	})
}

// Without the late claim, the bucket has only the two that were cut, in the other order.
func TestAWitnessReplacesALostLateClaim(t *testing.T) {
	w := newWorld(t)
	w.Upload(w.a)
	_, quick := w.Upload(w.a)
	w.Must(quick())
	before := w.consume()
	writer := witness.NewLog()
	writer.Committed(w.newest(0))
	w.testify(writer, 0)
	for _, object := range w.Store.Objects(segment.Folder) {
		if segment.IsLate(object.Name) {
			w.Must(w.Store.Delete(w.ctx, object.Name))
		}
	}

	w.restore()
	w.wantAllBack(before)
}
