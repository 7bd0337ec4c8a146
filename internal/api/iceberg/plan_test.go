package iceberg_test

import (
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/scanplan"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// PyIceberg reads the files of a plan by the field ids of the table that it loaded, however long ago.
func TestAClientThatHoldsADeletedTableGetsNoPlanOfItsSuccessor(t *testing.T) {
	w := tabletest.New(t, time.Hour)
	tables := live.New(live.Config{
		Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics, MemoryBytes: 64 << 20, Logger: w.Logger,
	})
	handler := gate.New(gate.Config{})
	planner := scanplan.New(snapshot.NewReader(w.Store, tabletest.Bucket), 32<<20)
	iceberg.Mount(handler, iceberg.Config{Topics: w.Topics, Tables: tables, Planner: planner, Logger: w.Logger})

	newClient := func() func(method, table string, want int) {
		jar, err := cookiejar.New(nil)
		w.Must(err)
		return func(method, table string, want int) {
			t.Helper()
			request := httptest.NewRequest(method, "http://broker/v1/namespaces/tables/tables/"+table, nil)
			for _, cookie := range jar.Cookies(request.URL) {
				request.AddCookie(cookie)
			}
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, request)
			jar.SetCookies(request.URL, response.Result().Cookies())
			if response.Code != want {
				t.Errorf("%s %s: status %d, want %d: %.200s", method, table, response.Code, want, response.Body)
			}
		}
	}
	create := func(name string) *topic.Topic {
		created := w.Create(name, 1)
		w.Produce(created)
		w.Commit(created)
		return created
	}

	first, old := create("orders"), newClient()
	create("orders2")
	old("GET", "orders", http.StatusOK)
	old("POST", "orders/plan", http.StatusOK)
	old("POST", "orders2/plan", http.StatusOK)

	w.Must(w.Topics.Delete(t.Context(), first.ID))
	create("orders")
	old("POST", "orders/plan", http.StatusBadRequest)
	old("GET", "orders", http.StatusOK)
	old("POST", "orders/plan", http.StatusBadRequest) // it may still hold the first

	fresh := newClient()
	fresh("GET", "orders", http.StatusOK)
	fresh("POST", "orders/plan", http.StatusOK)
}
