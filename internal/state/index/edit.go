package index

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// A proposal that fails with one of these changes nothing, and will never apply.
var (
	// ErrStale is the ordinary fate of work that another compactor did first.
	ErrStale = errors.New("index: the table has moved on")
	// ErrMismatch means a bug or damage: the positions fit but the offsets do not.
	ErrMismatch = errors.New("index: the file's offsets do not fit the table")
)

const (
	maxParallelPuts = 32
	// maxInlineBytes lets the root hold the head of a table of one lane. With
	// thousands of those, that is a fifth of all PUTs.
	maxInlineBytes = 8 << 10
)

// An Edit builds a table's next Root. After an error other than ErrStale and
// ErrMismatch it must be dropped.
type Edit struct {
	reader  *Reader
	topic   *topic.Topic
	shares  []topic.Share
	base    *Root
	newName func() string

	folded  map[lane.ID]lane.Position
	chains  map[Band]*chain  // all of them, once one is needed
	written map[string]*page // new pages, not uploaded yet
	starts  Offsets          // nil while they are the base's

	copyStarts bool // see CopyStarts
}

// A chain is a band's section of the head, while it is edited.
type chain struct {
	*page
	firstPartition int32
}

// Edit begins to change root, which is t's. t must be no older than the
// proposals that are applied. newName names new objects.
func (r *Reader) Edit(t *topic.Topic, root *Root, newName func() string) *Edit {
	e := &Edit{
		reader: r, topic: t, shares: t.Shares(), base: root, newName: newName,
		folded: map[lane.ID]lane.Position{}, written: map[string]*page{},
	}
	maps.Copy(e.folded, root.folded)
	return e
}

func (e *Edit) loadChains(ctx context.Context) error {
	if e.chains != nil {
		return nil
	}
	pages, err := e.reader.sections(ctx, e.base)
	if err != nil {
		return err
	}
	e.chains = map[Band]*chain{}
	for i, s := range e.base.sections {
		e.chains[s.band] = &chain{pages[i], s.firstPartition}
	}
	return nil
}

// chain returns a band's chain, which the Edit then owns.
func (e *Edit) chain(ctx context.Context, band Band) (*chain, error) {
	if err := e.loadChains(ctx); err != nil {
		return nil, err
	}
	c := e.chains[band]
	if c == nil {
		i := slices.IndexFunc(e.shares, func(s topic.Share) bool { return BandOf(s.Lane) == band })
		if i < 0 {
			return nil, fmt.Errorf("index: topic %s has no lane in band %d", e.topic.Name, band)
		}
		c = &chain{new(page), e.shares[i].FirstPartition}
		e.chains[band] = c
	}
	if c.stored != nil {
		c.page = &page{nodes: slices.Clone(c.nodes), next: c.next, ends: slices.Clone(c.ends), cleaning: c.cleaning}
	}
	return c, nil
}

// Append adds a folded file, if it starts exactly where the table ends.
func (e *Edit) Append(ctx context.Context, p *Proposal) error {
	if !p.continues(func(id lane.ID) lane.Position { return e.folded[id] }) {
		return ErrStale
	}
	c, err := e.chain(ctx, p.Band)
	if err != nil {
		return err
	}
	file := p.file()
	if err := e.check(c, p.Moves, file); err != nil {
		return fmt.Errorf("%w: %s %v", ErrMismatch, p.Object, err)
	}
	for _, run := range file.Runs {
		c.ends = c.ends.Raised(run.Partition-c.firstPartition, run.End)
	}
	for _, m := range p.Moves {
		e.folded[m.Lane] = m.To
	}
	file.From, file.To = c.next, c.next+1
	c.nodes, c.next = append(c.nodes, file), file.To
	return nil
}

// check makes sure that with file, the chain has every event of the moved lanes
// exactly once.
func (e *Edit) check(c *chain, moves []Move, file *Node) error {
	if err := file.checkRows(); err != nil {
		return err
	}
	runs := 0
	for _, m := range moves {
		i, found := slices.BinarySearchFunc(e.shares, m.Lane, func(s topic.Share, id lane.ID) int { return cmp.Compare(s.Lane, id) })
		if !found {
			return fmt.Errorf("is from lane %d, which is not the topic's", m.Lane)
		}
		var events int64
		for partition := range e.shares[i].Partitions() {
			end := c.ends.At(partition - c.firstPartition)
			if run, ok := file.Run(partition); ok {
				if run.First != end || run.End <= end {
					return fmt.Errorf("has offsets %d to %d of partition %d, which ends at %d", run.First, run.End, partition, end)
				}
				end, runs = run.End, runs+1
			}
			events += int64(end)
		}
		if events != m.Events {
			return fmt.Errorf("makes %d events in lane %d, where entry %d says %d", events, m.Lane, m.To, m.Events)
		}
	}
	if runs == 0 || runs != len(file.Runs) {
		return fmt.Errorf("has %d partitions, of which %d are in its lanes", len(file.Runs), runs)
	}
	return nil
}

// Replace puts a merged file in the place of its inputs, and returns those. It
// must have their offsets, and their rows but for p.Dropped.
func (e *Edit) Replace(ctx context.Context, p *Proposal) ([]*Node, error) {
	c, err := e.chain(ctx, p.Band)
	if err != nil {
		return nil, err
	}
	inputs, err := e.files(ctx, c.nodes, p.From, len(p.Replaces))
	if err != nil {
		return nil, err
	}
	if !p.IsMerge() || !slices.EqualFunc(inputs, p.Replaces, func(n *Node, name string) bool { return n.Object == name }) {
		return nil, ErrStale
	}
	if err := e.checkTerms(c, p); err != nil {
		return nil, err
	}
	file, sum := p.file(), summary(inputs)
	if err := file.checkReplaces(inputs, p.Dropped); err != nil {
		return nil, fmt.Errorf("%w: %s %v", ErrMismatch, p.Object, err)
	}
	file.dateHoles(sum)
	file.From, file.To = sum.From, sum.To
	file.Typing = sum.Typing // a merge moves cells, and shreds nothing again
	// At worst, the dropped rows were all of those without leftovers.
	file.Typing.Done = max(sum.Typing.Done-p.Dropped.Total(), 0)
	return inputs, e.splice(ctx, c, file.From, file.To, []*Node{file})
}

