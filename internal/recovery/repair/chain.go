package repair

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

// A stretch is a part of a chain: a file, or what a damaged object of the index held.
type stretch struct {
	// lost names that object. node is then the page, or nil for the head. Once the
	// index is filled, it is offsets that must be written again from wherever they are.
	lost string
	node *index.Node
	// dateMs is the age to give to holes among offsets whose times are not known.
	dateMs int64
}

// offsets holds one for each of some partitions.
type offsets = map[int32]record.Offset

// readIndex reads as much of each chain as there is.
func (t *tableAttempt) readIndex(ctx context.Context) error {
	root, sound := t.table.Root, true
	for _, band := range root.Bands() {
		chain, err := t.readChain(ctx, band)
		if err != nil {
			return err
		}
		t.chains[band] = chain
		sound = sound && !slices.ContainsFunc(chain, func(s stretch) bool { return s.lost != "" })
	}
	if !sound {
		return nil
	}
	// An index that contradicts itself is no better than a lost one. An error here is
	// in the starts, which are looked at later.
	var seen inspect.Record
	if _, err := inspect.WalkIndex(ctx, t.index, t.topic, root, seen.Witness(), nil); inspect.Unreachable(err) {
		return err
	}
	t.indexSound = seen.Wrong == nil
	if !t.indexSound {
		t.suspect(seen.Wrong.Error())
		for band := range t.chains {
			t.chains[band] = []stretch{{lost: root.Head()}}
		}
	}
	return nil
}

