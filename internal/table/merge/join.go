package merge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// maxColumnBytes is what tablefile holds decoded, and expansion how much
	// larger than its file that may be.
	maxColumnBytes = 128 << 20
	expansion      = 16

	yieldFor = 250 * time.Millisecond
)

// merge joins files and proposes the result.
func (m *Merger) merge(ctx context.Context, t *topic.Topic, band index.Band, layout tablefile.Layout, files []*index.Node) error {
	p := &index.Proposal{Band: band, From: files[0].From}
	var size int64
	for _, f := range files {
		size, p.Replaces = size+f.Size, append(p.Replaces, f.Object)
	}
	need := min(size+min(size, 2*readBytes)+min(size*expansion, maxColumnBytes), m.MemoryBytes)
	if err := m.memory.Acquire(ctx, need); err != nil {
		return err
	}
	defer m.memory.Release(need)
	if err := m.yield(ctx); err != nil {
		return err
	}
	release, err := m.Borrow(ctx, need)
	if err != nil {
		return err
	}
	defer release()

	out := bytes.NewBuffer(make([]byte, 0, size+size/32))
	if p.Info, err = m.join(ctx, layout, files, out); err != nil {
		return err
	}
	// Named only now, because the sweep gives a writer little time.
	p.Object = index.FileName(t.ID, m.Cluster.NewName())
	if err := m.Store.Put(ctx, p.Object, out.Bytes()); err != nil {
		return err
	}
	if err := index.Propose(ctx, m.Catalog, m.Cluster, m.Topics, []index.Offer{{Topic: t.ID, Proposal: p}}); err != nil {
		return err
	}
	m.Proposed(t.ID)
	m.inputs.Add(float64(len(files)))
	m.files.Inc()
	m.fileBytes.Add(float64(out.Len()))
	return nil
}

func (m *Merger) join(ctx context.Context, layout tablefile.Layout, files []*index.Node, out *bytes.Buffer) (tablefile.Info, error) {
	in, err := m.open(ctx, files)
	if err != nil {
		return tablefile.Info{}, err
	}
	plan, err := tablefile.PlanMerge(layout, in.footers)
	if err != nil {
		return tablefile.Info{}, err
	}
	in.expect(plan.Reads())
	ctx, cancel := context.WithCancel(ctx)
	defer in.wg.Wait()
	defer cancel()
	info, err := plan.Run(out, func(r tablefile.Read) ([]byte, error) {
		if err := m.yield(ctx); err != nil {
			return nil, err
		}
		return in.next(ctx, r)
	})
	if bad, ok := errors.AsType[*tablefile.InputError](err); ok {
		err = fmt.Errorf("%s: %w", files[bad.File].Object, bad.Err)
	}
	return info, err
}

// yield waits while folding needs the node.
func (m *Merger) yield(ctx context.Context) error {
	for ctx.Err() == nil && m.Busy() {
		select {
		case <-ctx.Done():
		case <-time.After(yieldFor):
		}
	}
	return ctx.Err()
}
