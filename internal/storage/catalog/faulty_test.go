package catalog

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnknownCanMeanAnyOfThreeThings(t *testing.T) {
	for name, c := range map[string]struct {
		faults     Faults
		now, later int
	}{
		"not applied":   {Faults{FailBefore: 1}, 0, 0},
		"applied":       {Faults{LoseReply: 1}, 1, 1},
		"applied later": {Faults{LandLate: 1}, 0, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			truth := NewMemory()
			cat := NewFaulty(truth, 1, c.faults)
			defer cat.Close()
			_, err := cat.Commit(t.Context(), Txn{Then: []Op{Put("k", nil)}})
			now := len(read(t, truth, everything))
			time.Sleep(time.Minute)
			if later := len(read(t, truth, everything)); !errors.Is(err, ErrUnknown) || now != c.now || later != c.later {
				t.Errorf("%s: got %v, with %d keys at once and %d later", name, err, now, later)
			}
		})
	}
}

func TestAHookCanHoldBackAChosenCommit(t *testing.T) {
	cat := NewFaulty(NewMemory(), 1, Faults{})
	var held func() (Result, error)
	cat.SetHook(func(_ context.Context, txn Txn, send func() (Result, error)) (Result, error) {
		if !txn.Writes(Prefix("slow/")) {
			return send()
		}
		held = send
		return Result{}, ErrUnknown
	})
	ctx, cancel := context.WithCancel(t.Context())
	value := []byte("1")
	_, _ = cat.Commit(ctx, Txn{Parts: []Part{{Then: []Op{Put("slow/k", value)}}}})
	cancel()
	value[0] = 'x'
	put(t, cat, "fast", "2")
	wantItems(t, read(t, cat, everything), "fast=2")
	must(held())
	wantItems(t, read(t, cat, everything), "fast=2", "slow/k=1")
}

func TestACutOffNodeLosesItsAnnouncementUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		truth := NewMemory()
		cat := NewFaulty(truth, 1, Faults{})
		announce(t, cat, "node", "up")
		awaitValue(t, truth, "node", "up")
		cat.CutOff(true)
		if _, err := cat.Commit(t.Context(), Txn{Then: []Op{Put("k", nil)}}); !errors.Is(err, ErrUnknown) {
			t.Errorf("got %v, want ErrUnknown", err)
		}
		awaitValue(t, truth, "node", "")
		cat.CutOff(false)
		awaitValue(t, truth, "node", "up")
		wantItems(t, read(t, cat, everything), "node=up")
	})
}
