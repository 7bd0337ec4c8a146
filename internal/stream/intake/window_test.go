package intake

import (
	"testing"
	"time"
)

func TestQuickCommitsAreCutForLaggingConsumersOnlyIfProcessorsAreShort(t *testing.T) {
	const bytes = 64 << 20
	for _, short := range []bool{false, true} {
		now := time.Now()
		w := window{bytes: bytes, widest: bytes, delay: 140 * time.Millisecond, starved: now, famine: now}
		w.round.peakBytes = bytes
		if short {
			w.shortOfCPU = now
		}
		w.yield(now)
		if cut := w.bytes < bytes; cut != short {
			t.Errorf("short of processors: %v; the window went from %d to %d bytes", short, bytes, w.bytes)
		}
	}
}
