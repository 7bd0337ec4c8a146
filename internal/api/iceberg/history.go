package iceberg

// Invariant: no client is offered a snapshot that it would read under names whose values that snapshot's files lack.
// iceberg.History says which those are. How much of them a client can still use depends on how it reads:
// see also duckdb.go and java.go.

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// oldAppendsHeader lets a streaming read go on from a checkpoint that lies before a backfill. Its sender puts up with nulls.
const oldAppendsHeader = "X-Tarn-Appends-Before-Backfill"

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

// limitJavasHistory returns the metadata that Java's library is to get. Flink's time travel takes the current names,
// and nothing tells Flink from Spark. Time travel needs the snapshot's schema to exist, and a streaming read does not.
func (l *loaded) limitJavasHistory(r *http.Request, metadataJSON []byte) ([]byte, error) {
	if !iceberg.MayHaveHistory(metadataJSON) {
		return metadataJSON, nil
	}
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return nil, err
	}
	for i := range m.CountBefore(m.Properties.WholeFrom) {
		m.Snapshots[i].SchemaID = noSuchSchema
	}

	// A running stream keeps the names of its load, and then only refreshes the table, which names no snapshots.
	appendsFrom := m.Properties.AppendsFrom
	if r.URL.Query().Has("snapshots") {
		l.setCookie(r, appendsCookie, strconv.FormatInt(appendsFrom, 10))
	} else {
		appendsFrom = min(appendsFrom, numberIn(r, appendsCookie))
	}
	if r.Header.Get(oldAppendsHeader) != "true" {
		m.Snapshots = m.Snapshots[m.CountBefore(appendsFrom):]
	}
	metadataJSON = m.Encode()
	l.body["metadata"] = json.RawMessage(metadataJSON)
	return metadataJSON, nil
}
