package iceberg_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/iceberg"
	"github.com/tarnhq/tarn/internal/format/column"
	format "github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/scanplan"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

const (
	largeManifests   = 15
	filesPerManifest = 4000
)

// largeTable has more files than one answer can list.
type largeTable struct {
	iceberg.Tables
	table live.Table
	stale error
}

func (l *largeTable) Union(context.Context, topic.ID) (live.Table, error) { return l.table, nil }

func (l *largeTable) Recall(context.Context, topic.ID, int64) (live.Table, error) {
	return l.table, l.stale
}

func serveLargeTable(t *testing.T) (http.Handler, *largeTable) {
	w := tabletest.New(t, time.Hour)
	w.Create("orders", 1)
	bucket, schema := format.Bucket(tabletest.Bucket), format.Schema{Columns: column.Own()}
	var manifests []format.Manifest
	for i := range largeManifests {
		entries := make([]format.Entry, filesPerManifest)
		for j := range entries {
			file := format.DataFile{Object: fmt.Sprint(i, "-", j), Hour: int32(i), Size: 1, Rows: 1}
			entries[j] = format.Entry{Status: format.Added, SnapshotID: 7, Sequence: 1, DataFile: file}
		}
		data, m := bucket.EncodeManifest(format.Manifest{Object: fmt.Sprint(i, ".avro"), SnapshotID: 7, Sequence: 1}, schema, entries)
		w.Must(w.Store.Put(t.Context(), m.Object, data))
		manifests = append(manifests, m)
	}
	s := format.Snapshot{ID: 7, Sequence: 1, ListURL: bucket.URL("list.avro"), Summary: format.Summary{Files: largeManifests * filesPerManifest}}
	w.Must(w.Store.Put(t.Context(), "list.avro", bucket.EncodeList(&s, manifests)))
	metadata := format.Metadata{UUID: "00000000-0000-0000-0000-000000000001", Location: bucket.URL("t"), Snapshots: []format.Snapshot{s}}
	metadata.SetSchema(schema)

	large := &largeTable{Tables: tables{w.Topics}, table: live.Table{Location: bucket.URL("t/m.json"), Metadata: metadata.Encode()}}
	handler := gate.New(gate.Config{})
	planner := scanplan.New(snapshot.NewReader(w.Store, tabletest.Bucket), 32<<20)
	iceberg.Mount(handler, iceberg.Config{Topics: w.Topics, Tables: large, Planner: planner, Logger: w.Logger})
	return handler, large
}

func TestALargeTableOfLiveIsPlannedInPagesAndRefusedOnceStale(t *testing.T) {
	handler, large := serveLargeTable(t)
	call := func(method, path, body string, wantStatus int) string {
		t.Helper()
		request, response := httptest.NewRequest(method, "/v1/namespaces/live/tables/orders"+path, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("X-Client-Version", "Apache Iceberg 1.12.0")
		request.Header.Set("X-Tarn-Knows-Plans", "true")
		handler.ServeHTTP(response, request)
		if response.Code != wantStatus {
			t.Fatalf("%s: status %d, want %d: %.200s", path, response.Code, wantStatus, response.Body)
		}
		return response.Body.String()
	}
	if got := call("GET", "", "", http.StatusOK); !strings.Contains(got, `"scan-planning-mode":"server"`) {
		t.Fatal("the client would plan by itself, and never hear that its snapshot is stale")
	}

	answer := call("POST", "/plan", `{"snapshot-id": 7}`, http.StatusOK)
	large.stale = live.ErrStale // a plan that has begun goes on
	seen := map[string]bool{}
	for {
		var page struct {
			Rest  []string `json:"plan-tasks"`
			Tasks []struct {
				File struct {
					Path string `json:"file-path"`
				} `json:"data-file"`
			} `json:"file-scan-tasks"`
		}
		if err := json.Unmarshal([]byte(answer), &page); err != nil || len(page.Tasks) == largeManifests*filesPerManifest {
			t.Fatalf("a page of %d files: %v", len(page.Tasks), err)
		}
		for _, task := range page.Tasks {
			if seen[task.File.Path] {
				t.Fatalf("%s comes twice", task.File.Path)
			}
			seen[task.File.Path] = true
		}
		if len(page.Rest) == 0 {
			break
		}
		answer = call("POST", "/tasks", fmt.Sprintf(`{"plan-task": %q}`, page.Rest[0]), http.StatusOK)
	}
	if len(seen) != largeManifests*filesPerManifest {
		t.Errorf("the pages have %d files", len(seen))
	}
	if got := call("POST", "/plan", `{"snapshot-id": 7}`, http.StatusBadRequest); !strings.Contains(got, "cache-enabled=false") {
		t.Errorf("a stale snapshot gives %s", got)
	}
	call("POST", "/tasks", `{"plan-task": "e30="}`, http.StatusNotFound)
	call("POST", "/tasks", `{"plan-task": "?"}`, http.StatusBadRequest)
}
