package membership

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// rightsTo returns those of a user who may read the named topics.
func rightsTo(t *testing.T, names ...string) *access.Rights {
	ctx, cat := context.Background(), catalog.NewMemory()
	member, err := cluster.Join(ctx, cat, objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	users, err := access.Open(ctx, access.Config{Catalog: cat, Cluster: member})
	if err != nil {
		t.Fatal(err)
	}
	err = users.SetPassword(ctx, "eve", "pencil")
	for _, name := range names {
		err = errors.Join(err, users.AddACLs(ctx, access.ACL{
			Principal: access.UserPrefix + "eve", Host: access.Wildcard, Permission: access.Allow,
			Operation: access.Read, Kind: access.TopicKind, Pattern: access.Literal, Name: name,
		}))
	}
	session, loginErr := users.Login(ctx, "eve", "pencil", "10.0.0.1:1")
	if err := errors.Join(err, loginErr); err != nil {
		t.Fatal(err)
	}
	rights, err := session.Rights()
	if err != nil {
		t.Fatal(err)
	}
	return rights
}

func TestAnEpochTellsNothingOfHiddenTopics(t *testing.T) {
	s, topics, none := newStage(), newTopics(t, 2), rightsTo(t)
	epochs := map[string]int32{}
	// rise returns how far a heartbeat moves the group's epoch.
	rise := func(id, pattern string, rights *access.Rights) int32 {
		t.Helper()
		s.now = s.now.Add(time.Second)
		before := s.Generation
		response, err := s.ConsumerHeartbeat(s.now, topics.Current(), HeartbeatRequest{
			Caller: Caller{MemberID: id, Generation: epochs[id]}, RebalanceTimeout: time.Minute, Pattern: &pattern, Owned: Partitions{}, Rights: rights,
		})
		if err != nil {
			t.Fatal(err)
		}
		epochs[id] = response.Epoch
		return int32(s.Generation - before)
	}
	rise("a", "x", none)
	rise("b", "new.*", none)
	if miss, hit, back := rise("a", "y", none), rise("a", "t0", none), rise("a", "z", none); hit != miss || back != miss {
		t.Errorf("the epoch rose by %d for no match, by %d for a hidden one, and by %d after that", miss, hit, back)
	}

	if _, err := topics.Create(t.Context(), topic.Spec{Name: "new-secret", Partitions: 1}); err != nil {
		t.Fatal(err)
	}
	if others, own := rise("a", "z", none), rise("b", "new.*", none); others+own != 0 {
		t.Errorf("a hidden topic's creation raised the epoch by %d and %d", others, own)
	}

	if rise("b", "new.*", rightsTo(t, "new-secret")); s.seats["b"].Target.count() != 1 {
		t.Error("a member that gains the right is not given the topic")
	}
	if rise("b", "new.*", none); s.seats["b"].Target.count() != 0 {
		t.Error("a member that loses the right keeps the topic")
	}
}

func TestANewCoordinatorWaitsForAMembersRightsBeforeANewTopicCounts(t *testing.T) {
	for _, mayRead := range [][]string{nil, {"new-secret"}} {
		s, topics, rights := newStage(), newTopics(t, 2), rightsTo(t, mayRead...)
		epochs := map[string]int32{}
		beat := func(id, pattern string) {
			t.Helper()
			s.now = s.now.Add(time.Second)
			response, err := s.ConsumerHeartbeat(s.now, topics.Current(), HeartbeatRequest{
				Caller: Caller{MemberID: id, Generation: epochs[id]}, RebalanceTimeout: time.Minute, Pattern: &pattern, Owned: Partitions{}, Rights: rights,
			})
			if err != nil {
				t.Fatal(err)
			}
			epochs[id] = response.Epoch
		}
		beat("a", "x")
		beat("b", "new.*")
		stored, before := s.Changes(), s.Generation
		s.Roster = New()
		s.Apply(stored)
		s.Resume(s.now)
		if _, err := topics.Create(t.Context(), topic.Spec{Name: "new-secret", Partitions: 1}); err != nil {
			t.Fatal(err)
		}

		beat("a", "x")
		beat("b", "new.*")
		if rose, given := s.Generation != before, s.seats["b"].Target.count(); given != len(mayRead) || rose != (given > 0) {
			t.Errorf("with the right to %v, the epoch rose: %t, and the member has %d partitions", mayRead, rose, given)
		}
	}
}

// A user who is near the limit on groups can measure a group's size to the byte.
func TestAGroupsSizeTellsNothingOfHiddenTopics(t *testing.T) {
	topics, none := newTopics(t, slices.Repeat([]int32{1}, 200)...), rightsTo(t)
	size := func(pattern string) (charged, stored int) {
		s := newStage()
		beat := HeartbeatRequest{Caller: Caller{MemberID: "a"}, RebalanceTimeout: time.Minute, Pattern: &pattern, Rights: none}
		if _, err := s.ConsumerHeartbeat(s.now, topics.Current(), beat); err != nil {
			t.Fatal(err)
		}
		return s.Bytes(), stringsBytes(s.Changes().Members[0].Barred)
	}
	miss, _ := size("x.*")
	for _, pattern := range []string{"t17", "t.*"} {
		if charged, stored := size(pattern); charged != miss || stored > memberCost {
			t.Errorf("%s is charged %d bytes and stores %d of hidden names; a pattern that matches nothing is charged %d", pattern, charged, stored, miss)
		}
	}
}

func TestAMemberIsBarredFromMoreTopicsThanItLists(t *testing.T) {
	s, topics := newStage(), newTopics(t, slices.Repeat([]int32{1}, 200)...)
	epochs := map[string]int32{}
	// heartbeat returns how many partitions the member is to have.
	beat := func(id string, rights *access.Rights) int {
		t.Helper()
		s.now = s.now.Add(time.Second)
		response, err := s.ConsumerHeartbeat(s.now, topics.Current(), HeartbeatRequest{
			Caller: Caller{MemberID: id, Generation: epochs[id]}, RebalanceTimeout: time.Minute, Pattern: new("t.*"), Owned: Partitions{}, Rights: rights,
		})
		if err != nil {
			t.Fatal(err)
		}
		epochs[id] = response.Epoch
		return s.seats[id].Target.count()
	}
	// These two come last by name.
	none, one, both := rightsTo(t), rightsTo(t, "t99"), rightsTo(t, "t98", "t99")
	for i, rights := range []*access.Rights{none, one, both} {
		if given := beat("a", rights); given != i {
			t.Errorf("with the right to %d topics it has %d", i, given)
		}
	}
	if given := beat("a", one); given != 1 {
		t.Errorf("it keeps %d topics, with the right to one", given)
	}

	// A new coordinator knows only the list, until the member's first heartbeat.
	beat("b", none)
	stored, before := s.Changes(), s.Generation
	s.Roster = New()
	s.Apply(stored)
	s.Resume(s.now)
	if a, b := beat("a", one), beat("b", none); a != 1 || b != 0 || s.Generation != before {
		t.Errorf("under a new coordinator the members have %d and %d, and the epoch rose by %d", a, b, s.Generation-before)
	}
}
