package erasures

// A search goes in short steps, and the client holds all of its state. So any broker can take the next step.

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/eventkey"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/clean"
)

const (
	// A step ends soon after it has reached any of these.
	stepTime     = 3 * time.Second
	stepFiles    = 256
	stepRanges   = erasure.MaxRanges
	stepKeyBytes = 1 << 20

	fetchBytes = 16 << 20
)

// A Scope is all that a search can look through, at the moment that it begins.
type Scope struct {
	Target
	Table      string `json:"table"` // its name in SQL
	Partitions int32  `json:"partitions"`
	Compacted  bool   `json:"compacted"`
	// Bands has every offset that was given out, divided as the topic's files are.
	Bands []erasure.Set `json:"bands"`
}

// A Query is one step of a search.
type Query struct {
	Target
	Within erasure.Set `json:"within"` // of one band
	// Keys are those of the events that match. With none, AnyKey must be set.
	Keys   [][]byte `json:"keys,omitempty"`
	AnyKey bool     `json:"any_key,omitempty"`
	// Types, if given, are those of the Keys: see eventkey.Decoder.TypeOf.
	Types []string `json:"types,omitempty"`
	// AsBytes says that the Keys were not given as text.
	AsBytes bool `json:"as_bytes,omitempty"`
	// TellKeys asks for the values of the matches' keys.
	TellKeys bool `json:"tell_keys,omitempty"`
}

// A Match is the place of one of a Query's Keys, with the type that it has in some event.
type Match struct {
	Place int    `json:"place"`
	Type  string `json:"type,omitempty"`
}

// A Key is the value and the type of an event's.
type Key struct {
	Value []byte `json:"value"`
	Type  string `json:"type,omitempty"`
}

// Found is what one step has found.
type Found struct {
	Offsets erasure.Set `json:"offsets"`
	// Unsure are events whose keys may stand for one of the Query's, or cannot be read.
	Unsure erasure.Set `json:"unsure"`
	// Left is what the next step must look through. It may be all of Within, while the table is behind.
	Left erasure.Set `json:"left"`
	// Matched are those of the Query's Keys that some event has.
	Matched []Match `json:"matched,omitempty"`
	Keys    []Key   `json:"keys,omitempty"`
	// BlankKeys is how many matches have a key that is nobody's, and so not among Keys.
	BlankKeys int64 `json:"blank_keys,omitempty"`
	// OldestMs and NewestMs bound the timestamps of the matches.
	OldestMs int64 `json:"oldest_ms"`
	NewestMs int64 `json:"newest_ms"`
}

// SettledScope asks for the Scope whose partitions end before their first event of a transaction that is open, or
// that is aborted and not yet folded. Consumers may get those, and SQL does not show them.
const SettledScope = "/scope?settled"

func (s *server) scope(r *http.Request) (Scope, error) {
	t, err := s.topicOf(r)
	if err != nil {
		return Scope{}, err
	}
	if err := checkUnprotected(t); err != nil {
		return Scope{}, err
	}
	ends, err := s.ends(r.Context(), t, r.URL.Query().Has("settled"))
	if err != nil {
		return Scope{}, err
	}
	scope := Scope{Target: s.targetOf(t), Table: s.Topics.Current().TableOf(t), Partitions: t.Partitions, Compacted: t.Config.Compacts()}
	for partition := range t.Partitions {
		if partition == 0 || bandOf(t, partition) != bandOf(t, partition-1) {
			scope.Bands = append(scope.Bands, nil)
		}
		last := &scope.Bands[len(scope.Bands)-1]
		*last = last.Append(erasure.Range{Partition: partition, End: ends[partition]})
	}
	return scope, nil
}

func bandOf(t *topic.Topic, partition int32) index.Band {
	id, _ := t.Place(partition)
	return index.BandOf(id)
}

