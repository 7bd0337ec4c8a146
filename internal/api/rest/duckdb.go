package rest

// DuckDB takes a time for which a table has no snapshot for an empty table, and gives no error.
// It also reads every plain query as of its transaction's start, so no date can keep its time
// travel away from the one snapshot of live.
//
// What tells the two apart is the schema: a plain query takes the table's current one, and time
// travel the snapshot's own. So DuckDB is given snapshots whose schema does not exist, wherever
// time travel has no right answer. Other engines need no such help, and might stumble over it.

import (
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

var (
	duckDBAgent = regexp.MustCompile(`\bduckdb/v(\d+)\.(\d+)\.(\d+)`)
	// oldestGuardedDuckDB is the oldest that is known to read a plain query in that way.
	oldestGuardedDuckDB = []int{1, 5, 5}
)

func needsTimeTravelGuard(r *http.Request) bool {
	match := duckDBAgent.FindStringSubmatch(r.UserAgent())
	if match == nil {
		return false
	}
	var version []int
	for _, digits := range match[1:] {
		n, _ := strconv.Atoi(digits) // too many digits give the largest number
		version = append(version, n)
	}
	return slices.Compare(version, oldestGuardedDuckDB) >= 0
}

// guardTimeTravel returns a table's metadata as DuckDB is to see it.
func guardTimeTravel(metadataJSON []byte, hasHistory bool) ([]byte, error) {
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil || len(m.Snapshots) == 0 {
		return metadataJSON, err
	}
	if hasHistory {
		// A transaction that began before the oldest snapshot comes here too, and fails on the list.
		guard := iceberg.Snapshot{ID: guardID, ListURL: m.Location + "/metadata/no-snapshot-is-that-old", Summary: m.Snapshots[0].Summary}
		m.Snapshots = slices.Insert(m.Snapshots, 0, guard)
	}
	m.Snapshots[0].TimeMs = dawnMs
	m.Snapshots[0].SchemaID = noSuchSchema
	return m.Encode(), nil
}
