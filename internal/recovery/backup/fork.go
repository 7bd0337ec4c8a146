package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Fork is where a restore left the history that the bucket's earlier table files tell of.
//
// Beyond it the offsets of their rows are holes, or belong to other events: in a partition that the
// restore lacked and that was added again, and after a restore by an earlier release. Nothing in a
// file shows that, and the files may outlast the release of the segments and further restores.
type Fork struct {
	// Revived says that the restore made topics or partitions again from their files, in other slots than they had.
	Revived bool `json:"revived,omitempty"`
	// RevivedFrom has the first such partition of each topic. If it is nil, any may be one.
	RevivedFrom map[topic.ID]int32 `json:"revived_from,omitempty"`
	// Generation is the restore's first. Every earlier file has a lower one.
	Generation cluster.Generation `json:"Generation"`
	// Since is zero, unless the Fork is only about the files of an epoch that the restore passed over. It is
	// then that epoch's first generation, and Ends are from the restore that began it.
	Since cluster.Generation `json:"Since,omitempty"`
	// Ends has the offset up to which each partition is as it was before.
	Ends map[topic.ID]index.Offsets `json:"Ends"`
	// Holes are those that the restore made. An index only counts them, and may be lost.
	Holes map[topic.ID][]Hole `json:"Holes,omitempty"`
	// Objects, if there are any, are all that the Fork is about, in order. See migrate.RecordForks.
	Objects []string `json:"Objects,omitempty"`
}

// A Hole is a partition's offsets from First up to, but without, End.
type Hole struct {
	Partition int32         `json:"Partition"`
	First     record.Offset `json:"First"`
	End       record.Offset `json:"End"`
}

// Follows reports whether an object is one of the earlier ones that f is about.
func (f Fork) Follows(object string) bool {
	if len(f.Objects) > 0 {
		_, found := slices.BinarySearch(f.Objects, object)
		return found
	}
	g, ours := cluster.GenerationOf(object)
	return ours && f.Since <= g && g < f.Generation
}

const (
	// RestoreFolder has the accounts of restores, and what those leave for repairs.
	RestoreFolder = "restores/"
	accountSuffix = ".txt"
	forksSuffix   = ".forks"

	// forkPieceBytes fits into a transaction. A Fork has some bytes for each partition, so there may be several.
	forkPieceBytes = catalog.MaxBytes / 4
)

var (
	forksFormat     = envelope.Format{Tag: "FK", Version: 2, Oldest: 1}
	forkPieceFormat = envelope.Format{Tag: "FP", Version: 1}
)

func restoreObject(id cluster.Identity, suffix string) string {
	return fmt.Sprintf("%s%04x-%s%s", RestoreFolder, id.Epoch, id.Restore, suffix)
}

// AccountObject names the account of the restore that began an epoch.
func AccountObject(id cluster.Identity) string { return restoreObject(id, accountSuffix) }

// ForksObject names a copy of ForkKeys. It is for a later restore that passes over this epoch.
func ForksObject(id cluster.Identity) string { return restoreObject(id, forksSuffix) }

// epochOf returns that of an object in RestoreFolder, if its name has a suffix.
func epochOf(object, suffix string) (epoch uint16, ok bool) {
	_, err := fmt.Sscanf(object, RestoreFolder+"%04x-", &epoch)
	return epoch, err == nil && strings.HasSuffix(object, suffix)
}

// IsLaterForksObject reports whether an object is the ForksObject of an epoch after the given one.
func IsLaterForksObject(object string, after cluster.Identity) bool {
	epoch, ok := epochOf(object, forksSuffix)
	return ok && epoch > after.Epoch
}

// EncodeForks returns the content of a ForksObject.
func EncodeForks(forks []Fork) []byte { return forksFormat.Marshal(forks) }

// DecodeForks reverses EncodeForks.
func DecodeForks(data []byte) (forks []Fork, _ error) {
	if err := forksFormat.Unmarshal(data, &forks); err != nil {
		return nil, err
	}
	return forks, nil
}

// ForkItems returns the items of ForkKeys that hold some Forks.
func ForkItems(forks []Fork) (items []catalog.Item) {
	for piece := range slices.Chunk(EncodeForks(forks), forkPieceBytes) {
		items = append(items, catalog.Item{Key: fmt.Sprintf("%s%04x", cataloglog.ForkKeys.Start, len(items)), Value: forkPieceFormat.Seal(piece)})
	}
	return items
}

// joinForks reverses ForkItems. With none, or without one, it returns envelope.ErrCorrupt.
func joinForks(items []catalog.Item) ([]Fork, error) {
	var data []byte
	for _, item := range items {
		piece, err := forkPieceFormat.Open(item.Value)
		if err != nil {
			return nil, fmt.Errorf("catalog key %s: %w", item.Key, err)
		}
		data = append(data, piece...)
	}
	return DecodeForks(data)
}

// GetForks reads a ForksObject.
func GetForks(ctx context.Context, store objstore.Store, object string) (forks []Fork, _ error) {
	err := damage.Insist(ctx, func() error {
		data, err := store.Get(ctx, object, objstore.Whole)
		if err == nil {
			forks, err = DecodeForks(data)
		}
		return err
	})
	return forks, err
}

// ReadForks returns those of the restores that led to a cluster's catalog. guessed says that they
// are lost or were never written. If a restore has kept files, a Fork that rules all those out then stands in.
func ReadForks(ctx context.Context, c *cluster.Cluster, store objstore.Store) (_ []Fork, guessed bool, _ error) {
	if c.Identity().Restore == "" {
		return nil, false, nil
	}
	view, err := c.Catalog().Read(ctx, catalog.Latest, cataloglog.ForkKeys, cluster.Keys)
	if err != nil {
		return nil, false, err
	}
	return ForksIn(ctx, store, &cataloglog.LogObject{Cluster: c.Identity(), Items: slices.Concat(view.Ranges...)})
}

// ForksIn is ReadForks for the catalog that a whole log object is of.
func ForksIn(ctx context.Context, store objstore.Store, obj *cataloglog.LogObject) (forks []Fork, guessed bool, _ error) {
	if obj.Cluster.Restore == "" {
		return nil, false, nil
	}
	forks, err := joinForks(obj.In(cataloglog.ForkKeys))
	if !damage.Is(err) {
		return forks, false, err
	}

	// Earlier releases wrote only the object, or nothing at all.
	forks, err = GetForks(ctx, store, ForksObject(obj.Cluster))
	if !damage.Is(err) {
		return forks, false, err
	}
	if len(obj.In(catalog.Key(cluster.KeptFilesKey))) > 0 {
		forks = []Fork{{Generation: cluster.DecodeKept(obj.In(cluster.Keys))}}
	}
	return forks, true, nil
}

// HasRestoreWithoutForks reports whether some restore up to an epoch has left only its account.
func HasRestoreWithoutForks(ctx context.Context, store objstore.Store, upTo cluster.Identity) (bool, error) {
	objects := map[string]bool{}
	for object, err := range store.List(ctx, RestoreFolder) {
		if err != nil {
			return false, err
		}
		objects[object.Name] = true
	}
	for object := range objects {
		epoch, isAccount := epochOf(object, accountSuffix)
		if isAccount && epoch <= upTo.Epoch && !objects[strings.TrimSuffix(object, accountSuffix)+forksSuffix] {
			return true, nil
		}
	}
	return false, nil
}
