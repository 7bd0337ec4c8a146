package lane

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// ForgetAfter is how long an idle producer's last batches are remembered: the
// promised day, and some slack.
const ForgetAfter = 25 * time.Hour

const (
	coldPageBytes     = 64 << 10
	maxParallelRecall = 16
	// maxMergedRun bounds the producers of a run that is made from others, since
	// making or searching one can take all of them into memory.
	maxMergedRun = 100_000
	// maxMergedBytes does the same for producers that write many slots.
	maxMergedBytes = 4 << 20
)

var (
	coldIndexFormat = envelope.Format{Tag: "CI", Version: 1}
	producersFormat = envelope.Format{Tag: "CP", Version: 2, Oldest: 1}
)

// A ColdRun is an object of idle producers, in pages sorted by id, followed by
// an index of every id. See docs/internals/formats/checkpoint.md.
//
// Ids are handed out in rough time order, so a new producer lies above every
// run's MaxID, and is known to be new without a look in the store.
type ColdRun struct {
	Object   string            `json:"Object"`
	Index    objstore.Range    `json:"Index"`
	MinID    record.ProducerID `json:"MinID"`
	MaxID    record.ProducerID `json:"MaxID"`
	Count    int               `json:"Count"`
	NewestMs int64             `json:"NewestMs"`
}

func (r ColdRun) covers(id record.ProducerID) bool { return r.MinID <= id && id <= r.MaxID }

type producers = map[record.ProducerID]*Producer

// A coldPage is one line of a run's index.
type coldPage struct {
	bytes objstore.Range
	ids   []record.ProducerID
}

// appendProducers appends one envelope with the first of ids, stopping once it
// has limit bytes, and returns how many it took.
func appendProducers(b []byte, all producers, ids []record.ProducerID, limit int) ([]byte, int) {
	start, taken := len(b), 0
	format := producersFormat.At(1)
	b = format.Begin(b)
	for ; taken < len(ids) && len(b)-start < limit; taken++ {
		p := all[ids[taken]]
		b = p.appendTo(binary.AppendVarint(b, int64(ids[taken])))
		if p.hasFingerprints() {
			format = producersFormat
		}
	}
	format.Begin(b[:start]) // again, now that the version is known
	return format.End(b, start), taken
}

func decodeProducers(data []byte, into producers) error {
	payload, err := producersFormat.Open(data)
	if err != nil {
		return err
	}
	r := envelope.NewReader(payload)
	for r.Len() > 0 {
		id := record.ProducerID(r.Varint())
		into[id] = readProducer(r)
	}
	return r.Close()
}

func encodeColdRun(object string, all producers) (ColdRun, []byte) {
	ids := slices.Sorted(maps.Keys(all))
	run := ColdRun{Object: object, MinID: ids[0], MaxID: ids[len(ids)-1], Count: len(ids), NewestMs: math.MinInt64}
	var data, index []byte
	for len(ids) > 0 {
		start, taken := len(data), 0
		data, taken = appendProducers(data, all, ids, coldPageBytes)
		index = binary.AppendUvarint(index, uint64(len(data)-start))
		index = binary.AppendUvarint(index, uint64(taken))
		var previous record.ProducerID
		for _, id := range ids[:taken] {
			index, previous = binary.AppendUvarint(index, uint64(id-previous)), id
			run.NewestMs = max(run.NewestMs, all[id].last.TimeMs)
		}
		ids = ids[taken:]
	}
	index = coldIndexFormat.Seal(index)
	run.Index = objstore.Range{Offset: int64(len(data)), Length: int64(len(index))}
	return run, append(data, index...)
}

func decodeColdIndex(data []byte, pagesBytes int64) ([]coldPage, error) {
	payload, err := coldIndexFormat.Open(data)
	if err != nil {
		return nil, err
	}
	var pages []coldPage
	var at int64
	r := envelope.NewReader(payload)
	for r.Len() > 0 {
		page := coldPage{bytes: objstore.Range{Offset: at, Length: r.AtMost(pagesBytes - at)}}
		var id record.ProducerID
		for range r.Count() {
			id += record.ProducerID(r.Uvarint())
			page.ids = append(page.ids, id)
		}
		pages, at = append(pages, page), at+page.bytes.Length
	}
	return pages, r.Close()
}

