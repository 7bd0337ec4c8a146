package catalogserver

import (
	"slices"
	"syscall"
	"testing"
	"time"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

// An ailment is what a member adds to each sync, and to each probe from or to it.
type ailment struct {
	disk, network time.Duration
	down          bool
	stalled       time.Duration // of each second
}

func measured(names []string, ailments map[string]ailment) readings {
	all := readings{}
	for _, name := range names {
		if ailments[name].down {
			continue
		}
		own := reading{Sync: 2*time.Millisecond + ailments[name].disk, Stalled: ailments[name].stalled, Trips: map[string]time.Duration{}}
		for _, other := range names {
			if other != name && !ailments[other].down {
				own.Trips[other] = 3*time.Millisecond + ailments[name].network + ailments[other].network
			}
		}
		all[name] = own
	}
	return all
}

var (
	threeMembers = []string{"a", "b", "c"}
	fiveMembers  = []string{"a", "b", "c", "d", "e"}

	slowDisk    = ailment{disk: 400 * time.Millisecond}
	slowNetwork = ailment{network: 200 * time.Millisecond}
)

// playSuccession returns when the leadership moved, from a, and who has it in the end.
func playSuccession(names []string, length time.Duration, ailments func(at time.Duration, leader string) map[string]ailment) (moves []time.Duration, leader string) {
	leader = "a"
	judge, start := succession{members: len(names)}, time.Now()
	for at := time.Duration(0); at < length; at += probeEvery / 2 {
		if next := judge.next(start.Add(at), leader, measured(names, ailments(at, leader))); next != "" {
			moves = append(moves, at)
			leader = next
		}
	}
	return moves, leader
}

func TestTheLeadershipMovesOnlyWhereThatHelps(t *testing.T) {
	for name, c := range map[string]struct {
		members  []string
		ailments map[string]ailment
		want     string
	}{
		"healthy":                     {threeMembers, nil, "a"},
		"the leader's disk":           {threeMembers, map[string]ailment{"a": slowDisk}, "b"},
		"the leader's network":        {threeMembers, map[string]ailment{"a": slowNetwork}, "b"},
		"too little to notice":        {threeMembers, map[string]ailment{"a": {network: 30 * time.Millisecond}}, "a"},
		"a leader under a CPU quota":  {threeMembers, map[string]ailment{"a": {network: 60 * time.Millisecond}}, "b"},
		"a follower":                  {threeMembers, map[string]ailment{"b": slowDisk}, "a"},
		"both followers":              {threeMembers, map[string]ailment{"b": slowDisk, "c": slowNetwork}, "a"},
		"every disk":                  {threeMembers, map[string]ailment{"a": slowDisk, "b": slowDisk, "c": slowDisk}, "a"},
		"every network":               {threeMembers, map[string]ailment{"a": slowNetwork, "b": slowNetwork, "c": slowNetwork}, "a"},
		"a slow member in any quorum": {threeMembers, map[string]ailment{"a": slowDisk, "c": {down: true}}, "a"},
		"a leader of an old release":  {threeMembers, map[string]ailment{"a": {down: true}}, "a"},
		"two of five":                 {fiveMembers, map[string]ailment{"a": slowDisk, "b": slowNetwork}, "c"},
		"three of five":               {fiveMembers, map[string]ailment{"a": slowDisk, "b": slowDisk, "c": slowDisk}, "a"},
	} {
		moves, leader := playSuccession(c.members, time.Minute, func(time.Duration, string) map[string]ailment { return c.ailments })
		if leader != c.want || len(moves) > 1 || len(moves) == 1 && moves[0] > 2500*time.Millisecond {
			t.Errorf("%s: %s leads after moves at %v; want %s", name, leader, moves, c.want)
		}
	}
}

// On noisy machines the others' worst probe of a second is not much quicker than one stall of 80 ms.
func TestALeaderThatMostlyStallsIsReplacedAmongNoisyMembers(t *testing.T) {
	noisy := ailment{disk: 10 * time.Millisecond, network: 20 * time.Millisecond, stalled: 100 * time.Millisecond}
	stalling := ailment{disk: 10 * time.Millisecond, network: 80 * time.Millisecond, stalled: 750 * time.Millisecond}
	for want, ailments := range map[string]map[string]ailment{
		"b": {"a": stalling, "b": noisy, "c": noisy},
		"c": {"a": stalling, "b": {stalled: stalling.stalled}, "c": noisy},
		"a": {"a": stalling, "b": stalling, "c": stalling},
	} {
		moves, leader := playSuccession(threeMembers, time.Minute, func(time.Duration, string) map[string]ailment { return ailments })
		if leader != want || len(moves) > 1 || len(moves) == 1 && moves[0] > 2500*time.Millisecond {
			t.Errorf("%s leads after moves at %v; want %s", leader, moves, want)
		}
	}
}

func TestStallsThatComeSeldomMoveNothing(t *testing.T) {
	moves, _ := playSuccession(threeMembers, time.Hour, func(at time.Duration, leader string) map[string]ailment {
		if at%(5*time.Second) < readingWindow+electionMs*time.Millisecond {
			return map[string]ailment{leader: slowNetwork}
		}
		return nil
	})
	if len(moves) > 0 {
		t.Errorf("moves at %v", moves)
	}
}

// A reading is the worst of a second, so for that long one late probe makes a member look slow.
func TestHiccupsOfTheOthersDoNotKeepASlowLeader(t *testing.T) {
	const every = 2500 * time.Millisecond
	for first := time.Duration(0); first < every; first += probeEvery {
		moves, leader := playSuccession(threeMembers, time.Minute, func(at time.Duration, _ string) map[string]ailment {
			ailments := map[string]ailment{"a": slowNetwork}
			if at >= first && (at-first)%every < readingWindow {
				ailments["c"] = ailment{network: 150 * time.Millisecond}
			}
			return ailments
		})
		// One hiccup can put off the suspicion, and one the move.
		if leader != "b" || len(moves) != 1 || moves[0] > slowFor+2*readingWindow {
			t.Errorf("with hiccups from %v on, %s leads after moves at %v", first, leader, moves)
		}
	}
}

func TestStallsThatComeSeldomMoveNothingWhenAllAreSlow(t *testing.T) {
	moves, _ := playSuccession(threeMembers, time.Hour, func(at time.Duration, leader string) map[string]ailment {
		ailments := map[string]ailment{"a": slowNetwork, "b": slowNetwork, "c": slowNetwork}
		if at%(5*time.Second) < readingWindow+electionMs*time.Millisecond {
			ailments[leader] = ailment{network: 2 * time.Second}
		}
		return ailments
	})
	if len(moves) > 0 {
		t.Errorf("moves at %v", moves)
	}
}

func TestSlownessThatFollowsTheLeadershipCausesFewMoves(t *testing.T) {
	moves, _ := playSuccession(threeMembers, 2*time.Hour, func(_ time.Duration, leader string) map[string]ailment {
		return map[string]ailment{leader: slowNetwork}
	})
	firstHour := slices.IndexFunc(moves, func(at time.Duration) bool { return at > time.Hour })
	if firstHour < 3 || firstHour > 11 || len(moves)-firstHour > 6 {
		t.Errorf("moves at %v", moves)
	}
}

func TestAttemptsThatFailAreSpacedOut(t *testing.T) {
	judge, start := succession{members: 3}, time.Now()
	attempts := 0
	for at := time.Duration(0); at < time.Hour; at += probeEvery / 2 {
		if judge.next(start.Add(at), "a", measured(threeMembers, map[string]ailment{"a": slowDisk})) != "" {
			attempts++
		}
	}
	if attempts < 3 || attempts > 15 {
		t.Errorf("%d attempts in an hour", attempts)
	}
}

func TestALeaderThatStuttersIsReplaced(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	rev := c.put("k", nil)
	leader, followers := c.roles()
	// Each pause is too short for an election.
	c.await("another leader", func() bool {
		c.signal(syscall.SIGSTOP, leader)
		time.Sleep(400 * time.Millisecond)
		c.signal(syscall.SIGCONT, leader)
		time.Sleep(100 * time.Millisecond)
		_, _ = c.Commit(t.Context(), store.Txn{Then: []store.Op{store.Put("other", nil)}})
		return slices.ContainsFunc(followers, func(p *process) bool {
			s := p.status()
			return s != nil && s.Leader == s.Header.MemberId
		})
	})
	c.wantKept("k", rev)
	c.wantSameData()
}
