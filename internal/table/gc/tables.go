package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/published"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// indexCacheBytes holds the names in the indexes of about a million files.
const indexCacheBytes = 256 << 20

// A census is what a Sweeper remembers of one table.
type census struct {
	snapshot.Census
	// While the root stays at this revision and these are its holds, these are the hashes of what they
	// name, sorted. So an idle table costs no request, and a collision only
	// keeps an orphan.
	revision catalog.Revision
	holds    []published.Hold
	named    []uint64
}

// A tablePass is one call of SweepTables.
type tablePass struct {
	*Sweeper
	horizon   cluster.Generation
	topics    *topic.Set // may be older than the tables
	sentenced []uint64
	deletedIn map[topic.ID]cluster.Generation // for the topics of ofDeleted

	extracts  map[string]bool // that the Share which is being judged names
	drops     []catalog.Op
	orphans   map[Share][]string
	ofDeleted map[Share][]string            // the objects that deleted topics name
	held      int                           // of both
	holds     map[topic.ID][]published.Hold // of the Share that is being judged
	lapsed    []catalog.Item                // its records that have none left
	damaged   []error
}

// SweepTables makes one pass over this node's Shares. It deletes what was sentenced a
// grace period ago, and sentences what nothing names now. Only one call may run
// at a time.
func (s *Sweeper) SweepTables(ctx context.Context) error {
	shares := s.shares()
	if err := s.execute(ctx, shares); err != nil {
		return err
	}
	p := &tablePass{
		Sweeper: s, sentenced: s.sentences.hashes(), orphans: map[Share][]string{},
		ofDeleted: map[Share][]string{}, deletedIn: map[topic.ID]cluster.Generation{},
	}
	s.waiting.Set(float64(len(p.sentenced)))

	fence, err := s.cfg.Cluster.Fence(ctx)
	if err != nil {
		return err
	}
	p.horizon = fence.Horizon
	// Topics and lanes belong to no Share, so they go with the first.
	hasFirst := Share(topic.ID{}.String()).overlaps(shares)
	if hasFirst {
		isDue := func(t *topic.Topic) bool { return t.Deleted.Generation.After(s.graceWithSlack()) <= fence.Generation }
		if _, err := s.purgeTopics(ctx, isDue); err != nil {
			return err
		}
	}
	view, err := s.cfg.Catalog.Read(ctx, catalog.Latest, topic.Keys)
	if err != nil {
		return err
	}
	p.topics, err = topic.NewSetWithDeleted(view.Ranges[0])
	if err != nil {
		return err
	}
	if hasFirst {
		p.drops, err = s.deadLaneDrops(ctx, p.topics)
		if err != nil {
			return err
		}
	}
	maps.DeleteFunc(s.censuses, func(id topic.ID, _ *census) bool {
		return p.topics.ByID(id) == nil || !Share(id.String()).overlaps(shares)
	})

	// A Share that fails does not hold up the others.
	var failures []error
	for _, share := range shares {
		failures = append(failures, p.judge(ctx, share))
	}
	return errors.Join(slices.Concat(failures, p.damaged, []error{p.flush(ctx)})...)
}

