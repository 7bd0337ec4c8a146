package rest

// DuckDB reads some sound metadata in a way that gives a wrong answer, or sends its requests to
// Amazon. It names itself and its version, so it gets answers of its own. Other engines need no
// such help, and might stumble over it.

import (
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

const (
	noSuchSchema = -1
	// dawnMs is before any time that a query could sensibly ask for: the start of the year 1.
	dawnMs = -62_135_596_800_000
	// guardID is that of the snapshot which stands for all time before a table's oldest.
	guardID = 1
)

var duckDBAgent = regexp.MustCompile(`\bduckdb/v(\d+)\.(\d+)\.(\d+)`)

// A duckDB is a client's version of it.
type duckDB []int

// duckDBOf returns nil for any other client.
func duckDBOf(r *http.Request) (version duckDB) {
	match := duckDBAgent.FindStringSubmatch(r.UserAgent())
	if match == nil {
		return nil
	}
	for _, digits := range match[1:] {
		n, _ := strconv.Atoi(digits) // too many digits give the largest number
		version = append(version, n)
	}
	return version
}

func (d duckDB) atLeast(version ...int) bool { return slices.Compare(d, version) >= 0 }

// amend changes the answer to a load, which has metadataJSON and settings.
func (d duckDB) amend(answer object, metadataJSON []byte, settings map[string]string, hasHistory bool) error {
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return err
	}
	m.NoHistory = !hasHistory
	// If a commit came after its transaction began, it would fetch an earlier metadata.json for
	// the schema. It does so before it has taken the store's address from this answer.
	m.Log = nil
	// Earlier versions fail on the guard in a plain query too.
	if d.atLeast(1, 5, 5) {
		guardTimeTravel(&m)
	}
	// Earlier versions apply settings only below a folder named metadata, which live's is not in.
	if !d.atLeast(1, 5) {
		answer["storage-credentials"] = []object{{"prefix": m.Location, "config": settings}}
	}
	answer["metadata"] = json.RawMessage(m.Encode())
	return nil
}

// guardTimeTravel makes DuckDB's time travel fail wherever it has no right answer.
//
// It takes a time that has no snapshot for an empty table. And it reads a plain query as of its
// transaction's start, so no date can keep time travel away from the one snapshot of live.
// What tells the two apart is that a plain query takes the table's current schema, and time
// travel the snapshot's own. So those times get a snapshot whose schema does not exist.
func guardTimeTravel(m *iceberg.Metadata) {
	if len(m.Snapshots) == 0 {
		return
	}
	if !m.NoHistory {
		// A transaction that began before the oldest snapshot comes here too, and fails on the list.
		guard := iceberg.Snapshot{ID: guardID, ListURL: m.Location + "/metadata/no-snapshot-is-that-old", Summary: m.Snapshots[0].Summary}
		m.Snapshots = slices.Insert(m.Snapshots, 0, guard)
	}
	m.Snapshots[0].TimeMs = dawnMs
	m.Snapshots[0].SchemaID = noSuchSchema
	m.NoHistory = false // only the log can have a date before 1970
}
