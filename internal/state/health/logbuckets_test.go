package health

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Otherwise a spare, which uses only the main bucket, would be ten times as slow as the writers.
func TestANodeIsJudgedByOneKindOfBucket(t *testing.T) {
	const mainDelay, logDelay = 100 * time.Millisecond, 10 * time.Millisecond
	slow := func(delay time.Duration) objstore.Store {
		s := objstore.NewFaulty(objstore.NewMemory(), 1)
		s.SetFaults(objstore.Faults{MinDelay: delay})
		return s
	}
	for want, mostly := range map[time.Duration]string{mainDelay: "log/00/", logDelay: "tables/"} {
		synctest.Test(t, func(t *testing.T) {
			whole := objstore.NewLogStore(slow(mainDelay), "main", [3]objstore.LogBucket{{Store: slow(logDelay)}, {Store: slow(logDelay)}, {Store: slow(logDelay)}})
			a := NewActivity()
			if want == logDelay {
				a.JudgeBy(whole)
			}
			for i := range 4 {
				for _, folder := range []string{"log/00/", "tables/", mostly} {
					if err := a.Store(whole).Put(t.Context(), fmt.Sprint(folder, i), nil); err != nil {
						t.Fatal(err)
					}
				}
			}
			if got, known := a.storeDelay(); !known || got != want {
				t.Errorf("the delay is %v (known: %v), want %v", got, known, want)
			}
			time.Sleep(time.Second)
		})
	}
}
