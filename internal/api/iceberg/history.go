package iceberg

// Invariant: no client can read a snapshot, or what it appended, under names whose values those files lack.
// iceberg.History says which those are. How much of them a client can still use depends on how it reads:
// see also duckdb.go and java.go.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// noSuchAppends is what the error of such a read names. It takes the first time from which a stream is right.
// It is a local path, since the library's error for a missing object names nothing.
const noSuchAppends = "/tarn-says-these-appends-lack-backfilled-columns-so-set-stream-from-timestamp-to-%d"

// amendForOthers changes the answer for a client that is neither DuckDB nor Java's library.
func amendForOthers(r *http.Request, answer object, metadataJSON []byte) error {
	if !iceberg.MayHaveHistory(metadataJSON) && !isPyIceberg(r) {
		return nil
	}
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return err
	}
	m.Snapshots = m.Snapshots[m.CountBefore(m.Properties.WholeFrom):]
	if isPyIceberg(r) {
		if err := useFileNames(&m); err != nil {
			return err
		}
	}
	answer["metadata"] = json.RawMessage(m.Encode())
	return nil
}

// limitJavasHistory returns the metadata that it has put into the answer. Flink's time travel takes the current names,
// and nothing tells Flink from Spark. Time travel needs the snapshot's schema to exist, and a streaming read does not.
func (l *loaded) limitJavasHistory(r *http.Request, metadataJSON []byte) ([]byte, error) {
	if !iceberg.MayHaveHistory(metadataJSON) {
		l.noteAppendsFrom(r, 0)
		return metadataJSON, nil
	}
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return nil, err
	}
	for i := range m.CountBefore(m.Properties.WholeFrom) {
		m.Snapshots[i].SchemaID = noSuchSchema
	}
	refuseAppends(&m, l.noteAppendsFrom(r, m.Properties.AppendsFrom))
	metadataJSON = m.Encode()
	l.body["metadata"] = json.RawMessage(metadataJSON)
	return metadataJSON, nil
}

// noteAppendsFrom returns the table's AppendsFrom as of the client's last load. A running stream keeps the
// names of its load, under which the older appends are right. It only refreshes the table, which names no snapshots.
func (l *loaded) noteAppendsFrom(r *http.Request, current int64) int64 {
	if r.URL.Query().Has("snapshots") {
		l.setCookie(r, appendsCookie, strconv.FormatInt(current, 10))
		return current
	}
	if _, err := r.Cookie(appendsCookie); err != nil {
		return current // a proxy may have dropped it
	}
	return min(current, numberIn(r, appendsCookie))
}

// refuseAppends makes a streaming or incremental read fail at the snapshots before a sequence number, with an error that
// names the cure. They must stay in the history: a stream that began at a time would skip their rows without a word.
func refuseAppends(m *iceberg.Metadata, sequence int64) {
	older := m.Snapshots[:m.CountBefore(sequence)]
	for i := range older {
		older[i].ListURL = fmt.Sprintf(noSuchAppends, older[len(older)-1].TimeMs+1)
	}
}
