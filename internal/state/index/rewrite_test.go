package index

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// trimmed returns the proposal for a band's i'th file without the offsets below starts.
func (m *model) trimmed(band Band, i int, starts map[int32]record.Offset) *Proposal {
	p := m.merged(band, i, i+1)
	p.Rewrite = Trimmed
	p.Info.Runs = slices.DeleteFunc(p.Info.Runs, func(r tablefile.Run) bool { return r.End <= starts[r.Partition] })
	for j, run := range p.Info.Runs {
		p.Info.Runs[j].First = max(run.First, starts[run.Partition])
	}
	if len(p.Info.Runs) == 0 {
		p.Info.Size = 0
	}
	return p
}

func (m *model) raise(partition int32, start record.Offset) {
	must(m.t, m.edit.RaiseStart(context.Background(), partition, start))
	m.starts[partition] = max(m.starts[partition], start)
	m.commit()
}

func TestTrimmingInOrderLeavesExactlyWhatIsAboveTheStarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 3 {
			for range random.IntN(120) {
				m.append(m.next(0, func(p int32) (int, int64) { return random.IntN(3) / int(1+min(p, 3)), 0 }))
			}
			for partition := range int32(2) {
				m.raise(partition, record.Offset(random.Int64N(int64(m.ends[partition])+1)))
			}
			for i := 0; i < len(m.files[0]); i++ {
				p := m.trimmed(0, i, m.starts)
				if slices.Equal(p.Info.Runs, m.files[0][i].Info.Runs) {
					continue
				}
				_, err := m.edit.Rewrite(context.Background(), p)
				must(t, err)
				if m.files[0][i] = p; !p.HasObject() {
					m.files[0] = slices.Delete(m.files[0], i, i+1)
					i--
				}
				if random.IntN(4) == 0 {
					m.commit()
				}
			}
			m.commit()
			m.verify(random)
		}
	})
}

func TestATrimMayDropOnlyThePrefixBelowAStart(t *testing.T) {
	m := newModel(t)
	for range 3 {
		m.append(m.next(0, threeEach))
	}
	m.raise(0, 5)
	try := func(why string, want error, p *Proposal) {
		t.Helper()
		if _, err := m.edit.Rewrite(context.Background(), p); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", why, err, want)
		}
	}
	try("it leaves a gap", ErrStale, m.trimmed(0, 1, m.starts))
	try("it goes beyond the start", ErrMismatch, m.trimmed(0, 0, map[int32]record.Offset{1: 1}))
	short := m.trimmed(0, 0, m.starts)
	short.Info.Runs[0].End--
	try("it lacks a last row", ErrMismatch, short)
	refill := m.trimmed(0, 0, m.starts)
	refill.Rewrite = Refilled
	try("it is proposed as having all rows", ErrMismatch, refill)

	m.topic.Config = topic.Config{topic.TableRetentionMs: "-1"}
	try("the table has its own retention by now", ErrStale, m.trimmed(0, 0, m.starts))
	m.topic.Config = nil
	first := m.trimmed(0, 0, m.starts)
	try("it is right", nil, first)
	try("it is repeated", ErrStale, first)
	try("it follows the first", nil, m.trimmed(0, 1, m.starts))
}

// shredded makes p's Info that of a file with some leftovers, under a layout whose
// last field id is 40 plus its version.
func shredded(p *Proposal, version int, leftovers int64) *Proposal {
	p.Info.Layout, p.Info.Rows = version, p.file().Rows()
	p.Info.Stats = []column.Stats{{ID: column.ExtraID, Values: p.Info.Rows, Nulls: p.Info.Rows - leftovers}, {ID: 40 + version}}
	return p
}

func TestBackfillCountsExactlyTheRowsThatAreBehind(t *testing.T) {
	const files, leftovers = 200, 7
	m, ctx := newModel(t), context.Background()
	want := func(version int, want iceberg.Backfill) {
		t.Helper()
		m.commit()
		got, err := NewReader(m.store, 1<<20).Backfill(ctx, m.root, tablefile.Layout{Version: version, Extra: true})
		if must(t, err); got != want {
			t.Fatalf("behind layout %d: got %+v, want %+v", version, got, want)
		}
	}
	m.append(shredded(m.next(1, threeEach), 1, 0))
	want(9, iceberg.Backfill{})
	for range files {
		m.append(shredded(m.next(0, threeEach), 2, leftovers))
	}
	want(2, iceberg.Backfill{})

	// A merged file has the newest layout, but its rows were not shredded under it.
	merged := shredded(m.merged(0, 0, 2), 3, 2*leftovers)
	_, err := m.edit.Replace(ctx, merged)
	must(t, err)
	m.files[0] = slices.Replace(m.files[0], 0, 2, merged)
	want(3, iceberg.Backfill{Rows: files * leftovers, Complete: 42, Settled: 2})

	for i := len(m.files[0]) - 1; i > 0; i-- {
		p := shredded(m.merged(0, i, i+1), 3, leftovers)
		p.Rewrite = []Rewrite{Examined, Refilled}[i%2]
		_, err := m.edit.Rewrite(ctx, p)
		must(t, err)
		want(3, iceberg.Backfill{Rows: int64(i+1) * leftovers, Complete: 42, Settled: 2})
	}

	old := m.next(1, threeEach) // as at level 1
	m.append(old)
	want(3, iceberg.Backfill{Rows: 2*leftovers + old.file().Rows()})
}

func TestAfterARefillRowsWithoutLeftoversAreBehindToo(t *testing.T) {
	const files = 200
	m, ctx := newModel(t), context.Background()
	layout := tablefile.Layout{Version: 6, Extra: true, Refills: []shred.Refill{{Version: 2, Complete: 35}, {Version: 4, Complete: 41}}}
	want := func(want iceberg.Backfill) {
		t.Helper()
		m.commit()
		got, err := NewReader(m.store, 1<<20).Backfill(ctx, m.root, layout)
		if must(t, err); got != want {
			t.Fatalf("got %+v, want %+v", got, want)
		}
	}
	var rows int64
	for range files {
		p := shredded(m.next(0, threeEach), 3, 0)
		p.Info.Refilled = 2
		rows += p.Info.Rows
		m.append(p)
	}

	// A merged file has the newest layout, but its rows were not shredded under it.
	merged := shredded(m.merged(0, 0, 2), 6, 0)
	merged.Info.Refilled = 4
	_, err := m.edit.Replace(ctx, merged)
	must(t, err)
	m.files[0] = slices.Replace(m.files[0], 0, 2, merged)

	for i := range m.files[0] {
		want(iceberg.Backfill{Rows: rows, Complete: 41, Settled: 3})
		p := shredded(m.merged(0, i, i+1), 5, 0)
		p.Info.Refilled = 4
		p.Rewrite = []Rewrite{Examined, Refilled}[i%2]
		_, err := m.edit.Rewrite(ctx, p)
		must(t, err)
		rows -= p.Info.Rows
	}
	want(iceberg.Backfill{})
}
