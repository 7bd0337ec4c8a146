package inspect

import (
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// ClaimCacheBytes is enough for History to read a trailer once for all the lanes that it has claims of.
const ClaimCacheBytes = 256 << 20

// History checks that a lane's entries are dense, and that a broker could rebuild
// its producers' state. It takes what lane.Log.Read returned.
func History(ctx context.Context, log lane.Log, id lane.ID, checkpoint *lane.Checkpoint, entries []*lane.Entry) error {
	for i := 1; i < len(entries); i++ {
		if before, e := entries[i-1], entries[i]; !follows(e, before) {
			return fmt.Errorf("entry %d does not follow entry %d", e.Position, before.Position)
		}
	}
	if _, err := log.Restore(ctx, id, checkpoint, entries); err != nil {
		return err
	}
	return log.Verify(ctx, checkpoint)
}

func follows(e, before *lane.Entry) bool {
	for slot, run := range e.Runs {
		if run.First != before.Runs[slot].End {
			return false
		}
	}
	return e.Position == before.Position+1 && e.TimeMs >= before.TimeMs
}
