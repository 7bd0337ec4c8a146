package nodes

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/nodestats"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// A Standing is that of a node that has less than a healthy one's work.
type Standing struct {
	Drained bool
	Percent int
	Why     string
}

// Standings are by name. A healthy node has none.
type Standings map[string]Standing

// Of returns any node's.
func (s Standings) Of(name string) Standing {
	if standing, found := s[name]; found {
		return standing
	}
	return Standing{Percent: health.FullShare}
}

// ReadStandings returns those of a role's nodes. Some may have stopped.
func ReadStandings(ctx context.Context, from catalog.Reader, role string) (Standings, error) {
	readSlow := readSlowCompactors
	if role == string(nodestats.Broker) {
		readSlow = readSlowBrokers
	}
	standings, err := readSlow(ctx, from)
	if err != nil {
		return nil, err
	}
	drained, err := health.ReadDrained(ctx, from, role)
	for name := range drained {
		standings[name] = Standing{Drained: true, Why: "drained by an operator"}
	}
	return standings, err
}

func readSlowBrokers(ctx context.Context, from catalog.Reader) (Standings, error) {
	findings, err := route.ReadSlow(ctx, from)
	standings := Standings{}
	for id, finding := range findings {
		standings[nodestats.BrokerName(id)] = Standing{Why: "avoided for being slow (" + finding.Reason() + ")"}
	}
	return standings, err
}

func readSlowCompactors(ctx context.Context, from catalog.Reader) (Standings, error) {
	shares, err := crew.ReadSlow(ctx, from)
	standings := Standings{}
	for name, share := range shares {
		standings[name] = Standing{Percent: share, Why: crew.Describe(share)}
	}
	return standings, err
}
