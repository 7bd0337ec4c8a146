package snapshot

import "github.com/tarnhq/tarn/internal/format/iceberg"

// About what each of these takes in a Writer, with its strings and its packed form.
const (
	snapshotBytes = 512
	logEntryBytes = 256
	entryBytes    = 256
	statsBytes    = 128 // of one column, in an entry
)

// HeldBytes estimates the memory of what w remembers.
func (w *Writer) HeldBytes() int64 {
	// The two versions share nearly all of their history.
	newest := w.versions[0].metadata
	bytes := len(newest.Snapshots)*snapshotBytes + len(newest.Log)*logEntryBytes
	for _, entries := range w.entries {
		for i := range entries {
			bytes += entryBytes + len(entries[i].Stats)*statsBytes
		}
	}
	return int64(bytes)
}

// Release drops all that w remembers. Its next commit reads what it needs from the store.
func (w *Writer) Release() {
	w.versions = [2]version{}
	w.entries = map[string][]iceberg.Entry{}
	w.packer = iceberg.Packer{}
}