func (t *tableAttempt) readChain(ctx context.Context, band index.Band) ([]stretch, error) {
	root := t.table.Root
	var top []*index.Node
	damage, err := confirm(ctx, func(ctx context.Context) error {
		top = nil
		for n, err := range t.index.Walk(ctx, root, band, func(*index.Node) bool { return false }) {
			if err != nil {
				return err
			}
			top = append(top, n)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if damage != nil {
		// A busy table has a new head every few seconds, but a swept one is never the newest.
		t.suspect(root.Head())
		return []stretch{{lost: root.Head()}}, nil
	}
	return t.expand(ctx, nil, top)
}

// expand appends the files below nodes.
func (t *tableAttempt) expand(ctx context.Context, chain []stretch, nodes []*index.Node) ([]stretch, error) {
	for _, n := range nodes {
		if n.IsFile() {
			chain = append(chain, stretch{node: n})
			continue
		}
		var children []*index.Node
		damage, err := confirm(ctx, func(ctx context.Context) (err error) {
			children, err = t.index.Children(ctx, n)
			return err
		})
		if err != nil {
			return nil, err
		}
		if damage != nil {
			t.suspect(n.Object)
			chain = append(chain, stretch{lost: n.Object, node: n})
		} else if chain, err = t.expand(ctx, chain, children); err != nil {
			return nil, err
		}
	}
	return chain, nil
}

// ends returns where the table ends in each of a band's partitions.
func (t *tableAttempt) ends(ctx context.Context, band index.Band) (offsets, error) {
	ends := offsets{}
	for _, share := range t.topic.Shares() {
		if index.BandOf(share.Lane) != band {
			continue
		}
		for partition, slot := range share.Partitions() {
			if tail := t.tails[share]; tail.begins != nil {
				ends[partition] = tail.begins[slot]
				continue
			}
			end, err := t.index.End(ctx, t.table.Root, partition)
			if err != nil {
				return nil, fmt.Errorf("neither lane %d nor the index can tell where the table ends: %w", share.Lane, err)
			}
			ends[partition] = end
		}
	}
	return ends, nil
}

// fillIndex finds the files that the index's lost objects had, and reports the
// bands in which there were any.
func (t *tableAttempt) fillIndex(ctx context.Context, startsLost bool) (rebuilt map[index.Band]bool, _ error) {
	rebuilt = map[index.Band]bool{}
	var candidates []*index.Node
	var allDescribed bool
	var headless []index.Band
	var ranges iceberg.Ranges // nil if the snapshot has no holes, or rangesDamage is set
	var rangesDamage error
	for _, band := range t.table.Root.Bands() {
		var filled []stretch
		for _, s := range t.chains[band] {
			if s.lost == "" {
				filled = append(filled, s)
				continue
			}
			var err error
			if len(rebuilt) == 0 {
				if candidates, allDescribed, err = t.describeCandidates(ctx); err != nil {
					return nil, err
				}
				if ranges, rangesDamage, err = t.readRanges(ctx); err != nil {
					return nil, err
				}
			}
			rebuilt[band] = true

			space := space{firsts: offsets{}, ends: offsets{}, closed: s.node != nil}
			if s.node != nil {
				for _, run := range s.node.Runs {
					space.firsts[run.Partition], space.ends[run.Partition] = run.First, run.End
				}
			} else {
				headless = append(headless, band)
				if space.ends, err = t.ends(ctx, band); err != nil {
					return nil, err
				}
				for partition := range space.ends {
					space.firsts[partition] = t.starts.At(partition)
				}
				// Without the starts, only a whole snapshot can tell expired from lost.
				space.frontExpired = startsLost && allDescribed
				if allDescribed && ranges != nil {
					space.beginAt(ranges)
				}
			}
			isListed := func(n *index.Node) bool { return t.listed[n.Object] != nil }
			var found []stretch
			for _, n := range space.tile(candidates, isListed) {
				if isListed(n) {
					found = append(found, stretch{node: n})
				} else {
					found = append(found, stretch{lost: s.lost, node: n})
				}
			}
			if s.node != nil {
				markHoles(found, holesOf(s.node.Runs))
			}
			filled = append(filled, found...)
			t.repaired(s.lost, "rebuilt this part of the index from the table files' footers")
		}
		t.chains[band] = filled
	}
	if len(rebuilt) == 0 {
		return rebuilt, nil
	}
	if err := t.coverFronts(ctx, headless); err != nil {
		return nil, err
	}
	for _, chain := range t.chains {
		dateGaps(chain, t.table.Root.Iceberg.NewestMs)
	}
	if err := t.markRestoredHoles(ctx, slices.Concat(slices.Collect(maps.Values(t.chains))...)); err != nil {
		return nil, err
	}
	t.recallHoles(ranges, rangesDamage == nil)
	return rebuilt, nil
}

// readRanges returns the current snapshot's, which it has only if it has holes.
func (t *tableAttempt) readRanges(ctx context.Context) (ranges iceberg.Ranges, damage, err error) {
	damage, err = confirm(ctx, func(ctx context.Context) (err error) {
		ranges, err = t.snapshots.CurrentRanges(ctx, t.table.Root.Iceberg)
		return err
	})
	return ranges, damage, err
}

// coverFronts puts a gap before the chains that have lost their head, if the table
// had more rows than it now has room for. Those lay before the stream's starts, where
// nothing else would miss them. Any partition may have had all of them.
func (t *tableAttempt) coverFronts(ctx context.Context, headless []index.Band) error {
	missing := t.table.Root.Iceberg.Rows
	for _, chain := range t.chains {
		for _, s := range chain {
			missing -= s.node.Rows()
		}
	}
	if missing <= 0 || !t.topic.Config.HasTableRetention() {
		return nil
	}
	for _, band := range headless {
		firsts, err := t.firsts(ctx, band)
		if err != nil {
			return err
		}
		gap := &index.Node{MaxCommit: math.MaxInt64}
		for _, partition := range slices.Sorted(maps.Keys(firsts)) {
			if first := firsts[partition]; first > 0 {
				gap.Runs = append(gap.Runs, index.Run{Partition: partition, First: max(0, first-record.Offset(missing)), End: first})
			}
		}
		if len(gap.Runs) > 0 {
			t.chains[band] = slices.Insert(t.chains[band], 0, stretch{lost: t.table.Root.Head(), node: gap})
		}
	}
	return nil
}

// firsts returns where a filled chain begins in each of its band's partitions.
func (t *tableAttempt) firsts(ctx context.Context, band index.Band) (offsets, error) {
	firsts, err := t.ends(ctx, band)
	if err != nil {
		return nil, err
	}
	for _, s := range slices.Backward(t.chains[band]) {
		for _, run := range s.node.Runs {
			firsts[run.Partition] = run.First
		}
	}
	return firsts, nil
}

// isGap reports whether s is offsets for which no file was found.
func (s stretch) isGap() bool { return s.node.Object == "" }

// dateGaps dates each gap by the file after it. An earlier date would let its holes
// expire too soon, and a later one would keep that file for too long.
func dateGaps(chain []stretch, newestMs int64) {
	for i, s := range slices.Backward(chain) {
		if s.isGap() {
			chain[i].dateMs = max(newestMs, s.node.MinCommit)
		} else {
			newestMs = s.node.MinCommit
		}
	}
}

// recallHoles marks the gaps in the filled index that the snapshot has as holes.
func (t *tableAttempt) recallHoles(ranges iceberg.Ranges, rangesSound bool) {
	state := t.table.Root.Iceberg
	all := slices.Concat(slices.Collect(maps.Values(t.chains))...)
	holes := map[int32]hole.Counts{}
	for _, r := range ranges {
		holes[r.Partition] = r.Holes
	}
	markHoles(all, holes)
	if rangesSound {
		return
	}

	// The root still counts the rows and the holes. If the files have all the rows, the
	// gaps have none, though it is no longer known why.
	var rows, offsets int64
	for _, s := range all {
		offsets += s.node.Rows() + s.node.Holes().Total()
		if !s.isGap() {
			rows += s.node.Rows()
		}
	}
	if rows != state.Rows || offsets-rows != state.Holes {
		return
	}
	for _, s := range all {
		for i, run := range s.node.Runs {
			if s.isGap() {
				s.node.Runs[i].Holes = run.Holes.Plus(hole.Count(hole.LostObject, run.Rows()))
			}
		}
	}
}

func holesOf(runs []index.Run) map[int32]hole.Counts {
	holes := map[int32]hole.Counts{}
	for _, run := range runs {
		holes[run.Partition] = run.Holes
	}
	return holes
}

// markHoles gives the gaps among some stretches the holes that their files do not
// account for. Offsets that are all holes have no file, and so no footer. holes has
// those of all the stretches, for each partition, and is used up.
func markHoles(stretches []stretch, holes map[int32]hole.Counts) {
	gaps, missing := map[int32][]*index.Run{}, map[int32]int64{}
	for _, s := range stretches {
		for i, run := range s.node.Runs {
			holes[run.Partition], _ = holes[run.Partition].Minus(run.Holes)
			if s.isGap() && run.Rows() > 0 {
				gaps[run.Partition] = append(gaps[run.Partition], &s.node.Runs[i])
				missing[run.Partition] += run.Rows()
			}
		}
	}
	for partition, runs := range gaps {
		// With a lost file among the gaps as well, there is no telling which is which.
		if left := holes[partition]; left.Total() == missing[partition] {
			for _, run := range runs {
				run.Holes = run.Holes.Plus(takeHoles(&left, run.Rows()))
			}
		}
	}
}

// takeHoles removes up to n holes from some, and returns them.
func takeHoles(some *hole.Counts, n int64) (taken hole.Counts) {
	for cause, count := range some.All() {
		taken = taken.Plus(hole.Count(cause, min(count, n-taken.Total())))
	}
	*some, _ = some.Minus(taken)
	return taken
}

// describeCandidates returns the files that may belong where the index is lost,
// newest first. It also reports whether that is exactly what the snapshot has.
//
// A file of the current snapshot is the table's. If the snapshot is damaged too,
// all the others in the folder have to be considered, and some of those have been
// merged away or were never committed. One with rows that a restore gave up is none of the table's.
func (t *tableAttempt) describeCandidates(ctx context.Context) (files []*index.Node, exact bool, _ error) {
	objects := map[string]bool{}
	for object := range t.sizes {
		isFile := strings.HasPrefix(object, snapshot.Folder(t.topic.ID)+"data/")
		if t.listed[object] != nil || isFile && !t.allRead {
			objects[object] = true
		}
	}
	wanted := len(t.listed)
	for _, n := range t.files() {
		if n.HasObject() {
			wanted--
		}
		delete(objects, n.Object)
	}

	forks, err := t.readForks(ctx)
	if err != nil {
		return nil, false, err
	}

	files, err = t.describe(ctx, slices.Sorted(maps.Keys(objects)))
	files = slices.DeleteFunc(files, func(n *index.Node) bool { return t.listed[n.Object] == nil && t.passesFork(forks, n.Object, n.Runs) })
	for _, n := range files {
		if t.listed[n.Object] != nil {
			n.Typing = t.table.LeastTyping()
		}
	}
	return files, t.allRead && len(files) == wanted, err
}

// describe returns the nodes of those files whose footers can be read, newest first.
func (t *tableAttempt) describe(ctx context.Context, objects []string) (files []*index.Node, _ error) {
	var mu sync.Mutex
	err := each(objects, maxParallelReads, func(object string) error {
		// Steadily, because Parquet's footer may have no checksum.
		tail, err := t.readFooters(inspect.Steadily(ctx), object, t.sizes[object])
		var info tablefile.Info
		if err == nil {
			info, err = tablefile.Describe(tail, t.sizes[object])
		}
		if inspect.Damage(err) {
			return nil // it leaves a gap
		} else if err != nil {
			return err
		}
		n := index.FileNode(object, info)
		mu.Lock()
		defer mu.Unlock()
		n.Typing = index.Typing{} // a merged file has a newer layout than its rows were shredded under
		files = append(files, n)
		return nil
	})
	slices.SortFunc(files, newestFirst)
	return files, err
}

// newestFirst puts a merged file before its inputs, and a rewritten one before its original.
func newestFirst(a, b *index.Node) int {
	return cmp.Or(cmp.Compare(b.MaxCommit, a.MaxCommit), cmp.Compare(b.Rows(), a.Rows()), cmp.Compare(b.Object, a.Object))
}

// A space is the offsets that a lost part of a chain must cover.
type space struct {
	firsts, ends offsets
	// closed says that no file begins before firsts. Otherwise those are only the
	// stream's starts, and the table may keep more.
	closed bool
	// frontExpired says that what comes before the first file is not to be covered.
	frontExpired bool
}

// beginAt makes s begin where a snapshot does. That may be with holes that lie before
// the stream's starts, which no footer tells of.
func (s *space) beginAt(ranges iceberg.Ranges) {
	s.frontExpired = false
	for _, r := range ranges {
		if _, ours := s.ends[r.Partition]; ours {
			s.firsts[r.Partition] = r.First
		}
	}
}

// tile returns a chain that covers s. It takes candidates, which are newest first,
// and puts a node with no name wherever none fits.
//
// It works from the end, which is known exactly. A wrong choice among rivals loses
// nothing: it leaves a gap, and the files that it passed over have the rows for that.
func (s space) tile(candidates []*index.Node, isListed func(*index.Node) bool) (chain []*index.Node) {
	at := maps.Clone(s.ends)
	outside := func(n *index.Node) bool {
		return slices.ContainsFunc(n.Runs, func(r index.Run) bool {
			end, ours := at[r.Partition]
			return !ours || r.End > end || s.closed && r.First < s.firsts[r.Partition]
		})
	}
	expired := func(n *index.Node) bool {
		return !slices.ContainsFunc(n.Runs, func(r index.Run) bool { return r.End > s.firsts[r.Partition] })
	}
	fits := func(n *index.Node) bool {
		return !slices.ContainsFunc(n.Runs, func(r index.Run) bool { return r.End != at[r.Partition] })
	}
	// addGap covers the offsets from firsts to where the chain begins so far.
	addGap := func(firsts offsets, minCommit int64) {
		gap := &index.Node{MinCommit: minCommit, MaxCommit: math.MaxInt64}
		for _, partition := range slices.Sorted(maps.Keys(firsts)) {
			if first := firsts[partition]; first < at[partition] {
				gap.Runs = append(gap.Runs, index.Run{Partition: partition, First: first, End: at[partition]})
				at[partition] = first
			}
		}
		if len(gap.Runs) > 0 {
			chain = append(chain, gap)
		}
	}

	for left := slices.DeleteFunc(slices.Clone(candidates), outside); len(left) > 0; {
		i := slices.IndexFunc(left, fits)
		if i < 0 {
			// An unnamed file that has expired is no reason to call the offsets after it lost.
			left = slices.DeleteFunc(left, func(n *index.Node) bool { return outside(n) || !isListed(n) && expired(n) })
			if len(left) == 0 {
				break
			}
			i = lastOf(left)
			after := offsets{}
			for _, run := range left[i].Runs {
				after[run.Partition] = run.End
			}
			addGap(after, left[i].MinCommit)
		}
		for _, run := range left[i].Runs {
			at[run.Partition] = run.First
		}
		chain = append(chain, left[i])
		left = slices.Delete(left, i, i+1)
		for len(left) > 0 && outside(left[0]) {
			left = left[1:]
		}
	}
	if !s.frontExpired {
		addGap(s.firsts, 0)
	}
	slices.Reverse(chain)
	return chain
}

// lastOf returns the index of a file that no other follows in any of its partitions.
// Among rivals there may be none, and it is then the first.
func lastOf(files []*index.Node) int {
	ends := offsets{}
	for _, n := range files {
		for _, run := range n.Runs {
			ends[run.Partition] = max(ends[run.Partition], run.End)
		}
	}
	return max(0, slices.IndexFunc(files, func(n *index.Node) bool {
		return !slices.ContainsFunc(n.Runs, func(r index.Run) bool { return r.End < ends[r.Partition] })
	}))
}

// readStarts reads the partitions' starts or their spare copy, or else the last earlier ones that are left.
func (t *tableAttempt) readStarts(ctx context.Context) (lost bool, _ error) {
	read := func(get func(context.Context, *index.Root) (index.Offsets, error), root *index.Root) (damage, _ error) {
		return confirm(ctx, func(ctx context.Context) (err error) {
			t.starts, err = get(ctx, root)
			return err
		})
	}
	root := t.table.Root
	damage, err := read(t.index.Starts, root)
	if damage == nil {
		return false, err
	}
	t.suspect(root.Starts)
	if damage, err = read(t.index.SpareStarts, root); damage == nil {
		t.plan.Starts = append(index.Offsets{}, t.starts...)
		t.repaired(root.Starts, "took the log start offsets from their spare copy")
		return false, err
	}

	// Starts only rise, so any that were written before are a lower bound, as far as restores have kept their history.
	for _, object := range slices.Backward(slices.Sorted(maps.Keys(t.sizes))) {
		if !strings.HasSuffix(object, ".starts") || object >= root.Starts {
			continue
		}
		if damage, err := read(t.index.Starts, &index.Root{Starts: object}); damage == nil {
			if err == nil {
				t.starts, err = t.startsBeforeForks(ctx, object, t.starts)
			}
			return true, err
		}
	}
	return true, nil
}

// deriveStarts plans starts that hide no event, and lie before none that has left
// the table. Compactors raise them by the retention again.
func (t *tableAttempt) deriveStarts(ctx context.Context) error {
	starts := make(index.Offsets, max(int(t.topic.Partitions), len(t.starts)))
	copy(starts, t.starts)
	for _, band := range t.table.Root.Bands() {
		firsts, err := t.firsts(ctx, band)
		if err != nil {
			return err
		}
		for partition, first := range firsts {
			starts[partition] = max(starts[partition], first)
		}
	}
	t.plan.Starts = starts
	t.forgone = append(t.forgone, t.table.Root.Starts)
	t.repaired(t.table.Root.Starts, "took the log start offsets from the files and the last earlier starts; repeat any recent DeleteRecords")
	return nil
}
