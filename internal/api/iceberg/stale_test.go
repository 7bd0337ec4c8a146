package iceberg_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/iceberg"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestBrokerWithOldTopicsNeverAnswersWithADeletedTable(t *testing.T) {
	for _, namespace := range []string{"tables", "live"} {
		w := tabletest.New(t, time.Hour)
		handler := brokerThatHearsNothing(t, w)
		expect := func(part string) {
			t.Helper()
			if got := loadOrders(handler, namespace); !strings.Contains(got, part) {
				t.Errorf("%s: %s lacks %s", namespace, got, part)
			}
		}
		create := func() *topic.Topic {
			orders := w.Create("orders", 1)
			w.Produce(orders)
			w.Commit(orders)
			return orders
		}

		first := create()
		expect(first.ID.String())
		w.Must(w.Topics.Delete(t.Context(), first.ID))
		second := create()
		expect(second.ID.String())
		w.Must(w.Topics.Delete(t.Context(), second.ID))
		expect("NoSuchTableException")
	}
}

// A topic is also found by its own name, but only until a broker of an earlier release
// gives a table that name.
func TestBrokerWithOldTopicsNeverAnswersWithAnotherTopicsTable(t *testing.T) {
	for _, namespace := range []string{"tables", "live"} {
		w := tabletest.New(t, time.Hour)
		first := w.Create("Orders", 1)
		createUnchecked(t, w, "orders", "orders_2")
		w.Must(w.Topics.Delete(t.Context(), first.ID))
		handler := brokerThatHearsNothing(t, w)

		createUnchecked(t, w, "ORDERS", "orders")
		if got := loadOrders(handler, namespace); !strings.Contains(got, "more than one topic") {
			t.Errorf("%s: the name was not refused: %s", namespace, got)
		}
	}
}

// brokerThatHearsNothing has topics that nothing but a request brings up to date.
func brokerThatHearsNothing(t *testing.T, w *tabletest.World) http.Handler {
	topics, err := topic.Open(t.Context(), w.Catalog, w.Cluster, w.Logger)
	w.Must(err)
	tables := live.New(live.Config{
		Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: topics, MemoryBytes: 64 << 20, Logger: w.Logger,
	})
	handler := gate.New(gate.Config{})
	iceberg.Mount(handler, iceberg.Config{Topics: topics, Tables: tables, Logger: w.Logger})
	return handler
}

func loadOrders(handler http.Handler, namespace string) string {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest("GET", "/v1/namespaces/"+namespace+"/tables/orders", nil))
	return response.Body.String()
}
