package membership

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// newTopics makes topics t0, t1, ... of the given sizes.
func newTopics(t testing.TB, sizes ...int32) *topic.Registry {
	ctx, cat := context.Background(), catalog.NewMemory()
	c, err := cluster.Join(ctx, cat, objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	topics, err := topic.Open(ctx, cat, c, slog.Default())
	for i := 0; i < len(sizes) && err == nil; i++ {
		_, err = topics.Create(ctx, topic.Spec{Name: fmt.Sprint("t", i), Partitions: sizes[i]})
	}
	if err != nil {
		t.Fatal(err)
	}
	return topics
}

func (p Partitions) count() (n int) {
	for _, list := range p {
		n += len(list)
	}
	return n
}

// A consumer behaves as a client of an incremental group does.
type consumer struct {
	id, instance, pattern string
	epoch                 int32
	owned, told           Partitions
	unsure                bool // its last beat had no reply
}

func (c *consumer) beat(s *stage, topics *topic.Set, replyLost bool) error {
	b := HeartbeatRequest{Caller: Caller{MemberID: c.id, InstanceID: c.instance, Generation: c.epoch}, RebalanceTimeout: -1, Owned: Partitions{}}
	maps.Copy(b.Owned, c.owned)
	if c.epoch == epochJoin || c.unsure {
		b.RebalanceTimeout, b.Pattern = 30*time.Second, &c.pattern
	}
	response, err := s.ConsumerHeartbeat(s.now, topics, b)
	s.store()
	if c.unsure = replyLost; err != nil || replyLost {
		return err
	}
	if c.epoch = response.Epoch; response.Assigned != nil {
		c.told = response.Assigned
	}
	return nil
}

// settle lets consumers follow the coordinator until nothing more moves.
func settle(t interface{ Fatalf(string, ...any) }, s *stage, topics *topic.Set, consumers ...*consumer) {
	for range 8 {
		s.wait(time.Second)
		for _, c := range consumers {
			c.owned = c.told
			if err := c.beat(s, topics, false); err != nil {
				t.Fatalf("%s: %v", c.id, err)
			}
		}
	}
	if s.Phase != Stable && len(consumers) > 0 {
		t.Fatalf("the group is still %s", s.Phase)
	}
}

func TestNoPartitionEverHasTwoOwnersAndAllEndWithOne(t *testing.T) {
	registry := newTopics(t, 7, 3)
	before := registry.Current()
	if err := registry.Grow(t.Context(), before.ByName("t1").ID, 9); err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		s, topics, joined := newStage(), before, 0
		var consumers []*consumer
		pick := func(t *rapid.T) *consumer {
			if len(consumers) == 0 {
				t.Skip()
			}
			return consumers[rapid.IntRange(0, len(consumers)-1).Draw(t, "consumer")]
		}
		pattern := rapid.SampledFrom([]string{"t.", "t0", "t1"})
		t.Repeat(map[string]func(*rapid.T){
			"start": func(t *rapid.T) {
				joined++
				consumers = append(consumers, &consumer{id: fmt.Sprint("m", joined), pattern: pattern.Draw(t, "pattern")})
			},
			"beat": func(t *rapid.T) {
				if err := pick(t).beat(s, topics, rapid.Bool().Draw(t, "lost")); err != nil {
					t.Fatal(err)
				}
			},
			"obey": func(t *rapid.T) {
				c := pick(t)
				c.owned = c.told
			},
			"resubscribe": func(t *rapid.T) {
				c := pick(t)
				c.pattern, c.unsure = pattern.Draw(t, "pattern"), true
			},
			"stop": func(t *rapid.T) {
				c := pick(t)
				c.epoch = epochLeave
				_ = c.beat(s, topics, false) // it may never have joined
				consumers = slices.DeleteFunc(consumers, func(other *consumer) bool { return other == c })
			},
			"grow":     func(*rapid.T) { topics = registry.Current() },
			"wait":     func(*rapid.T) { s.wait(100 * time.Millisecond) },
			"failover": func(*rapid.T) { s.failover() },
			"": func(t *rapid.T) {
				for i, a := range consumers {
					if a.epoch > epochJoin && !a.unsure && !s.HeldSince(Caller{MemberID: a.id, Generation: a.epoch}, a.told) {
						t.Fatalf("%s may not commit for %v", a.id, a.told)
					}
					for _, b := range consumers {
						for id, list := range b.owned {
							if a != b && s.HeldSince(Caller{MemberID: a.id, Generation: a.epoch}, Partitions{id: list[:1]}) {
								t.Fatalf("%s may commit for a partition of %s", a.id, b.id)
							}
						}
					}
					for _, b := range consumers[:i] {
						if a.owned.meets(b.owned) {
							t.Fatalf("%s has %v and %s has %v", a.id, a.owned, b.id, b.owned)
						}
					}
				}
			},
		})

		settle(t, s, topics, consumers...)
		for _, tp := range topics.All() {
			owned, want := 0, 0
			for _, c := range consumers {
				owned += len(c.owned[tp.ID])
				if c.pattern == "t." || c.pattern == tp.Name {
					want = int(tp.Partitions)
				} else if c.owned[tp.ID] != nil {
					t.Fatalf("%s has %s without reading it", c.id, tp.Name)
				}
			}
			if owned != want {
				t.Fatalf("%d partitions of %s are owned, want %d", owned, tp.Name, want)
			}
		}
	})
}

