package cataloglog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/audit"
	"github.com/tarnhq/tarn/internal/state/changelist"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/settings"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// ownPrefix holds the catalog log's own keys.
const ownPrefix = "transcript/"

// This is the one registry of the catalog's keys. A node refuses to commit a key that is
// in neither list, so a new kind cannot be left out of backups by mistake: see IsDeclared.
//
// A key is the cluster's only if it is of one of these families. Others under the same
// prefix may be a neighbour's: /tarn-eu begins with /tarn, and /tarn/staging/ with /tarn/.
// So no backup reads them, and no restore deletes them.
var (
	// recorded are the families that log objects have, in order. Their values must be envelopes.
	recorded = []catalog.Range{
		access.Keys,
		entryKeys,
		checkpointKeys,
		cluster.Keys,
		laneEntryKeys,
		erasure.Keys,
		ForkKeys,
		groupstore.Keys,
		catalog.Prefix(index.LayoutPrefix),
		quotaKeys,
		schema.Keys,
		settings.Keys,
		tableKeys,
		topic.Keys,
		txn.Keys,
	}
	// transient are hints, announcements, and work that can be done again.
	// A new epoch or era has producer ids of its own.
	transient = append(slices.Clone(cluster.CounterKeys),
		catalog.Key("hurry"), // only older releases write it
		catalog.Prefix(ownPrefix),
		catalog.Prefix(index.ProposalPrefix),
		catalog.Prefix(index.RestingPrefix),
		catalog.Prefix(index.WantedPrefix),
		audit.Keys, // the brokers' logs have the same
		catalog.Prefix(changelist.Prefix),
		catalog.Prefix("compactors/"),
		catalog.Prefix("crew/"),
		catalog.Prefix("fanout/"),
		catalog.Prefix("health/"), // but see isDrain
		catalog.Prefix("knock/"),
		catalog.Prefix("lately/"),
		catalog.Prefix(index.LatestPrefix),
		catalog.Prefix("pause/"),
		catalog.Prefix("pulse/"),
		catalog.Prefix("remake/"),
		catalog.Prefix("routes/"),
		catalog.Prefix("scrub/"),
		catalog.Prefix("traffic/"),
		catalog.Prefix("weights/"),
		catalog.Prefix("witnesses/"),
	)
	// plainHints have values that are no envelopes, or that nothing reads. Those of other hints are envelopes, or empty.
	plainHints = []catalog.Range{catalog.Key("hurry"), catalog.Prefix("weights/"), catalog.Key(keyHints + owingHint)}
)

// ForkKeys say where the restores that led to a catalog left the earlier history. See backup.Fork.
var ForkKeys = catalog.Prefix("forks/")

// CursorKeys returns the keys that say how far the log has got.
func CursorKeys() []catalog.Range {
	return []catalog.Range{catalog.Key(cursorKey), catalog.Key(entriesCursorKey)}
}

// RecordedKeys returns the families of keys that a restore brings back.
func RecordedKeys() []catalog.Range { return slices.Clone(recorded) }

// OwnKeys returns every family of keys that a cluster writes.
func OwnKeys() []catalog.Range { return slices.Concat(recorded, transient) }

// IsDeclared reports whether a key is of one of OwnKeys, and so is either restored or known to be a hint.
func IsDeclared(key string) bool {
	// Most of what is committed is entries.
	return entryKeys.Contains(key) || within(recorded, key) || within(transient, key)
}

// IsHint reports whether losing a key costs only time.
func IsHint(key string) bool {
	return within(transient, key) && !within(cluster.CounterKeys, key) && !isDrain(key)
}

// unrecorded are the keys of recorded families that belong to one catalog only.
var unrecorded = append(keysOf(cluster.VerificationKeys), catalog.Key(access.TokenKey), groupstore.TombstoneKeys)

func keysOf(keys []string) (ranges []catalog.Range) {
	for _, key := range keys {
		ranges = append(ranges, catalog.Key(key))
	}
	return ranges
}

var (
	entryKeys      = catalog.Prefix(lane.BandPrefix)
	laneEntryKeys  = catalog.Prefix(lane.EntryPrefix) // up to level 3
	checkpointKeys = catalog.Prefix(lane.CheckpointPrefix)
	quotaKeys      = catalog.Prefix("quotas/")
	tableKeys      = catalog.Prefix(index.RootPrefix)

	// listedRanges are the keys that the catalog log names in every log object. Those of
	// logs are too many for that, and never change, so it has each only when it is new.
	listedRanges = without(recorded, append([]catalog.Range{entryKeys, laneEntryKeys, groupstore.LogKeys}, unrecorded...))
	// logObjectRanges are all the keys that a log object lists.
	logObjectRanges = slices.Concat(listedRanges, health.DrainKeys)
	// newsRanges are the keys whose change makes its node see to a log object. The fence moves every second,
	// also in an idle cluster, and an older one is good enough for a restore. So is an older checkpoint.
	newsRanges = without(logObjectRanges, append(keysOf(cluster.GenerationKeys), checkpointKeys))
)

// isDrain reports whether a key says that a node is drained. It has no value, so a log object
// that lists it needs no older one for it.
func isDrain(key string) bool { return within(health.DrainKeys, key) }

// without returns what is left of ranges, which are in order and are not single keys.
func without(ranges, cuts []catalog.Range) (left []catalog.Range) {
	cuts = slices.SortedFunc(slices.Values(cuts), func(a, b catalog.Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, r := range ranges {
		for _, cut := range cuts {
			cutEnd := cmp.Or(cut.End, cut.Start+"\x00")
			if cutEnd <= r.Start || cut.Start >= r.End {
				continue
			}
			if r.Start < cut.Start {
				left = append(left, catalog.Range{Start: r.Start, End: cut.Start})
			}
			r.Start = cutEnd
		}
		if r.Start < r.End {
			left = append(left, r)
		}
	}
	return left
}

func within(ranges []catalog.Range, key string) bool {
	return slices.ContainsFunc(ranges, func(r catalog.Range) bool { return r.Contains(key) })
}

// check returns envelope.ErrCorrupt, with the key, unless a value is as it was written.
func check(item catalog.Item) error {
	var err error
	switch {
	case item.Key == topic.GuardKey, isDrain(item.Key), lane.IsMovedKey(item.Key):
		// It has no value.
	case cluster.Keys.Contains(item.Key):
		err = cluster.CheckValue(item)
	case within(plainHints, item.Key), len(item.Value) == 0 && IsHint(item.Key):
	default:
		err = envelope.Verify(item.Value)
	}
	if err != nil {
		return fmt.Errorf("catalog key %s: %w", item.Key, err)
	}
	return nil
}

// decodeBandEntry is check for an entry, which must also be the one that its key names.
func decodeBandEntry(item catalog.Item) (*lane.BandEntry, error) {
	e, err := lane.DecodeBandItem(item)
	if err != nil {
		return nil, asDamage(err)
	}
	return e, nil
}

func asDamage(err error) error {
	if errors.Is(err, envelope.ErrCorrupt) || errors.Is(err, envelope.ErrVersion) {
		return err
	}
	return fmt.Errorf("%w: %w", envelope.ErrCorrupt, err) // the key itself is damaged
}
