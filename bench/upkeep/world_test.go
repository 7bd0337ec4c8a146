package upkeep

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// The counts at scale 1. All topics are equally busy, and have 30 producers.
const (
	allTopics, allProducers, allGroups = 5000, 50_000, 2000
	topicPartitions, topicProducers    = 40, 30
	groupTopics                        = 7

	// Three zones flush ten times a second, and a band gets 24,000 events in that time.
	entriesASecond = 30
	// A step is the time between two checkpoints of a band, and between two passes of the sweep.
	stepSeconds = 15
	// tableLagSeconds of entries are in no table yet.
	tableLagSeconds = 10

	bucketName = "bench"
	grace      = time.Hour
	fileBytes  = 1000
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world plays the brokers and the compactors of a cluster, in memory. Its table files are zeros.
type world struct {
	ctx     context.Context
	catalog *catalog.Memory
	store   *bucket
	member  *cluster.Cluster
	topics  *topic.Registry
	bands   []*band
}

type band struct {
	id             lane.Band
	lanes          []*laneState // those that have a topic
	newest, folded *lane.BandEntry
	inTables       *lane.BandEntry
	segment        []byte // all of the band's have these bytes
}

type laneState struct {
	*lane.State
	offer     lane.Offer
	producers [topicProducers]record.ProducerID
	sequences [topicProducers][lane.Slots]int32
}

func scaled(count int) int { return max(1, int(float64(count)**scale)) }

func newWorld(ctx context.Context) *world {
	w := &world{ctx: ctx, catalog: catalog.NewMemory(), store: &bucket{}}
	w.member = must(cluster.Join(ctx, w.catalog, w.store))
	w.topics = must(topic.Open(ctx, w.catalog, w.member, quiet))
	for i := range scaled(allTopics) {
		must(w.topics.Create(ctx, topic.Spec{Name: fmt.Sprint("topic-", i), Partitions: topicPartitions}))
	}
	for _, id := range w.topics.Current().LanesInUse() {
		if int(id.Band()) == len(w.bands) {
			opener := id.Band().Opener(nil, 0, time.Now().UnixMilli())
			w.bands = append(w.bands, &band{id: id.Band(), newest: opener, inTables: opener})
			w.append(id.Band(), 0, [][]byte{opener.Encode()})
		}
		w.bands[id.Band()].addLane(id)
	}
	for _, b := range w.bands {
		b.segment = segment.AppendTrailer(b.segment, nil)
	}
	return w
}

// addLane gives each slot two or three events in each entry, one to a batch.
func (b *band) addLane(id lane.ID) {
	l := &laneState{State: lane.NewState(id)}
	must(0, l.Apply(b.newest.Lane(id)))
	for i, producer := range rand.Perm(max(scaled(allProducers), topicProducers))[:topicProducers] {
		l.producers[i] = record.ProducerID(producer)
	}
	block := segment.Block{Lane: uint32(id)}
	for slot := range lane.Slot(lane.Slots) {
		batches := record.NewBuilder(block.Data, 0)
		for range 2 + slot%2 {
			batches.Add(&record.Record{Timestamp: eventMs(slot), Value: make([]byte, 100)})
			l.offer.Batches = append(l.offer.Batches, lane.Batch{Slot: slot, Count: 1, MaxTimestamp: eventMs(slot)})
		}
		block.Data = batches.Finish()
		block.Ends = append(block.Ends, len(block.Data))
	}
	start := len(b.segment)
	b.segment = segment.Append(b.segment, &block, segment.Plain)
	l.offer.Block = segment.Ref{Offset: int64(start), Length: int64(len(b.segment) - start)}
	l.offer.BlockBytes = len(block.Data)
	b.lanes = append(b.lanes, l)
}

func eventMs(slot lane.Slot) int64 { return 946_684_800_000 + int64(slot) }

func (w *world) append(id lane.Band, head lane.Position, entries [][]byte) {
	must(w.catalog.Commit(w.ctx, catalog.Txn{Then: id.Append(head, entries).Then}))
}

func inParallel[T any](items []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error {
			do(item)
			return nil
		})
	}
	must(0, group.Wait())
}

// step plays stepSeconds at once. The horizon then trails by as many.
func (w *world) step() {
	began := w.member.Generation()
	inParallel(w.bands, func(b *band) { w.produce(b, began) })
	for range stepSeconds {
		must(w.member.Advance(w.ctx, must(w.member.Fence(w.ctx)), began))
	}
	must(0, w.member.Sync(w.ctx))
	inParallel(w.topics.Current().All(), w.fold)
	inParallel(w.bands, w.checkpoint)
	w.commitOffsets(scaled(allGroups))
	w.catalog.Compact()
}

