package membership

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Whatever is sent, in either protocol: each request gets one reply, generations
// never fall, and a group that is left alone empties.
func TestAnyRequestsKeepTheInvariants(t *testing.T) {
	topics := newTopics(t, 3).Current()
	rapid.Check(t, func(t *rapid.T) {
		s, last, open, generation := newStage(), Ticket(0), map[Ticket]bool{}, int32(0)
		ticket := func() Ticket { last++; open[last] = true; return last }
		caller := func(t *rapid.T) Caller {
			ids := []string{"", fmt.Sprint("m", last)}
			for _, m := range s.Members() {
				ids = append(ids, m.ID)
			}
			return Caller{
				MemberID:   rapid.SampledFrom(ids).Draw(t, "id"),
				InstanceID: rapid.SampledFrom([]string{"", "", "x", "y"}).Draw(t, "instance"),
				Generation: rapid.SampledFrom([]int32{s.Generation, s.Generation - 1, 0, -1, -2}).Draw(t, "generation"),
			}
		}
		check := func(t *rapid.T) {
			s.store()
			for _, r := range s.Replies() {
				if !open[r.Ticket] {
					t.Fatalf("ticket %d has a second reply", r.Ticket)
				}
				delete(open, r.Ticket)
			}
			for _, seat := range s.seats {
				if seat.InstanceID != "" && s.instance(seat.InstanceID) != seat {
					t.Fatalf("instance %s has two seats", seat.InstanceID)
				}
			}
			if s.Generation < generation || (s.Phase == Empty) != (s.Len() == 0) {
				t.Fatalf("%s with %d members; generation %d follows %d", s.Phase, s.Len(), s.Generation, generation)
			}
			generation = s.Generation
		}
		t.Repeat(map[string]func(*rapid.T){
			"join": func(t *rapid.T) {
				c := caller(t)
				j := scriptedJoin(c.MemberID, map[string]string{
					"instance": c.InstanceID, "speaks": rapid.SampledFrom([]string{"a", "b", "a,b"}).Draw(t, "speaks"),
				})
				j.TwoSteps, j.FreshID = rapid.Bool().Draw(t, "two steps"), fmt.Sprint("m", last+1)
				s.Join(s.now, ticket(), j)
			},
			"sync":  func(t *rapid.T) { c := caller(t); s.Sync(s.now, ticket(), Sync{Caller: c}) },
			"leave": func(t *rapid.T) { c := caller(t); _ = s.Leave(s.now, c.MemberID, c.InstanceID) },
			"beat": func(t *rapid.T) {
				last++
				_, _ = s.ConsumerHeartbeat(s.now, topics, HeartbeatRequest{Caller: caller(t), FreshID: fmt.Sprint("b", last), Topics: []string{"t0"}})
			},
			"wait":     func(t *rapid.T) { s.wait(time.Duration(rapid.IntRange(1, 12).Draw(t, "seconds")) * time.Second) },
			"failover": func(*rapid.T) { s.failover(); clear(open) },
			"":         check,
		})
		s.wait(time.Hour)
		if check(t); len(open) > 0 || s.Len() > 0 {
			t.Fatalf("%d requests still wait, and %d members remain", len(open), s.Len())
		}
	})
}
