package iceberg_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/iceberg"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestOnlyAnUnchangedAnswerIsNotSentAgain(t *testing.T) {
	w := tabletest.New(t, time.Hour)
	w.Create("orders", 1)
	w.Create("refunds", 1)
	load := func(table, secretKey, etag string) *httptest.ResponseRecorder {
		handler := gate.New(gate.Config{})
		iceberg.Mount(handler, iceberg.Config{Topics: w.Topics, Tables: tables{w.Topics}, Logger: w.Logger,
			S3: objstore.S3Config{Endpoints: []string{"http://store"}, AccessKey: "a", SecretKey: secretKey}})
		request := httptest.NewRequest("GET", "/v1/namespaces/tables/tables/"+table, nil)
		request.Header.Set("If-None-Match", etag)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response
	}

	etag := load("orders", "first", "").Header().Get("ETag")
	if again := load("orders", "first", etag); again.Code != http.StatusNotModified || again.Body.Len() > 0 {
		t.Errorf("the same answer came with status %d: %s", again.Code, again.Body)
	}
	if other := load("refunds", "first", etag); other.Code != http.StatusOK {
		t.Errorf("other metadata came with status %d", other.Code)
	}
	if rotated := load("orders", "second", etag); rotated.Code != http.StatusOK {
		t.Errorf("other keys came with status %d", rotated.Code)
	}
}