func TestPartitionThatAMemberMayYetTakeGoesToNobodyElse(t *testing.T) {
	s, topics := newStage(), newTopics(t, 4).Current()
	a, b := &consumer{id: "a", pattern: "t0"}, &consumer{id: "b", pattern: "t0"}
	for a.told.count() == 0 {
		s.wait(time.Second)
		_ = a.beat(s, topics, false)
	}
	// a is slow to take what it was given, and hears nothing more.
	for range 4 {
		s.wait(time.Second)
		_ = b.beat(s, topics, false)
		_ = a.beat(s, topics, true)
		s.failover()
	}
	if a.told.meets(b.told) {
		t.Fatalf("a was told to have %v, and b %v", a.told, b.told)
	}
	if settle(t, s, topics, a, b); a.owned.count() != 2 || b.owned.count() != 2 {
		t.Fatalf("a has %v and b has %v", a.owned, b.owned)
	}
}

// franz-go says what it holds only in a full heartbeat, which it sends when that has changed or a heartbeat has failed.
func TestMemberThatHasLetGoIsNotPutOutAfterAFailover(t *testing.T) {
	s, topics := newStage(), newTopics(t, 4).Current()
	a, b := &consumer{id: "a", pattern: "t0"}, &consumer{id: "b", pattern: "t0"}
	settle(t, s, topics, a)
	beatTersely := func() error {
		if a.unsure || !a.owned.equal(a.told) {
			a.owned, a.unsure = a.told, true
			return a.beat(s, topics, false)
		}
		response, err := s.ConsumerHeartbeat(s.now, topics, HeartbeatRequest{Caller: Caller{MemberID: a.id, Generation: a.epoch}, RebalanceTimeout: -1})
		s.store()
		if a.unsure = err != nil; err == nil {
			a.epoch = response.Epoch
		}
		if response.Assigned != nil {
			a.told = response.Assigned
		}
		return err
	}
	var verdict error
	round := func() {
		s.wait(time.Second)
		if err := b.beat(s, topics, false); err != nil {
			t.Fatalf("b got %v", err)
		}
		if err := beatTersely(); err != nil && !kerr.IsRetriable(err) {
			verdict = fmt.Errorf("a got %w", err)
		}
	}

	for a.owned.count() == 4 {
		if round(); verdict != nil {
			t.Fatal(verdict)
		}
	}
	s.failover()
	for i := 0; i < 40 && verdict == nil; i++ { // longer than a has for letting go
		round()
	}
	if verdict == nil && (a.told.count() != 2 || b.told.count() != 2) {
		verdict = fmt.Errorf("a has %v and b has %v", a.told, b.told)
	}
	if verdict != nil {
		t.Fatal(verdict)
	}
}

