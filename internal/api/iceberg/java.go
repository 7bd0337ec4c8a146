package iceberg

// Spark, Flink and Trino use Iceberg's Java library, which names its version in each request.

import (
	"encoding/json"
	"net/http"
	"regexp"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// knowsPlansHeader is sent by a client that has been told of this catalog's plans. One whose session
// began before an upgrade has not, and would fail every query of a table that must be planned here.
const knowsPlansHeader = "X-Tarn-Knows-Plans"

var javaVersion = regexp.MustCompile(`^Apache Iceberg (\d+)\.(\d+)`)

// A javaLibrary is a client's version of it.
type javaLibrary struct{ version }

func javaLibraryOf(r *http.Request) (_ javaLibrary, uses bool) {
	v := versionIn(javaVersion, r.Header.Get("X-Client-Version"))
	return javaLibrary{v}, v != nil
}

// amend changes the answer to a load, which has metadataJSON and settings. plansLive says that it is
// of live, and that the client can ask for plans. It returns the snapshot that the client must have planned here, if any.
func (j javaLibrary) amend(answer object, metadataJSON []byte, settings map[string]string, plansLive bool) (toPlan int64, _ error) {
	if j.atLeast(1, 11) && !plansLive {
		return 0, nil
	}
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return 0, err
	}
	if !j.atLeast(1, 11) {
		// Spark's vectorized reader fails on the delta encodings of table files, and its other reader does not.
		m.Properties.Vectorized = new(false)
		answer["metadata"] = json.RawMessage(m.Encode())
		return 0, nil
	}
	// Spark by default keeps a loaded table for as long as it is queried, and would never see a new event.
	// If it must ask for each scan's plan, it can be told that its snapshot is stale.
	if s := m.Current(); s != nil {
		settings["scan-planning-mode"] = "server"
		return s.ID, nil
	}
	return 0, nil
}
