package crew

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
)

const light = 256 << 10

func nameOf(i int) string { return fmt.Sprint("compactor-", i) }

// viewOf has n healthy members and Larkfield's 63 bands, all alike.
func viewOf(n int) View {
	v := View{Weights: map[index.Band]int64{}, Members: map[string]Report{}}
	for i := range n {
		v.Members[nameOf(i)] = Report{Share: health.FullShare}
	}
	for band := range index.Band(63) {
		v.Weights[band] = light
	}
	return v
}

// settled is viewOf with its plan stored.
func settled(n int) View {
	v := viewOf(n)
	v.Plan = Plan{}.with(v.Owners())
	return v
}

func bandsOf(owners map[index.Band]string, name string) []index.Band {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(owners)), func(band index.Band) bool { return owners[band] != name })
}

func TestEachCompactorGetsAdjacentBandsAndNoMuchMoreThanItsShare(t *testing.T) {
	for _, skewed := range []bool{false, true} {
		for n := 1; n <= 130; n++ {
			v := viewOf(n)
			if skewed {
				v.Weights[7], v.Weights[8], v.Weights[40] = 30*light, 30*light, 10*light
			}
			owners := v.Owners()
			loads := v.loads(owners)
			var total int64
			for _, weight := range v.Weights {
				total += weight
			}
			heaviest := slices.Max(slices.Collect(maps.Values(v.Weights)))
			unavoidable := max(heaviest, (total/light+int64(n)-1)/int64(n)*light) // bands do not divide
			if busiest := slices.Max(slices.Collect(maps.Values(loads))); len(owners) != len(v.Weights) || busiest > max(unavoidable, total*5/4/int64(n)+heaviest/2) {
				t.Errorf("%d compactors: %v", n, loads)
			}
			if runs := countRuns(owners); runs != len(loads) {
				t.Errorf("%d compactors have %d runs of bands", len(loads), runs)
			}
			v.Plan = Plan{}.with(owners)
			if next, _ := v.Balance(); next != nil {
				t.Errorf("the bands of %d compactors are dealt again and again", n)
			}
		}
	}
}

func TestNoOtherBandMovesWhenACompactorLeaves(t *testing.T) {
	for _, n := range []int{4, 10, 40} {
		v := settled(n)
		before := v.Owners()
		delete(v.Members, nameOf(0))
		for band, owner := range v.Owners() {
			if owner == nameOf(0) || before[band] != nameOf(0) && owner != before[band] {
				t.Errorf("of %d compactors, band %d went from %s to %s", n, band, before[band], owner)
			}
		}
		if next, after := v.Balance(); next != nil && after < storeAfter {
			t.Errorf("of %d compactors, one that is away for %v would not get its bands back", n, after)
		}
	}
}

func TestANewCompactorGetsItsShareAndTheOthersKeepMostOfTheirs(t *testing.T) {
	v := settled(3)
	before := v.Owners()
	v.Members[nameOf(3)] = Report{Share: health.FullShare}
	v.Plan, _ = v.Balance()
	after := v.Owners()
	for name := range v.Members {
		bands := bandsOf(after, name)
		kept := slices.DeleteFunc(slices.Clone(bands), func(band index.Band) bool { return before[band] != name })
		if len(bands) < 15 || name != nameOf(3) && len(kept) < len(bands)/2 {
			t.Errorf("%s has %v, of which it had %v", name, bands, kept)
		}
	}
}

func TestReturningCompactorGetsItsShareAndNoHeavyBand(t *testing.T) {
	for _, percent := range []int{25, 50} {
		v := viewOf(4)
		v.Members[nameOf(0)] = Report{Share: percent}
		bands := len(bandsOf(v.Owners(), nameOf(0)))
		if fair := len(v.Weights) * percent / (3*health.FullShare + percent); bands < fair/2 || bands > fair*3/2 {
			t.Errorf("with a share of %d%% it has %d bands, where %d would be fair", percent, bands, fair)
		}
	}
	for name := range viewOf(4).Members {
		v := viewOf(4)
		v.Members[name] = Report{Share: 25}
		v.Weights = map[index.Band]int64{0: 100 * light}
		if v.Owners()[0] == name {
			t.Errorf("%s is on its way back, and has all the work", name)
		}
	}
}

