package iceberg

import (
	"bytes"
	"encoding/binary"
	"fmt"

	ice "github.com/apache/iceberg-go"
)

// A Manifest is one line of a manifest list. It must be the same in every list
// that has it: PyIceberg remembers lines by their path.
type Manifest struct {
	Object     string
	SnapshotID int64 // that wrote it
	Sequence   int64 // of that snapshot

	Size             int64
	MinSequence      int64
	MinHour, MaxHour int32
	Files            [3]int32 // by Status
	Rows             [3]int64 // by Status
}

// Live returns the number of files that m puts in a table.
func (m *Manifest) Live() int { return int(m.Files[Existing] + m.Files[Added]) }

// EncodeList returns the manifest list of a snapshot.
func (b Bucket) EncodeList(s *Snapshot, manifests []Manifest) ([]byte, error) {
	lines := make([]ice.ManifestFile, len(manifests))
	for i, m := range manifests {
		lower, upper := binary.LittleEndian.AppendUint32(nil, uint32(m.MinHour)), binary.LittleEndian.AppendUint32(nil, uint32(m.MaxHour))
		lines[i] = ice.NewManifestFile(formatVersion, b.URL(m.Object), m.Size, 0, m.SnapshotID).
			SequenceNum(m.Sequence, m.MinSequence).
			ExistingFiles(m.Files[Existing]).AddedFiles(m.Files[Added]).DeletedFiles(m.Files[Deleted]).
			ExistingRows(m.Rows[Existing]).AddedRows(m.Rows[Added]).DeletedRows(m.Rows[Deleted]).
			Partitions([]ice.FieldSummary{{ContainsNaN: new(false), LowerBound: &lower, UpperBound: &upper}}).
			Build()
	}
	var parent *int64
	if s.ParentID != 0 {
		parent = &s.ParentID
	}
	var out bytes.Buffer
	err := ice.WriteManifestList(formatVersion, &out, s.ID, parent, &s.Sequence, 0, lines)
	return out.Bytes(), err
}

// DecodeList reverses EncodeList.
func (b Bucket) DecodeList(data []byte) ([]Manifest, error) {
	lines, err := ice.ReadManifestList(bytes.NewReader(data))
	if err != nil {
		return nil, corrupt("manifest list", err)
	}
	manifests := make([]Manifest, len(lines))
	for i, line := range lines {
		object, err := b.Object(line.FilePath())
		if err != nil {
			return nil, err
		}
		hours := line.Partitions()
		if len(hours) != 1 || !isHour(hours[0].LowerBound) || !isHour(hours[0].UpperBound) {
			return nil, corrupt("manifest list", fmt.Errorf("%s has no range of hours", object))
		}
		manifests[i] = Manifest{
			Object: object, SnapshotID: line.SnapshotID(), Sequence: line.SequenceNum(),
			Size: line.Length(), MinSequence: line.MinSequenceNum(),
			MinHour: int32(binary.LittleEndian.Uint32(*hours[0].LowerBound)),
			MaxHour: int32(binary.LittleEndian.Uint32(*hours[0].UpperBound)),
			Files:   [...]int32{Existing: line.ExistingDataFiles(), Added: line.AddedDataFiles(), Deleted: line.DeletedDataFiles()},
			Rows:    [...]int64{Existing: line.ExistingRows(), Added: line.AddedRows(), Deleted: line.DeletedRows()},
		}
	}
	return manifests, nil
}

func isHour(bound *[]byte) bool { return bound != nil && len(*bound) == 4 }
