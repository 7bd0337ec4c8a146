package admission

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestTenantsAreServedInTurnHoweverManyConnectionsTheyHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(Produced, 100, 0, 100)
		many, one := newTenant(Name{User: "many"}), newTenant(Name{User: "one"})
		held := must(b.reserve(t.Context(), newTenant(Name{}), 100))
		served := make(chan *tenant, 51)
		ask := func(who *tenant) {
			c := must(b.reserve(t.Context(), who, 100))
			served <- who
			synctest.Wait()
			c.Release()
		}
		for range 50 {
			go ask(many)
		}
		synctest.Wait()
		go ask(one)
		synctest.Wait()
		held.Release()
		for place := range 51 {
			if <-served == one && place > 1 {
				t.Errorf("the tenant with one connection came after %d others", place)
			}
		}
	})
}

func TestAGreedyTenantLeavesTheReserve(t *testing.T) {
	b := newBudget(Produced, 1600, 400, 1600)
	greedy := newTenant(Name{User: "greedy"})
	for ok := true; ok; {
		_, ok = b.tryReserve(greedy, 10)
	}
	if _, ok := b.tryReserve(newTenant(Name{}), 200); !ok {
		t.Errorf("a newcomer is refused, with %d bytes used", b.used.Load())
	}
}

func TestAnOverdraftAndAReservationThatGivesUpLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, who := newBudget(Produced, 100, 0, 100), newTenant(Name{})
		first := must(b.reserve(t.Context(), who, 1))
		first.Resize(150)
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { _, _ = b.reserve(ctx, who, 1) }() // it gives up
		synctest.Wait()
		expect(t, "a reservation waits for the overdraft", b.Short(), true)
		giveUp()
		synctest.Wait()
		first.Release()
		expect(t, "used", b.used.Load(), 0)
		must(b.reserve(t.Context(), who, 100))
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expect[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
