package query

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// The client stands in for a query that has taken over its process.
func TestARelayKeepsTheKeysAndReadsOnlyLoadedTables(t *testing.T) {
	const location = "s3://bucket/tables/1"
	cluster := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/v1/") {
			fmt.Fprint(w, "data") // the store, where these keys open everything
			return
		}
		fmt.Fprintf(w, `{"metadata": {"location": %q}, "config": {"s3.endpoint": "http://%s", "client.region": "here",
			"s3.access-key-id": "id", "s3.secret-access-key": "hush"}}`, location, r.Host)
	}))
	defer cluster.Close()
	ours, theirs := net.Pipe()
	var relaying sync.WaitGroup
	relaying.Go(func() { Relay(t.Context(), theirs, Config{Catalog: cluster.URL}) })
	t.Cleanup(relaying.Wait)
	client, err := newRelayClient(t.Context(), ours)
	if err != nil {
		t.Fatal(err)
	}

	store := relayedStore{relay: client, location: location}
	if _, err := store.Get(t.Context(), "tables/1/list.avro", objstore.Whole); err == nil {
		t.Error("a table was read before it was loaded")
	}
	var loaded json.RawMessage
	if err := client.get(t.Context(), "live/tables/orders", &loaded); err != nil || strings.Contains(string(loaded), "hush") {
		t.Fatalf("loading gave %s: %v", loaded, err)
	}
	var readers sync.WaitGroup
	for range 10 * relayedAtOnce {
		readers.Go(func() {
			if data, err := store.Get(t.Context(), "tables/1/list.avro", objstore.Whole); string(data) != "data" {
				t.Errorf("reading the table gave %q: %v", data, err)
			}
		})
	}
	readers.Wait()
	for _, name := range []string{"tables/10/list.avro", "tables/1/../2/list.avro", "log/1", "tables/1/large.parquet"} {
		if _, err := store.Get(t.Context(), name, objstore.Whole); err == nil {
			t.Errorf("%s was read", name)
		}
	}
	if err := client.get(t.Context(), "live/tables/orders/credentials", &loaded); err == nil {
		t.Errorf("asking for keys gave %s", loaded)
	}
}
