// Package damage spoils a running cluster's objects, and its reads of them. It
// then does what the documents tell an operator to do, and judges what `tarn
// repair` says. Package verify judges what the clients get meanwhile.
//
// It serves both `tarn chaos --damage` and the simulation. See docs/internals/testing.md.
package damage

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// A Kind is a kind of object, told by its name.
type Kind string

const (
	Segment      Kind = "segment"
	TableFile    Kind = "table-file"
	Checkpoint   Kind = "checkpoint" // producer state, with or without a spill
	IndexHead    Kind = "index-head"
	IndexPage    Kind = "index-page"
	Starts       Kind = "starts"
	Manifest     Kind = "manifest"
	ManifestList Kind = "manifest-list"
	Metadata     Kind = "metadata" // metadata.json, and whatever else lies beside it
	Live         Kind = "live"
	SweepList    Kind = "sweep-list"
	Backup       Kind = "backup"
	Mark         Kind = "mark"
	Other        Kind = "other"
)

// Kinds lists them all.
var Kinds = []Kind{Segment, TableFile, Checkpoint, IndexHead, IndexPage, Starts, Manifest, ManifestList, Metadata, Live, SweepList, Backup, Mark, Other}

var kindOfFolder = map[string]Kind{"log": Segment, "checkpoints": Checkpoint, "sweep": SweepList, "backups": Backup, "cluster": Mark}

// KindOf returns the kind of the object with this name.
func KindOf(name string) Kind {
	parts := strings.Split(name, "/")
	if kind, ok := kindOfFolder[parts[0]]; ok {
		return kind
	}
	if parts[0] != "tables" || len(parts) < 4 {
		return Other
	}
	switch folder := parts[2]; {
	case folder == "data":
		return TableFile
	case folder == "live":
		return Live
	case folder == "index" && strings.HasSuffix(name, ".head"):
		return IndexHead
	case folder == "index" && strings.HasSuffix(name, ".starts"):
		return Starts
	case folder == "index":
		return IndexPage
	case folder == "metadata" && strings.HasSuffix(name, "-list.avro"):
		return ManifestList
	case folder == "metadata" && strings.HasSuffix(name, ".avro"):
		return Manifest
	case folder == "metadata":
		return Metadata
	}
	return Other
}

// holdsEvents reports whether such an object may be the only copy of some.
func (k Kind) holdsEvents() bool { return k == Segment || k == TableFile }

// A Harm is what happens to some bytes.
type Harm string

const (
	Flip     Harm = "flip"
	Truncate Harm = "truncate"
	Lose     Harm = "lose"
)

// Flips are the likeliest to go unnoticed, so they are half of all.
var harms = []Harm{Flip, Flip, Truncate, Lose}

// edgeBytes is how much of an object's start or end counts as its header or footer.
const edgeBytes = 512

// apply returns a flipped or truncated copy of data, which differs from it.
func (h Harm) apply(data []byte, random *rand.Rand) []byte {
	if len(data) == 0 {
		return []byte{1}
	}
	// Lengths, offsets and checksums gather at the edges.
	at := random.IntN(len(data))
	switch edge := random.IntN(min(len(data), edgeBytes)); random.IntN(4) {
	case 0:
		at = edge
	case 1:
		at = len(data) - 1 - edge
	}
	if h == Truncate {
		return slices.Clone(data[:at])
	}
	spoilt := slices.Clone(data)
	spoilt[at] ^= 1 << random.IntN(8)
	return spoilt
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }
