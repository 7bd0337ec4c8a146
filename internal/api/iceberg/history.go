package iceberg

// Invariant: no client can scan a whole snapshot under names whose values that snapshot's files lack.
// iceberg.History says which those are. How much of them a client can still use depends on how it reads:
// see also duckdb.go and java.go.

import (
	"encoding/json"
	"net/http"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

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

// limitJavasTimeTravel returns the metadata that it has put into the answer. Flink's time travel takes the current names,
// and nothing tells Flink from Spark. Time travel needs the snapshot's schema to exist, and a streaming read does not.
func limitJavasTimeTravel(answer object, metadataJSON []byte) ([]byte, error) {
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
	metadataJSON = m.Encode()
	answer["metadata"] = json.RawMessage(metadataJSON)
	return metadataJSON, nil
}
