package cataloglog

import (
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Nodes write log objects only at the newest level. Those of earlier ones are still restored
// from, and an upgrade takes one last backup that the earlier release can restore.
const (
	// firstWithCatalogLog is the first level with a catalog log. Before it there were recovery
	// roots, which came once a second and had neither entries nor groups.
	firstWithCatalogLog level.Level = 2
	// firstWithDrains is the first level whose log objects list the drained nodes.
	firstWithDrains level.Level = 3
	// firstWithClaims is the first level at which a band has one commit order, and segments have its entries.
	// Before it each lane had its own, and acknowledgements waited for the catalog log.
	firstWithClaims level.Level = 4
	// firstWithOffsetRecords is the first level at which a commit waits for the bucket, though it only steps forward.
	firstWithOffsetRecords level.Level = 5
	// From firstWithDurability on every seek waits for the bucket, and a group can choose that its steps forward do not.
	firstWithDurability level.Level = 6
)

// rootRanges are the keys of a recovery root.
var rootRanges = without([]catalog.Range{
	access.Keys, cluster.Keys, catalog.Prefix(index.LayoutPrefix), schema.Keys, tableKeys, topic.Keys,
}, unrecorded)

// isRoot reports whether the log object has only rootRanges.
func (obj *LogObject) isRoot() bool { return !obj.IsBackup() && obj.Level < firstWithCatalogLog }

// HadCatalogLog reports whether the lost cluster had one.
func (f *Found) HadCatalogLog() bool { return f.Level >= firstWithCatalogLog }

// LacksDrains reports whether the lost cluster may have had drained nodes that no log object tells of.
func (f *Found) LacksDrains() bool {
	return f.Root.Level >= firstWithCatalogLog && f.Root.Level < firstWithDrains
}

// LacksOffsetRecords reports whether the lost cluster has confirmed ordinary commits before the bucket had them.
func (f *Found) LacksOffsetRecords() bool { return f.Level < firstWithOffsetRecords }

// HadDurability reports whether the lost cluster's groups could choose their commit.durability.
func (f *Found) HadDurability() bool { return f.Level >= firstWithDurability }

// HadClaims reports whether the lost cluster's segments have its newest entries.
func (f *Found) HadClaims() bool { return f.Level >= firstWithClaims }

// decodeLaneEntry is decodeBandEntry for an entry from before firstWithClaims.
func decodeLaneEntry(item catalog.Item) (*lane.Entry, error) {
	entries, err := lane.DecodeEntries([]catalog.Item{item})
	if err != nil {
		return nil, asDamage(err)
	}
	return entries[0], nil
}
