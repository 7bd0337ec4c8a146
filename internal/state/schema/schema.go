// Package schema is the schema registry's state: what the catalog holds, and
// the rules for changing it. See docs/use/registry.md and docs/internals/formats/registry.md.
//
// Stored events name their schema by id, and outlive any subject. So an id is
// never reused, and deletion only changes subjects. Only an operator's Purge takes a schema out of the catalog, into the bucket.
package schema

import (
	"errors"
	"slices"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Why a request is refused. Nothing has changed. A schema that does not parse
// gives evolve.ErrInvalid.
var (
	ErrNoSubject         = errors.New("subject not found")
	ErrNoVersion         = errors.New("version not found")
	ErrNoSchema          = errors.New("schema not found")
	ErrSubjectDeleted    = errors.New("the subject was soft deleted; set permanent=true to delete it permanently")
	ErrSubjectNotDeleted = errors.New("the subject must be soft deleted first")
	ErrVersionDeleted    = errors.New("the version was soft deleted; set permanent=true to delete it permanently")
	ErrVersionNotDeleted = errors.New("the version must be soft deleted first")
	ErrIncompatible      = errors.New("the schema being registered is incompatible with an earlier schema")
	ErrReferenced        = errors.New("one or more references exist to the schema")
	ErrNotPermitted      = errors.New("operation not permitted")
	ErrInvalidSubject    = errors.New("invalid subject")
	ErrInvalidLevel      = errors.New("invalid compatibility level")
	ErrInvalidMode       = errors.New("invalid mode")
)

const (
	// MaxTextBytes leaves room in one transaction for the escaped text and its subject.
	MaxTextBytes = 256 << 10
	// maxReferences bounds all that one schema needs, directly or not.
	maxReferences = 256
	// maxNeededBytes bounds their texts together. One schema counts for each name that it goes by.
	maxNeededBytes   = 2 << 20
	maxSubjectBytes  = 512
	maxMetadataBytes = 32 << 10
)

// An ID names a schema. Framed values carry it.
type ID int32

// A Schema never changes.
type Schema struct {
	ID ID `json:"id"`
	// GUID is a hash of the schema's canonical form and references, so every
	// spelling of a schema has the same.
	GUID       uuid.UUID   `json:"guid"`
	Type       shred.Type  `json:"type"`
	Text       string      `json:"text"`
	References []Reference `json:"references,omitempty"`
	Metadata   *Metadata   `json:"metadata,omitempty"`
	User       string      `json:"user,omitempty"` // who registered it first

	// Verified was set on Protobuf schemas at format levels 4 and 5. Nothing reads it.
	Verified bool `json:"verified,omitempty"`

	// These are set when the schema is read from the catalog.
	confluentGUID uuid.UUID
	revision      catalog.Revision
}

// Revision returns that of the write which gave a Set's schema its id, or a later one.
func (s *Schema) Revision() catalog.Revision { return s.revision }

// Metadata is what a schema's owner says about it. Tarn keeps it, and acts on none of it.
type Metadata struct {
	Tags       map[string][]string `json:"tags,omitempty"` // by the path of a field
	Properties map[string]string   `json:"properties,omitempty"`
	Sensitive  []string            `json:"sensitive,omitempty"` // names of properties
}

// A Reference makes another subject's version available under a name.
type Reference struct {
	Name    string `json:"name"`
	Subject string `json:"subject"`
	Version int    `json:"version"`
	ID      ID     `json:"id,omitempty"` // filled in by the registry
}

// Global is the name of the Subject that holds the default settings.
const Global = ""

// A Subject is a named history of schemas.
type Subject struct {
	Name     string    `json:"name"`
	Versions []Version `json:"versions,omitempty"` // ascending
	Level    Level     `json:"level,omitempty"`
	Mode     Mode      `json:"mode,omitempty"`
	User     string    `json:"user,omitempty"` // who made it

	// Retired are the schemas that were deleted while the topic with this id
	// existed. Its events may use them, so its table still gets their columns.
	// Without a Topic, any topic's events may use them, until they are freed.
	Retired []ID     `json:"retired,omitempty"`
	Topic   topic.ID `json:"topic,omitzero"`

	// Erased are the Protobuf versions that were deleted permanently, in their order. Each came
	// before the Versions that have its Number or a higher one.
	Erased []Version `json:"erased,omitempty"`

	// Mended was written at format levels 4 and 5. Nothing reads it.
	Mended map[ID]ID `json:"mended,omitempty"`
}

// empty reports whether there is nothing of s to store.
func (s *Subject) empty() bool {
	return len(s.Versions)+len(s.Retired) == 0 && s.Level == "" && s.Mode == ""
}

// isShared reports whether s was no topic's when it last lost a version.
func (s *Subject) isShared() bool { return s.Topic == topic.ID{} }

// hasHad reports whether a schema is a version of s, or is known to have been one.
func (s *Subject) hasHad(id ID) bool {
	has := func(v Version) bool { return v.ID == id }
	return slices.ContainsFunc(s.Versions, has) || slices.ContainsFunc(s.Erased, has) || slices.Contains(s.Retired, id)
}

// A Version is one step in a Subject's history.
type Version struct {
	Number int   `json:"number"`
	ID     ID    `json:"id"`
	State  State `json:"state,omitempty"`
}

// Latest stands for a subject's highest version number.
const Latest = -1

// A State says how far a Version is deleted. As an argument, it asks for the
// versions that are deleted no further than that.
type State uint8

const (
	Live State = iota
	// Deleted versions are hidden unless they are asked for.
	Deleted
	// Purged versions are kept only if a schema refers to them, because a
	// consumer follows references by subject and version.
	Purged
)

// Upto returns the versions that are deleted no further than state.
func (s *Subject) Upto(state State) []Version {
	return slices.DeleteFunc(slices.Clone(s.Versions), func(v Version) bool { return v.State > state })
}

// A Mode says which changes a subject takes. The empty one means the default.
type Mode string

const (
	ReadWrite Mode = "READWRITE"
	ReadOnly  Mode = "READONLY"
	// Import takes ids and version numbers from the caller, and checks no
	// compatibility. It is for moving in from another registry.
	Import Mode = "IMPORT"
)
