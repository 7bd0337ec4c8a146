package iceberg

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Metadata is what varies in a table's metadata.json. The snapshots are one
// line of descent, oldest first, and the last is current.
type Metadata struct {
	UUID         string            `json:"table-uuid"`
	Location     string            `json:"location"`
	UpdatedMs    int64             `json:"last-updated-ms"`
	LastColumnID int               `json:"last-column-id"`
	SchemaID     int               `json:"current-schema-id"`
	Schemas      []json.RawMessage `json:"schemas"`
	Snapshots    []Snapshot        `json:"snapshots"`
	Log          []LogEntry        `json:"metadata-log"`
	Properties   Properties        `json:"properties"`

	// NoHistory leaves the snapshot-log empty, so that time travel finds no snapshot.
	NoHistory bool `json:"-"`
}

// A LogEntry points at an earlier metadata.json.
type LogEntry struct {
	URL    string `json:"metadata-file"`
	TimeMs int64  `json:"timestamp-ms"`
}

// A Snapshot is the table at one moment.
type Snapshot struct {
	ID       int64   `json:"snapshot-id"`
	ParentID int64   `json:"parent-snapshot-id,omitempty"`
	Sequence int64   `json:"sequence-number"`
	TimeMs   int64   `json:"timestamp-ms"`
	SchemaID int     `json:"schema-id"`
	ListURL  string  `json:"manifest-list"`
	Summary  Summary `json:"summary"`
}

// An Operation tells incremental readers what a snapshot means for them.
type Operation string

const (
	Append    Operation = "append"    // new rows, and nothing else
	Replace   Operation = "replace"   // the same rows in other files
	Delete    Operation = "delete"    // fewer rows, and no new file
	Overwrite Operation = "overwrite" // fewer rows, in other files
)

// A Summary must be exact: some engines answer count(*) from it.
type Summary struct {
	Operation Operation `json:"operation"`

	AddedFiles   int64 `json:"added-data-files,string,omitempty"`
	AddedRows    int64 `json:"added-records,string,omitempty"`
	AddedBytes   int64 `json:"added-files-size,string,omitempty"`
	DeletedFiles int64 `json:"deleted-data-files,string,omitempty"`
	DeletedRows  int64 `json:"deleted-records,string,omitempty"`
	DeletedBytes int64 `json:"removed-files-size,string,omitempty"`
	Files        int64 `json:"total-data-files,string"`
	Rows         int64 `json:"total-records,string"`
	Bytes        int64 `json:"total-files-size,string"`

	// Always zero, but an engine that misses them must look for delete files.
	DeleteFiles     int64 `json:"total-delete-files,string"`
	PositionDeletes int64 `json:"total-position-deletes,string"`
	EqualityDeletes int64 `json:"total-equality-deletes,string"`

	Manifests  int    `json:"manifests-created,string,omitempty"`
	Generation uint32 `json:"tarn.generation,string,omitempty"` // the cluster's, at the commit
	BuiltMs    int64  `json:"tarn.built-ms,string,omitempty"`   // the true time of a backdated snapshot

	Holes     int64  `json:"tarn.holes,string,omitempty"` // offsets in the snapshot's ranges that have no row
	RangesURL string `json:"tarn.ranges,omitempty"`       // of its Ranges, if it has holes
	// Damaged says that the files which the snapshot removed were lost or damaged.
	Damaged bool `json:"tarn.removed-damaged-files,string,omitempty"`
	// AnyHour says that this snapshot, or an earlier one, has a file of AnyHour.
	AnyHour bool `json:"tarn.any-hour,string,omitempty"`
	// DeletedAnyHourFiles is how many of DeletedFiles are of AnyHour. They have a manifest of their own.
	DeletedAnyHourFiles int64 `json:"tarn.deleted-any-hour-files,string,omitempty"`
	// Backfill says that some of the files which the snapshot removed were waiting for one.
	Backfill bool `json:"tarn.removed-incomplete-files,string,omitempty"`
	// LayoutsBehind is by how many versions the layout of some appended file is older than the schema's.
	LayoutsBehind int `json:"tarn.layouts-behind,string,omitempty"`
}

// Current returns the current snapshot, or nil if the table has none.
func (m *Metadata) Current() *Snapshot {
	if len(m.Snapshots) == 0 {
		return nil
	}
	return &m.Snapshots[len(m.Snapshots)-1]
}

// maxSchemasBytes bounds a table's earlier schemas in its metadata. A producer can
// give a wide table a new column with every snapshot.
const maxSchemasBytes = 512 << 10

