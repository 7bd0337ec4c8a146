package index

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

func TestIndexAgreesWithPlainListsThroughAnyEdits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range rapid.IntRange(1, 25).Draw(t, "steps") {
			band := Band(random.IntN(2))
			n := len(m.files[band])
			switch step := rapid.SampledFrom([]string{"append", "append", "merge", "drop", "raise", "thin", "lose"}).Draw(t, "step"); {
			case step == "append":
				for range 1 + random.IntN([]int{3, 40, 300}[random.IntN(3)]) {
					m.append(m.next(band, func(p int32) (int, int64) { return random.IntN(40) / int(p%40+1), random.Int64N(1000) - 1 }))
				}
			case step == "merge" && n > 1:
				i := random.IntN(n - 1)
				m.merge(band, i, i+2+random.IntN(n-i-1))
			case step == "thin" && n > 0:
				m.thin(band, random.IntN(n), hole.Compacted, func(rows int) int { return random.IntN(rows + 1) })
			case step == "lose" && n > 0:
				m.thin(band, random.IntN(n), hole.LostObject, func(rows int) int { return rows })
			case step == "drop":
				m.drop(band, random.IntN(n+1))
			case step == "raise":
				partition, start := random.Int32N(70), record.Offset(random.IntN(100))
				must(t, m.edit.RaiseStart(context.Background(), partition, start))
				m.starts[partition] = max(m.starts[partition], start)
			}
			if random.IntN(3) > 0 {
				m.commit()
			}
		}
		m.commit()
		m.verify(random)
	})
}

// verify sweeps the store by what the root names, and then compares every answer.
func (m *model) verify(random *rand.Rand) {
	ctx, named := context.Background(), map[string]bool{}
	must(m.t, m.reader.Objects(ctx, m.root, func(object string) { named[object] = true }))
	for object, err := range m.store.List(ctx, "tables/") {
		if must(m.t, err); !named[object.Name] {
			must(m.t, m.store.Delete(ctx, object.Name))
		}
	}
	cold := NewReader(m.store, 1<<20)
	want := slices.Concat(m.files[0], m.files[1])
	for file, err := range cold.Files(ctx, m.root) {
		if must(m.t, err); len(want) == 0 || file.Object != want[0].Object || named[file.Object] != want[0].HasObject() {
			m.t.Fatalf("file %s is out of place or not named", file.Object)
		}
		want = want[1:]
	}
	if len(want) > 0 {
		m.t.Fatalf("%d files are missing", len(want))
	}
	starts, err := cold.Starts(ctx, m.root)
	must(m.t, err)
	m.verifyRanges(cold)
	for partition := range m.topic.Partitions {
		end, err := cold.End(ctx, m.root, partition)
		id, _ := m.topic.Place(partition)
		if must(m.t, err); end != m.ends[partition] || starts.At(partition) != m.starts[partition] || m.root.Folded(id) != m.positions[id] {
			m.t.Fatalf("partition %d is %d to %d, want %d to %d", partition, starts.At(partition), end, m.starts[partition], m.ends[partition])
		}
		offset, timestamp := record.Offset(random.Int64N(int64(end)+2)), 900+random.Int64N(100)
		later := slices.DeleteFunc(m.pieces(partition), func(p Piece) bool { return p.End <= offset })
		got, err := cold.Locate(ctx, m.root, partition, offset, 70)
		if must(m.t, err); !slices.Equal(got, later[:min(70, len(later))]) {
			m.t.Fatalf("Locate(%d, %d) = %v, want %v", partition, offset, got, later)
		}
		later = slices.DeleteFunc(later, func(p Piece) bool { return p.Rows() == 0 })
		piece, found, err := cold.LocateTime(ctx, m.root, partition, offset, timestamp)
		i := slices.IndexFunc(later, func(p Piece) bool { return p.MaxTimestamp >= timestamp })
		if must(m.t, err); found != (i >= 0) || found && piece != later[i] {
			m.t.Fatalf("LocateTime(%d, %d, %d) = %v, %v", partition, offset, timestamp, piece, found)
		}
		largest, found, err := cold.MaxTimestamp(ctx, m.root, partition, offset)
		above := slices.ContainsFunc(later, func(p Piece) bool { return p.MaxTimestamp > largest })
		equal := slices.ContainsFunc(later, func(p Piece) bool { return p.MaxTimestamp == largest })
		if must(m.t, err); found != (len(later) > 0) || found && (above || !equal) {
			m.t.Fatalf("MaxTimestamp(%d, %d) = %d, %v", partition, offset, largest, found)
		}
	}
}

