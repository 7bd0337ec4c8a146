package iceberg_test

import (
	"bufio"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/iceberg"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func FuzzAnyRequestGetsJSONAndNoServerError(f *testing.F) {
	for _, line := range []string{
		"GET /v1/config?warehouse=any", "GET /v1/namespaces?parent=live&pageToken=", "HEAD /v1/namespaces/tables",
		"GET /v1/namespaces/live/tables", "GET /v1/namespaces/live/tables/my_orders?snapshots=refs",
		"GET /v1/namespaces/tables%1Fmy_orders/tables/snapshots", "POST /v1/namespaces/tables/tables/my_orders/metrics", "POST /v1/oauth/tokens",
	} {
		f.Add(line, "Accept-Encoding: identity")
	}
	w := tabletest.New(f, time.Hour)
	w.Create("My.Orders", 1)
	handler := gate.New(gate.Config{})
	iceberg.Mount(handler, iceberg.Config{Topics: w.Topics, Tables: tables{w.Topics}, Logger: w.Logger})

	f.Fuzz(func(t *testing.T, line, header string) {
		request, err := http.ReadRequest(bufio.NewReader(strings.NewReader(line + " HTTP/1.1\r\nHost: tarn\r\n" + header + "\r\n\r\n")))
		if err != nil {
			return
		}
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		claimsJSON := strings.Contains(response.Header().Get("Content-Type"), "json") && response.Header().Get("Content-Encoding") == ""
		if body := response.Body.Bytes(); response.Code >= 500 || claimsJSON && len(body) > 0 && !json.Valid(body) {
			t.Errorf("%d %s", response.Code, body)
		}
	})
}
