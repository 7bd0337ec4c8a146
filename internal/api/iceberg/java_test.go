package iceberg

import (
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

func TestEachJavaLibraryGetsWhatItNeeds(t *testing.T) {
	for _, c := range []struct {
		release                 string
		live                    bool
		files                   int64
		notVectorized, mustPlan bool
	}{
		{release: "1.9.1", live: true, notVectorized: true},
		{release: "1.10.1", notVectorized: true},
		{release: "1.11.0"},
		{release: "1.11.0", live: true, files: 18_000, mustPlan: true},
		{release: "2.0.0-SNAPSHOT", live: true, mustPlan: true},
		{release: "1.12.0", live: true, files: 1_000_000, mustPlan: true},
	} {
		r := httptest.NewRequest("GET", "/", nil)
		r.Header.Set("X-Client-Version", "Apache Iceberg "+c.release+" (commit ccb8bc4)")
		stored := iceberg.Metadata{UUID: "u", Location: "s3://b/t", Schemas: []json.RawMessage{[]byte(`{}`)}, Snapshots: []iceberg.Snapshot{{ID: 7, Summary: iceberg.Summary{Files: c.files}}}}.Encode()
		answer, settings := object{"metadata": json.RawMessage(stored)}, map[string]string{}
		java, _ := javaLibraryOf(r)
		if toPlan, err := java.amend(answer, stored, settings, c.live); err != nil || (toPlan == 7) != c.mustPlan {
			t.Fatal(toPlan, err)
		}
		notVectorized := strings.Contains(string(answer["metadata"].(json.RawMessage)), `"read.parquet.vectorization.enabled":"false"`)
		if mustPlan := settings["scan-planning-mode"] == "server"; notVectorized != c.notVectorized || mustPlan != c.mustPlan {
			t.Errorf("%+v gets %s and %v", c, answer, settings)
		}
	}
}
