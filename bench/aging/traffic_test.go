package aging

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Larkfield's peak.
const (
	partitions   = 20_000
	eventsPerSec = 75 // for each partition
	storedBytes  = 55 // for each event
	groupRows    = 4 << 20 / 620
	typedColumns = 25
)

// A chain stands in for the folding and merging of one band of one table. It
// proposes files that do not exist.
type chain struct {
	topic  *topic.Topic
	band   index.Band
	shares []topic.Share

	folded   time.Time
	position lane.Position
	ends     map[int32]record.Offset
	settled  index.Serial
}

func chainsOf(t *topic.Topic) (chains []*chain) {
	for _, share := range t.Shares() {
		if band := index.BandOf(share.Lane); len(chains) == 0 || chains[len(chains)-1].band != band {
			chains = append(chains, &chain{topic: t, band: band, folded: time.Now(), ends: map[int32]record.Offset{}})
		}
		c := chains[len(chains)-1]
		c.shares = append(c.shares, share)
	}
	return chains
}

// fold proposes the events up to now, in files of at most span each.
func (c *chain) fold(span time.Duration, newName func() string) (offers []index.Offer) {
	for now := time.Now(); c.folded.Before(now); {
		to := slices.MinFunc([]time.Time{now, c.folded.Add(span), c.folded.Truncate(time.Hour).Add(time.Hour)}, time.Time.Compare)
		seconds := to.Sub(c.folded).Seconds()
		p := &index.Proposal{Band: c.band, Object: index.FileName(c.topic.ID, newName())}
		next := c.position + 1 + lane.Position(5*seconds)
		var runs []tablefile.Run
		for _, share := range c.shares {
			move := index.Move{Lane: share.Lane, From: c.position, To: next}
			for partition := range share.Partitions() {
				first := c.ends[partition]
				c.ends[partition] += 1 + record.Offset(eventsPerSec*seconds*(0.5+rand.Float64()))
				runs = append(runs, tablefile.Run{Partition: partition, First: first, End: c.ends[partition], MaxTimestamp: to.UnixMilli() - rand.Int64N(500)})
				move.Events += int64(c.ends[partition])
			}
			p.Moves = append(p.Moves, move)
		}
		p.Info = describe(runs, c.folded.UnixMilli(), max(c.folded.UnixMilli(), to.UnixMilli()-1))
		offers = append(offers, index.Offer{Topic: c.topic.ID, Proposal: p})
		c.folded, c.position = to, next
	}
	return offers
}

// merged proposes the file that a merge would make.
func (c *chain) merged(files []*index.Node, newName func() string) index.Offer {
	p := &index.Proposal{Band: c.band, Object: index.FileName(c.topic.ID, newName()), From: files[0].From}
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
	p.Info = describe(runs, first.MinCommit, last.MaxCommit)
	return index.Offer{Topic: c.topic.ID, Proposal: p}
}

// describe gives a file as many row groups and statistics as a real one has.
func describe(runs []tablefile.Run, minMs, maxMs int64) tablefile.Info {
	info := tablefile.Info{Runs: runs, MinCommit: minMs, MaxCommit: maxMs}
	for _, run := range runs {
		info.Rows += int64(run.Rows())
	}
	info.Size = info.Rows * storedBytes
	info.Footer = tablefile.Range{Offset: info.Size - 40, Length: 20}
	for row := int64(0); row < info.Rows; row += groupRows {
		info.Splits = append(info.Splits, 4+row*storedBytes+rand.Int64N(1000))
	}
	long := func(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }
	info.Stats = []column.Stats{{ID: column.CommitTimeID, Values: info.Rows, Lower: long(minMs * 1000), Upper: long(maxMs * 1000)}}
	for _, c := range layout().Typed {
		info.Stats = append(info.Stats, column.Stats{
			ID: c.ID, Bytes: rand.Int64N(info.Size), Values: info.Rows, Nulls: rand.Int64N(info.Rows), Lower: long(-rand.Int64()), Upper: long(rand.Int64()),
		})
	}
	return info
}

func layout() tablefile.Layout {
	l := tablefile.Layout{Version: 1}
	for i := range typedColumns {
		l.Typed = append(l.Typed, column.Column{ID: column.FirstTypedID + i, Name: fmt.Sprint("field_", i), Kind: column.Long})
	}
	return l
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
