package model

import (
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/tier"
)

func TestEveryLeanEntryHasItsClaimInEveryState(t *testing.T) {
	tier.Slow(t)
	holds(t, Lean{Damage: true})
}

func TestNoRuleOfLeanEntriesCanBeLeftOut(t *testing.T) {
	for _, rule := range []Rule{PointAtCarrier, PointerFenced, KeepPointedAt, KeepSaved, HorizonFirst, LogObjectBeforeClaim, SavedReadLast, WholeTrail, NoGuess} {
		result := Lean{Damage: rule == NoGuess, Without: rule}.Search()
		if result.Broken == nil {
			t.Errorf("nothing goes wrong in %d states without the rule that %s", result.States, rule)
		}
		t.Logf("%v, after:\n%s", result.Broken, strings.Join(result.Trace, "\n"))
	}
}
