package usage

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/lag"
)

const (
	maxFoldWait   = time.Minute
	foldPollEvery = time.Second
)

// AwaitFolds returns nil once the topics' tables have every event that was acknowledged before the call.
// Only a fold tells which schemas an event names, so that must come before a plan that is to be carried out.
func AwaitFolds(ctx context.Context, log lane.Log, topics []*topic.Topic) error {
	// Commit times are compared only with each other, so this machine's clock does not matter.
	newestMs := map[lane.Band]int64{}
	dueMs := map[topic.ID]int64{}
	for _, t := range topics {
		for _, share := range t.Shares() {
			band := share.Lane.Band()
			if _, known := newestMs[band]; !known {
				newest, err := log.ReadNewest(ctx, band)
				if err != nil {
					return err
				}
				newestMs[band] = math.MaxInt64 // without an entry, whatever is unfolded counts
				if newest != nil {
					newestMs[band] = newest.TimeMs
				}
			}
			dueMs[t.ID] = max(dueMs[t.ID], newestMs[band])
		}
	}

	meter, behind := lag.Meter{Log: log}, slices.Clone(topics)
	for waited := time.Duration(0); len(behind) > 0; waited += foldPollEvery {
		oldest, err := meter.Oldest(ctx, behind)
		if err != nil {
			return err
		}
		behind = slices.DeleteFunc(behind, func(t *topic.Topic) bool {
			first, lacks := oldest[t.ID]
			return !lacks || first.UnixMilli() > dueMs[t.ID]
		})
		if len(behind) == 0 {
			break
		}
		if waited >= maxFoldWait {
			return fmt.Errorf("nothing was removed: %d topics, such as %s, have events that no table has yet, and that may name these schemas; "+
				"start a compactor or lower table.lag.ms, and try again", len(behind), behind[0].Name)
		}
		if err := backoff.Sleep(ctx, foldPollEvery); err != nil {
			return err
		}
	}
	return nil
}
