package iceberg

// A backfill gives a field's name to a column that older files lack. Some engines read every snapshot
// under the current names, and would find nulls there. So a table says from where on its history has those values.

import (
	"bytes"
	"slices"
)

// A History holds two sequence numbers. Each is zero if no snapshot comes before it.
type History struct {
	// WholeFrom is the first snapshot whose files all have the values of the current names. So have all later ones.
	WholeFrom int64 `json:"tarn.history.whole-from,string,omitempty"`
	// AppendsFrom is the same for the files that snapshots appended, which are what a streaming read takes.
	// It is never above WholeFrom.
	AppendsFrom int64 `json:"tarn.history.appends-from,string,omitempty"`
}

// MayHaveHistory reports false only for a metadata.json whose History is zero. It is much quicker than decoding that.
func MayHaveHistory(metadataJSON []byte) bool {
	return bytes.Contains(metadataJSON, []byte(`"tarn.history.`))
}

// CountBefore returns how many snapshots come before a sequence number. The current one never does.
func (m *Metadata) CountBefore(sequence int64) int {
	older := m.Snapshots[:max(len(m.Snapshots)-1, 0)]
	if i := slices.IndexFunc(older, func(s Snapshot) bool { return s.Sequence >= sequence }); i >= 0 {
		return i
	}
	return len(older)
}
