package expire

// retention.bytes limits what each partition takes in table files. Only a file's footer tells how
// it is shared among its partitions, and a commit must not wait for reads, so this has a loop of
// its own. It only raises the starts, as DeleteRecords does. See journal/retention-by-size.md.
//
// A merge can make files many times smaller, so a start rises only on sizes that no merge will undo.
// Where that leaves a partition over its limit, the merge is asked for at once.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/base/loading"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// Passes come four times in a grace period, within these bounds.
	minSizesPause, maxSizesPause = time.Second, 30 * time.Second
	// maxFooterReads is how many footers are read at once.
	maxFooterReads = 16
	// sliceCacheBytes holds the slices of a few terabytes of events. Beyond that, footers are read again.
	sliceCacheBytes = 32 << 20
	// slackShare lets a partition pass its limit by an eighth. Each rise of a start has a file rewritten.
	slackShare = 8
	// spareEventBytes is how much a partition may keep beyond its slack, uncompressed: a full page group.
	spareEventBytes = 6 << 20
	// leastRecordBytes is what a record takes in a Kafka batch beside its key, value and headers.
	leastRecordBytes = 7
)

// Merges is what Sizes needs of package merge.
type Merges interface {
	// Stretches divides all of a chain's files into those that may yet become one.
	Stretches(t *topic.Topic, band index.Band, files []*index.Node) [][]*index.Node
	// Expedite has each stretch merged soon. It is a hint.
	Expedite(id topic.ID, band index.Band)
}

// SizesConfig is what Sizes needs.
type SizesConfig struct {
	Deleter Deleter
	Merges  Merges
	Store   objstore.Store
	Grace   time.Duration
	Owns    func(index.Band) bool // a hint: whether the band is this node's
	Logger  *slog.Logger
}

// Sizes applies retention.bytes.
type Sizes struct {
	SizesConfig
	slices *loading.Cache[string, []slice] // by file
	// fitted holds the chains that were within their limit, and need no look until they change.
	fitted map[sizedChain]bool
}

// A sizedChain is one band of a table, at one version of the table and of the topic's settings.
type sizedChain struct {
	topic *topic.Topic
	band  index.Band
	root  catalog.Revision
}

// A slice is one partition's events in one page group. It is the least that expires.
type slice struct {
	partition int32
	shrinks   bool // a merge may yet make it much smaller
	end       record.Offset
	bytes     int64 // as stored
	plain     int64 // uncompressed
}

// NewSizes returns a Sizes.
func NewSizes(cfg SizesConfig) *Sizes {
	const entryBytes, sliceBytes = 256, 32
	weigh := func(file []slice) int { return entryBytes + cap(file)*sliceBytes }
	return &Sizes{SizesConfig: cfg, slices: loading.NewCache[string](sliceCacheBytes, weigh)}
}

// Run works until ctx ends.
func (s *Sizes) Run(ctx context.Context) {
	var streak catalog.FailureStreak
	for backoff.Sleep(ctx, min(max(s.Grace/4, minSizesPause), maxSizesPause)) == nil {
		err := s.Apply(ctx)
		if streak.Persists(err) && ctx.Err() == nil {
			s.Logger.Warn("cannot apply retention.bytes; will try again", "error", err)
		}
	}
}

// Apply makes one pass. One topic's failure does not stop the others.
func (s *Sizes) Apply(ctx context.Context) error {
	var errs []error
	fitted := map[sizedChain]bool{}
	for _, t := range s.Deleter.Topics.Current().All() {
		if t.Config.RetentionBytes() == topic.Unbounded {
			continue
		}
		if err := s.applyTo(ctx, t, fitted); err != nil {
			errs = append(errs, fmt.Errorf("topic %s: %w", t.Name, err))
		}
	}
	s.fitted = fitted
	return errors.Join(errs...)
}

func (s *Sizes) applyTo(ctx context.Context, t *topic.Topic, fitted map[sizedChain]bool) error {
	if !slices.ContainsFunc(t.Shares(), func(share topic.Share) bool { return s.Owns(index.BandOf(share.Lane)) }) {
		return nil
	}
	roots, _, err := index.ReadRoots(ctx, s.Deleter.Catalog, catalog.Latest, t.ID)
	if err != nil {
		return err
	}
	for _, band := range roots[0].Bands() {
		if !s.Owns(band) {
			continue
		}
		chain := sizedChain{t, band, roots[0].Revision}
		fits := s.fitted[chain]
		if !fits {
			if fits, err = s.fit(ctx, t, roots[0], band); err != nil {
				return err
			}
		}
		if !fits {
			s.Merges.Expedite(t.ID, band)
		}
		fitted[chain] = fits
	}
	return nil
}