func (w *world) produce(b *band, began cluster.Generation) {
	era, _ := w.member.CurrentEra()
	nowMs := time.Now().UnixMilli()
	for second := range cluster.Generation(stepSeconds) {
		if second == stepSeconds-tableLagSeconds {
			b.folded = b.newest
		}
		head := b.newest.Position
		var encoded [][]byte
		for range entriesASecond {
			name := segment.Name(cluster.NameOf(began+second, rand.Uint64()))
			must(0, w.store.Put(w.ctx, name, b.segment))
			var entries []*lane.Entry
			for _, l := range b.lanes {
				entries = append(entries, l.next(name, nowMs))
			}
			b.newest = must(b.newest.Claim(uint64(era), name, nowMs, entries))
			encoded = append(encoded, b.newest.Encode())
		}
		w.append(b.id, head, encoded)
	}
}

func (l *laneState) next(segmentName string, nowMs int64) *lane.Entry {
	l.offer.Block.Segment = segmentName
	for i := range l.offer.Batches {
		batch, producer := &l.offer.Batches[i], rand.IntN(topicProducers)
		batch.Producer = l.producers[producer]
		batch.Sequence = l.sequences[producer][batch.Slot]
		batch.Fingerprint = record.Fingerprint(rand.Uint32() | 1)
		l.sequences[producer][batch.Slot]++
	}
	entries, _ := l.Sequence([]lane.Offer{l.offer}, nil, nowMs)
	must(0, l.Apply(entries[0]))
	return entries[0]
}

// fold commits one file. A topic lies in one band.
func (w *world) fold(t *topic.Topic) {
	b := w.bands[t.Shares()[0].Lane.Band()]
	p := &index.Proposal{Band: b.id, Object: index.FileName(t.ID, w.member.NewName())}
	p.Info = tablefile.Info{Size: fileBytes, Footer: tablefile.Range{Offset: 10, Length: 20}, MinCommit: b.folded.TimeMs, MaxCommit: b.folded.TimeMs}
	for _, share := range t.Shares() {
		move := index.Move{Lane: share.Lane, To: b.folded.Position}
		if b.inTables.HasOffsets() {
			move.From = b.inTables.Position
		}
		firsts, ends := b.inTables.Ends(share.Lane), b.folded.Ends(share.Lane)
		for partition, slot := range share.Partitions() {
			p.Info.Runs = append(p.Info.Runs, tablefile.Run{Partition: partition, First: firsts[slot], End: ends[slot], MaxTimestamp: eventMs(slot)})
			p.Info.Rows += int64(ends[slot] - firsts[slot])
			move.Events += int64(ends[slot])
		}
		p.Moves = append(p.Moves, move)
	}
	must(0, w.store.Put(w.ctx, p.Object, make([]byte, fileBytes)))

	table := must(index.ReadTable(w.ctx, w.catalog, t.ID))
	edit := index.NewReader(w.store, 1<<20).Edit(t, table.Root, w.member.NewName)
	must(0, edit.Append(w.ctx, p))
	next := must(edit.Write(w.ctx))
	var change snapshot.Change
	change.Add = append(change.Add, p.DataFile())
	writer := snapshot.NewWriter(snapshot.Config{Store: w.store, Bucket: bucketName, Cluster: w.member, Grace: grace}, t.ID)
	before := table.Root.Iceberg
	next.Iceberg = must(writer.Commit(w.ctx, before, writer.Schema(w.ctx, before, table.Layout, before.Backfill, change), change))
	must(w.catalog.Commit(w.ctx, table.Root.Swap(t.ID, next, nil)))
}

func (w *world) checkpoint(b *band) {
	b.inTables = b.folded
	log := lane.Log{Catalog: w.catalog, Store: w.store}
	stored := must(log.ReadBand(w.ctx, b.id))
	folded := must(index.ReadBandFolded(w.ctx, w.catalog, w.topics.Current(), b.id))
	var lanes [lane.BandLanes]lane.Staged
	for i, l := range b.lanes {
		lanes[i] = lane.Staged{Image: l.Image(stored.Checkpoints[i]), Folded: folded[i]}
	}
	next, txn, err := log.StageBand(w.ctx, stored, &lanes, w.member.NewName)
	must(w.catalog.Commit(w.ctx, must(txn, err)))
	for i, l := range b.lanes {
		l.Adopt(next[i])
	}
}

func (w *world) commitOffsets(groups int) {
	topics := w.topics.Current()
	all := topics.All()
	for i := range groups {
		group := must(groupstore.Read(w.ctx, w.catalog, fmt.Sprint("group-", i)))
		for j := range groupTopics {
			t := all[(i*groupTopics+j)%len(all)]
			for partition := range t.Partitions {
				p := groupstore.Partition{Topic: t.ID, Index: partition}
				offset, _ := group.Offsets.Get(p)
				must(0, group.Offsets.Set(p, groupstore.Offset{At: offset.At + 1 + rand.Int64N(200)}))
			}
		}
		must(group.Save(topics, time.Now().UnixMilli(), func(write groupstore.Write) (catalog.Revision, error) {
			result, err := w.catalog.Commit(w.ctx, catalog.Txn{Parts: []catalog.Part{write.Part}})
			return result.Revision, err
		}))
	}
}
