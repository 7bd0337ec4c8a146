package aging

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/merge"
)

const (
	eventBytes     = 620
	meanEventsPerS = 40e12 / eventBytes / (24 * 60 * 60)
)

// eventsPerS is the whole cluster's rate. A day comes to 40 TB, and has its peak
// in the hour in which a run begins and ends.
func eventsPerS(at time.Time) float64 {
	const peak, meanOfWave = larkfield.PeakEventsPerS, 4 / (3 * math.Pi)
	if *alwaysPeak {
		return peak
	}
	wave := math.Pow(math.Abs(math.Cos(math.Pi*(at.Sub(at.Truncate(24*time.Hour)).Hours()-0.5)/24)), 3)
	night := (meanEventsPerS - peak*meanOfWave) / (1 - meanOfWave)
	return night + (peak-night)*wave
}

// A weight is the bytes that an event takes in a folded and in a merged file.
type weight struct{ folded, merged int64 }

// weightOf returns what bench/fold measures; see journal/page-groups.md.
func weightOf(t larkfield.Topic) weight {
	switch {
	case t.Format == larkfield.Protobuf:
		return weight{138, 121}
	case t.Format == larkfield.Avro:
		return weight{213, 188}
	case strings.Contains(t.Name, "positions"):
		return weight{96, 71}
	}
	return weight{145, 121} // app_events; a fifth of the small topics are text, and get this too
}

// A chain stands in for the folding and merging of one band of one table. It
// proposes files that do not exist.
type chain struct {
	*world
	topic  *topic.Topic
	layout tablefile.Layout
	weight weight
	part   float64 // of all events
	band   index.Band
	shares []topic.Share
	every  time.Duration

	folded   time.Time
	held     []*index.Node // folded or merged in passing, and not yet proposed
	position lane.Position
	ends     map[int32]record.Offset
	settled  index.Serial
}

func (w *world) chainsOf(t *topic.Topic, spec larkfield.Topic, layout tablefile.Layout) (chains []*chain) {
	for _, share := range t.Shares() {
		if band := index.BandOf(share.Lane); len(chains) == 0 || chains[len(chains)-1].band != band {
			chains = append(chains, &chain{
				world: w, topic: t, layout: layout, weight: weightOf(spec), band: band, folded: time.Now(), ends: map[int32]record.Offset{},
			})
		}
		c := chains[len(chains)-1]
		c.shares = append(c.shares, share)
		for range share.Partitions() {
			c.part += spec.Share / float64(t.Partitions)
		}
	}
	for _, c := range chains {
		if c.every = w.foldEvery; len(chains) == 1 {
			c.every = max(c.every, 5*time.Second)
		}
	}
	return chains
}

// next returns the outline of the next folded file, if its time is over.
func (c *chain) next() *index.Node {
	from := c.folded
	to := slices.MinFunc([]time.Time{from.Add(c.every), from.Truncate(time.Hour).Add(time.Hour)}, time.Time.Compare)
	if to.After(time.Now()) {
		return nil
	}
	c.folded = to
	rows := int64(c.part * eventsPerS(from) * to.Sub(from).Seconds())
	return outline(rows, c.weight.folded, 1, from.UnixMilli(), to.UnixMilli()-1)
}

// outline returns as much of a file as the merge policy looks at.
func outline(rows, rowBytes int64, folds index.Serial, minMs, maxMs int64) *index.Node {
	return &index.Node{Size: rows * rowBytes, To: folds, MinCommit: minMs, MaxCommit: maxMs, Runs: []index.Run{{End: record.Offset(rows)}}}
}

// fold proposes every folded file up to now.
func (c *chain) fold() (offers []index.Offer) {
	for f := c.next(); f != nil; f = c.next() {
		c.held = append(c.held, f)
	}
	return c.release(len(c.held))
}

// skim is fold for the days in between. It runs the merge policy over the folded
// files as they come, and proposes only those that the policy has done with.
func (c *chain) skim(policy merge.Policy) (offers []index.Offer) {
	planned := c.folded
	for f := c.next(); f != nil; f = c.next() {
		if c.held = append(c.held, f); c.folded.Sub(planned) < mergeEvery {
			continue
		}
		planned = c.folded
		merges, settled := policy.Plan(c.held, planned)
		for _, inputs := range slices.Backward(merges) {
			var rows int64
			var folds index.Serial
			for _, in := range inputs {
				rows, folds = rows+in.Rows(), folds+in.To
			}
			i := slices.Index(c.held, inputs[0])
			c.held = slices.Replace(c.held, i, i+len(inputs), outline(rows, c.weight.merged, folds, inputs[0].MinCommit, inputs[len(inputs)-1].MaxCommit))
		}
		offers = append(offers, c.release(settled)...)
	}
	return offers
}

// release proposes the first n of the held files.
func (c *chain) release(n int) (offers []index.Offer) {
	partitions := 0
	for _, share := range c.shares {
		for range share.Partitions() {
			partitions++
		}
	}
	for _, f := range c.held[:n] {
		p := &index.Proposal{Band: c.band, Object: c.newName()}
		next := c.position + 1 + lane.Position(f.MaxCommit-f.MinCommit)/200
		var runs []tablefile.Run
		for _, share := range c.shares {
			move := index.Move{Lane: share.Lane, From: c.position, To: next}
			for partition := range share.Partitions() {
				first := c.ends[partition]
				c.ends[partition] += max(1, record.Offset(float64(f.Rows())/float64(partitions)*(0.5+rand.Float64())+0.5))
				runs = append(runs, tablefile.Run{Partition: partition, First: first, End: c.ends[partition], MaxTimestamp: f.MaxCommit - rand.Int64N(500)})
				move.Events += int64(c.ends[partition])
			}
			p.Moves = append(p.Moves, move)
		}
		p.Info = describe(c.layout, runs, f.Size/f.Rows(), f.MinCommit, f.MaxCommit)
		offers, c.position = append(offers, index.Offer{Topic: c.topic.ID, Proposal: p}), next
	}
	c.held = c.held[n:]
	return offers
}

// newName gives names that sort in order, since files that are proposed together
// are committed in that order. Real folding proposes a table's one by one.
func (c *chain) newName() string {
	name := c.member.NewName()
	count := strings.LastIndex(name, "-") + 1
	return index.FileName(c.topic.ID, fmt.Sprintf("%s%06s", name[:count], name[count:]))
}

// merged proposes the file that a merge would make.
func (c *chain) merged(files []*index.Node) index.Offer {
	p := &index.Proposal{Band: c.band, Object: c.newName(), From: files[0].From}
	first, last := files[0], files[len(files)-1]
	runs := make([]tablefile.Run, len(first.Runs))
	for i, run := range first.Runs {
		runs[i] = tablefile.Run{Partition: run.Partition, First: run.First, End: last.Runs[i].End, MaxTimestamp: run.MaxTimestamp}
		for _, f := range files {
			runs[i].MaxTimestamp = max(runs[i].MaxTimestamp, f.Runs[i].MaxTimestamp)
		}
	}
	for _, f := range files {
		p.Replaces = append(p.Replaces, f.Object)
	}
	p.Info = describe(c.layout, runs, c.weight.merged, first.MinCommit, last.MaxCommit)
	return index.Offer{Topic: c.topic.ID, Proposal: p}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
