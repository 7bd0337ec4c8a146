package gate_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestNoRouteDeniesARightOfWhichItsNodeHasNotHeard(t *testing.T) {
	for _, path := range []string{"/by-rule/t", "/by-handler", "/hidden"} {
		for cutOff, want := range map[bool]int{true: http.StatusServiceUnavailable, false: http.StatusOK} {
			synctest.Test(t, func(t *testing.T) {
				router, link := newUnawareRouter(t)
				link.CutOff(cutOff)
				request := httptest.NewRequest(http.MethodGet, path, nil)
				request.SetBasicAuth("bob", "pencil")
				first, second := httptest.NewRecorder(), httptest.NewRecorder()
				router.ServeHTTP(first, request)
				router.ServeHTTP(second, request)
				if first.Code != want && first.Code != http.StatusServiceUnavailable || second.Code != want {
					t.Errorf("%s (cut off: %v): got %d and then %d, want %d", path, cutOff, first.Code, second.Code, want)
				}
			})
		}
	}
}

// newUnawareRouter returns one that has not heard that bob may read "t", and its link to the catalog.
func newUnawareRouter(t *testing.T) (*gate.Router, *catalog.Faulty) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cat := t.Context(), catalog.NewMemory()
	link := catalog.NewFaulty(cat, 1, catalog.Faults{})
	t.Cleanup(link.Close)
	member, err := cluster.Join(ctx, cat, objstore.NewMemory())
	check(err)
	healthy, err := access.Open(ctx, access.Config{Catalog: cat, Cluster: member})
	check(err)
	check(healthy.SetPassword(ctx, "bob", "pencil"))
	unaware, err := access.Open(ctx, access.Config{Catalog: link, Cluster: member})
	check(err)
	_, err = unaware.Login(ctx, "bob", "pencil", "") // a first login would read the catalog itself
	check(err)
	check(healthy.AddACLs(ctx, access.ACL{
		Principal: "User:bob", Host: "*", Permission: access.Allow, Operation: access.Read, Kind: access.TopicKind, Pattern: access.Literal, Name: "t",
	}))

	router := gate.New(gate.Config{Access: unaware})
	router.HandleFunc("GET /by-rule/{topic}", gate.Topic(access.Read, "topic"), func(http.ResponseWriter, *http.Request) {})
	for pattern, status := range map[string]int{"GET /by-handler": http.StatusForbidden, "GET /hidden": http.StatusNotFound} {
		router.HandleFunc(pattern, gate.User, func(w http.ResponseWriter, r *http.Request) {
			if !gate.CallerOf(r).CanTopic(access.Read, "t") {
				http.Error(w, "no", status)
			}
		})
	}
	return router, link
}
