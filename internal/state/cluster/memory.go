package cluster

import (
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A memory is what a node never unlearns, and holds all its writes to. A watch can tell of it at any
// time: a paused node hears of a lost history even after it has checked the catalog that was rolled back.
// So whenever a node is held up, by the fence or between two eras, it makes sure that the catalog has it too.
type memory struct {
	stamp catalog.Revision
	era   eraKeys
}

func (c *Cluster) recall() memory {
	return memory{stamp: catalog.Revision(c.stamped.Load()), era: c.eras.current()}
}

// verifyMemory stops a node that would wait for ever. The read of now must have begun after known was recalled.
func (c *Cluster) verifyMemory(ctx context.Context, known memory, now eraKeys) error {
	reopened := now.begun == known.era.begun && now.isOpen() && !known.era.isOpen()
	switch {
	case c.void.Load():
		return c.whyVoid()
	case now.sealed, now.foundedAt == 0:
		// A restore may be clearing the catalog, and the node stops for that.
	case now.stamp < known.stamp:
		e, err := c.hearEvidence(ctx)
		if err != nil {
			return err
		}
		return c.checkReached(ctx, e, known.stamp, firstWithStamps)
	case now.begun < known.era.begun, reopened:
		err := fmt.Errorf("the catalog has lost a change of era: %w", ErrReplaced)
		c.stop(err)
		return err
	}
	return nil
}
