package broker

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/vitals"
)

// measure keeps this broker's vitals until ctx ends.
func (p *parts) measure(ctx context.Context) {
	if p.cfg.Registerer != nil {
		p.cfg.Registerer.MustRegister(p.vitals)
	}
	p.vitals.Run(ctx, vitals.Sources{
		Store: p.store, Processors: p.cfg.Processors, Strained: p.intake.Strained, Limited: p.intake.Limited, Clients: p.kafka.ClientTrips(),
	})
}
