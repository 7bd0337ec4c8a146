package cataloglog

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// SpillFolder holds a copy of each spill that a table still lacks. Only this package deletes from it.
//
// A spill's entries have left the catalog, and are in no backup. Once the catalog log that
// had them is deleted, nothing else says which offsets their events have. Keeping that
// catalog log would be simpler, but one stuck table would then keep hours of every lane's.
const SpillFolder = "spills/"

// repairWait is for how long a spill that is lost before it was copied keeps old log objects
// from being deleted, so that it can be written again from them.
const repairWait = time.Hour

// CopyOf returns where a spill's copy is, if one was made.
func CopyOf(spill lane.Spill) lane.Spill {
	spill.Object = fmt.Sprintf("%s%s.%x", SpillFolder, path.Base(spill.Object), spill.Range.Offset)
	spill.Range.Offset = 0
	return spill
}

func (r *Recorder) listCopies(ctx context.Context) (copies []string, _ error) {
	for object, err := range r.cfg.Store.List(ctx, SpillFolder) {
		if err != nil {
			return nil, err
		}
		copies = append(copies, object.Name)
	}
	return copies, nil
}

// copySpills must succeed before a backup takes the place of older log objects. copies were
// listed before that backup was taken, so one that it does not need is never needed again.
func (r *Recorder) copySpills(ctx context.Context, obj *LogObject, copies []string) error {
	uncopied, err := obj.neededSpills()
	if err != nil {
		return err
	}
	var needless []string
	for _, name := range copies {
		if _, needed := uncopied[name]; !needed {
			needless = append(needless, name)
		}
		delete(uncopied, name)
	}

	var copying errgroup.Group
	copying.SetLimit(maxParallelReads)
	for _, name := range slices.Sorted(maps.Keys(uncopied)) {
		copying.Go(func() error { return r.copySpill(ctx, uncopied[name]) })
	}
	if err := copying.Wait(); err != nil || len(needless) == 0 {
		return err
	}
	return r.cfg.Store.Delete(ctx, needless...)
}

// neededSpills returns those that a backup's tables lack, by the names of their copies.
func (obj *LogObject) neededSpills() (map[string]lane.Spill, error) {
	topics, tables, err := obj.Tables()
	if err != nil {
		return nil, err
	}
	needed, checkpoints := map[string]lane.Spill{}, obj.In(checkpointKeys)
	for _, id := range topics.LanesInUse() {
		spills, err := lane.SpillsIn(checkpoints, id)
		if err != nil {
			return nil, err
		}
		folded := index.FoldedIn(topics, tables, id)
		for _, spill := range spills {
			if folded.LacksSpill(spill) {
				needed[CopyOf(spill).Object] = spill
			}
		}
	}
	return needed, nil
}

func (r *Recorder) copySpill(ctx context.Context, spill lane.Spill) error {
	var data []byte
	err := damage.Insist(ctx, func() (err error) {
		if data, err = r.cfg.Store.Get(ctx, spill.Object, spill.Range); err != nil {
			return err
		}
		return envelope.Verify(data)
	})
	if err == nil {
		return r.cfg.Store.Put(ctx, CopyOf(spill).Object, data)
	}
	written, _ := cluster.GenerationOf(spill.Object)
	if damage.Is(err) && r.cfg.Cluster.Generation() > written.After(repairWait) {
		return nil
	}
	// Not wrapped, or it would be reported as damage in the catalog.
	return fmt.Errorf("old log objects are kept, since %s cannot be copied: %v", spill.Object, err)
}
