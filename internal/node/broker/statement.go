package broker

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/witness"
)

// These are what a stop loses if the store does not answer. A broker whose catalog is lost is in no hurry.
const (
	statementTimeout          = 2 * time.Second
	statementTimeoutAfterLoss = 15 * time.Second
)

// leaveStatement tells a restore what this broker knows, if it stops because its catalog is
// lost, or with claims that it could not commit. The sequencer must have stopped.
func (p *parts) leaveStatement(ctx context.Context, stoppedBy error) {
	catalogLost := errors.Is(stoppedBy, cluster.ErrReplaced) || errors.Is(stoppedBy, cluster.ErrMismatch)
	// Then it is the bucket that is wrong, and nothing belongs in it.
	if errors.Is(stoppedBy, cluster.ErrOldBucket) || !catalogLost && !p.witness.HasUnsent() {
		return
	}
	timeout := statementTimeout
	if catalogLost {
		timeout = statementTimeoutAfterLoss
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	era, _ := p.member.CurrentEra()
	statement := p.witness.Statement(era, p.recorder.NewestImage())
	if err := witness.Put(ctx, p.store, p.member.NewName(), statement); err != nil {
		p.cfg.Logger.Info("cannot store this broker's last commits; a restore may leave a hole for events that were never acknowledged", "error", err)
	}
}
