package intake

import (
	"math"
	"time"
)

const (
	// A tether begins once consumers lag by tautLag on average, and holds them near aimedLag.
	// A busy broker's memory holds the last two or three seconds.
	tautLag, aimedLag = 800 * time.Millisecond, 600 * time.Millisecond
	// At stopLag it would stop producers, but for tetherFloor of their rate when it began.
	stopLag, tetherFloor = 1800 * time.Millisecond, 1.0 / 16
	// No consumer counts for more than mostLag. One that has not been on time for followerPatience is not waited for.
	mostLag, followerPatience = 8 * time.Second, 30 * time.Second
	// A consumer counts for lagLife after it was last heard of, and all are looked at every lagPeriod.
	lagLife, lagPeriod = 1500 * time.Millisecond, 100 * time.Millisecond
	// admittedMemory is how long a change of the admitted rate takes to count as usual.
	admittedMemory = 3 * time.Second
	// leastTetheredRate is bytes a second. It leaves light traffic alone.
	leastTetheredRate = 512 << 10
)

// A tether keeps producers from getting far ahead of consumers, while processors are short.
// It does no I/O and reads no clock.
//
// Processors that are shared hardly delay a commit, so the window comes too late. Consumers have
// then left the broker's memory, and each of their events costs several times as much.
// See journal/short-of-processors.md.
type tether struct {
	followers map[any]follower
	looked    time.Time
	lag       time.Duration // their mean

	admitted   float64 // bytes a second
	admittedAt time.Time
	widest     float64 // since the tether began

	pulled   time.Time // when the lag last called for it
	heldBack time.Time // when a request last had to wait for it
}

// A follower is a connection that has been on time. One that began far behind is replaying, and has a pace of its own.
type follower struct {
	lag           time.Duration
	heard, onTime time.Time
}

// hear takes in one Reply.
func (t *tether) hear(now time.Time, r Reply) {
	if t.followers == nil {
		t.followers = map[any]follower{}
	}
	f := follower{heard: now, onTime: t.followers[r.Source].onTime}
	if r.Waited < tautLag {
		f.onTime = now
	}
	switch {
	case !r.ShortOfCPU:
	case r.Incomplete:
		f.lag = min(r.Waited, mostLag)
	case r.Took >= slowReply:
		f.lag = min(r.Waited, stopLag) // it may be slow to read
	}
	if now.Sub(f.onTime) < followerPatience {
		t.followers[r.Source] = f
	}
	if now.Sub(t.looked) >= lagPeriod {
		t.look(now)
	}
}

// look takes the mean, since even a few consumers that have left the memory cost as much as all others.
func (t *tether) look(now time.Time) {
	t.looked = now
	var sum time.Duration
	count := 0
	for source, f := range t.followers {
		if now.Sub(f.onTime) >= followerPatience {
			delete(t.followers, source)
		} else if now.Sub(f.heard) <= lagLife {
			sum += f.lag
			count++
		}
	}
	t.lag = 0
	if count >= minStarved {
		t.lag = sum / time.Duration(count)
	}
	if t.lag < tautLag {
		return
	}
	if !t.holds(now) {
		t.widest = t.admitted
	}
	t.pulled = now
}

func (t *tether) holds(now time.Time) bool {
	return now.Sub(t.pulled) < yieldTime || t.heldBackLately(now)
}

func (t *tether) heldBackLately(now time.Time) bool { return now.Sub(t.heldBack) < yieldTime }

func (t *tether) admit(now time.Time, bytes int) {
	kept := math.Exp(-float64(now.Sub(t.admittedAt)) / float64(admittedMemory))
	t.admitted = t.admitted*kept + float64(bytes)/admittedMemory.Seconds()
	t.admittedAt = now
}

// pace returns the bytes a second at which requests are admitted. It is infinite unless the tether holds.
func (t *tether) pace(now time.Time) float64 {
	if !t.holds(now) || now.Sub(t.looked) > lagLife {
		return math.Inf(1)
	}
	factor := float64(stopLag-t.lag) / float64(stopLag-aimedLag)
	return max(t.admitted*factor, tetherFloor*t.widest, leastTetheredRate)
}
