package ingest

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
)

func TestWorkCountsEventsAndTheirBytesAlike(t *testing.T) {
	for _, c := range []struct{ events, bytes, percent int }{
		{1, 600, 100},
		{1, 60, 55},
		{1, 900, 125},
		{4, 3600, 500},
		{100, 6000, 1000},
	} {
		b := record.Batch{Count: int32(c.events), Records: make([]byte, c.bytes)}
		if got := 100 * workOf(&b) / (2 * eventBytes); got != c.percent {
			t.Errorf("%d events of %d bytes together count as %d%% of an ordinary one, want %d%%", c.events, c.bytes, got, c.percent)
		}
	}
}
