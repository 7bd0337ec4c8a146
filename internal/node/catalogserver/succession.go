package catalogserver

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// A leader is slow if it adds slowCommit to a commit, and slowRatio times as
	// much as another member would. The first leaves alone what no producer
	// notices, and the second a catalog whose members are all slow.
	slowCommit = 50 * time.Millisecond
	slowRatio  = 4
	// Once it is suspected, stillSlowRatio will do, or a hiccup of the others would clear it.
	stillSlowRatio = 2
	// From mostlyStalled on, all the time that a member has not run counts against it. No single probe takes
	// longer than one stall, which others' hiccups can match, but such a leader also falls behind with its work.
	mostlyStalled = readingWindow / 2
	// slowFor outlasts the trace that one stall leaves in the readings. A stall of
	// more than an election timeout needs no judgement.
	slowFor = readingWindow + electionMs*time.Millisecond + probeEvery
	// hiccupFor outlasts the trace that a short stall of another member leaves.
	hiccupFor = readingWindow + 3*probeEvery

	// After a move the new leader has firstTenure, doubled for each further move. That
	// bounds the moves if the slowness follows the leadership, as overload does.
	firstTenure   = 10 * time.Second
	longestTenure = 10 * time.Minute
	// forgiveAfter is the time without a move after which tenures start again.
	forgiveAfter = 2 * longestTenure
	// Writes are refused during an attempt, so failed ones are spaced likewise.
	firstRetry = 2 * time.Second
)

// A reading is what one member has measured: the worst of the last readingWindow.
// Every member measures the same things, whatever its role.
type reading struct {
	// Sync is the time that its log takes to reach the disk.
	Sync time.Duration `json:"sync_ns"`
	// Stalled is for how long its process has not run, in all.
	Stalled time.Duration `json:"stalled_ns"`
	// Trips has the time that each other member takes to answer a probe. That
	// covers the network, both processes' CPU, and the other's backlog to apply.
	Trips map[string]time.Duration `json:"trips_ns"`
}

// readings are by member. One that is down, or of an older release, has none.
type readings map[string]reading

// A commitCost is what a member would add to each commit if it led.
type commitCost struct {
	ownDisk time.Duration
	quorum  time.Duration // to reach enough others, and for their disks
}

func (c commitCost) total() time.Duration { return c.ownDisk + c.quorum }

// cause names the larger part.
func (c commitCost) cause() string {
	if c.ownDisk > c.quorum {
		return "disk"
	}
	return "network or CPU"
}

// cost is not known unless a majority of all the members, this one included, have readings.
func (r readings) cost(name string, members int) (c commitCost, known bool) {
	own, known := r[name]
	if !known {
		return c, false
	}
	var others []time.Duration
	for other, theirs := range r {
		out, sent := own.Trips[other]
		back, received := theirs.Trips[name]
		if sent || received {
			// A write waits for the sync that is under way, and then for its own.
			others = append(others, max(out, back)+2*theirs.Sync)
		}
	}
	needed := members / 2
	if needed == 0 || len(others) < needed {
		return c, false
	}
	slices.Sort(others)
	c = commitCost{ownDisk: 2 * own.Sync, quorum: others[needed-1]}
	if own.Stalled >= mostlyStalled {
		c.quorum = max(c.quorum, own.Stalled)
	}
	return c, true
}

// successor returns a member that would lead ratio times better, or "". It is the first
// by name and not the fastest, so that members whose readings differ a little agree.
func (r readings) successor(leader string, members int, ratio time.Duration) string {
	current, known := r.cost(leader, members)
	if !known || current.total() < slowCommit {
		return ""
	}
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if c, known := r.cost(name, members); known && ratio*c.total() <= current.total() {
			return name
		}
	}
	return ""
}

// A succession decides when the leadership moves. Each member keeps one, and only
// the successor acts on it. It is a hint: a move is an ordinary Raft election.
type succession struct {
	members int

	leader    string
	slowSince time.Time // zero while the leader is not suspected
	outdoneAt time.Time // when another member was last better by stillSlowRatio
	moves     int       // away from a slow leader, not yet forgiven
	movedAt   time.Time
	attempts  int // on this leader, since it became slow
	retryAt   time.Time
}

// next takes the latest readings, and returns the member that should take over now, or "".
// leader is empty during an election.
func (s *succession) next(now time.Time, leader string, r readings) string {
	if leader == "" {
		return ""
	}
	if leader != s.leader {
		s.changeLeader(now, leader)
	}
	if r.successor(leader, s.members, stillSlowRatio) == "" {
		// While the leader stays slow, it may only be that the others have had a hiccup.
		cost, _ := r.cost(leader, s.members)
		if cost.total() < slowCommit || now.Sub(s.outdoneAt) > hiccupFor {
			s.slowSince = time.Time{}
		}
		return ""
	}
	s.outdoneAt = now
	successor := r.successor(leader, s.members, slowRatio)
	if successor == "" {
		return ""
	}
	s.slowSince = cmp.Or(s.slowSince, now)
	hasTenure := s.moves > 0 && now.Sub(s.movedAt) < doubled(firstTenure, s.moves-1)
	if now.Sub(s.slowSince) < slowFor || hasTenure || now.Before(s.retryAt) {
		return ""
	}
	if now.Sub(s.retryAt) > forgiveAfter {
		s.attempts = 0
	}
	s.retryAt = now.Add(doubled(firstRetry, s.attempts))
	s.attempts++
	return successor
}

func (s *succession) changeLeader(now time.Time, leader string) {
	// Members do not come to their verdicts at quite the same moment.
	wasSlow := !s.slowSince.IsZero() && now.Sub(s.slowSince) >= slowFor/2
	if wasSlow {
		if now.Sub(s.movedAt) > forgiveAfter {
			s.moves = 0
		}
		s.moves++
		s.movedAt = now
	}
	s.leader = leader
	s.slowSince = time.Time{}
	s.attempts = 0
	s.retryAt = time.Time{}
}

// doubled returns first, doubled n times, but at most longestTenure.
func doubled(first time.Duration, n int) time.Duration {
	return min(first<<min(n, 16), longestTenure)
}
