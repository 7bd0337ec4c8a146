package cataloglog

// A restore skips more schema ids than can have been registered since its newest log object. But an import
// jumps any distance. So each schema.Milestone leaves an empty mark, which outlives the log objects.

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const milestoneFolder = "restores/schema-ids/"

// markSchemaIDs comes before the changes of a log object are confirmed. The caller holds stepping.
func (r *Recorder) markSchemaIDs(ctx context.Context, d *draft) error {
	head := d.logObject.In(catalog.Key(schema.SentinelKey))
	if len(head) == 0 || head[0].Revision <= d.after.through {
		return nil
	}
	milestone := schema.Milestone(d.logObject.In(schema.Keys))
	if milestone <= r.markedMilestone {
		return nil
	}
	names := make([]string, logObjectNames)
	for i := range names {
		names[i] = fmt.Sprintf("%s%d-%s", milestoneFolder, milestone, newToken())
	}
	if _, err := objstore.PutAny(objstore.Foreground(ctx), r.cfg.Store, names, nil); err != nil {
		return fmt.Errorf("marking how far the schema ids have got: %w", err)
	}
	r.markedMilestone = milestone
	return nil
}

// SchemaMilestone returns the highest that the marks among some objects tell of.
func SchemaMilestone(objects iter.Seq[string]) (highest schema.ID) {
	for object := range objects {
		if name, isMark := strings.CutPrefix(object, milestoneFolder); isMark {
			var milestone schema.ID
			_, _ = fmt.Sscanf(name, "%d-", &milestone) // any other name counts as zero
			highest = max(highest, milestone)
		}
	}
	return highest
}
