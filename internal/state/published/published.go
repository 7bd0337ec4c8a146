// Package published is what the catalog holds about the tables that outside catalogs point to.
// See docs/formats/published.md.
//
// Invariant: a State is in a Record before any outside catalog is told of it, and it
// joins one only while its table's root has it. So nothing that it names has been judged by the sweep.
package published

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// Prefix is followed by a topic's ID, a slash, and the kind of an outside catalog.
	Prefix = "published/"
	// MaxHold bounds how long an outside catalog that cannot be updated puts off retention and erasure.
	MaxHold = 24 * time.Hour
)

var recordFormat = envelope.Format{Tag: "PB", Version: 1}

// A Record says what one outside catalog may have of one table.
type Record struct {
	Table string `json:"table"` // its name there
	Holds []Hold `json:"holds"`
}

// A Hold keeps the objects of one State from the sweep.
type Hold struct {
	State snapshot.State `json:"state"`
	// Seen is a generation in which the State was its table's current one.
	Seen cluster.Generation `json:"seen"`
}

// Key returns that of a table's Record for one kind of catalog.
func Key(id topic.ID, kind string) string { return Prefix + id.String() + "/" + kind }

// ParseKey reverses Key.
func ParseKey(key string) (id topic.ID, kind string, err error) {
	text, kind, _ := strings.Cut(strings.TrimPrefix(key, Prefix), "/")
	id, err = uuid.Parse(text)
	return id, kind, err
}

// Encode returns r's stored form.
func (r Record) Encode() []byte { return recordFormat.Marshal(r) }

// Decode gives the zero Record for an item that is absent, and with any error.
func Decode(item catalog.Item) (r Record, _ error) {
	if item.Revision == 0 {
		return r, nil
	}
	if err := recordFormat.Unmarshal(item.Value, &r); err != nil {
		return Record{}, fmt.Errorf("catalog key %s: %w", item.Key, err)
	}
	return r, nil
}

// Lasting returns the holds that have not run out.
func (r Record) Lasting(now cluster.Generation) []Hold {
	return slices.DeleteFunc(slices.Clone(r.Holds), func(h Hold) bool { return h.Seen.After(MaxHold) <= now })
}
