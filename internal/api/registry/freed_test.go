package registry

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// A freeing is a secured registry, and an operator who frees its schemas through another copy.
type freeing struct {
	*tabletest.World
	t        *testing.T
	operator *schema.Registry
	store    *objstore.Faulty
	routes   *gate.Router
	// reader returns the login of a new user who may read a topic.
	reader func(topic string) string
}

func newFreeing(t *testing.T) *freeing {
	w := tabletest.New(t, time.Minute)
	users, store := gatetest.New(t), objstore.NewFaulty(w.Store, 1)
	cfg := schema.Config{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Store: store, Logger: w.Logger, Secured: true}
	f := &freeing{World: w, t: t, operator: schema.New(cfg), store: store, routes: gate.New(gate.Config{Access: users.Registry})}
	Mount(f.routes, Config{Schemas: schema.New(cfg), Logger: w.Logger})
	readers := 0
	f.reader = func(topic string) string {
		readers++
		return users.Add(fmt.Sprint("reader", readers), access.Read, topic)
	}
	return f
}

func (f *freeing) register(subject string, d schema.Draft) *schema.Schema {
	registered, err := f.operator.Register(f.t.Context(), subject, d)
	f.Must(err)
	return registered.Schema
}

func (f *freeing) tryToFree(prefix string) error {
	plan, err := f.operator.PlanPurge(f.t.Context(), schema.Selection{SubjectPrefix: prefix})
	f.Must(err)
	return f.operator.Purge(f.t.Context(), plan)
}

func (f *freeing) inCatalog(id schema.ID) bool {
	s, err := f.operator.Latest(f.t.Context())
	f.Must(err)
	return s.ByID(id) != nil
}

func (f *freeing) get(login, path string) (status int, body schemaBody) {
	request := httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, path, http.NoBody)
	request.Header.Set("Authorization", login)
	response := httptest.NewRecorder()
	f.routes.ServeHTTP(response, request)
	_ = json.Unmarshal(response.Body.Bytes(), &body) // an error has none
	return response.Code, body
}

// A producer that has the id can name it at any moment, so no event may be needed to keep a schema.
func TestAFreedSchemaIsStillServedToItsReaders(t *testing.T) {
	f := newFreeing(t)
	orders := f.Create("orders", 1)
	freed := f.register("orders-value", schema.Draft{Text: `"int"`})
	f.Must(f.tryToFree("orders"))
	if f.inCatalog(freed.ID) {
		t.Fatal("the schema is still in the catalog")
	}

	reader, stranger := f.reader("orders"), f.reader("other")
	byID := fmt.Sprint("/schemas/ids/", freed.ID)
	for _, path := range []string{byID, "/schemas/guids/" + freed.GUID.String()} {
		if status, body := f.get(reader, path); status != http.StatusOK || body.Schema != freed.Text || body.ID != freed.ID {
			t.Errorf("%s gives %d, %+v", path, status, body)
		}
		if status, _ := f.get(stranger, path); status != http.StatusNotFound {
			t.Errorf("%s gives a stranger %d", path, status)
		}
	}
	for path, want := range map[string]int{byID + "/schema": http.StatusOK, fmt.Sprint("/schemas/ids/", freed.ID+1): http.StatusNotFound, "/schemas/guids/x": http.StatusNotFound} {
		if status, _ := f.get(reader, path); status != want {
			t.Errorf("%s gives %d, want %d", path, status, want)
		}
	}

	f.store.SetHook(func(context.Context, objstore.Call, func() error) error { return errors.New("the store is away") })
	if status, _ := f.get(reader, byID); status != http.StatusInternalServerError {
		t.Errorf("without the store it gives %d, and a consumer must retry", status)
	}
	f.store.SetHook(nil)

	f.Must(f.Topics.Delete(t.Context(), orders.ID))
	f.Create("orders", 1)
	if status, _ := f.get(reader, byID); status != http.StatusNotFound {
		t.Errorf("the reader of a later topic of that name gets %d", status)
	}
}

