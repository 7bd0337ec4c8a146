package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// No image tells of the catalog's last moments, but the bucket bounds what happened in
// them. An offset is given out only to a record of a block that was uploaded before.
// If no known entry names that block, its segment is no older than the last known
// horizon. And the segment is swept only once the record is in a table file.
//
// So a partition never got further than the highest offset in any known entry or any
// file, plus its records in the stray blocks: those that no known entry names.

// maxRecordsInSegment stands in for the count of a segment that cannot be read. A
// record takes several bytes, and no segment is near the size of the largest block.
const maxRecordsInSegment = segment.MaxBlockBytes

// mayBeStray reports whether a commit that no image knows of could have named an object.
func (b *builder) mayBeStray(object string) bool {
	g, ours := cluster.GenerationOf(object)
	return ours && g >= b.Horizon
}

// readStrayFiles learns offsets from the table files that no restored table names. They
// matter only if the newest images are lost, but that cannot always be seen.
func (b *builder) readStrayFiles(ctx context.Context) error {
	byFolder := map[string]*table{}
	for id, t := range b.tables {
		byFolder[path.Dir(index.FileName(id, ""))] = t
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(maxParallel)
	for object := range b.objects {
		if t := byFolder[path.Dir(object)]; t != nil && !t.named[object] && b.mayBeStray(object) {
			work.Go(func() error { return b.readStrayFile(ctx, t, object) })
		}
	}
	return work.Wait()
}

// findFooter reports a damaged file, and returns neither a footer nor an error for it.
func (b *builder) findFooter(ctx context.Context, object string) (footer *tablefile.Footer, _ error) {
	err := backup.Insist(ctx, func() (err error) {
		footer, err = tablefile.FindFooter(b.objects[object], func(r tablefile.Range) ([]byte, error) {
			return b.store.Get(ctx, object, objstore.Range(r))
		})
		return err
	})
	if damage.Is(err) {
		b.report(fmt.Errorf("%s, which no table names, cannot be read: %w", object, err))
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return footer, nil
}

func (b *builder) readStrayFile(ctx context.Context, t *table, object string) error {
	footer, err := b.findFooter(ctx, object)
	if footer == nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.strayFiles[object] = t
	for _, group := range footer.Groups {
		for _, run := range group.Runs {
			if t.Has(run.Partition) {
				id, slot := t.Place(run.Partition)
				b.lanes[id].given[slot] = max(b.lanes[id].given[slot], run.End)
			}
		}
	}
	return nil
}

// keepFiles has the sweep leave the table files from before the restore, if any may be the only copy of
// events: it reaches further than the stray blocks explain, or a file that a table names was merged into it.
// Counts cannot rule that out if the bucket may be far ahead of what is known, so they are then always kept.
func (b *builder) keepFiles(ctx context.Context) error {
	unknown := map[topic.ID]bool{}
	for _, item := range b.Root.In(catalog.Key(cluster.KeptFilesKey)) { // of an earlier restore
		b.keepsFiles = true
		ids, err := cluster.DecodeKeptTopics(item.Value)
		if err != nil {
			b.report(fmt.Errorf("%s: %w", item.Key, err))
		}
		for _, id := range ids {
			unknown[id] = true
		}
	}
	if b.fromFile || b.hasLostImages() {
		b.keepsFiles = true
		for object := range b.objects {
			if id, ok := topicOfFile(object); ok && b.tables[id] == nil && b.mayBeStray(object) {
				unknown[id] = true
			}
		}
	}
	for _, t := range b.tables {
		b.keepsFiles = b.keepsFiles || len(t.missing) > 0
	}
	if !b.keepsFiles {
		return nil
	}
	b.unknownTopics = slices.SortedFunc(maps.Keys(unknown), func(x, y topic.ID) int { return slices.Compare(x[:], y[:]) })
	if len(b.unknownTopics) > maxUnknownTopics {
		b.report(fmt.Errorf("%d unknown topics have table files, and only those of %d are kept", len(b.unknownTopics), maxUnknownTopics))
		b.unknownTopics = b.unknownTopics[:maxUnknownTopics]
	}
	return b.write(ctx, cluster.KeepFiles(b.unknownTopics))
}

// lostImagesAfter is far more generations than pass between a commit and its image.
const lostImagesAfter = 30

// hasLostImages reports whether tables got files long after the last image that could be used.
// Without a transcript that is so after every backup.
func (b *builder) hasLostImages() bool {
	if !b.HadTranscript() {
		return false
	}
	known := cluster.DecodeFence(b.Root.In(cluster.Keys)).Generation
	for object := range b.objects {
		g, _ := cluster.GenerationOf(object)
		if _, isFile := topicOfFile(object); isFile && g > known+lostImagesAfter {
			return true
		}
	}
	return false
}

// maxUnknownTopics is how many ids fit into half of a transaction.
const maxUnknownTopics = catalog.MaxBytes / 2 / len(topic.ID{})

// topicOfFile returns the topic of an object that is a table file.
func topicOfFile(object string) (topic.ID, bool) {
	folder := path.Dir(object)
	id, err := uuid.Parse(path.Base(path.Dir(folder)))
	return id, err == nil && folder == path.Dir(index.FileName(id, ""))
}

// A straySegment has bytes that no known entry names.
type straySegment struct {
	name  string
	named []segment.Ref

	blocks []*segment.Block // the others, once they are read
	err    error
}

// readStrayBlocks counts and salvages the records of the stray blocks.
func (b *builder) readStrayBlocks(ctx context.Context) error {
	for batch := range slices.Chunk(b.straySegments(), maxParallel) {
		var reads sync.WaitGroup
		for _, s := range batch {
			reads.Go(func() { s.err = backup.Insist(ctx, func() error { return s.read(ctx, b.store) }) })
		}
		reads.Wait()
		for _, s := range batch {
			if err := b.takeStrays(ctx, s); err != nil {
				return err
			}
			s.blocks = nil
		}
	}
	return nil
}

// straySegments returns them in the order in which each broker wrote its own.
func (b *builder) straySegments() (strays []*straySegment) {
	named := map[string][]segment.Ref{}
	for ref := range b.named {
		named[ref.Segment] = append(named[ref.Segment], ref)
	}
	for object, size := range b.objects {
		if !strings.HasPrefix(object, segment.Folder) || strings.HasSuffix(object, salvageSuffix) || !b.mayBeStray(object) {
			continue
		}
		for _, ref := range named[object] {
			size -= ref.Length
		}
		if size != 0 || len(named[object]) == 0 {
			strays = append(strays, &straySegment{name: object, named: named[object]})
		}
	}
	// A name ends with a counter that has no leading zeros.
	writer := func(s *straySegment) string { return s.name[:strings.LastIndexByte(s.name, '-')] }
	slices.SortFunc(strays, func(x, y *straySegment) int {
		return cmp.Or(cmp.Compare(writer(x), writer(y)), cmp.Compare(len(x.name), len(y.name)), cmp.Compare(x.name, y.name))
	})
	return strays
}

// read keeps the blocks that it can decode, even if it fails.
func (s *straySegment) read(ctx context.Context, store objstore.Store) error {
	data, err := store.Get(ctx, s.name, objstore.Whole)
	if err != nil {
		return err
	}
	s.blocks = nil
	var damage error
	for rest := data; len(rest) > 0 || len(data) == 0; {
		offset := int64(len(data) - len(rest))
		var stored []byte
		if stored, rest, err = segment.Cut(rest); err != nil {
			return err
		}
		if slices.Contains(s.named, segment.Ref{Segment: s.name, Offset: offset, Length: int64(len(stored))}) {
			continue
		}
		if block, err := segment.Decode(stored, nil); err != nil {
			damage = err
		} else {
			s.blocks = append(s.blocks, block)
		}
	}
	return damage
}

func (b *builder) takeStrays(ctx context.Context, s *straySegment) error {
	switch {
	case errors.Is(s.err, objstore.ErrNotFound):
		// A sweep of the old epoch has finished its pass. It had left an image first.
	case errors.Is(s.err, envelope.ErrCorrupt):
		b.report(fmt.Errorf("%s may hold lost events of any partition, and cannot be read: %w", s.name, s.err))
		for _, l := range b.lanes {
			for slot := range l.stray {
				l.stray[slot] += maxRecordsInSegment
			}
		}
	case s.err != nil:
		return s.err
	}
	for _, block := range s.blocks {
		id := lane.ID(block.Lane)
		for slot := range lane.Slot(lane.Slots) {
			batches := block.Slot(int(slot))
			if len(batches) == 0 || b.vacated(id).Has(slot) {
				continue
			}
			count, err := b.salvageRecords(ctx, id, slot, batches)
			if err != nil {
				return fmt.Errorf("%s: %w", s.name, err)
			}
			if l := b.lanes[id]; l != nil {
				l.stray[slot] += count
			}
		}
	}
	return nil
}