func (m *model) verifyRanges(reader *Reader) {
	var want iceberg.Ranges
	for partition, end := range m.ends {
		want = want.Cover(iceberg.Range{Partition: partition, First: end, End: end})
		for _, p := range m.pieces(partition) {
			want = want.Cover(iceberg.Range{Partition: partition, First: p.First, End: p.End, Holes: p.Holes})
		}
	}
	got, err := reader.Ranges(context.Background(), m.root)
	if must(m.t, err); !slices.Equal(got, want) {
		m.t.Fatalf("the ranges are %v, want %v", got, want)
	}
}

func TestAReplacementMustDeclareEveryRowThatItDrops(t *testing.T) {
	one := func(int) int { return 1 }
	for name, forge := range map[string]func(*Proposal){
		"declares none":       func(p *Proposal) { p.Dropped = hole.Counts{} },
		"declares too few":    func(p *Proposal) { p.Dropped = hole.Count(hole.LostObject, 1) },
		"names another cause": func(p *Proposal) { p.Dropped = hole.Count(hole.Compacted, p.Dropped.Total()) },
		"fills an old hole":   func(p *Proposal) { p.Info.Runs[0].Holes = hole.Count(hole.LostObject, 1) },
		"has a later row":     func(p *Proposal) { p.Info.Runs[0].MaxTimestamp++ },
		"has a later commit":  func(p *Proposal) { p.Info.MaxCommit++ },
		"has no object":       func(p *Proposal) { p.Info.Size = 0 },
	} {
		m := newModel(t)
		m.append(m.next(0, threeEach))
		m.thin(0, 0, hole.Compacted, one)
		p := m.thinned(0, 0, hole.LostObject, one)
		forge(p)
		if _, err := m.edit.Replace(t.Context(), p); !errors.Is(err, ErrMismatch) {
			t.Errorf("a file that %s: %v", name, err)
		}
	}
}

func TestSeekReadsOnePageForEachLevelAsTheTreeGrowsAndShrinks(t *testing.T) {
	tier.Slow(t)
	m, random := newModelOf(t, 0, bandPartitions), rand.New(rand.NewPCG(1, 1))
	seekReads := func() (gets int) {
		m.commit()
		m.verify(random)
		store := objstore.NewFaulty(m.store, 0)
		store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error { gets++; return do() })
		_, err := NewReader(store, 1<<20).Locate(t.Context(), m.root, 0, m.starts[0], 1)
		must(t, err)
		return gets
	}
	for _, level := range []struct{ files, reads int }{{2, 0}, {maxHeadFiles, 1}, {fanout, 2}, {fanout * fanout, 3}, {fanout*fanout + 100, 4}} {
		for len(m.files[0]) < level.files {
			if m.append(m.next(0, threeEach)); random.IntN(20) == 0 {
				m.commit()
			}
		}
		if got := seekReads(); got != level.reads {
			t.Errorf("a seek among %d files made %d reads, want %d", level.files, got, level.reads)
		}
	}
	for i := 0; i+100 < len(m.files[0]); i++ {
		m.merge(0, i, i+100)
	}
	if got := seekReads(); got > 3 {
		t.Errorf("a seek among %d merged files made %d reads", len(m.files[0]), got)
	}
}

func TestFileThatDoesNotContinueTheTableIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*Proposal)
		want  error
	}{
		"position repeats": {func(p *Proposal) { p.Moves[1].From-- }, ErrStale},
		"position skips":   {func(p *Proposal) { p.Moves[1].From++ }, ErrStale},
		"no moves":         {func(p *Proposal) { p.Moves = nil }, ErrStale},
		"offset repeats":   {func(p *Proposal) { p.Info.Runs[5].First-- }, ErrMismatch},
		"offset skips":     {func(p *Proposal) { p.Info.Runs[5].First++ }, ErrMismatch},
		"run cut short":    {func(p *Proposal) { p.Info.Runs[5].End-- }, ErrMismatch},
		"run left out":     {func(p *Proposal) { p.Info.Runs = p.Info.Runs[1:] }, ErrMismatch},
		"lane not moved":   {func(p *Proposal) { p.Moves = p.Moves[1:] }, ErrMismatch},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t)
			m.append(m.next(0, threeEach))
			p := m.next(0, threeEach)
			c.spoil(p)
			if err := m.edit.Append(t.Context(), p); !errors.Is(err, c.want) {
				t.Fatalf("got %v, want %v", err, c.want)
			}
			m.append(m.next(0, threeEach))
			m.commit()
			m.verify(rand.New(rand.NewPCG(1, 1)))
		})
	}
}

func TestMergeIsRefusedIfItsInputsOrRowsDiffer(t *testing.T) {
	m := newModel(t)
	for range 9 {
		m.append(m.next(0, threeEach))
	}
	expired, overlapping, short := m.merged(0, 0, 2), m.merged(0, 3, 6), m.merged(0, 6, 9)
	short.Info.Runs[0].End--
	m.merge(0, 2, 4)
	m.drop(0, 1)
	for p, want := range map[*Proposal]error{expired: ErrStale, overlapping: ErrStale, short: ErrMismatch} {
		if _, err := m.edit.Replace(t.Context(), p); !errors.Is(err, want) {
			t.Errorf("replacing %v: got %v, want %v", p.Replaces, err, want)
		}
	}
	m.commit()
	m.verify(rand.New(rand.NewPCG(1, 1)))
}

func TestFrontierTakesOneLineOfRivalProposals(t *testing.T) {
	m := newModel(t)
	first, rival := m.next(0, threeEach), m.next(0, threeEach)
	rival.Moves[0].To++
	m.append(first)
	second, afterRival, otherBand := m.next(0, threeEach), m.next(0, threeEach), m.next(1, threeEach)
	afterRival.Moves[0].From++
	table := &Table{Root: new(Root), Proposals: []*Proposal{first, rival, afterRival, otherBand, m.merged(0, 0, 1), second}}
	f := table.Frontier()
	if !slices.Equal(f.Pending, []*Proposal{first, otherBand, second}) || f.Folded(14) != 4 || f.Folded(16) != 2 {
		t.Errorf("got %d proposals, up to %d and %d", len(f.Pending), f.Folded(14), f.Folded(16))
	}
}

func TestDamagedPageIsAnErrorThatNamesIt(t *testing.T) {
	m := newModelOf(t, 0, bandPartitions)
	for range 30 {
		m.append(m.next(0, threeEach))
	}
	m.commit()
	for object, err := range m.store.List(t.Context(), "tables/") {
		must(t, err)
		damaged := objstore.NewMemory()
		for other := range m.store.List(t.Context(), "tables/") {
			data, err := m.store.Get(t.Context(), other.Name, objstore.Whole)
			if must(t, err); other == object {
				data[len(data)/2] ^= 1
			}
			must(t, damaged.Put(t.Context(), other.Name, data))
		}
		_, err = NewReader(damaged, 1<<20).Locate(t.Context(), m.root, 0, 0, 1)
		if !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(err.Error(), object.Name) {
			t.Errorf("with %s damaged: %v", object.Name, err)
		}
	}
}
