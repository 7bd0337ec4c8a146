package index

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

type fataler interface {
	Helper()
	Fatalf(string, ...any)
}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// A model is a table whose chains are plain lists, beside its real index.
type model struct {
	t      fataler
	topic  *topic.Topic
	store  *objstore.Memory
	reader *Reader
	root   *Root
	edit   *Edit
	names  int

	files     map[Band][]*Proposal // with From set
	serials   map[Band]Serial
	ends      map[int32]record.Offset
	starts    map[int32]record.Offset
	positions map[lane.ID]lane.Position
	nowMs     int64
}

// newModel's topic has 70 partitions: 40 in band 0, and 30 in band 1.
func newModel(t fataler) *model { return newModelOf(t, 14*lane.Slots, 70) }

func newModelOf(t fataler, first topic.Cell, partitions int32) *model {
	m := &model{
		t: t, store: objstore.NewMemory(), root: new(Root),
		topic: &topic.Topic{Name: "orders", Partitions: partitions, Spans: []topic.Span{{First: first, Count: partitions}}},
		files: map[Band][]*Proposal{}, serials: map[Band]Serial{}, positions: map[lane.ID]lane.Position{},
		ends: map[int32]record.Offset{}, starts: map[int32]record.Offset{},
	}
	m.reader = NewReader(m.store, 1<<30)
	m.edit = m.reader.Edit(m.topic, m.root, m.newName)
	return m
}

func (m *model) newName() string { m.names++; return fmt.Sprint("n", m.names) }

// commit sends the root through its stored form, and begins the next edit.
func (m *model) commit() {
	next, err := m.edit.Write(context.Background())
	must(m.t, err)
	m.root, err = DecodeRoot(catalog.Item{Value: next.Encode(), Revision: 1})
	must(m.t, err)
	m.edit = m.reader.Edit(m.topic, m.root, m.newName)
}

// next returns the proposal of a band's next file, with rows(p) in partition p.
// The band's first partition gets at least one.
func (m *model) next(band Band, rows func(partition int32) (n int, timestamp int64)) *Proposal {
	m.nowMs++
	p := &Proposal{Band: band, Object: m.newName(), Info: tablefile.Info{Size: 100, MinCommit: m.nowMs, MaxCommit: m.nowMs}}
	for _, share := range m.topic.Shares() {
		if BandOf(share.Lane) != band {
			continue
		}
		move, before := Move{Lane: share.Lane, From: m.positions[share.Lane], To: m.positions[share.Lane] + 2}, len(p.Info.Runs)
		for partition := range share.Partitions() {
			n, timestamp := rows(partition)
			if len(p.Info.Runs) == 0 {
				n = max(n, 1)
			}
			run := tablefile.Run{Partition: partition, First: m.ends[partition], End: m.ends[partition] + record.Offset(n), MaxTimestamp: timestamp}
			if move.Events += int64(run.End); n > 0 {
				p.Info.Runs = append(p.Info.Runs, run)
			}
		}
		if len(p.Info.Runs) > before {
			p.Moves = append(p.Moves, move)
		}
	}
	return p
}

func threeEach(int32) (int, int64) { return 3, 0 }

func (m *model) append(p *Proposal) {
	must(m.t, m.edit.Append(context.Background(), p))
	for _, run := range p.Info.Runs {
		m.ends[run.Partition] = run.End
	}
	for _, move := range p.Moves {
		m.positions[move.Lane] = move.To
	}
	p.From = m.serials[p.Band]
	m.serials[p.Band]++
	m.files[p.Band] = append(m.files[p.Band], p)
}

// merged returns the proposal that joins a band's files from i up to j.
func (m *model) merged(band Band, i, j int) *Proposal {
	inputs := m.files[band][i:j]
	p := &Proposal{Band: band, Object: m.newName(), From: inputs[0].From}
	for _, in := range inputs {
		if !in.HasObject() {
			continue
		}
		if !p.HasObject() {
			p.Info.Size, p.Info.MinCommit = 100, in.Info.MinCommit
		}
		p.Info.MaxCommit = in.Info.MaxCommit
	}
	runs := map[int32]tablefile.Run{}
	for _, in := range inputs {
		p.Replaces = append(p.Replaces, in.Object)
		for _, run := range in.Info.Runs {
			if old, ok := runs[run.Partition]; ok {
				run.First, run.MaxTimestamp = old.First, max(run.MaxTimestamp, old.MaxTimestamp)
				run.Holes = run.Holes.Plus(old.Holes)
			}
			runs[run.Partition] = run
		}
	}
	for partition := range m.topic.Partitions {
		if run, ok := runs[partition]; ok {
			p.Info.Runs = append(p.Info.Runs, run)
		}
	}
	return p
}

func (m *model) merge(band Band, i, j int) {
	p := m.merged(band, i, j)
	_, err := m.edit.Replace(context.Background(), p)
	must(m.t, err)
	m.files[band] = slices.Replace(m.files[band], i, j, p)
}

// thinned returns the proposal that turns some rows of each run of a file into holes.
func (m *model) thinned(band Band, i int, cause hole.Cause, dropped func(rows int) int) *Proposal {
	p := m.merged(band, i, i+1)
	for j, run := range p.Info.Runs {
		n := dropped(run.Rows())
		p.Dropped = p.Dropped.Plus(hole.Count(cause, int64(n)))
		p.Info.Runs[j].Holes = run.Holes.Plus(hole.Count(cause, int64(n)))
		if n == run.Rows() {
			p.Info.Runs[j] = run.Emptied(cause)
		}
	}
	if p.file().Rows() == 0 {
		p.Info.Size = 0
	}
	return p
}

func (m *model) thin(band Band, i int, cause hole.Cause, dropped func(rows int) int) {
	p := m.thinned(band, i, cause, dropped)
	_, err := m.edit.Replace(context.Background(), p)
	must(m.t, err)
	m.files[band][i] = p
}

func (m *model) drop(band Band, n int) {
	dropped, err := m.edit.DropOldest(context.Background(), band, n, func(*Node) bool { return true })
	must(m.t, err)
	if len(dropped) != n {
		m.t.Fatalf("dropped %d files, want %d", len(dropped), n)
	}
	for _, p := range m.files[band][:n] {
		for _, run := range p.Info.Runs {
			m.starts[run.Partition] = max(m.starts[run.Partition], run.End)
		}
	}
	m.files[band] = m.files[band][n:]
}

// pieces lists a partition's files.
func (m *model) pieces(partition int32) (pieces []Piece) {
	id, _ := m.topic.Place(partition)
	for _, p := range m.files[BandOf(id)] {
		if run, ok := p.file().Run(partition); ok {
			pieces = append(pieces, Piece{Object: p.Object, Size: p.Info.Size, Run: run})
		}
	}
	return pieces
}
