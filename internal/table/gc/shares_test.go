package gc_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/gc"
)

func TestSharesGrowWithTheTables(t *testing.T) {
	for tables, want := range map[int]int{0: 1, index.ManyTables: 1, index.ManyTables + 1: 16, 10_000: 256} {
		if got := len(gc.Shares(tables, func(string) bool { return true })); got != want {
			t.Errorf("%d tables have %d shares", tables, got)
		}
	}
}

func TestASweeperDeletesTheOrphansOfItsSharesAndTouchesNothingElse(t *testing.T) {
	w := newWorld(t, grace)
	var topics []*topic.Topic
	orphans := map[topic.ID]string{}
	for i := range 12 {
		x := w.Create(fmt.Sprint("t", i), 1)
		w.Produce(x)
		w.fold(x)
		topics = append(topics, x)
		orphans[x.ID] = w.orphan(x)
	}
	deleted := w.Create("deleted", 1)
	w.Produce(deleted)
	w.fold(deleted)
	w.Must(w.Topics.Delete(t.Context(), deleted.ID))

	all := gc.Shares(5000, func(string) bool { return true })
	var swept []gc.Share
	for _, some := range [][]gc.Share{all[:8], all[8:]} {
		w.cfg.Shares = func() []gc.Share { return some }
		w.Must(w.sweepAll())
		swept = append(swept, some...)
		for _, x := range topics {
			isSwept := slices.ContainsFunc(swept, func(s gc.Share) bool { return strings.HasPrefix(x.ID.String(), string(s)) })
			w.expect(!isSwept, orphans[x.ID])
			w.query(x, 1)
		}
	}
	w.expect(false, snapshot.Folder(deleted.ID), gc.Folder)
}

func TestDeleteListsAreCarriedOutWhenTheSharesHaveChanged(t *testing.T) {
	for _, tables := range [][2]int{{1, 5000}, {5000, 1}, {5000, 50_000}} {
		w := newWorld(t, grace)
		x := w.Create("x", 1)
		orphan := w.orphan(x)
		for _, n := range tables {
			w.cfg.Shares = func() []gc.Share { return gc.Shares(n, func(string) bool { return true }) }
			w.Pass(2 * int(grace/cluster.Tick))
			w.Must(gc.New(w.cfg).SweepTables(t.Context()))
		}
		w.expect(false, orphan, gc.Folder)
	}
}