func neverSpent(index.Band) bool { return false }

// takeAll lets the member whose turn it is take bands, until none may. It returns how many times.
func takeAll(v *View) (takes int) {
	for again := true; again; {
		again = false
		for name := range v.Members {
			if next, turn, ok := v.Take(name, v.Owners(), neverSpent); ok && turn == 0 {
				v.Plan = next
				takes++
				again = true
			}
		}
	}
	return takes
}

func makeOverdue(v View, names ...string) {
	owners := v.Owners()
	for _, name := range names {
		v.Members[name] = Report{Share: health.FullShare, Overdue: bandsOf(owners, name)}
	}
}

func TestOverdueBandsGoToTheLeastLoadedInFewSteps(t *testing.T) {
	for n, want := range map[int]struct{ takes, mostBands int }{2: {1, 63}, 4: {3, 21}, 40: {1, 2}} {
		v := settled(n)
		if n == 40 { // the first have two bands each, and the last eight none
			for band := range v.Plan {
				v.Plan[band] = Post{Owner: nameOf(int(band) / 2)}
			}
		}
		before := v.Owners()
		makeOverdue(v, nameOf(0))
		takes := takeAll(&v)
		after := v.Owners()
		for band, owner := range after {
			if owner == nameOf(0) || before[band] != nameOf(0) && owner != before[band] || len(bandsOf(after, owner)) > want.mostBands {
				t.Fatalf("of %d compactors, band %d went from %s to %s, which has %v", n, band, before[band], owner, bandsOf(after, owner))
			}
		}
		if takes != want.takes {
			t.Errorf("%d compactors took %d steps, want %d", n, takes, want.takes)
		}
		if _, wait := v.Balance(); wait != 0 && wait < smallGainAfter {
			t.Errorf("%d compactors deal all bands again after only %v", n, wait)
		}
	}
}

func TestUnderOverloadAtMostAThirdLoseTheirBands(t *testing.T) {
	for _, n := range []int{3, 40, 120} {
		v := settled(n)
		before := v.Owners()
		makeOverdue(v, slices.Sorted(maps.Keys(v.Members))[:n-1]...)
		takeAll(&v)
		losers := map[string]bool{}
		for band, owner := range v.Owners() {
			if owner != before[band] {
				losers[before[band]] = true
			}
		}
		if len(losers) == 0 || len(losers) > n/3 {
			t.Errorf("%d of %d compactors lost bands", len(losers), n)
		}
	}
}

func TestUrgentBandsAreTakenEvenOnceAThirdHaveLostWork(t *testing.T) {
	v := settled(9)
	makeOverdue(v, nameOf(0), nameOf(1), nameOf(2), nameOf(3))
	takeAll(&v)
	last := nameOf(3)
	if !v.IsRationSpent() || v.loads(v.Owners())[last] == 0 {
		t.Fatalf("the plan is %v", v.Plan)
	}
	report := v.Members[last]
	report.Urgent = true
	v.Members[last] = report
	takeAll(&v)
	if v.loads(v.Owners())[last] > 0 {
		t.Errorf("the plan is %v", v.Plan)
	}
}

func TestASpentBandStays(t *testing.T) {
	v := settled(4)
	makeOverdue(v, nameOf(0))
	if next, _, ok := v.Take(nameOf(1), v.Owners(), func(index.Band) bool { return true }); ok {
		t.Errorf("it was taken: %v", next)
	}
}

// slowWithOneBand has a first member that has lost all its bands but one, which is overdue and spent.
func slowWithOneBand(share int) View {
	v := settled(21)
	for _, band := range bandsOf(v.Owners(), nameOf(0))[1:] {
		v.Plan[band] = Post{Owner: nameOf(2), TakenFrom: nameOf(0)}
	}
	v.Members[nameOf(0)] = Report{Share: share, Overdue: bandsOf(v.Owners(), nameOf(0))}
	return v
}

