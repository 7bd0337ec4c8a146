package cluster

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// generationBytes begin each value of GenerationKeys. From level 5 an envelope follows, which repeats them.
// Those of the generation and the horizon go on with each other's number, so either key gives the whole Fence.
const generationBytes = 4

var generationsFormat = envelope.Format{Tag: "GN", Version: 1}

// encode is big-endian and bare, because the catalog compares it bytewise.
func (g Generation) encode() []byte { return binary.BigEndian.AppendUint32(nil, uint32(g)) }

// sealGenerations returns the value of a key that holds own.
func sealGenerations(own Generation, others ...Generation) []byte {
	return append(own.encode(), generationsFormat.Marshal(append([]Generation{own}, others...))...)
}

// openGenerations returns at least the key's own.
func openGenerations(value []byte) (all []Generation, _ error) {
	if len(value) < generationBytes {
		return nil, fmt.Errorf("%w: a generation of %d bytes", envelope.ErrCorrupt, len(value))
	}
	compared := Generation(binary.BigEndian.Uint32(value))
	if len(value) == generationBytes {
		return []Generation{compared}, nil
	}
	if err := generationsFormat.Unmarshal(value[generationBytes:], &all); err != nil {
		return nil, err
	}
	if len(all) == 0 || all[0] != compared {
		return nil, fmt.Errorf("%w: generation %d fails its checksum", envelope.ErrCorrupt, compared)
	}
	return all, nil
}

// generationAtLeast is the condition that the catalog has reached g.
func generationAtLeast(g Generation) catalog.Cond {
	const aboveAnyEnvelope = 0xff
	return catalog.Above(generationKey, append((max(g, 1)-1).encode(), aboveAnyEnvelope))
}

func (f Fence) put() []catalog.Op {
	return []catalog.Op{
		catalog.Put(generationKey, sealGenerations(f.Generation, f.Horizon)),
		catalog.Put(horizonKey, sealGenerations(f.Horizon, f.Generation)),
		putCheckedHorizon(f.Horizon),
	}
}

// DecodeFence finds the fence among items of Keys. What they have no sound value of is zero, which allows no deletion.
func DecodeFence(items []catalog.Item) Fence {
	f, _ := openFence(items)
	return f
}

// openFence is DecodeFence that also says if a number is lacking.
func openFence(items []catalog.Item) (f Fence, _ error) {
	generation := itemIn(items, generationKey)
	ofGeneration, _ := openGenerations(generation.Value)
	ofHorizon, _ := openGenerations(itemIn(items, horizonKey).Value)

	var lost error
	pick := func(key string, own, others []Generation) Generation {
		switch {
		case len(own) > 0:
			return own[0]
		case len(others) > 1:
			return others[1]
		}
		lost = fmt.Errorf("catalog key %s has no sound copy (see docs/operate/recovery.md): %w", key, envelope.ErrCorrupt)
		return 0
	}
	f.Generation = pick(generationKey, ofGeneration, ofHorizon)
	f.Horizon = pick(horizonKey, ofHorizon, ofGeneration)
	f.Revision = generation.Revision
	return f, lost
}

// itemIn returns the zero Item if items lack the key.
func itemIn(items []catalog.Item, key string) catalog.Item {
	for _, item := range items {
		if item.Key == key {
			return item
		}
	}
	return catalog.Item{}
}

func (c *Cluster) readFence(ctx context.Context) ([]catalog.Item, error) {
	view, err := c.Catalog().Read(ctx, catalog.Latest, catalog.Key(generationKey), catalog.Key(horizonKey))
	return slices.Concat(view.Ranges...), err
}

// repairFence reports whether one of the fence's items was damaged, and has been rewritten. That cannot
// wait for an operator, since the catalog itself compares the damaged bytes in every commit.
func (c *Cluster) repairFence(ctx context.Context, items []catalog.Item) bool {
	return c.reportDamage(items) && c.rewriteFence(ctx, items) == nil
}

// rewriteFence stores again the fence that its two items have. It cannot go through Commit, which compares
// the generation. It needs less, since it changes no number in whatever catalog has those very values.
func (c *Cluster) rewriteFence(ctx context.Context, items []catalog.Item) error {
	fence, err := openFence(items)
	if err != nil {
		return err
	}
	txn := catalog.Txn{If: []catalog.Cond{c.stored.Load().holds(), catalog.Empty(catalog.Key(SealKey))}, Then: fence.put(), Replaces: true}
	for _, item := range items {
		txn.If = append(txn.If, catalog.Unchanged(item.Key, item.Revision))
		if CheckValue(item) == nil {
			txn.If = append(txn.If, catalog.Equal(item.Key, item.Value))
		}
	}
	_, err = c.send(ctx, txn)
	return err
}

// SealGenerations gives checksums to those that an earlier release has stored.
func (c *Cluster) SealGenerations(ctx context.Context) error {
	items, err := c.readFence(ctx)
	if err == nil && len(itemIn(items, generationKey).Value) == generationBytes {
		err = c.rewriteFence(ctx, items)
	}
	if err != nil {
		return err
	}
	kept, err := catalog.Get(ctx, c.Catalog(), keptKey)
	if err != nil || len(kept.Value) != generationBytes {
		return err
	}
	_, err = c.Commit(ctx, NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(keptKey, kept.Revision)},
		Then: []catalog.Op{catalog.Put(keptKey, sealGenerations(DecodeKept([]catalog.Item{kept})))},
	})
	return err
}
