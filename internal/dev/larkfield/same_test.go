package larkfield

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// Figures from two versions can be compared only if both sent the same data.
// The seal is left out: it is 16 random bytes whatever hash fills it.
func TestASeedGivesTheSameBytesAsInEarlierVersions(t *testing.T) {
	const want = "31e1f8ba33150cf51c778936f5a2bb432afe85effd5ecd881a1fd9d7cc1100b6"
	digest := sha256.New()
	for _, topic := range Topics(PeakPartitions)[:9] {
		each(topic, 20_000, func(e *Event) {
			fmt.Fprintf(digest, "%d %d %s %d %s %s", e.Partition, e.TimestampMs, e.Key, len(e.Value), e.Value, e.Headers[1:])
		})
	}
	if got := fmt.Sprintf("%x", digest.Sum(nil)); got != want {
		t.Errorf("the events' digest is %s, want %s", got, want)
	}
}
