package read

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
)

func TestLagIsReadFromTheWindowOrEstimatedFromIt(t *testing.T) {
	// In each of the last ten seconds, a hundred events of 500 bytes.
	now := time.Unix(1000, 0)
	var w window
	for i := range 10 {
		e := &lane.Entry{TimeMs: now.Add(time.Duration(i-10) * time.Second).UnixMilli(), BlockBytes: 50_000}
		e.Runs[0] = lane.Run{First: record.Offset(9000 + 100*i), End: record.Offset(9100 + 100*i)}
		w = append(w, &recent{Entry: e})
	}
	for offset, want := range map[record.Offset]Lag{
		11_000: {},
		10_000: {},
		9850:   {Bytes: 75_000, Age: 2 * time.Second},
		0:      {Bytes: 5_000_000, Age: 100 * time.Second},
	} {
		if got := w.lag(0, offset, now); got != want {
			t.Errorf("the lag at offset %d is %+v, want %+v", offset, got, want)
		}
	}

	var f follower
	if !f.brieflyBehind(w, 0, 8500, now) || f.brieflyBehind(w, 0, 7000, now) {
		t.Error("a consumer 15 s behind has stumbled, and one 30 s behind replays")
	}
	f.replays.join(0, now)
	if f.brieflyBehind(w, 0, 8500, now) {
		t.Error("a replay lost its pace as it neared the tail")
	}
}
