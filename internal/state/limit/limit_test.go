package limit

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestAdmit(t *testing.T) {
	for name, c := range map[string]struct {
		Request
		used, quota int64
		refused     bool
	}{
		"up to a user's share":        {Request: Request{User: "eve", Mine: 249, More: 1}},
		"past it":                     {Request: Request{User: "eve", Mine: 250, More: 1}, refused: true},
		"past it, modestly":           {Request: Request{User: "eve", Mine: 250, More: 1, Modest: true}},
		"past the slack":              {Request: Request{User: "eve", Mine: 312, More: 1, Modest: true}, refused: true},
		"a super user":                {Request: Request{User: "admin", Mine: 900, All: 900, More: 1}},
		"a super user, past all":      {Request: Request{User: "admin", All: 1000, More: 1}, refused: true},
		"shrinking":                   {Request: Request{User: "eve", Mine: 2000, All: 2000, More: -1}},
		"a small quota":               {Request: Request{All: 100, More: 1}, quota: 1600, refused: true},
		"a crowded catalog":           {used: 61_000, quota: 100_000, refused: true},
		"a crowded catalog, modestly": {Request: Request{More: 1, Modest: true}, used: 61_000, quota: 100_000},
	} {
		g := New(Config{
			GroupBytes: 1000, UserPercent: 25, Unshared: []string{"admin"}, Logger: slog.New(slog.DiscardHandler),
			Space: func() (int64, int64) { return c.used, c.quota },
		})
		c.Kind = GroupBytes
		if err := g.Admit(c.Request); errors.Is(err, ErrExceeded) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARateIsEachUsersOwnAndComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Config{NewProducers: 10, Logger: slog.New(slog.DiscardHandler)})
		if g.Spend(NewProducers, "eve", "t", 10) != nil || g.Spend(NewProducers, "eve", "t", 1) == nil || g.Spend(NewProducers, "bob", "t", 1) != nil {
			t.Error("eve should have ten, and bob his own")
		}
		time.Sleep(producersPeriod)
		if err := g.Spend(NewProducers, "eve", "t", 9); err != nil {
			t.Error(err)
		}
	})
}

func TestMetricsNameOnlyTheLastOffenders(t *testing.T) {
	registry := prometheus.NewRegistry()
	g := New(Config{Logger: slog.New(slog.DiscardHandler), Registerer: registry})
	for n := range 10 * maxOffences {
		_ = g.Admit(Request{Kind: Topics, User: fmt.Sprint("user", n), More: 1})
	}
	families, err := registry.Gather()
	if err != nil || len(families[0].Metric) > maxOffences+1 {
		t.Errorf("%s has %d series: %v", families[0].GetName(), len(families[0].Metric), err)
	}
}
