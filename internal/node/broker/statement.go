package broker

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/witness"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// These are what a stop loses if neither the catalog nor the store answers.
	lastReadTimeout  = 500 * time.Millisecond
	statementTimeout = 2 * time.Second
	// A broker that knows its catalog to be lost is in no hurry.
	statementTimeoutAfterLoss = 15 * time.Second
)

func (p *parts) asWitness() backup.Witness {
	return backup.Witness{Broker: p.cfg.Self.ID, Log: p.witness}
}

func (p *parts) verifyEras(ctx context.Context) {
	p.asWitness().KeepVerifying(ctx, p.member, p.store)
}

// leaveStatement tells a restore or a roll-forward what this broker knows, if its catalog may be lost. The sequencer must have stopped.
func (p *parts) leaveStatement(ctx context.Context, stoppedBy error) {
	ctx = context.WithoutCancel(ctx)
	timeout := statementTimeout
	switch {
	case errors.Is(stoppedBy, cluster.ErrOldBucket):
		return // it is the bucket that is wrong, and nothing belongs in it
	case errors.Is(stoppedBy, cluster.ErrReplaced), errors.Is(stoppedBy, cluster.ErrMismatch):
		timeout = statementTimeoutAfterLoss
	case p.catalogAnswers(ctx):
		p.withdraw(ctx)
		return
	}

	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	era, _ := p.member.CurrentEra()
	statement := p.witness.Statement(era, p.recorder.NewestLogObject())
	if err := witness.Put(ctx, p.store, p.member.NewName(), statement); err != nil {
		p.cfg.Logger.Info("cannot store this broker's last commits; a restore may leave a hole for events that were never acknowledged", "error", err)
	}
}

// withdraw may fail, which delays one roll-forward.
func (p *parts) withdraw(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastReadTimeout)
	defer cancel()
	_ = p.asWitness().Withdraw(ctx, p.member)
}

func (p *parts) catalogAnswers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, lastReadTimeout)
	defer cancel()
	identity, err := catalog.Get(ctx, p.cfg.RawCatalog, cluster.IdentityKey)
	return err == nil && identity.Revision != 0
}
