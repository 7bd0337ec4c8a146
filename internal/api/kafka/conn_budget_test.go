package kafka

import (
	"context"
	"testing"
	"testing/synctest"
)

func TestTenantsAreServedInTurnHoweverManyConnectionsTheyHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(forProduced, 100, 0, 100)
		many, one := newTenant(tenantName{user: "many"}), newTenant(tenantName{user: "one"})
		held := must(b.claim(t.Context(), newTenant(tenantName{}), 100))
		served := make(chan *tenant, 51)
		ask := func(who *tenant) {
			c := must(b.claim(t.Context(), who, 100))
			served <- who
			synctest.Wait()
			c.release()
		}
		for range 50 {
			go ask(many)
		}
		synctest.Wait()
		go ask(one)
		synctest.Wait()
		held.release()
		for place := range 51 {
			if <-served == one && place > 1 {
				t.Errorf("the tenant with one connection came after %d others", place)
			}
		}
	})
}

func TestAGreedyTenantLeavesTheReserve(t *testing.T) {
	b := newBudget(forProduced, 1600, 400, 1600)
	greedy := newTenant(tenantName{user: "greedy"})
	for ok := true; ok; {
		_, ok = b.tryClaim(greedy, 10)
	}
	if _, ok := b.tryClaim(newTenant(tenantName{}), 200); !ok {
		t.Errorf("a newcomer is refused, with %d bytes used", b.used.Load())
	}
}

func TestAnOverdraftAndAClaimThatGivesUpLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, who := newBudget(forProduced, 100, 0, 100), newTenant(tenantName{})
		first := must(b.claim(t.Context(), who, 1))
		first.resize(150)
		ctx, giveUp := context.WithCancel(t.Context())
		go b.claim(ctx, who, 1)
		synctest.Wait()
		expect(t, "a claim waits for the overdraft", b.short(), true)
		giveUp()
		synctest.Wait()
		first.release()
		expect(t, "used", b.used.Load(), 0)
		must(b.claim(t.Context(), who, 100))
	})
}
