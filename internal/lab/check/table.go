package check

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A table is one topic's, at one revision.
type table struct {
	*index.Table
	subject
	topic  *topic.Topic
	starts index.Offsets
	chains [][]*index.Node
	listed map[string]*iceberg.DataFile // the current snapshot's files
}

// table audits a topic's file index, its snapshots and its files.
func (p *pass) table(ctx context.Context, of *topic.Topic) error {
	// The topic is read too, or a deleted one's table could be half swept.
	view, err := p.Catalog.Read(ctx, catalog.Latest, append(index.Ranges(of.ID), topic.Key(of.Name))...)
	if err != nil {
		return err
	}
	last := len(view.Ranges) - 1
	topics, err := topic.NewSet(view.Ranges[last])
	if err != nil || topics.ByID(of.ID) == nil {
		return err
	}
	t := &table{subject: subjectOf(of), topic: topics.ByID(of.ID), listed: map[string]*iceberg.DataFile{}}
	if t.Table, err = index.DecodeTable(of.ID, view.Ranges[:last]); err != nil {
		return err
	}
	for _, proposal := range t.Proposals {
		p.claim(proposal.Object, claim{t.subject, proposal.Info.Size, true})
	}
	indexErr, snapshotErr := p.readIndex(ctx, t), p.readSnapshots(ctx, t)
	for _, err := range []error{indexErr, snapshotErr} {
		if err := p.judge(t.subject, err); err != nil {
			return err
		}
	}
	if indexErr == nil && snapshotErr == nil {
		p.match(t)
	}
	if err := p.inspect(ctx, snapshot.Folder(of.ID)); err != nil || p.Depth == Names {
		return err
	}
	return each(t.chains, func(chain []*index.Node) error {
		pieces, err := readAll(p, t.subject, chain, func(n *index.Node) ([]piece, error) { return p.readFile(ctx, n, t.listed[n.Object], t.starts) })
		if err != nil || p.Depth == Files {
			return err
		}
		return p.judge(t.subject, p.compare(ctx, t.topic, pieces))
	})
}

// readIndex checks that every partition's files join up, from its start to where
// the root says that it ends.
func (p *pass) readIndex(ctx context.Context, t *table) (err error) {
	if t.starts, err = p.index.Starts(ctx, t.Root); err != nil {
		return err
	}
	if err := p.index.Objects(ctx, t.Root, func(object string) { p.claim(object, claim{by: t.subject}) }); err != nil {
		return err
	}
	ends := map[int32]record.Offset{}
	for _, band := range t.Root.Bands() {
		chain, err := p.readChain(ctx, t, band)
		if err != nil {
			return err
		}
		t.chains = append(t.chains, chain)
		for _, file := range chain {
			for _, run := range file.Runs {
				if end, begun := ends[run.Partition]; begun && run.First != end || !begun && run.First > t.starts.At(run.Partition) {
					p.violate(t.subject, "%s has partition %d from offset %d, but %d is next", file.Object, run.Partition, run.First, max(end, t.starts.At(run.Partition)))
				}
				ends[run.Partition] = run.End
			}
		}
	}
	for partition := range t.topic.Partitions {
		folded, err := p.index.End(ctx, t.Root, partition)
		if err != nil {
			return err
		}
		if end, begun := ends[partition]; begun && end != folded || !begun && t.starts.At(partition) < folded {
			p.violate(t.subject, "catalog key %s has partition %d up to offset %d, but its files end at %d", index.RootKey(t.ID), partition, folded, end)
		}
	}
	return nil
}

// readChain returns a band's files. A page that understates those below it would
// hide them from a seek, or let them expire early.
func (p *pass) readChain(ctx context.Context, t *table, band index.Band) (chain []*index.Node, _ error) {
	var above []*index.Node
	enter := func(page *index.Node) bool {
		above = append(above, page)
		p.claim(page.Object, claim{t.subject, page.Size, true})
		return true
	}
	for file, err := range p.index.Walk(ctx, t.Root, band, enter) {
		if err != nil {
			return nil, err
		}
		above = slices.DeleteFunc(above, func(page *index.Node) bool { return page.To <= file.From })
		for _, page := range above {
			if !covers(page, file) {
				p.violate(t.subject, "%s is summed up as less than it holds in %s", page.Object, file.Object)
			}
		}
		chain = append(chain, file)
		p.claim(file.Object, claim{t.subject, file.Size, true})
		p.count(Report{Files: 1, FileBytes: file.Size, Rows: file.Rows()})
	}
	return chain, nil
}

func covers(page, file *index.Node) bool {
	for _, run := range file.Runs {
		if all, ok := page.Run(run.Partition); !ok || all.First > run.First || all.End < run.End || all.MaxTimestamp < run.MaxTimestamp {
			return false
		}
	}
	return page.MinCommit <= file.MinCommit && file.MaxCommit <= page.MaxCommit
}

// readSnapshots claims all that any snapshot names, and lists the current one's files.
func (p *pass) readSnapshots(ctx context.Context, t *table) error {
	state := t.Root.Iceberg
	objects, err := (&snapshot.Census{Reader: p.snapshots}).Objects(ctx, state)
	if err != nil || len(objects) == 0 {
		return err
	}
	for _, object := range objects {
		p.claim(object, claim{by: t.subject})
	}
	metadata, err := p.snapshots.Metadata(ctx, state)
	if err != nil {
		return err
	}
	if s := metadata.Current(); s == nil && state.List != "" || s != nil && (s.ListURL != p.snapshots.Bucket.URL(state.List) ||
		s.Summary.Rows != state.Rows || s.Summary.Files != state.Files || s.Summary.Bytes != state.Bytes) {
		return fmt.Errorf("%s does not end with the snapshot that the catalog has", state.Metadata)
	}
	manifests, err := p.snapshots.Manifests(ctx, state)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return each(manifests, func(m iceberg.Manifest) error {
		p.claim(m.Object, claim{t.subject, m.Size, true})
		entries, err := p.snapshots.Entries(ctx, m)
		mu.Lock()
		defer mu.Unlock()
		for _, e := range entries {
			if e.Status == iceberg.Deleted {
				continue
			}
			if t.listed[e.Object] != nil {
				p.violate(t.subject, "%s is in the snapshot twice", e.Object)
			}
			if e.Hour < m.MinHour || e.Hour > m.MaxHour {
				p.violate(t.subject, "%s is outside the hours that are given for %s", e.Object, m.Object)
			}
			t.listed[e.Object] = &e.DataFile
		}
		return err
	})
}

// match checks that SQL and consumers are led to the same files.
func (p *pass) match(t *table) {
	indexed := map[string]bool{}
	for _, n := range slices.Concat(t.chains...) {
		indexed[n.Object] = true
		switch f := t.listed[n.Object]; {
		case f == nil:
			p.violate(t.subject, "%s is in the index, but not in the snapshot", n.Object)
		case f.Size != n.Size || f.Rows != n.Rows() || f.Hour != iceberg.HourOf(n.MinCommit) || f.Hour != iceberg.HourOf(n.MaxCommit):
			p.violate(t.subject, "%s has another size, row count or hour in the snapshot than in the index", n.Object)
		}
	}
	for object := range t.listed {
		if !indexed[object] {
			p.violate(t.subject, "%s is in the snapshot, but not in the index", object)
		}
	}
}
