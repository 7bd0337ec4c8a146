package shred

import "github.com/google/uuid"

// A Type is a schema's language, as the registry names it.
type Type string

// The empty Type means Avro, as it does in the registry.
const (
	Avro     Type = "AVRO"
	JSON     Type = "JSON"
	Protobuf Type = "PROTOBUF"

	// Connect is the language of the schemas that values carry, which no registry has: see carried.go.
	Connect Type = "CONNECT"
)

// A Schema is one version of a topic's subject.
type Schema struct {
	ID         int // positive: the id that framed values carry
	Type       Type
	Text       string
	References []Reference // all that Text needs, directly or not, in any order

	// Version orders the versions of the topic's subject. It is 0 for a schema from elsewhere, and
	// may be for a deleted one. Only Relate needs it.
	Version int
	// Elsewhere says that it has never been in the topic's subject, so that its id must tell its place. Only Relate needs it.
	Elsewhere bool
	// OrderID, if set, tells that place in the id's stead, since the ids in its own subject may be out of order.
	OrderID int
	// FormerVersions are the places that it had before it was deleted and registered again.
	FormerVersions []int
	// PrecedesForgotten says that the registry may have forgotten versions that came after it. Only Relate needs it.
	PrecedesForgotten bool
	// NamedOnly is for a schema from outside the topic's subject. It describes only the values that name it.
	NamedOnly bool
	// GUID, if set, lets events name the schema by that too. It needs Layout.Extra.
	GUID uuid.UUID
	// Messages are the indexes by which Protobuf values have named theirs. Each gets a plan, even
	// if the layout has the schema already. They need Layout.Extra.
	Messages [][]int
	// NoGuesses has each message of a file with several wait until a value names it, unless
	// an earlier version of it has a plan. It needs Layout.Extra.
	NoGuesses bool
	// TooDear, if set, is asked before an Avro schema that the layout has is parsed again.
	// A release without bounds may have planned one that would take all of a node's memory.
	TooDear func() bool
}

// A Reference is a schema under the name by which another imports it.
type Reference struct{ Name, Text string }

const (
	MaxNameBytes = 255
	// BareName names the column of a schema that is not a record or object.
	BareName = "value"
)
