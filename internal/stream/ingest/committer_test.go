package ingest

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/test/knownbug"
)

func TestASegmentTakesAsManyCommitsHoweverManyLanesItHas(t *testing.T) {
	commits := func(lanes int) (n int) {
		c := newCommitter(nil)
		for range lanes {
			c.waiting = append(c.waiting, new(step))
		}
		for ; c.take() != nil; c.inFlight-- {
			n++
		}
		return n
	}
	var verdict error
	if few, many := commits(10), commits(1000); many > few {
		verdict = fmt.Errorf("a segment of 10 lanes takes %d transactions, and one of 1,000 takes %d", few, many)
	}
	knownbug.Shows(t, verdict)
}
