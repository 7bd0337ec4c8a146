package merge

import (
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
)

const (
	week          = 7 * 24 * time.Hour
	defaultMemory = 1182 << 20 // of a compactor's, for merges
)

type outcome struct {
	files    []*index.Node
	mostOpen int     // the most files at once that were not settled
	rewrites float64 // bytes merged for each byte folded
}

// live folds a file of one size at each interval for three hours, and merges
// what the policy wants, also for an hour after that.
func live(t *testing.T, p Policy, size int64, every time.Duration) (o outcome) {
	began := time.UnixMilli(0)
	var serial index.Serial
	var folded, merged int64
	settled := 0
	for at := time.Duration(0); at < 4*time.Hour+maxWait; at += every {
		now := began.Add(at)
		if at < 3*time.Hour {
			o.files = append(o.files, &index.Node{
				Size: size, From: serial, To: serial + 1, MinCommit: now.UnixMilli(), MaxCommit: now.UnixMilli(),
				Runs: []index.Run{{End: record.Offset(size)}},
			})
			serial, folded = serial+1, folded+size
		}
		merges, n := p.Plan(o.files[settled:], now)
		for _, inputs := range merges {
			i, last := slices.Index(o.files, inputs[0]), inputs[len(inputs)-1]
			f := &index.Node{From: inputs[0].From, To: last.To, MinCommit: inputs[0].MinCommit, MaxCommit: last.MaxCommit}
			for _, in := range inputs {
				f.Size += in.Size
			}
			f.Runs, merged = []index.Run{{End: record.Offset(f.Size)}}, merged+f.Size
			if iceberg.HourOf(f.MinCommit) != iceberg.HourOf(f.MaxCommit) || f.Size > p.maxBytes() || f.MaxCommit-f.MinCommit > p.MaxSpan.Milliseconds() {
				t.Fatalf("merged %d bytes from %d to %d ms", f.Size, f.MinCommit, f.MaxCommit)
			}
			o.files = slices.Replace(o.files, i, i+len(inputs), f)
		}
		settled += n
		o.mostOpen = max(o.mostOpen, len(o.files)-settled)
	}
	o.rewrites = float64(merged) / float64(folded)
	return o
}

func TestBusyBandGetsLargeFilesForOneRewrite(t *testing.T) {
	for _, grace := range []time.Duration{time.Hour, 10 * time.Second} {
		for foldedKiB, mergedMiB := range map[int64]int64{1700: 360, 3300: 700, 10_000: 700} {
			o := live(t, NewPolicy(defaultMemory, grace, week), foldedKiB<<10, 2500*time.Millisecond)
			small := slices.DeleteFunc(slices.Clone(o.files), func(f *index.Node) bool { return f.Size >= mergedMiB<<20 })
			if len(small) > 3 || o.rewrites > 1.05 || o.mostOpen > 245 {
				t.Errorf("grace %v, %d KiB: %d of %d files are small; %.2f rewrites; %d open", grace, foldedKiB, len(small), len(o.files), o.rewrites, o.mostOpen)
			}
		}
	}
}

func filesOf(count index.Serial, size int64) (files []*index.Node) {
	for i := range count {
		files = append(files, &index.Node{From: i, To: i + 1, Size: size})
	}
	return files
}

func TestABacklogIsMergedTwoAtATime(t *testing.T) {
	merges, _ := NewPolicy(defaultMemory, time.Hour, week).Plan(filesOf(200, 10<<20), time.UnixMilli(0))
	if len(merges) < 2 {
		t.Fatalf("%d merges", len(merges))
	}
	if size := totalWeight(merges[:1]); 2*(size+workingBytes(size)) > defaultMemory {
		t.Errorf("a merge takes %d MiB", size>>20)
	}
}

func TestTheLargeFilesOfEarlierReleasesStay(t *testing.T) {
	merges, settled := NewPolicy(defaultMemory, time.Hour, week).Plan(filesOf(10, 264<<20), time.UnixMilli(0).Add(week))
	if len(merges) > 0 || settled != 10 {
		t.Errorf("%d merges; %d files are settled", len(merges), settled)
	}
}

func TestSmallTableGetsOneFileAnHourForFewRewrites(t *testing.T) {
	for _, c := range []struct {
		grace, every time.Duration
		rewrites     float64
	}{
		{time.Hour, 5 * time.Second, 2},
		{10 * time.Second, 5 * time.Second, 4},
		{10 * time.Second, time.Minute, 6},
		{time.Hour, 20 * time.Minute, 3},
	} {
		o := live(t, NewPolicy(defaultMemory, c.grace, week), 10<<10, c.every)
		if len(o.files) != 3 || o.rewrites > c.rewrites || o.mostOpen > 80 {
			t.Errorf("%+v: %d files; %.2f rewrites; %d open", c, len(o.files), o.rewrites, o.mostOpen)
		}
	}
}

func TestShortRetentionKeepsFilesShort(t *testing.T) {
	o := live(t, NewPolicy(defaultMemory, 10*time.Second, 4*time.Minute), 10<<10, 5*time.Second)
	if len(o.files) > 3*60 {
		t.Errorf("got %d files for three hours", len(o.files))
	}
}

func TestShortRetentionCostsOneRewrite(t *testing.T) {
	for grace, retention := range map[time.Duration]time.Duration{20 * time.Second: 90 * time.Second, time.Hour: 30 * time.Minute} {
		o := live(t, NewPolicy(defaultMemory, grace, retention), 1700<<10, 2500*time.Millisecond)
		if o.rewrites > 1.05 || o.mostOpen > 245 {
			t.Errorf("grace %v, retention %v: %.2f rewrites; %d open", grace, retention, o.rewrites, o.mostOpen)
		}
	}
}

func TestFilesThatAreMostlyFootersAreMergedFewAtATime(t *testing.T) {
	var files []*index.Node
	for i := range index.Serial(100) {
		f := &index.Node{From: i, To: i + 1, Size: 3 << 20}
		f.Footer.Offset = 1 << 20
		files = append(files, f)
	}
	merges, _ := NewPolicy(defaultMemory, time.Hour, week).Plan(files, time.UnixMilli(0).Add(2*time.Hour))
	if len(merges) == 0 || len(merges[0]) > 8 {
		t.Errorf("%d merges", len(merges))
	}
}
