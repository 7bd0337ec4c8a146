package read

import (
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
)

func TestOnlyPlansAtRestMakeWayForAnother(t *testing.T) {
	now := time.Now()
	var plans []*plan
	for i := range maxPlans {
		if mustWait(plans, record.Offset(i)) {
			t.Fatalf("a plan must wait for only %d others", i)
		}
		plans = append(plans, &plan{offset: record.Offset(i), used: now})
	}
	if !mustWait(plans, maxPlans) {
		t.Error("there is no bound on the plans in the making")
	}
	if left := withoutStalest(plans, now.Add(time.Minute)); len(left) != maxPlans {
		t.Fatalf("%d plans in the making are left", len(left))
	}

	for _, p := range plans {
		p.made = true
	}
	if left := withoutStalest(plans, now.Add(planRest/2)); len(left) != maxPlans {
		t.Fatalf("%d plans in use are left", len(left))
	}

	stalest := plans[3]
	stalest.used = now.Add(-time.Second)
	if left := withoutStalest(plans, now.Add(planRest)); len(left) != maxPlans-1 || slices.Contains(left, stalest) {
		t.Errorf("%d plans at rest are left, want all but the stalest", len(left))
	}
}