func TestAFreedSchemasReferenceOutlivesItsSubject(t *testing.T) {
	f := newFreeing(t)
	money := func(field string) schema.Draft {
		return schema.Draft{Type: shred.Protobuf, Text: `syntax = "proto3"; message Money { ` + field + ` = 1; }`}
	}
	needed := f.register("shop.money", money("int64 cents"))
	order := f.register("shop.order", schema.Draft{
		Type: shred.Protobuf, Text: `syntax = "proto3"; import "money.proto"; message Order { Money total = 1; }`,
		References: []schema.Reference{{Name: "money.proto", Subject: "shop.money", Version: 1}},
	})
	f.Must(errors.Join(f.tryToFree("shop."), f.tryToFree("shop.")))
	if f.inCatalog(needed.ID) {
		t.Fatal("the second purge has left the reference in the catalog")
	}
	f.register("shop.money", money("string amount"))

	status, body := f.get(f.reader("shop.order"), fmt.Sprintf("/schemas/ids/%d?format=serialized", order.ID))
	if status != http.StatusOK || len(body.References) != 1 || body.References[0].Name != "money.proto" {
		t.Fatalf("got %d, %+v", status, body)
	}
	reference := body.References[0]
	path := fmt.Sprintf("/subjects/%s/versions/%d?deleted=true", url.QueryEscape(reference.Subject), reference.Version)
	if status, body = f.get(f.reader("shop.money"), path); status != http.StatusOK || body.Schema != needed.Text {
		t.Errorf("%s gives %d, %+v", path, status, body)
	}
	if status, _ = f.get(f.reader("other"), path); status != http.StatusNotFound {
		t.Errorf("%s gives a stranger %d", path, status)
	}
}

func TestASchemaStaysInTheCatalogUntilTheBucketHasIt(t *testing.T) {
	for failing := 1; ; failing++ {
		f := newFreeing(t)
		kept := f.register("shop.order", schema.Draft{Text: `"int"`})
		calls := 0
		f.store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
			if calls++; calls == failing {
				return errors.New("the store is away")
			}
			return do()
		})
		err := f.tryToFree("shop.")
		if calls < failing {
			return
		}
		if err == nil || !f.inCatalog(kept.ID) {
			t.Fatalf("call %d has failed, and the purge gives %v", failing, err)
		}
		f.Must(f.tryToFree("shop."))
		if status, _ := f.get(f.reader("shop.order"), "/schemas/guids/"+kept.GUID.String()); status != http.StatusOK || f.inCatalog(kept.ID) {
			t.Errorf("after call %d has failed, and a second purge, the schema gives %d", failing, status)
		}
	}
}

func TestAnImportCannotGiveAFreedSchemasIDToAnother(t *testing.T) {
	f := newFreeing(t)
	freed := f.register("shop.order", schema.Draft{Text: `"int"`})
	f.Must(f.tryToFree("shop."))
	_, err := f.operator.SetMode(t.Context(), schema.Global, schema.Import, true)
	f.Must(err)
	if _, err := f.operator.Register(t.Context(), "other", schema.Draft{ID: freed.ID, Text: `"long"`}); !errors.Is(err, schema.ErrNotPermitted) {
		t.Errorf("got %v", err)
	}
	f.register("again", schema.Draft{ID: freed.ID, Text: freed.Text})
}

func TestACopyOfTheBucketThatLacksAFreedSchemaIsNoticed(t *testing.T) {
	f := newFreeing(t)
	f.register("shop.order", schema.Draft{Text: `"int"`})
	f.Must(f.tryToFree("shop."))
	for store, want := range map[objstore.Store]int{f.Store: 0, objstore.NewMemory(): 3} {
		if missing, err := schema.MissingFreedObjects(t.Context(), f.Catalog, store); err != nil || missing != want {
			t.Errorf("%d objects are missing, want %d (%v)", missing, want, err)
		}
	}
}
