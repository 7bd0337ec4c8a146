package publish

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/oauth2/clientcredentials"
)

// Iceberg's own server, which test/publish runs, has neither a prefix nor a login, and cannot overwrite.
func TestRESTLogsInFollowsThePrefixOverwritesAndNeverPurges(t *testing.T) {
	requests := make(chan string, 16)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		requests <- fmt.Sprintln(r.Header.Get("Authorization"), r.Method, r.RequestURI, string(body))
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"access_token":"t","overrides":{"prefix":"p"},"metadata-location":"old"}`)
	}))
	defer server.Close()

	c := &REST{
		URL: server.URL + "/api/", Warehouse: "a b", Namespace: "raw.tarn",
		OAuth: &clientcredentials.Config{ClientID: "id", ClientSecret: "secret", TokenURL: server.URL + "/token"},
	}
	old, err := c.Get(t.Context(), "orders")
	if err != nil || old.Metadata != "old" {
		t.Fatal(old, err)
	}
	if setErr, removeErr := c.Set(t.Context(), "orders", old, Pointer{Metadata: "new"}), c.Remove(t.Context(), "orders"); setErr != nil || removeErr != nil {
		t.Fatal(setErr, removeErr)
	}
	close(requests)
	for _, want := range []string{
		"Basic aWQ6c2VjcmV0 POST /token grant_type=client_credentials",
		"Bearer t GET /api/v1/config?warehouse=a+b",
		"Bearer t GET /api/v1/p/namespaces/raw%1Ftarn/tables/orders?snapshots=refs",
		`Bearer t POST /api/v1/p/namespaces/raw%1Ftarn/register {"metadata-location":"new","name":"orders","overwrite":true}`,
		"Bearer t DELETE /api/v1/p/namespaces/raw%1Ftarn/tables/orders?purgeRequested=false",
		"",
	} {
		if got := strings.TrimSpace(<-requests); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