// DropOldest removes a chain's first files, at most limit and for as long as
// expired holds, and returns them. It raises the starts past them.
func (e *Edit) DropOldest(ctx context.Context, band Band, limit int, expired func(*Node) bool) ([]*Node, error) {
	c, err := e.chain(ctx, band)
	if err != nil {
		return nil, err
	}
	var files []*Node
	_, err = e.walk(ctx, c.nodes, 0, func(file *Node) bool {
		if len(files) == limit || !expired(file) {
			return false
		}
		files = append(files, file)
		return true
	})
	if err != nil || len(files) == 0 {
		return nil, err
	}
	sum := summary(files)
	for _, run := range sum.Runs {
		if err := e.RaiseStart(ctx, run.Partition, run.End); err != nil {
			return nil, err
		}
	}
	return files, e.splice(ctx, c, sum.From, sum.To, nil)
}

// RaiseStart makes a partition's log start offset at least start.
func (e *Edit) RaiseStart(ctx context.Context, partition int32, start record.Offset) error {
	if e.starts == nil {
		old, err := e.reader.Starts(ctx, e.base)
		if err != nil || old.At(partition) >= start {
			return err
		}
		e.starts = append(Offsets{}, old...)
	}
	e.starts = e.starts.Raised(partition, start)
	return nil
}

// LimitStarts lowers the starts that lie beyond their partitions' ends, and
// reports whether there were any. Only a restore can leave such a start, and it
// would hide the events that come next.
func (e *Edit) LimitStarts(ctx context.Context, ends Offsets) (bool, error) {
	old, err := e.reader.Starts(ctx, e.base)
	starts := slices.Clone(old)
	for partition, start := range starts {
		starts[partition] = min(start, ends.At(int32(partition)))
	}
	if !slices.Equal(starts, old) {
		e.starts = starts
	}
	return e.starts != nil, err
}

// CopyStarts makes the root hold a copy of the starts from now on.
// Starts that have none yet are written again, as if they had moved.
func (e *Edit) CopyStarts(ctx context.Context) error {
	e.copyStarts = true
	if e.starts != nil || e.base.Starts == "" || e.base.startsCopy != nil {
		return nil
	}
	old, err := e.reader.Starts(ctx, e.base)
	e.starts = slices.Clone(old)
	return err
}

// RaisedStarts reports whether any start has moved.
func (e *Edit) RaisedStarts() bool { return e.starts != nil }

// Write uploads what is new and returns the Root that names it, for the caller
// to complete and to put in the catalog.
func (e *Edit) Write(ctx context.Context) (*Root, error) {
	root := *e.base
	root.Revision, root.folded = 0, e.folded
	uploads := map[string][]byte{}
	if e.starts != nil {
		root.Starts = e.name("starts")
		if e.copyStarts || root.startsCopy != nil {
			root.startsCopy = e.starts
		}
		holesBefore := e.reader.holesBefore(ctx, e.base, e.starts)
		uploads[root.Starts] = encodeStarts(e.starts, holesBefore, e.shares)
		uploads[root.SpareStarts()] = uploads[root.Starts]
		e.reader.cache.Put(cacheKey{object: root.Starts}, &page{ends: e.starts, holesBefore: holesBefore})
	}
	if e.chains != nil {
		if err := e.writeHead(ctx, &root, uploads); err != nil {
			return nil, err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelPuts)
	for name, data := range uploads {
		group.Go(func() error { return e.reader.store.Put(ctx, name, data) })
	}
	return &root, group.Wait()
}

func (e *Edit) writeHead(ctx context.Context, root *Root, uploads map[string][]byte) error {
	for _, s := range root.sections {
		e.reader.cache.Forget(cacheKey{object: root.head, offset: s.Offset})
	}
	root.head, root.sections = e.name("head"), nil
	var head []byte
	for _, band := range slices.Sorted(maps.Keys(e.chains)) {
		c := e.chains[band]
		if c.stored == nil {
			if err := e.seal(ctx, c); err != nil {
				return err
			}
			c.stored = c.encode()
			e.collect(c.nodes, uploads)
		}
		s := section{band: band, firstPartition: c.firstPartition}
		s.Offset, s.Length = int64(len(head)), int64(len(c.stored))
		root.sections, head = append(root.sections, s), append(head, c.stored...)
		e.reader.cache.Put(cacheKey{object: root.head, offset: s.Offset}, c.page)
	}
	if root.inline = head; len(head) > maxInlineBytes {
		root.inline, uploads[root.head] = nil, head
	}
	return nil
}

// collect finds the new pages below nodes. Those that a later step of this Edit
// replaced again are never uploaded.
func (e *Edit) collect(nodes []*Node, uploads map[string][]byte) {
	for _, n := range nodes {
		if p := e.written[n.Object]; p != nil {
			uploads[n.Object] = p.stored
			e.reader.cache.Put(cacheKey{object: n.Object}, &page{nodes: p.nodes})
			e.collect(p.nodes, uploads)
		}
	}
}

func (e *Edit) name(kind string) string {
	return objectName(e.topic.ID, e.newName(), kind)
}

func objectName(id topic.ID, name, kind string) string {
	return snapshot.Folder(id) + "index/" + name + "." + kind
}
