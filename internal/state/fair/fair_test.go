package fair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/state/fair"
)

func TestEachUserLeavesHalfOfWhatTheyFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := fair.NewSlots(8, 10)
		ctx, giveUp := context.WithCancel(t.Context())
		for i, want := range []int{4, 2, 1, 1, 0} {
			user := fmt.Sprint(i)
			for range 10 {
				go slots.Enter(ctx, user)
			}
			synctest.Wait()
			if got := slots.Held(user); got != want {
				t.Errorf("user %d holds %d, want %d", i, got, want)
			}
		}
		if err := slots.Enter(ctx, "4"); !errors.Is(err, fair.ErrGreedy) {
			t.Errorf("an eleventh waiter got %v", err)
		}
		slots.Leave("0")
		if slots.Held("4") != 1 {
			t.Error("a freed slot did not go to the user who had none")
		}

		giveUp()
		synctest.Wait()
		slots.Leave("4")
		if slots.Held("4") != 0 {
			t.Error("a waiter who had given up got a slot")
		}
	})
}

func TestOffendersAreNamedButNotWithoutBound(t *testing.T) {
	var log bytes.Buffer
	registry := prometheus.NewRegistry()
	offenders := fair.NewOffenders(prometheus.CounterOpts{Name: "refused_total"}, "refusing", slog.New(slog.NewTextHandler(&log, nil)), registry)
	for i := range 100 {
		offenders.Note("eve")
		offenders.Note(fmt.Sprint(i))
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	if named := families[0].Metric; len(named) != 32 || !strings.Contains(families[0].String(), "eve") {
		t.Errorf("the metric names %v", named)
	}
	if n := strings.Count(log.String(), "user=eve"); n != 1 {
		t.Errorf("eve was logged %d times", n)
	}
}
