package iceberg

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"fmt"
	"strconv"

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

//go:embed list.avsc
var listSchema string

// EncodeList returns the manifest list of a snapshot.
func (b Bucket) EncodeList(s *Snapshot, manifests []Manifest) []byte {
	parent := "null"
	if s.ParentID != 0 {
		parent = strconv.FormatInt(s.ParentID, 10)
	}
	out := newContainer(listSchema,
		"snapshot-id", strconv.FormatInt(s.ID, 10), "parent-snapshot-id", parent, "sequence-number", strconv.FormatInt(s.Sequence, 10))
	for _, m := range manifests {
		const specID, no = 0, 0
		out.text(b.URL(m.Object))
		out.longs(m.Size, specID, dataContent, m.Sequence, m.MinSequence, m.SnapshotID)
		out.longs(int64(m.Files[Added]), int64(m.Files[Existing]), int64(m.Files[Deleted]))
		optionalArray(out, [][2]int32{{m.MinHour, m.MaxHour}}, func(bounds [2]int32) {
			out.longs(no, present, no) // neither null nor NaN
			for _, hour := range bounds {
				out.longs(present)
				out.bytes(binary.LittleEndian.AppendUint32(nil, uint32(hour)))
			}
		})
		out.longs(m.Rows[Added], m.Rows[Existing], m.Rows[Deleted], absent)
		out.endRecord()
	}
	return out.finish()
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