// judge finds the orphans of one Share.
func (p *tablePass) judge(ctx context.Context, share Share) error {
	tables, err := p.readTables(ctx, share)
	if err != nil {
		return err
	}
	if err := p.dropKeys(ctx, p.drops); err != nil {
		return err
	}
	p.drops = nil
	if err := p.dropLapsed(ctx); err != nil {
		return err
	}
	unreadable := p.count(ctx, tables, p.holds)
	p.damaged = slices.AppendSeq(p.damaged, maps.Values(unreadable))
	kept, unknown, err := p.cfg.Cluster.KeptFiles(ctx)
	if err != nil {
		return err
	}

	for object, err := range p.cfg.Store.List(ctx, snapshot.Root+string(share)) {
		if err != nil {
			return err
		}
		id, ok := tableOf(object.Name)
		if !ok || !below(object.Name, p.horizon) || unreadable[id] != nil || has(p.sentenced, object.Name) {
			continue
		}
		t, owner := tables[id], p.topics.ByID(id)
		named := t != nil && (has(p.censuses[id].named, object.Name) || proposes(t, object.Name) || p.extracts[object.Name])
		if named && (owner == nil || owner.Deleted == nil) {
			continue
		}
		// It may be the only copy of events that a restore could not bring back.
		if (tables[id] != nil || unknown[id]) && below(object.Name, kept) && path.Dir(object.Name) == path.Dir(index.FileName(id, "")) {
			continue
		}
		if named {
			p.deletedIn[id] = owner.Deleted.Generation
			p.ofDeleted[share] = append(p.ofDeleted[share], object.Name)
		} else {
			p.orphans[share] = append(p.orphans[share], object.Name)
		}
		p.held++
		if p.held == maxDoomed {
			if err := p.flush(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *tablePass) flush(ctx context.Context) error {
	defer clear(p.orphans)
	defer clear(p.ofDeleted)
	p.held = 0
	return errors.Join(p.pronounce(ctx, p.orphans, nil), p.pronounce(ctx, p.ofDeleted, p.deletedIn))
}

// readTables returns those of a Share as of one revision, without their layouts. Those of deleted topics go to drops instead.
func (p *tablePass) readTables(ctx context.Context, share Share) (map[topic.ID]*index.Table, error) {
	layouts := catalog.Prefix(index.LayoutPrefix + string(share))
	layouts.KeysOnly = true
	roots, proposals := catalog.Prefix(index.RootPrefix+string(share)), catalog.Prefix(index.ProposalPrefix+string(share))
	view, err := p.cfg.Catalog.Read(ctx, catalog.Latest, catalog.Prefix(published.Prefix+string(share)), roots, proposals, layouts, catalog.Prefix(index.LatestPrefix+string(share)))
	if err != nil {
		return nil, err
	}
	p.noteHolds(view.Ranges[0])
	view.Ranges = view.Ranges[1:]
	tables, err := index.DecodeTables(view.Ranges[:2])
	if err != nil {
		return nil, err
	}
	p.noteExtracts(view.Ranges[3])
	for _, item := range slices.Concat(view.Ranges[2:]...) {
		id, err := index.TopicOf(item.Key)
		if err != nil {
			return nil, err
		}
		tables[id] = cmp.Or(tables[id], &index.Table{ID: id, Root: new(index.Root)})
	}

	strangers := slices.DeleteFunc(slices.Collect(maps.Keys(tables)), func(id topic.ID) bool { return p.topics.ByID(id) != nil })
	if len(strangers) == 0 {
		return tables, nil
	}
	// Only the topics of the same revision tell one that is deleted from one that is new.
	view, err = p.cfg.Catalog.Read(ctx, view.Revision, topic.Keys)
	if err != nil {
		return nil, err
	}
	topics, err := topic.NewSetWithDeleted(view.Ranges[0])
	if err != nil {
		return nil, err
	}
	p.topics = topics
	for _, id := range strangers {
		if topics.ByID(id) == nil {
			p.drops = append(p.drops, index.Drop(id)...)
			delete(tables, id)
		}
	}
	return tables, nil
}

// noteExtracts also drops the keys of topics that no longer have table.latest. If the topics are
// out of date, that costs only the work of making the extracts again.
func (p *tablePass) noteExtracts(items []catalog.Item) {
	p.extracts = map[string]bool{}
	for _, item := range items {
		id, _ := index.TopicOf(item.Key) // DecodeLatest checks it
		latest := index.DecodeLatest(item)
		if t := p.topics.ByID(id); latest == nil || t != nil && !t.Config.KeepsLatest() {
			p.drops = append(p.drops, catalog.Delete(catalog.Key(item.Key)))
		}
		if latest == nil {
			continue
		}
		for _, e := range latest.Extracts {
			p.extracts[index.ExtractObject(id, e.Name)] = true
		}
	}
}

// count brings every table's census up to its root, and returns those for which
// it could not. A table names objects in its own folder only, so one that is
// damaged need not stop the sweep of the others.
func (s *Sweeper) count(ctx context.Context, tables map[topic.ID]*index.Table, holds map[topic.ID][]published.Hold) (unreadable map[topic.ID]error) {
	ids := slices.Collect(maps.Keys(tables))
	errs := make([]error, len(ids))
	var group errgroup.Group
	group.SetLimit(maxParallelTables)
	for i, id := range ids {
		c := s.censuses[id]
		if c == nil {
			c = new(census)
			c.Reader = snapshot.NewReader(s.cfg.Store, s.cfg.Bucket)
			s.censuses[id] = c
		}
		if root := tables[id].Root; root.Revision != c.revision || !sameStates(c.holds, holds[id]) {
			group.Go(func() error { errs[i] = c.update(ctx, s.index, root, holds[id]); return nil })
		}
	}
	_ = group.Wait() // errors are kept by table
	unreadable = map[topic.ID]error{}
	for i, err := range errs {
		if err != nil {
			unreadable[ids[i]] = fmt.Errorf("table %s: %w", ids[i], err)
		}
	}
	return unreadable
}

// update takes the index's word as well as the snapshots'. They name the same
// files, but a file is the only copy of its events.
func (c *census) update(ctx context.Context, reader *index.Reader, root *index.Root, holds []published.Hold) error {
	held, err := c.heldObjects(ctx, holds, root.Iceberg.Metadata)
	if err != nil {
		return err
	}
	objects, err := c.Objects(ctx, root.Iceberg)
	if err != nil {
		return err
	}
	var named []uint64
	name := func(object string) { named = append(named, hash(object)) }
	for _, object := range append(objects, held...) {
		name(object)
	}
	if err := reader.Objects(ctx, root, name); err != nil {
		return err
	}
	name(root.SpareStarts())
	c.revision = root.Revision
	c.holds = holds
	c.named = distinct(named)
	return nil
}

func has(hashes []uint64, object string) bool {
	_, found := slices.BinarySearch(hashes, hash(object))
	return found
}

func proposes(t *index.Table, object string) bool {
	return slices.ContainsFunc(t.Proposals, func(p *index.Proposal) bool { return p.Object == object })
}

func tableOf(object string) (topic.ID, bool) {
	folder, _, _ := strings.Cut(strings.TrimPrefix(object, snapshot.Root), "/")
	id, err := uuid.Parse(folder)
	return id, err == nil && strings.HasPrefix(object, snapshot.Folder(id))
}
