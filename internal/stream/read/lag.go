package read

import (
	"math"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// A Lag is an estimate of how far a consumer is behind in one partition.
type Lag struct {
	Bytes int64
	Age   time.Duration // of the first event that it lacks
}

// Lag estimates w's lag from the entries in memory. It knows nothing of a lane that
// this broker has neither written nor served lately. It is a hint: no answer rests on it.
func (r *Reader) Lag(w *PartitionFetch, now time.Time) (_ Lag, known bool) {
	if !w.Topic.Has(w.Partition) {
		return Lag{}, false
	}
	id, slot := w.Topic.Place(w.Partition)
	band := r.followed(id.Band())
	if band == nil {
		return Lag{}, false
	}
	entries := *band.lane(id).window.Load()
	return entries.lag(slot, max(w.Offset, 0), now), len(entries) > 0
}

func (w window) lag(slot lane.Slot, offset record.Offset, now time.Time) Lag {
	behind := w.end(slot) - offset
	if behind <= 0 {
		return Lag{}
	}
	lag := Lag{Bytes: int64(behind) * w[len(w)-1].eventBytes()}
	if from := w.from(slot, offset); from != nil {
		lag.Age = from[0].age(now)
		return lag
	}
	// Events before the window are taken to have come as fast as those in it.
	inWindow := max(w.end(slot)-w[0].Runs[slot].First, 1)
	age := float64(w[0].age(now)) * float64(behind) / float64(inWindow)
	lag.Age = time.Duration(min(age, math.MaxInt64/2))
	return lag
}

func (e *recent) age(now time.Time) time.Duration { return max(now.Sub(time.UnixMilli(e.TimeMs)), 0) }

// eventBytes returns the mean size of e's events.
func (e *recent) eventBytes() int64 {
	var events record.Offset
	for _, run := range e.Runs {
		events += run.End - run.First
	}
	return int64(e.BlockBytes) / int64(max(events, 1))
}

// brieflyBehind reports whether a consumer that is older than the window is a live one all the same.
// A broker that has just taken a lane over has only seconds of it, and the table may have the
// rest already. The lane's last writer would have served that from memory, unpaced.
func (f *follower) brieflyBehind(w window, slot lane.Slot, offset record.Offset, now time.Time) bool {
	return w.lag(slot, offset, now).Age < windowLife && f.replays.count(now) == 0
}