func TestASpentBandIsTakenFromAnOwnerThatHasLostMostOfItsOtherWork(t *testing.T) {
	isTaken := func(v View) bool {
		_, _, ok := v.Take(nameOf(1), v.Owners(), func(index.Band) bool { return true })
		return ok
	}
	if !isTaken(slowWithOneBand(28)) {
		t.Error("it stays with a compactor that has lost most of its load")
	}
	if isTaken(slowWithOneBand(70)) {
		t.Error("it was taken, though it is most of its owner's load and may have made the rest late")
	}
	overloaded := slowWithOneBand(28)
	for i := 10; i < 21; i++ {
		overloaded.Members[nameOf(i)] = Report{Share: 28}
	}
	if isTaken(overloaded) {
		t.Error("it was taken, though most compactors have lost as much")
	}
}

func TestStoredForms(t *testing.T) {
	plan := Plan{0: {Owner: "a"}, 1: {Owner: "a"}, 2: {Owner: "b", TakenFrom: "a"}, 4: {Owner: "b", TakenFrom: "a"}}
	const storedPlan = `[{"first":0,"count":2,"owner":"a"},{"first":2,"count":1,"owner":"b","taken_from":"a"},{"first":4,"count":1,"owner":"b","taken_from":"a"}]`
	if golden := planFormat.Seal([]byte(storedPlan)); !slices.Equal(plan.Encode(), golden) || !maps.Equal(DecodePlan(golden), plan) {
		t.Errorf("the plan is stored as %q", plan.Encode())
	}
	report := Report{Share: 50, Bands: []index.Band{3, 4}, Overdue: []index.Band{4}}
	if golden := reportFormat.Seal([]byte(`{"share":50,"bands":[3,4],"overdue":[4]}`)); !slices.Equal(report.Encode(), golden) {
		t.Errorf("the report is stored as %q", report.Encode())
	}
}

// Whatever is stored, every band gets a member.
func FuzzStoredForms(f *testing.F) {
	f.Add([]byte(`[{"first":4294967295,"count":3,"owner":"compactor-0","taken_from":"compactor-1"}]`), []byte(`{"share":-1,"overdue":[0,99]}`))
	f.Add([]byte(`[{"count":4294967295}]`), []byte(`{"share":1000}`))
	f.Fuzz(func(t *testing.T, plan, report []byte) {
		v := viewOf(3)
		v.Plan = DecodePlan(planFormat.Seal(plan))
		v.Members[nameOf(1)], _ = DecodeReport(reportFormat.Seal(report))
		takeAll(&v)
		v.Plan, _ = v.Balance()
		owners := v.Owners()
		for band := range v.Weights {
			if _, works := v.Members[owners[band]]; !works {
				t.Fatalf("band %d goes to %q", band, owners[band])
			}
		}
	})
}

// Neighbours by name often share a machine.
func TestADealLeavesNoCompactorWithoutWork(t *testing.T) {
	v := viewOf(40)
	owners := v.Owners()
	for name := range v.Members {
		if n := len(bandsOf(owners, name)); n < 1 || n > 2 {
			t.Errorf("%s has %d of 63 bands", name, n)
		}
	}
}

// overloaded has nine members with seven bands each. Three ask for half, and another is urgent.
func overloaded() View {
	v := settled(9)
	for i := range 3 {
		v.Members[nameOf(i)] = Report{Share: health.FullShare / 2}
	}
	v.Members[nameOf(3)] = Report{Share: health.FullShare, Overdue: bandsOf(v.Owners(), nameOf(3)), Urgent: true}
	return v
}

func TestUnderOverloadEvenOneThatHasLostWorkTakesOneBand(t *testing.T) {
	v := overloaded()
	next, _, ok := v.Take(nameOf(0), v.Owners(), neverSpent)
	v.Plan = next
	if bands := bandsOf(v.Owners(), nameOf(0)); !ok || len(bands) != 8 {
		t.Errorf("it had seven bands, and has %v", bands)
	}
}

func TestUnderOverloadBandsAreDealtAgainOnlyOnceNoneIsOverdue(t *testing.T) {
	v := overloaded()
	if next, _ := v.Balance(); next != nil {
		t.Errorf("they were dealt: %v", next)
	}
	v.Members[nameOf(3)] = Report{Share: health.FullShare}
	if next, _ := v.Balance(); next == nil {
		t.Error("they stay uneven")
	}
}
