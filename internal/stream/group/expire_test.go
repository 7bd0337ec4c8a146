package group

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/membership"
)

func TestOffsetsExpireOnlyAfterAWholePeriodWithoutMembersOrCommits(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member := w.form(b, "g", 1)[0]
		w.commit(b, member, 5)
		for range 2 * time.Hour / (30 * time.Second) {
			time.Sleep(30 * time.Second)
			w.persist(func() error { return b.Heartbeat(w.Context(), "g", member) })
		}
		time.Sleep(time.Hour) // the member's session ends 45 s into this
		w.expect(b, 5)
		w.commit(b, outside, 5)
		time.Sleep(time.Hour - time.Second)
		w.expect(b, 5)

		time.Sleep(maxPatrolPeriod + 2*time.Second)
		if w.expect(b, -1); w.held() > 0 {
			w.Errorf("%d bytes are left", w.held())
		}
	})
}

func TestGroupThatDiedWithItsCoordinatorExpires(t *testing.T) {
	simulate(t, func(w *world) {
		first := w.start(sighted)
		w.commit(first, w.form(first, "g", 1)[0], 5)
		first.kill()
		w.start(sighted)
		if time.Sleep(time.Hour + 3*maxPatrolPeriod); w.held() > 0 {
			w.Errorf("%d bytes are left", w.held())
		}
	})
}

// KafkaJS keeps trying a dead coordinator for most of a minute, and then joins as a new member.
func TestSessionsRunAfterACoordinatorsDeathThoughNobodyAsks(t *testing.T) {
	const session = 45 * time.Second // see joinAs
	for away, wantMembers := range map[time.Duration]int{
		adoptAfter + session - time.Second:    1,
		adoptAfter + session + 10*time.Second: 0,
	} {
		simulate(t, func(w *world) {
			first := w.start(sighted)
			w.form(first, "g", 1)
			second := w.start(sighted)
			first.kill()
			time.Sleep(away)
			if got := len(must(second.Describe(w.Context(), "g")).Members); got != wantMembers {
				w.Errorf("after %v the group has %d members, want %d", away, got, wantMembers)
			}
		})
	}
}

func TestExpiryRunsByTheGivenClockAlone(t *testing.T) {
	simulate(t, func(w *world) {
		stopped := time.Now()
		w.clock = func() time.Time { return stopped }
		b := w.start(sighted)
		w.commit(b, outside, 5)
		time.Sleep(2 * time.Hour)
		w.expect(b, 5)
	})
}

// Its partitions are read by nobody meanwhile.
func TestAMemberThatIsGoneLosesItsSeatThoughCoordinatorsKeepChanging(t *testing.T) {
	const between = 30 * time.Second // of a session of 45
	simulate(t, func(w *world) {
		b := w.start(sighted)
		must(b.ConsumerHeartbeat(w.Context(), "g", b.connect(), membership.HeartbeatRequest{Caller: membership.Caller{MemberID: "gone"}, Topics: []string{"t"}}))
		seats := func() (n int) {
			w.persist(func() error {
				described, err := b.Describe(w.Context(), "g")
				n = len(described.Members)
				return err
			})
			return n
		}
		for range 4 {
			time.Sleep(between)
			b.kill()
			b = w.start(sighted)
			seats() // so that it takes the group
		}
		if seats() > 0 {
			w.Errorf("it has its seat after %v of silence", 4*between)
		}
	})
}