func TestMemberThatWillNotLetGoIsPutOut(t *testing.T) {
	s, topics := newStage(), newTopics(t, 4).Current()
	a, b := &consumer{id: "a", pattern: "t0"}, &consumer{id: "b", pattern: "t0"}
	settle(t, s, topics, a)
	for range 30 {
		if b.beat(s, topics, false) != nil || a.beat(s, topics, false) != nil || b.told.count() > 0 {
			t.Fatal("a lost its partitions before its rebalance timeout")
		}
		if err := s.MayCommit(s.now, Caller{MemberID: "a", Generation: a.epoch}); err != nil {
			t.Fatalf("a cannot commit for what it is to give up: %v", err)
		}
		s.wait(time.Second)
	}
	if err := a.beat(s, topics, false); err != kerr.UnknownMemberID {
		t.Fatalf("a got %v", err)
	}
	if settle(t, s, topics, b); b.owned.count() != 4 {
		t.Fatalf("b has %v", b.owned)
	}
	if err := s.MayCommit(s.now, Caller{MemberID: "b", Generation: b.epoch - 1}); err != kerr.StaleMemberEpoch {
		t.Fatalf("a commit in an old epoch got %v", err)
	}
}

func TestMemberMayCommitInAnOlderEpochForWhatItHasKept(t *testing.T) {
	s, topics := newStage(), newTopics(t, 4).Current()
	a, b := &consumer{id: "a", pattern: "t0"}, &consumer{id: "b", pattern: "t0"}
	settle(t, s, topics, a)
	old := Caller{MemberID: "a", Generation: a.epoch}
	settle(t, s, topics, a, b)
	kept, lost := a.owned, b.owned
	expect := func(when string) {
		t.Helper()
		if s.failover(); a.epoch == old.Generation || !s.HeldSince(old, kept) || s.HeldSince(old, lost) {
			t.Errorf("%s, a is in epoch %d with %v", when, a.epoch, s.seats["a"].Granted)
		}
	}
	expect("after letting go")
	b.epoch = epochLeave
	_ = b.beat(s, topics, false)
	settle(t, s, topics, a)
	expect("after getting them back")
}

func TestStaticMemberComesBackToItsPartitions(t *testing.T) {
	s, topics := newStage(), newTopics(t, 4).Current()
	a, b := &consumer{id: "a", instance: "x", pattern: "t0"}, &consumer{id: "b", pattern: "t0"}
	settle(t, s, topics, a, b)
	generation, had := s.Generation, a.owned

	next := &consumer{id: "a2", instance: "x", pattern: "t0"}
	if err := next.beat(s, topics, false); err != kerr.UnreleasedInstanceID {
		t.Fatalf("a second process got %v", err)
	}
	a.epoch = epochAway
	if err := a.beat(s, topics, false); err != nil {
		t.Fatal(err)
	}
	settle(t, s, topics, b)
	settle(t, s, topics, b, next)
	if s.Generation != generation || !next.owned.equal(had) {
		t.Fatalf("generation %d became %d, and %v became %v", generation, s.Generation, had, next.owned)
	}
}

func TestProtocolsDoNotMixButFollowEachOther(t *testing.T) {
	s, topics := newStage(), newTopics(t, 4).Current()
	a := &consumer{id: "a", pattern: "t0"}
	s.Join(s.now, 1, scriptedJoin("old", map[string]string{"new": "yes"}))
	if err := a.beat(s, topics, false); err != kerr.GroupIDNotFound {
		t.Fatalf("a beat to a classic group got %v", err)
	}
	s.wait(time.Minute)
	s.Replies()
	settle(t, s, topics, a)
	s.Join(s.now, 2, scriptedJoin("old", map[string]string{"new": "yes"}))
	if err := s.Replies()[0].Err; err != kerr.InconsistentGroupProtocol {
		t.Fatalf("a join to an incremental group got %v", err)
	}
}