// ends returns where each partition ends now.
func (s *server) ends(ctx context.Context, t *topic.Topic, settled bool) (map[int32]record.Offset, error) {
	seeks := make([]read.Seek, t.Partitions)
	for i := range seeks {
		seeks[i] = read.Seek{Topic: t, Partition: int32(i), Timestamp: read.Latest, CommittedOnly: settled, Settled: settled}
	}
	s.Reader.ListOffsets(ctx, seeks)
	ends := map[int32]record.Offset{}
	for i := range seeks {
		if seeks[i].Err != nil {
			return nil, seeks[i].Err
		}
		ends[seeks[i].Partition] = seeks[i].Offset
	}
	return ends, nil
}

// A step is one Query in the making.
type step struct {
	*server
	Query
	topic    *topic.Topic
	deadline time.Time
	matcher  *matcher

	next               map[int32]record.Offset // every event before it has been seen
	offsets, unsure    map[int32]erasure.Set
	matched            map[Match]bool
	told               map[[2]string]bool // values and types: see TellKeys
	blankKeys          int64
	ranges, keyBytes   int
	oldestMs, newestMs int64
}

func (s *server) search(r *http.Request) (Found, error) {
	st := &step{
		server: s, oldestMs: math.MaxInt64, next: map[int32]record.Offset{},
		offsets: map[int32]erasure.Set{}, unsure: map[int32]erasure.Set{}, matched: map[Match]bool{}, told: map[[2]string]bool{},
	}
	if err := st.begin(r); err != nil {
		return Found{}, err
	}
	whole, err := st.throughTable(r.Context())
	if whole {
		err = st.throughTail(r.Context())
	}
	if err != nil {
		return Found{}, err
	}
	return st.found(), nil
}

func (st *step) begin(r *http.Request) (err error) {
	if err := readBody(r, &st.Query); err != nil {
		return err
	}
	if st.topic, err = st.find(r, st.Target); err != nil {
		return err
	}
	stray := func(in erasure.Range) bool {
		return !st.topic.Has(in.Partition) || bandOf(st.topic, in.Partition) != bandOf(st.topic, st.Within[0].Partition)
	}
	if len(st.Within) == 0 || slices.ContainsFunc(st.Within, stray) || st.AnyKey == (len(st.Keys) > 0) {
		return refuse(http.StatusBadRequest, "a search takes offsets of one band, and either keys or any_key")
	}
	if st.matcher, err = st.newMatcher(r.Context(), st.topic, &st.Query); err != nil {
		return err
	}
	st.deadline = time.Now().Add(stepTime)
	return nil
}

func (st *step) hasRoom() bool {
	return time.Now().Before(st.deadline) && st.ranges < stepRanges && st.keyBytes < stepKeyBytes
}

// see takes the next event of a partition that lies Within.
func (st *step) see(partition int32, offset record.Offset, event *record.Record) {
	st.next[partition] = offset + 1
	if !st.AnyKey {
		places, unsure := st.matcher.match(event)
		if unsure {
			st.add(st.unsure, partition, offset)
		}
		if len(places) == 0 {
			return
		}
		for _, place := range places {
			st.matched[Match{place, st.matcher.typeOf(event)}] = true
		}
	}
	st.add(st.offsets, partition, offset)
	if event.Timestamp >= 0 {
		st.oldestMs = min(st.oldestMs, event.Timestamp)
		st.newestMs = max(st.newestMs, event.Timestamp)
	}
	if st.TellKeys && event.Key != nil {
		st.tell(st.matcher.valueOf(event), st.matcher.typeOf(event))
	}
}

func (st *step) add(sets map[int32]erasure.Set, partition int32, offset record.Offset) {
	before := sets[partition]
	sets[partition] = before.Append(erasure.Range{Partition: partition, First: offset, End: offset + 1})
	st.ranges += len(sets[partition]) - len(before)
}

