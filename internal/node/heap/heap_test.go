package heap

import "testing"

// A compactor on twenty cores has held 161 MiB more than the collector's limit.
func TestTheCollectorLeavesRoomForItsOvershoot(t *testing.T) {
	const overshootBytes = 161 << 20
	for _, limitMiB := range []int64{1024, 2560, 2816, 16384} {
		if room := slack(limitMiB << 20); room < overshootBytes*3/2 {
			t.Errorf("a limit of %d MiB leaves %d", limitMiB, room>>20)
		}
	}
}
