package cluster

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// servingTrust is that of a node which has started, and has verified its catalog.
func servingTrust(now time.Time) trust {
	var t trust
	t.join([]byte("first"))
	t.beginChecking(now)
	t.beginClearing()
	t.clear(t.disconnects)
	return t
}

func evidenceOf(incarnation string, startedAt, confirmed, readAt catalog.Revision) evidence {
	return evidence{
		revision:    readAt,
		incarnation: catalog.Item{Value: []byte(incarnation), Revision: startedAt},
		confirmed:   catalog.Item{Value: confirmedFormat.Marshal(confirmed)},
	}
}

func TestWhatEachSignOfARollbackHoldsBack(t *testing.T) {
	now := time.Now()
	type waits struct{ check, stamp, rollForward bool }
	for name, c := range map[string]struct {
		play func(*trust)
		want waits
	}{
		"nothing":         {func(*trust) {}, waits{}},
		"a short silence": {func(t *trust) { t.heardAt = now.Add(-longSilence) }, waits{}},
		"a long silence":  {func(t *trust) { t.heardAt = now.Add(-2 * longSilence) }, waits{stamp: true, rollForward: true}},
		"a break":         {func(t *trust) { t.countBreaks(1) }, waits{stamp: true, rollForward: true}},
		"a restart":       {func(t *trust) { t.meet([]byte("second")) }, waits{check: true, stamp: true}},
		"a restart, and a stamp from before it": {func(t *trust) {
			t.weigh(evidenceOf("second", 10, 9, 20), t.disconnects)
		}, waits{check: true, stamp: true}},
		"a restart, and a stamp from after it": {func(t *trust) {
			t.weigh(evidenceOf("second", 10, 11, 20), t.disconnects)
		}, waits{rollForward: true}},
		"a break, and a stamp from before the return": {func(t *trust) {
			t.countBreaks(1)
			t.weigh(evidenceOf("first", 1, 19, 20), t.disconnects)
		}, waits{stamp: true, rollForward: true}},
		"a break, and a stamp from after the return": {func(t *trust) {
			t.countBreaks(1)
			t.weigh(evidenceOf("first", 1, 19, 20), t.disconnects)
			t.weigh(evidenceOf("first", 1, 21, 22), t.disconnects)
		}, waits{rollForward: true}},
		"a break during the check of a restart": {func(t *trust) {
			covered := t.weigh(evidenceOf("second", 10, 9, 20), t.disconnects)
			t.countBreaks(1)
			t.pass(covered)
		}, waits{stamp: true, rollForward: true}},
	} {
		state := servingTrust(now)
		c.play(&state)
		got := waits{state.needsCheck(toServe, now), state.needsCheck(toStamp, now), state.isUnverified(now)}
		if got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

func TestNoStepsMakeANodeTrustASecondRunOrForgetAProof(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		now := time.Now()
		state := servingTrust(now)
		state.oneRun = true
		covered := checkScope{incarnation: "first"}
		for revision := range catalog.Revision(40) {
			before := state
			run := []string{"first", "second", ""}[random.IntN(3)]
			switch random.IntN(7) {
			case 0:
				now = now.Add(time.Duration(random.Int64N(int64(2 * longSilence))))
				state.hear(now)
			case 1:
				state.countBreaks(state.breaks + 1)
			case 2:
				if state.meet([]byte(run)) != (run == "first") {
					t.Fatalf("seed %d: the wrong verdict on an answer of run %q", seed, run)
				}
			case 3:
				covered = state.weigh(evidenceOf(run, 20, revision, revision+1), state.disconnects)
			case 4:
				state.pass(covered)
			case 5:
				state.clear(random.IntN(state.disconnects + 1))
			case 6:
				state.excuse(state.disconnects)
			}

			fell := state.checked < before.checked || state.cleared < before.cleared || before.runEnded && !state.runEnded
			ahead := max(state.checked, state.cleared, state.excused) > state.disconnects
			if fell || ahead || string(state.incarnation) != "first" {
				t.Fatalf("seed %d: from %+v to %+v", seed, before, state)
			}
		}
	}
}