func (st *step) tell(value []byte, typeName string) {
	key := [2]string{string(value), typeName}
	switch {
	case st.told[key]:
	case eventkey.IsBlank(value):
		st.blankKeys++
	default:
		st.told[key] = true
		st.keyBytes += len(value) + len(typeName)
	}
}

// throughTable reports whether it has come to the table's end. The table may have events that the stream has let go.
func (st *step) throughTable(ctx context.Context) (whole bool, _ error) {
	roots, _, err := index.ReadRoots(ctx, st.Catalog, catalog.Latest, st.topic.ID)
	if err != nil {
		return false, err
	}
	band := bandOf(st.topic, st.Within[0].Partition)
	touched := func(n *index.Node) bool { return st.Within.TouchesAny(n.Runs) }
	var files []*index.Node
	for n, err := range st.index.Walk(ctx, roots[0], band, touched) {
		if err != nil {
			return false, err
		}
		if touched(n) {
			files = append(files, n)
		}
		if len(files) == stepFiles {
			break
		}
	}

	stopped := false
	see := func(_ int64, e *tablefile.Event) { st.see(e.Partition, e.Offset, &e.Record) }
	proceed := func() bool {
		stopped = len(st.next) > 0 && !st.hasRoom() // every step gets somewhere
		return !stopped
	}
	err = clean.Picker{Gatherer: st.gatherer, Yield: context.Context.Err}.Visit(ctx, files, st.Within, see, proceed)
	if err != nil || stopped {
		return false, err
	}
	if len(files) == stepFiles {
		for _, file := range files {
			for _, run := range file.Runs {
				st.next[run.Partition] = run.End
			}
		}
		return false, nil
	}
	_, ends, err := st.index.Cleaning(ctx, roots[0], band)
	for i, end := range ends.Offsets {
		st.next[ends.FirstPartition+int32(i)] = end
	}
	return err == nil, err
}

// throughTail reads on as a consumer does that is also given the events of open transactions.
func (st *step) throughTail(ctx context.Context) error {
	var wants []read.PartitionFetch
	for _, r := range st.Within.From(st.next) {
		if len(wants) == 0 || wants[len(wants)-1].Partition != r.Partition {
			wants = append(wants, read.PartitionFetch{Topic: st.topic, Partition: r.Partition, Offset: r.First, MaxBytes: fetchBytes})
		}
	}
	if len(wants) == 0 {
		return nil
	}
	st.Reader.Fetch(ctx, wants, read.Limits{MinBytes: 1, MaxBytes: fetchBytes, MaxWait: stepTime, MarkAtOnce: true})
	for i := range wants {
		w := &wants[i]
		// DeleteRecords has hidden events that the table is yet to get, and may keep.
		if errors.Is(w.Err, read.ErrOutOfRange) {
			continue
		}
		if w.Err != nil {
			return w.Err
		}
		if err := st.seeBatches(w); err != nil {
			return err
		}
		st.next[w.Partition] = w.Next()
	}
	return nil
}

func (st *step) seeBatches(w *read.PartitionFetch) error {
	for _, batch := range w.Batches {
		if batch.IsMarker() {
			continue
		}
		err := record.Scan(batch.Built, func(offset record.Offset, event *record.Record) error {
			offset += batch.Shift
			if offset >= w.Offset && st.Within.Has(w.Partition, offset) {
				st.see(w.Partition, offset, event)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (st *step) found() Found {
	union := func(sets map[int32]erasure.Set) erasure.Set {
		return erasure.NewSet(slices.Concat(slices.Collect(maps.Values(sets))...)...)
	}
	found := Found{
		Offsets: union(st.offsets), Unsure: union(st.unsure), Left: st.Within.From(st.next),
		Matched: slices.Collect(maps.Keys(st.matched)), BlankKeys: st.blankKeys, OldestMs: st.oldestMs, NewestMs: st.newestMs,
	}
	for key := range st.told {
		found.Keys = append(found.Keys, Key{[]byte(key[0]), key[1]})
	}
	return found
}
