package index

// A commit costs three objects, which are wasted if no engine loads them. So where tables are many, a small one may
// rest: its folded files wait as proposals, and share a commit. Two keys keep that from any engine, with no clock:
//
//  1. A commit that leaves no file behind puts the resting key. Files wait only while that is there.
//  2. A load that finds it puts the wanted key, and waits for the resting key to go.
//  3. A commit that leaves no file behind deletes both.
//
// See journal/resting-tables.md.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// RestingPrefix and WantedPrefix are followed by a topic's ID. The values are empty.
	RestingPrefix = "resting/"
	WantedPrefix  = "wanted/"

	// MaxRest is how much later a resting table's files are committed, at most.
	MaxRest = 75 * time.Second
	// ManyTables is the number above which a cluster saves on the requests of each.
	ManyTables = 512
)

// RestingKey returns the key that says that a table's files may be waiting.
func RestingKey(id topic.ID) string { return RestingPrefix + id.String() }

func wantedKey(id topic.ID) string { return WantedPrefix + id.String() }

// A Rest is the revisions of a table's two keys. Each is zero if the key is absent.
type Rest struct {
	Since, Wanted catalog.Revision
}

// Holds reports whether files may go on waiting.
func (r Rest) Holds() bool { return r.Since != 0 && r.Wanted == 0 }

// RestRanges returns the keys that DecodeRest takes.
func RestRanges(id topic.ID) []catalog.Range {
	return []catalog.Range{catalog.Key(RestingKey(id)), catalog.Key(wantedKey(id))}
}

// DecodeRest takes a view that begins with RestRanges.
func DecodeRest(view catalog.View) Rest {
	return Rest{Since: view.First(0).Revision, Wanted: view.First(1).Revision}
}

// BeginRest returns what a commit adds to let its table rest.
func BeginRest(id topic.ID) []catalog.Op { return []catalog.Op{catalog.Put(RestingKey(id), nil)} }

// EndRest returns what a commit adds to wake its table.
func EndRest(id topic.ID) []catalog.Op {
	return []catalog.Op{catalog.Delete(catalog.Key(RestingKey(id))), catalog.Delete(catalog.Key(wantedKey(id)))}
}

// Want returns the transaction that asks for the end of r. It conflicts if that has come already.
func (r Rest) Want(id topic.ID) catalog.Txn {
	return catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(RestingKey(id), r.Since)},
		Then: []catalog.Op{catalog.Put(wantedKey(id), nil)},
	}
}

// ProposalKeys returns the range of a table's proposals, without their values.
func ProposalKeys(id topic.ID) catalog.Range {
	keys := catalog.Prefix(proposalPrefix(id))
	keys.KeysOnly = true
	return keys
}

// ReadResting returns the tables whose Rest holds.
func ReadResting(ctx context.Context, cat catalog.Reader) (map[topic.ID]bool, error) {
	view, err := cat.Read(ctx, catalog.Latest, catalog.Prefix(RestingPrefix), catalog.Prefix(WantedPrefix))
	if err != nil {
		return nil, err
	}
	resting := TopicsOf(view.Ranges[0])
	for id := range TopicsOf(view.Ranges[1]) {
		delete(resting, id)
	}
	return resting, nil
}

// TopicsOf returns the topics that keys belong to. It passes over a key that is no table's.
func TopicsOf(items []catalog.Item) map[topic.ID]bool {
	ids := make(map[topic.ID]bool, len(items))
	for _, item := range items {
		if id, err := TopicOf(item.Key); err == nil {
			ids[id] = true
		}
	}
	return ids
}
