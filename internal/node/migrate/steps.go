package migrate

import (
	"context"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A step must do no harm if it is cut short, repeated, or run twice at once.
type step struct {
	name string
	upTo level.Level // the highest level whose data needs it
	run  func(*migration, context.Context) error
}

// stepsBeforeThePause run beside the earlier release, so they write nothing that it cannot read.
// One that fails refuses the upgrade. They are left out for a cluster that was restored.
var stepsBeforeThePause = []step{
	{"check that the store has conditional writes", 6, (*migration).checkStore},
	{"check that the tables are of a supported release", 1, (*migration).checkTables},
	{"read the tables' indexes ahead", 1, (*migration).readIndexesAhead},
	{"take a backup", 6, (*migration).takeBackup},
}

// stepsInThePause run while nobody serves. Together they have a few seconds at 20,000 partitions,
// so only what would otherwise lose data or give a wrong answer belongs here. Damage must not
// fail them, since no repair can run before the pause is over. The exception is a lane's
// entry or checkpoint that the bucket lacks too, without which offsets could be given out twice.
var stepsInThePause = []step{
	{"record the new level in the bucket", 6, (*migration).markBucket},
	{"give each band one commit order", 3, (*migration).joinLanes},
	{"keep the earlier release from reading any lane", 3, (*migration).markLanes},
	{"keep the rows that have left the stream", 1, (*migration).keepRowsBelowStarts},
	{"store the first log object of the new level", 6, (*migration).storeLogObject},
}

// stepsAfterThePause run beside this release's nodes. What those do by themselves needs no step:
// compactors fold what the tables lack, and rewrite the files of the tables that gain from it.
var stepsAfterThePause = []step{
	{"give the generations checksums", 4, (*migration).sealGenerations},
	{"put each table's log start offsets into its root", 2, (*migration).copyStarts},
	{"copy the spills that tables lack", 6, (*migration).copySpills},
	{"record the order of the events that tables lack", 5, (*migration).recordOrder},
	{"record where earlier restores left the history", 3, (*migration).recordForks},
	{"record whose the log buckets are", 6, (*migration).keepDeed},
	{"store a log object of the result", 6, (*migration).storeLogObject},
}

// checkStore keeps a cluster from a level at which no broker would run on its store.
func (m *migration) checkStore(ctx context.Context) error {
	return objstore.CheckCreate(ctx, m.Store)
}

// takeBackup fails if a value in the catalog is damaged. The earlier release can still repair that.
func (m *migration) takeBackup(ctx context.Context) error {
	_, object, err := cataloglog.Save(ctx, m.Cluster, m.Store)
	if err != nil {
		return err
	}
	m.Logger.Info("backed up the catalog", "object", object)
	return nil
}

// markBucket also ties catalog and bucket together, which level 1 never did. So from here
// on a catalog that is rolled back is refused.
func (m *migration) markBucket(ctx context.Context) error {
	return m.Cluster.Mark(ctx)
}

// storeLogObject puts into the bucket what the log objects of earlier levels lack, such as level 1's unfolded events.
func (m *migration) storeLogObject(ctx context.Context) error {
	err := backup.Keep(ctx, m.Cluster, m.Store, m.Logger)
	if damage.Is(err) {
		m.Logger.Warn("a value in the catalog is damaged; run `tarn repair` after the upgrade", "error", err)
		return nil
	}
	return err
}

func (m *migration) sealGenerations(ctx context.Context) error {
	return m.Cluster.SealGenerations(ctx)
}

// keepDeed needs no pause: until there is a deed, nodes and restores judge as those of level 6 did.
func (m *migration) keepDeed(ctx context.Context) error {
	return m.Cluster.KeepDeed(ctx)
}

func (m *migration) copySpills(ctx context.Context) error {
	return cataloglog.CopySpills(ctx, m.Cluster, m.Store)
}

// recordForks needs no pause: what nodes repair by themselves takes no row from an unnamed file.
func (m *migration) recordForks(ctx context.Context) error {
	return RecordForks(ctx, m.Cluster, m.Store)
}
