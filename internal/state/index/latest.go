package index

// What the catalog holds of the namespace "latest". See docs/formats/latest.md.

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// LatestPrefix is followed by a topic's ID and a band.
	LatestPrefix = "latest/"
	// ExtractSuffix ends the name of every Extract, and of nothing else.
	ExtractSuffix = ".latest.parquet"
)

var latestFormat = envelope.Format{Tag: "LT", Version: 1}

// A Latest names copies of the last row of each key in one band of a table. It is a cache,
// and the zero one is that of a band without events. It does not change once it is shared.
type Latest struct {
	Revision catalog.Revision `json:"-"` // of its key, or zero

	Band Band `json:"band"`
	// It has taken in each lane up to this position, and the erasures up to this count of the Root's.
	Folded [BandLanes]lane.Position `json:"folded"`
	Erased uint64                   `json:"erased,omitempty"`

	// All its rows were last shredded under the layout with this version, last field id and Refilled.
	Layout   int `json:"layout"`
	Columns  int `json:"columns"`
	Refilled int `json:"refilled,omitempty"`
	Outgrown int `json:"outgrown,omitempty"` // as in snapshot.State

	Partitions []LatestPartition `json:"partitions"`
	Extracts   []Extract         `json:"extracts"` // in each partition's offset order
	// Problem says why it is no longer kept up, if it is not.
	Problem string `json:"problem,omitempty"`
}

// A LatestPartition is how far one partition has been read.
type LatestPartition struct {
	Partition int32         `json:"partition"`
	End       record.Offset `json:"end"`
	// Lost is how many of its events the table had lost. Erased is how many were
	// erased from ErasedFrom on, which was its first offset when those were counted.
	Lost       int64         `json:"lost,omitempty"`
	Erased     int64         `json:"erased,omitempty"`
	ErasedFrom record.Offset `json:"erased_from,omitempty"`
}

// An Extract is a table file in which only current rows are left.
type Extract struct {
	Name string `json:"name"` // see ExtractObject
	Size int64  `json:"size"`
	Rows int64  `json:"rows"`
	Done int64  `json:"done"` // as in Typing
}

// ExtractFolder is below the table's location, so the keys that can read the table can read it.
func ExtractFolder(id topic.ID) string { return snapshot.Folder(id) + "latest/" }

// ExtractObject returns where an Extract of a topic is stored.
func ExtractObject(id topic.ID, name string) string { return ExtractFolder(id) + name + ExtractSuffix }

// LatestKey returns the key of one band's Latest.
func LatestKey(id topic.ID, band Band) string {
	return fmt.Sprintf("%s%s/%08x", LatestPrefix, id, uint32(band))
}

// LatestKeys returns those of all of a topic's bands.
func LatestKeys(id topic.ID) catalog.Range { return catalog.Prefix(LatestPrefix + id.String() + "/") }

// Typing returns that of one of l's Extracts.
func (l *Latest) Typing(e Extract) Typing {
	return Typing{Done: e.Done, Oldest: l.Layout, Newest: l.Layout, Columns: l.Columns, OldestRefill: l.Refilled, NewestRefill: l.Refilled}
}

// Covers reports whether l has taken in all events and all erasures of its band that root has.
func (l *Latest) Covers(root *Root) bool {
	for i, id := range l.Band.Lanes() {
		if l.Folded[i] < root.Folded(id) {
			return false
		}
	}
	return l.Erased >= root.Erased || l.Partitions == nil
}

// Encode returns l's stored form.
func (l *Latest) Encode() []byte { return latestFormat.Marshal(l) }

// DecodeLatest decodes the item of a LatestKey. It returns nil if that is damaged, which is the same as if it were lost.
func DecodeLatest(item catalog.Item) *Latest {
	id, err := TopicOf(item.Key)
	l := &Latest{Revision: item.Revision}
	if err != nil || latestFormat.Unmarshal(item.Value, l) != nil || item.Key != LatestKey(id, l.Band) {
		return nil
	}
	return l
}

// ReadLatest returns one Latest for each of a topic's bands.
func ReadLatest(ctx context.Context, cat catalog.Reader, at catalog.Revision, t *topic.Topic) (all []*Latest, _ error) {
	view, err := cat.Read(ctx, at, LatestKeys(t.ID))
	if err != nil {
		return nil, err
	}
	stored := map[string]*Latest{}
	for _, item := range view.Ranges[0] {
		stored[item.Key] = DecodeLatest(item)
	}
	for _, band := range BandsOf(t) {
		l := stored[LatestKey(t.ID, band)]
		if l == nil {
			l = &Latest{Band: band}
		}
		all = append(all, l)
	}
	return all, nil
}

// ReadExtracts returns the objects of all of a topic's Extracts, and whether those lack the rows of so many erasures.
func ReadExtracts(ctx context.Context, cat catalog.Reader, id topic.ID, erased uint64) (objects []string, lackErased bool, _ error) {
	view, err := cat.Read(ctx, catalog.Latest, LatestKeys(id))
	if err != nil {
		return nil, false, err
	}
	lackErased = true
	for _, item := range view.Ranges[0] {
		l := cmp.Or(DecodeLatest(item), new(Latest))
		for _, e := range l.Extracts {
			objects = append(objects, ExtractObject(id, e.Name))
			lackErased = lackErased && l.Erased >= erased
		}
	}
	return objects, lackErased, nil
}

// BandsOf returns those in which a topic has partitions, in order.
func BandsOf(t *topic.Topic) (bands []Band) {
	for _, share := range t.Shares() {
		if band := BandOf(share.Lane); len(bands) == 0 || band != bands[len(bands)-1] {
			bands = append(bands, band)
		}
	}
	return bands
}

// PendingFiles returns the Nodes of f.Pending, without their places in the chain.
func (f *Frontier) PendingFiles() (files []*Node) {
	for _, p := range f.Pending {
		files = append(files, p.file())
	}
	return files
}
