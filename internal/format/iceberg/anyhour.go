package iceberg

// Compaction leaves few rows of each hour, and joins them into one file. Such a file is in
// a second partition spec, which has no fields. A manifest holds the files of one spec.

import (
	"math"
	"slices"
	"strings"
)

// AnyHour is the Hour of a file whose rows were committed in several. It sorts before all others.
const AnyHour = math.MinInt32

const (
	hourlySpecID  = 0
	anyHourSpecID = 1
)

// HourOfAll returns the Hour of a file, given its first and its last commit time.
func HourOfAll(minMs, maxMs int64) int32 {
	if HourOf(minMs) != HourOf(maxMs) {
		return AnyHour
	}
	return HourOf(minMs)
}

// BoundsOf returns the first and the last millisecond of an hour.
func BoundsOf(hour int32) (firstMs, lastMs int64) {
	return int64(hour) * hourMs, (int64(hour)+1)*hourMs - 1
}

// Partition returns the id of f's partition spec, and its value for each field of that.
func (f *DataFile) Partition() (specID int, values []int32) {
	if f.Hour == AnyHour {
		return anyHourSpecID, []int32{}
	}
	return hourlySpecID, []int32{f.Hour}
}

// HasAnyHour reports whether m's files are of AnyHour.
func (m *Manifest) HasAnyHour() bool { return m.MinHour == AnyHour }

// NoteSpecs records whether a table needs the second spec from this snapshot on, whose
// manifests are given. Other tables do without it.
func (s *Snapshot) NoteSpecs(parent *Snapshot, manifests []Manifest) {
	s.Summary.AnyHour = parent != nil && parent.Summary.AnyHour ||
		slices.ContainsFunc(manifests, func(m Manifest) bool { return m.HasAnyHour() })
}

// anyHourManifestSchema is manifestSchema with an empty partition.
var anyHourManifestSchema = strings.Replace(manifestSchema,
	`{"name": "`+partitionName+`", "field-id": 1000, "type": ["null", "int"]}`, "", 1)

func (m *Metadata) specs() []object {
	specs := []object{{"spec-id": hourlySpecID, "fields": partitionFields()}}
	if s := m.Current(); s != nil && s.Summary.AnyHour {
		specs = append(specs, object{"spec-id": anyHourSpecID, "fields": []object{}})
	}
	return specs
}