// SetSchema makes s the current schema, and forgets those that no snapshot
// has. It does not change the slices that m had.
//
// Past maxSchemasBytes the oldest are forgotten too, and their snapshots take the
// oldest that is left. That one reads the same rows, with more columns. Those
// that are not whole under later names expire: see History.
func (m *Metadata) SetSchema(s Schema) {
	kept, oldestID, size := []json.RawMessage{s.JSON()}, s.ID, 0
	keptIDs := map[int]bool{s.ID: true}
	for _, raw := range slices.Backward(m.Schemas) {
		var old struct {
			ID int `json:"schema-id"`
		}
		_ = json.Unmarshal(raw, &old) // it came from JSON, or through DecodeMetadata
		if old.ID == s.ID || !slices.ContainsFunc(m.Snapshots, func(s Snapshot) bool { return s.SchemaID == old.ID }) {
			continue
		}
		size += len(raw)
		if size > maxSchemasBytes {
			m.Snapshots = slices.Clone(m.Snapshots)
			expired := 0
			for i := range m.Snapshots {
				if !keptIDs[m.Snapshots[i].SchemaID] {
					m.Snapshots[i].SchemaID = oldestID
					expired = i + 1
				}
			}
			m.Snapshots = m.Snapshots[min(expired, m.CountBefore(m.Properties.WholeFrom)):]
			break
		}
		kept = append(kept, raw)
		keptIDs[old.ID] = true
		oldestID = old.ID
	}
	slices.Reverse(kept)
	m.Schemas = kept
	m.SchemaID = s.ID
	history := m.Properties.History
	m.Properties = propertiesOf(s)
	m.Properties.History = history
	m.LastColumnID = max(m.LastColumnID, column.LastID(s.Columns))
}

// MetadataName returns the last element of a metadata.json's path. ClickHouse
// needs it to begin with a number that fits 31 bits.
func MetadataName(sequence int64, unique string) string {
	return fmt.Sprintf("%05d-%s.metadata.json", sequence%(1<<31), unique)
}

type object = map[string]any

func partitionFields() []object {
	return []object{{"source-id": column.CommitTimeID, "field-id": partitionFieldID, "name": partitionName, "transform": "hour"}}
}

// logged is a line of the snapshot-log.
type logged struct {
	ID     int64 `json:"snapshot-id"`
	TimeMs int64 `json:"timestamp-ms"`
}

// properties are all of a table's.
type properties struct {
	// Never set: an engine's own clean-up would delete the only copy of the stream.
	Collect bool `json:"gc.enabled,string"`
	Properties
}

// Encode returns the whole metadata.json.
func (m Metadata) Encode() []byte {
	ascending := func(id int) object {
		return object{"source-id": id, "transform": "identity", "direction": "asc", "null-order": "nulls-first"}
	}
	// Engines take an empty list, but not null.
	m.Snapshots, m.Log = append([]Snapshot{}, m.Snapshots...), append([]LogEntry{}, m.Log...)
	whole := struct {
		Version int `json:"format-version"`
		Metadata
		Sequence        int64      `json:"last-sequence-number"`
		CurrentID       int64      `json:"current-snapshot-id,omitempty"`
		Refs            object     `json:"refs"`
		SnapshotLog     []logged   `json:"snapshot-log"`
		SpecID          int        `json:"default-spec-id"`
		Specs           []object   `json:"partition-specs"`
		LastPartitionID int        `json:"last-partition-id"`
		OrderID         int        `json:"default-sort-order-id"`
		Orders          []object   `json:"sort-orders"`
		Properties      properties `json:"properties"`
	}{
		Version: formatVersion, Metadata: m, Refs: object{}, SnapshotLog: []logged{},
		Specs:           m.specs(),
		LastPartitionID: partitionFieldID,
		OrderID:         sortOrderID,
		Orders:          []object{{"order-id": sortOrderID, "fields": []object{ascending(column.PartitionID), ascending(column.OffsetID)}}},
		Properties:      properties{Properties: m.Properties},
	}
	if !m.NoHistory {
		for _, s := range m.Snapshots {
			whole.SnapshotLog = append(whole.SnapshotLog, logged{s.ID, s.TimeMs})
		}
	}
	if s := m.Current(); s != nil {
		whole.Sequence, whole.CurrentID = s.Sequence, s.ID
		whole.Refs["main"] = object{"snapshot-id": s.ID, "type": "branch"}
	}
	return mustMarshal(whole)
}

// DecodeMetadata reverses Encode.
func DecodeMetadata(data []byte) (m Metadata, err error) {
	if err := json.Unmarshal(data, &m); err != nil {
		return Metadata{}, corrupt("metadata.json", err)
	}
	if m.UUID == "" || len(m.Schemas) == 0 {
		return Metadata{}, corrupt("metadata.json", errors.New("it describes no table"))
	}
	return m, nil
}
