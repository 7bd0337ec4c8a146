package objstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachFaultActsWhenItSays(t *testing.T) {
	for _, c := range []struct {
		faults        Faults
		atOnce, later int
	}{
		{Faults{FailBefore: 1}, 0, 0},
		{Faults{FailAfter: 1}, 1, 1},
		{Faults{LandLate: 1, MaxLate: time.Hour}, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			memory := NewMemory()
			f := NewFaulty(memory, 1)
			f.SetFaults(c.faults)
			ctx, cancel := context.WithCancel(t.Context())
			err := f.Put(ctx, "a", nil)
			cancel()
			atOnce := len(memory.Objects(""))
			f.Wait()
			if later := len(memory.Objects("")); !errors.Is(err, ErrInjected) || atOnce != c.atOnce || later != c.later {
				t.Errorf("%+v: %v, with %d objects at once and %d later", c.faults, err, atOnce, later)
			}
		})
	}
}

func TestSameSeedGivesSameFaults(t *testing.T) {
	landed := func(seed uint64) []Object {
		memory := NewMemory()
		f := NewFaulty(memory, seed)
		f.SetFaults(Faults{FailBefore: 0.5})
		for i := range 64 {
			_ = f.Put(t.Context(), fmt.Sprint(i), nil)
		}
		return memory.Objects("")
	}
	if first := landed(1); !slices.Equal(first, landed(1)) || slices.Equal(first, landed(2)) {
		t.Error("the faults do not follow the seed")
	}
}

func TestHookCanPauseACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, resume := NewMemory(), make(chan struct{})
		f := NewFaulty(memory, 1)
		f.SetHook(func(_ context.Context, _ Call, do func() error) error {
			<-resume
			return do()
		})
		go func() { _ = f.Put(t.Context(), "a", nil) }()
		synctest.Wait()
		paused := len(memory.Objects(""))
		close(resume)
		synctest.Wait()
		if resumed := len(memory.Objects("")); paused != 0 || resumed != 1 {
			t.Errorf("%d objects while paused, and %d after", paused, resumed)
		}
	})
}
