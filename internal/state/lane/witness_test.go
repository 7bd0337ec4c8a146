package lane

import (
	"testing"

	"github.com/tarnhq/tarn/test/golden"
)

func TestAClaimSaysHowFarItsBandWasCommitted(t *testing.T) {
	opener := sampleBandEntries()[4]
	open := must(opener.Claim(1, sampleSegment, sampleMs, nil))
	encoded := must(open.Claim(1, sampleSegment, sampleMs, nil)).Witnessing(opener.Position).Encode()
	golden.Equal(t, "band-entry-v2.golden", encoded)
	if back := must(DecodeBandEntry(encoded)); back.Committed != opener.Position {
		t.Errorf("got %d, want %d", back.Committed, opener.Position)
	}
}