// Forgotten returns the offers' producers that may be in the store, and are
// neither in memory nor recalled. Sequence is right only if there are none.
func (s *State) Forgotten(offers []Offer, recalled Recalled) (ids []record.ProducerID) {
	if len(s.cold) == 0 {
		return nil
	}
	for _, offer := range offers {
		for i := range offer.Batches {
			id := offer.Batches[i].Producer
			if _, hot := s.hot[id]; hot {
				continue
			}
			if _, done := recalled[id]; !done && slices.ContainsFunc(s.cold, func(r ColdRun) bool { return r.covers(id) }) {
				ids = append(ids, id)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Recall looks ids up in the store. The answer holds until s next adopts a
// checkpoint. ErrNotFound means that a newer checkpoint replaced s's runs.
func (l Log) Recall(ctx context.Context, s *State, ids []record.ProducerID) (Recalled, error) {
	found := make([]producers, len(s.cold))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelRecall)
	for i, run := range s.cold {
		if slices.ContainsFunc(ids, run.covers) {
			group.Go(func() (err error) {
				found[i], err = l.searchCold(ctx, run, ids)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	recalled := make(Recalled, len(ids))
	for _, id := range ids {
		recalled[id] = nil
		for _, in := range found { // oldest first, so the newest wins
			if p := in[id]; p != nil {
				recalled[id] = p
			}
		}
	}
	return recalled, nil
}

// searchCold returns the producers on the pages that hold any of ids. A run of
// a few pages is cheaper to read whole than through its index.
func (l Log) searchCold(ctx context.Context, run ColdRun, ids []record.ProducerID) (producers, error) {
	found := producers{}
	if run.Index.Offset <= 4*coldPageBytes {
		return found, l.readCold(ctx, run, found)
	}
	data, err := l.Store.Get(ctx, run.Object, run.Index)
	if err != nil {
		return nil, err
	}
	pages, err := decodeColdIndex(data, run.Index.Offset)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", run.Object, err)
	}
	pages = slices.DeleteFunc(pages, func(page coldPage) bool {
		return !slices.ContainsFunc(ids, func(id record.ProducerID) bool {
			_, ok := slices.BinarySearch(page.ids, id)
			return ok
		})
	})
	if len(pages) > 2 {
		return found, l.readCold(ctx, run, found)
	}
	for _, page := range pages {
		if data, err = l.Store.Get(ctx, run.Object, page.bytes); err != nil {
			return nil, err
		}
		if err := decodeProducers(data, found); err != nil {
			return nil, fmt.Errorf("%s: %w", run.Object, err)
		}
	}
	return found, nil
}

// readCold adds all of a run's producers to into.
func (l Log) readCold(ctx context.Context, run ColdRun, into producers) error {
	data, err := l.Store.Get(ctx, run.Object, objstore.Range{Length: run.Index.Offset + run.Index.Length})
	if err != nil {
		return err
	}
	pages, err := decodeColdIndex(data[run.Index.Offset:], run.Index.Offset)
	for i := 0; err == nil && i < len(pages); i++ {
		err = decodeProducers(data[pages[i].bytes.Offset:][:pages[i].bytes.Length], into)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", run.Object, err)
	}
	return nil
}

// addCold returns runs with one more, which holds the encoded producers idle.
// Like a carry in a binary counter it swallows newer runs that are no larger,
// so there are few runs and a producer is rewritten a few times in all.
func (l Log) addCold(ctx context.Context, runs []ColdRun, idle []byte, object string, nowMs int64) ([]ColdRun, error) {
	all := producers{}
	if err := decodeProducers(idle, all); err != nil {
		return nil, err
	}
	size := int64(len(idle))
	for len(runs) > 0 && runs[len(runs)-1].Count <= min(len(all), maxMergedRun-len(all)) {
		if size += runs[len(runs)-1].Index.Offset; size > maxMergedBytes {
			break
		}
		older := producers{}
		if err := l.readCold(ctx, runs[len(runs)-1], older); err != nil {
			return nil, err
		}
		maps.DeleteFunc(older, func(_ record.ProducerID, p *Producer) bool { return forgettable(p.last.TimeMs, nowMs) })
		maps.Copy(older, all)
		all, runs = older, runs[:len(runs)-1]
	}
	run, data := encodeColdRun(object, all)
	return append(slices.Clip(runs), run), l.Store.Put(ctx, object, data)
}

func forgettable(lastMs, nowMs int64) bool { return nowMs-lastMs > ForgetAfter.Milliseconds() }
