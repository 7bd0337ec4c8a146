package broker

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/wake"
)

func TestWritersThatKeepLeavingShareTheirWarnings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		silences, began := make(chan struct{}, 1), time.Now()
		var warned []time.Duration
		go paceWarnings(t.Context(), silences, func() { warned = append(warned, time.Since(began).Round(time.Second)) })
		for range 30 {
			wake.Notify(silences)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Hour)
		synctest.Wait()
		// The last comes after the last silence, so none goes untold.
		if want := []time.Duration{0, time.Second, 2 * time.Second, warningEvery, 2 * warningEvery}; !slices.Equal(warned, want) {
			t.Errorf("clients were warned after %v, want %v", warned, want)
		}
	})
}
