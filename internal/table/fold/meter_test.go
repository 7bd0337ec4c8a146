package fold

import (
	"errors"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/tablefile"
)

func TestOnlyAFewFilesMaySwellAtOnce(t *testing.T) {
	swollen := semaphore.NewWeighted(maxSwollen)
	charge := func(how swelling, done tablefile.Work) (*meter, error) {
		job := &Job{MaxExcess: maxRoundExcess, swelling: how, cost: new(cost)}
		m := &meter{ctx: t.Context(), job: job, swollen: swollen}
		return m, m.charge(done)
	}
	expect := func(how swelling, done tablefile.Work, want error) *meter {
		t.Helper()
		m, err := charge(how, done)
		if !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
		return m
	}
	sparse := tablefile.Work{Bytes: 1 << 10, Entries: 2 * swollenExcess}

	var last *meter
	for range maxSwollen {
		last = expect(swellOrFail, sparse, nil)
	}
	expect(swellOrFail, sparse, ErrCostly)
	expect(swellOrFail, tablefile.Work{Bytes: 64 << 20, Entries: 64 << 20}, nil)
	expect(swellFreely, sparse, nil)
	last.close()
	expect(swellOrFail, sparse, nil)
}
