package nodes

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/nodestats"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// ReadStandings returns which of a role's nodes get no work, and why.
func ReadStandings(ctx context.Context, from catalog.Reader, role string) (*health.Standings, error) {
	standings, err := health.Read(ctx, from, role)
	if err != nil || role != string(nodestats.Broker) {
		return standings, err
	}
	findings, err := route.ReadSlow(ctx, from)
	if err != nil {
		return nil, err
	}
	slow := map[string]string{}
	for id, finding := range findings {
		slow[nodestats.BrokerName(id)] = finding.Reason()
	}
	return &health.Standings{Drained: standings.Drained, Slow: slow}, nil
}
