package group

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// limited adds a broker that has 1 MiB for groups, and a quarter of it for each user.
func (w *world) limited() *broker {
	w.limits = limit.New(limit.Config{GroupBytes: 1 << 20, UserPercent: 25, Logger: slog.New(slog.DiscardHandler)})
	return w.start(sighted)
}

func (w *world) as(user string) context.Context {
	return limit.For(w.Context(), limit.Client{User: user})
}

func (w *world) commitAs(user, name string, partition int32, metadataBytes int) error {
	b := w.coordinator(w.brokers[0], name)
	offset := Offset{Partition{"t", partition}, groupstore.Offset{At: 1, Metadata: strings.Repeat("m", metadataBytes)}}
	_, err := b.Commit(w.as(user), name, b.connect(), outside, []Offset{offset})
	return err
}

// fill makes groups for a user until one is refused, and returns how many it made.
func (w *world) fill(user, prefix string) int {
	w.Helper()
	for n := range 200 {
		if err := w.commitAs(user, fmt.Sprint(prefix, n), 0, 4096); errors.Is(err, limit.ErrExceeded) {
			return n
		} else if err != nil {
			w.Fatal(err)
		}
		time.Sleep(2 * minRecountGap)
	}
	w.Fatal("no group was refused")
	return 0
}

func TestAUsersGroupsAreLimitedAcrossBrokers(t *testing.T) {
	simulate(t, func(w *world) {
		w.limited()
		w.limited()
		w.limited()
		// Each is charged a little over 12 KiB, and a broker may be one count behind.
		if made := w.fill("eve", "a"); made < 20 || made > 26 {
			t.Errorf("eve made %d groups in 256 KiB", made)
		}
		if err := w.commitAs("bob", "bobs", 0, 0); err != nil {
			t.Errorf("another user: %v", err)
		}
	})
}

func TestExistingGroupsGoOnWhenAllRoomIsTaken(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.limited()
		if err := w.commitAs("bob", "bobs", 0, 0); err != nil {
			t.Fatal(err)
		}
		for _, user := range []string{"e1", "e2", "e3", "e4", "e5"} {
			w.fill(user, user+"-")
		}
		if err := w.commitAs("bob", "another", 0, 4096); !errors.Is(err, limit.ErrExceeded) {
			t.Fatalf("a new group in a full cluster: %v", err)
		}
		if err := w.commitAs("bob", "bobs", 1, 100); err != nil {
			t.Errorf("an existing group's commit for one more partition: %v", err)
		}
		heavy := joinAs("")
		heavy.Protocols = []membership.Protocol{{Name: "p", Metadata: make([]byte, 100<<10)}}
		if reply := b.Join(w.as("bob"), "bobs", heavy); !errors.Is(reply.Err, limit.ErrExceeded) {
			t.Errorf("a heavy member: %v", reply.Err)
		}
		if reply := b.Join(w.as("bob"), "bobs", joinAs("")); reply.Err != nil {
			t.Errorf("an existing group's new member: %v", reply.Err)
		}
		for n := range 2 {
			if err := b.Delete(w.Context(), fmt.Sprint("e1-", n), b.connect()); err != nil {
				t.Fatal(err)
			}
		}
		if err := w.commitAs("bob", "another", 0, 4096); err != nil {
			t.Errorf("after deleting: %v", err)
		}
	})
}

// Such a group is in memory only, for as long as the session that was asked for.
func TestMemberIDsThatAreNeverUsedAreCharged(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.limited()
		join := joinAs("")
		join.TwoSteps = true
		for n := 0; !errors.Is(b.Join(w.as("eve"), fmt.Sprint("g", n), join).Err, limit.ErrExceeded); n++ {
			if n == 40 {
				t.Fatal("no id was refused")
			}
		}
		time.Sleep(join.SessionTimeout + 2*keepFor)
		if made := w.fill("eve", "a"); made < 20 {
			t.Errorf("after the ids have expired, eve could make only %d groups", made)
		}
	})
}

// The coordinator works assignments out itself, so no request says how large they will be.
func TestAssignmentsOfIncrementalGroupsAreLimited(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.limited()
		beat := func(name string, epoch int32) (membership.HeartbeatResponse, error) {
			return b.ConsumerHeartbeat(w.as("eve"), name, b.connect(), membership.HeartbeatRequest{
				Caller: membership.Caller{MemberID: "m", Generation: epoch}, RebalanceTimeout: time.Minute,
				Topics: []string{"wide"}, Owned: membership.Partitions{},
			})
		}
		epochs := map[string]int32{}
		for n := range 10 {
			name := fmt.Sprint("g", n)
			epochs[name] = must(beat(name, 0)).Epoch
		}
		must(w.topics.Create(w.Context(), topic.Spec{Name: "wide", Partitions: 10_000}))
		time.Sleep(5 * time.Second)

		assigned := 0
		for name, epoch := range epochs {
			pulse, err := beat(name, epoch)
			if err != nil && !errors.Is(err, kerr.GroupMaxSizeReached) {
				t.Fatal(err)
			}
			assigned += len(pulse.Assigned)
		}
		// Each takes 120 kB.
		if assigned < 1 || assigned > 2 {
			t.Errorf("%d groups got their partitions", assigned)
		}
	})
}
