package registry

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// eraseSubject registers a schema and deletes it permanently. statusFor asks for it as a new reader of a topic.
func eraseSubject(t *testing.T, w *tabletest.World, subject string) (statusFor func(user, topic string) int) {
	users := gatetest.New(t)
	schemas := schema.New(schema.Config{Catalog: w.Catalog, Cluster: w.Cluster, Store: w.Store, Topics: w.Topics, Logger: w.Logger, Secured: true})
	routes := gate.New(gate.Config{Access: users.Registry})
	Mount(routes, Config{Schemas: schemas, Logger: w.Logger})
	registered, err := schemas.Register(t.Context(), subject, schema.Draft{Text: `"int"`})
	w.Must(err)
	for _, permanent := range []bool{false, true} {
		_, err := schemas.DeleteSubject(t.Context(), subject, permanent)
		w.Must(err)
	}
	_, err = schemas.Latest(t.Context())
	w.Must(err)
	return func(user, topic string) int {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint("/schemas/ids/", registered.ID), http.NoBody)
		request.Header.Set("Authorization", users.Add(user, access.Read, topic))
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, request)
		return response.Code
	}
}

func TestAReaderStillGetsAPermanentlyDeletedSchemaByItsID(t *testing.T) {
	for _, subject := range []string{"orders-value", "orders-key", "orders", "orders-shop.Order"} {
		w := tabletest.New(t, time.Minute)
		orders := w.Create("orders", 1)
		statusFor := eraseSubject(t, w, subject)
		guard := guardOf(subject).Name
		if reader, stranger := statusFor("reader", guard), statusFor("stranger", "other"); reader != http.StatusOK || stranger != http.StatusNotFound {
			t.Errorf("%s: a reader gets %d, and a stranger %d", subject, reader, stranger)
		}
		w.Must(w.Topics.Delete(t.Context(), orders.ID))
		w.Create("orders", 1)
		if status := statusFor("heir", guard); status != http.StatusNotFound {
			t.Errorf("%s: the reader of a later topic of that name gets %d", subject, status)
		}
	}
}

func TestAReaderStillGetsThePermanentlyDeletedSchemaOfASharedSubject(t *testing.T) {
	w := tabletest.New(t, time.Minute)
	statusFor := eraseSubject(t, w, "shop.Order")
	if reader, stranger := statusFor("reader", "shop.Order"), statusFor("stranger", "other"); reader != http.StatusOK || stranger != http.StatusNotFound {
		t.Errorf("a reader gets %d, and a stranger %d", reader, stranger)
	}

	// Freeing the schema gives back all of the subject's room.
	schemas := schema.New(schema.Config{Catalog: w.Catalog, Cluster: w.Cluster, Store: w.Store, Topics: w.Topics, Logger: w.Logger})
	purge, err := schemas.PlanPurge(t.Context(), schema.Selection{})
	w.Must(err)
	w.Must(schemas.Purge(t.Context(), purge))
	left, err := schemas.Latest(t.Context())
	w.Must(err)
	if len(purge.Schemas) != 1 || len(left.Subjects()) != 0 {
		t.Errorf("the schemas %v are freed, and %d subjects are left", purge.Schemas, len(left.Subjects()))
	}
}
