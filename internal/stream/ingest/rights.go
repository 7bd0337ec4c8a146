package ingest

// The writer's part in keeping revoked batches from being committed. sequence/rights.go has the other.

import (
	"context"
	"fmt"
)

// errRevoked is not ErrRefused, since the bucket may have a claim that gives the batch offsets.
var errRevoked = fmt.Errorf("%w: the right to write it was revoked while it waited", ErrUnknown)

// judgeRights takes out of an unsettled offer the batches that may no longer be committed. Its sequencer
// learns of that with the next report, so it commits no claim that has them, and makes one for the rest.
func (s *sequencers) judgeRights(o *offer) {
	// The revision is read first, so that it is never newer than the verdicts.
	o.report.Rights, _ = s.cfg.Users.Revision()
	var index int32
	for _, block := range o.blocks {
		for _, b := range block.batches {
			if b.Author != 0 && b.request.Revoked != nil && b.request.Revoked(b) {
				o.revoke(index, b)
			}
			index++
		}
	}
}

func (o *offer) revoke(index int32, b *Batch) {
	if o.revoked == nil {
		o.revoked = map[*Batch]bool{}
	}
	o.revoked[b] = true
	o.withdraw(index)
}

// followRights judges the stored offers again after each change of the users and ACLs, until ctx ends.
func (s *sequencers) followRights(ctx context.Context) {
	for {
		_, replaced := s.cfg.Users.Revision()
		s.judgeStored()
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

func (s *sequencers) judgeStored() {
	s.mu.Lock()
	defer s.unlock()
	for _, b := range s.bands {
		for _, o := range b.offers {
			if o.report.Stored {
				s.judgeRights(o)
				s.sendReport(o)
			}
		}
	}
}