// fit raises the starts of a chain's partitions that are over the limit. It reports false if one stays over it until a merge.
func (s *Sizes) fit(ctx context.Context, t *topic.Topic, root *index.Root, band index.Band) (fits bool, _ error) {
	limit := t.Config.RetentionBytes()
	starts, err := s.Deleter.Index.Starts(ctx, root)
	if err != nil {
		return false, err
	}
	counts := func(file *index.Node) bool { return file.HasObject() && !file.AllBelow(starts) }
	var files []*index.Node
	var chainBytes int64
	for file, err := range s.Deleter.Index.Walk(ctx, root, band, func(*index.Node) bool { return true }) {
		if err != nil {
			return false, err
		}
		files = append(files, file)
		if counts(file) {
			chainBytes += file.Size
		}
	}
	if chainBytes <= limit {
		return true, nil // even if one partition had it all
	}

	chain := make([][]slice, len(files))
	var reads errgroup.Group
	reads.SetLimit(maxFooterReads)
	for i, file := range files {
		if !counts(file) {
			continue
		}
		reads.Go(func() (err error) {
			chain[i], err = s.slices.Get(ctx, file.Object, func() ([]slice, error) { return s.readSlices(ctx, file) })
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return false, err
	}
	var merged [][]slice
	for _, stretch := range s.Merges.Stretches(t, band, files) {
		merged = append(merged, leastOnceMerged(chain[len(merged):][:len(stretch)])...)
	}
	raised, fits := safeStarts(chain, merged, starts, limit)
	if len(raised) == 0 {
		return fits, nil
	}
	_, err = s.Deleter.expireIf(ctx, t.ID, raised, func(now topic.Config) bool { return now.RetentionBytes() <= limit })
	return fits, err
}

func (s *Sizes) readSlices(ctx context.Context, file *index.Node) ([]slice, error) {
	data, err := s.Store.Get(ctx, file.Object, file.Footer)
	if err != nil {
		return nil, err
	}
	footer, err := tablefile.ParseFooter(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Object, err)
	}
	return markShrinking(slicesOf(footer.Groups), file.To-file.From > 1), nil
}

// slicesOf shares each page group's stored bytes among its partitions, by the size of their events.
// No slice counts for more than it would take uncompressed, so tiny files do not make it expire early.
func slicesOf(groups []tablefile.Group) (all []slice) {
	plainBytes := func(run tablefile.Run) int64 { return run.Bytes + leastRecordBytes*int64(run.Rows()) }
	for _, group := range groups {
		var plain int64
		for _, run := range group.Runs {
			plain += plainBytes(run)
		}
		stored := min(group.Length, plain)
		for _, run := range group.Runs {
			all = append(all, slice{partition: run.Partition, end: run.End, bytes: plainBytes(run) * stored / plain, plain: plainBytes(run)})
		}
	}
	return all
}

// markShrinking marks a file's slices unless a merge has made it, and made it large. The bytes of a
// small file are mostly overhead for each column, which the next merge removes.
func markShrinking(file []slice, merged bool) []slice {
	var plain int64
	for _, s := range file {
		plain += s.plain
	}
	for i := range file {
		file[i].shrinks = !merged || plain < spareEventBytes
	}
	return file
}

// A tally goes through one partition's slices, newest first.
type tally struct {
	bytes  int64 // what they take now
	firm   int64 // what they will still take once merged
	beyond int64 // the size of the events past the limit and its slack
	excess int64 // what those below start take
	start  record.Offset
}

// add keeps a slice until the limit is reached. If merges may bring the partition back
// below the limit it keeps more, as far as the slack and spareEventBytes go.
func (t *tally) add(s slice, limit int64) {
	needed := t.bytes < limit
	t.bytes += s.bytes
	if t.bytes-limit > limit/slackShare {
		over := t.bytes - limit - limit/slackShare
		if over < s.bytes {
			t.beyond += s.plain * over / s.bytes
		} else {
			t.beyond += s.plain
		}
	}
	spared := t.firm < limit && t.beyond <= spareEventBytes
	switch {
	case !needed && !spared:
		t.excess += s.bytes
		t.start = max(t.start, s.end)
	case s.shrinks:
		t.firm += min(s.bytes, 1) // events that are alike merge to nearly nothing
	default:
		t.firm += s.bytes
	}
}

// tallyUp returns a tally for each partition. chain has each file's slices, oldest first.
func tallyUp(chain [][]slice, starts index.Offsets, limit int64) map[int32]tally {
	tallies := map[int32]tally{}
	for _, file := range slices.Backward(chain) {
		for _, s := range slices.Backward(file) {
			if s.end <= starts.At(s.partition) {
				continue
			}
			t := tallies[s.partition]
			t.add(s, limit)
			tallies[s.partition] = t
		}
	}
	return tallies
}

// startsWithin returns the start that would do for each partition that is over the limit by more than the slack.
// What a partition keeps is never less than the limit, by the sizes in chain.
func startsWithin(chain [][]slice, starts index.Offsets, limit int64) map[int32]record.Offset {
	raised := map[int32]record.Offset{}
	for partition, t := range tallyUp(chain, starts, limit) {
		due := t.excess > limit/slackShare || t.beyond > spareEventBytes
		if due && t.start > 0 {
			raised[partition] = t.start
		}
	}
	return raised
}

// leastOnceMerged returns the slices of files that may become one, at the least that they will then take.
// That file is no smaller than the largest of them, and the others may only repeat its values.
func leastOnceMerged(stretch [][]slice) [][]slice {
	if len(stretch) == 1 {
		return stretch
	}
	least := make([][]slice, len(stretch))
	sizes := make([]int64, len(stretch))
	for i, file := range stretch {
		for _, s := range file {
			sizes[i] += s.bytes
			s.bytes = min(s.bytes, 1)
			least[i] = append(least[i], s)
		}
	}
	largest := slices.Index(sizes, slices.Max(sizes))
	least[largest] = stretch[largest]
	return least
}

// safeStarts returns the new starts of the partitions that are over the limit now, and reports whether those bring all within it.
// Each keeps its limit by the sizes in merged.
func safeStarts(now, merged [][]slice, starts index.Offsets, limit int64) (raised map[int32]record.Offset, fits bool) {
	raised = map[int32]record.Offset{}
	after := slices.Clone(starts)
	safe := tallyUp(merged, starts, limit)
	for partition, wanted := range startsWithin(now, starts, limit) {
		start := min(wanted, safe[partition].start)
		if start == 0 {
			continue
		}
		raised[partition] = start
		for len(after) <= int(partition) {
			after = append(after, 0)
		}
		after[partition] = start
	}
	return raised, len(startsWithin(now, after, limit)) == 0
}
