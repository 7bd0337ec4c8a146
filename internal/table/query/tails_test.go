package query

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	tails "github.com/tarnhq/tarn/internal/table/live"
)

func TestATailIsReadFromTheBrokerAndOtherwiseFromTheStore(t *testing.T) {
	id := uuid.New()
	broker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch strings.TrimPrefix(r.URL.Path, "/v1/tails/"+id.String()+"/") {
		case "kept":
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("at the broker"))
		case "short":
			http.ServeContent(w, r, "", time.Time{}, strings.NewReader("at the b"))
		case "stalled":
			<-r.Context().Done()
		default:
			http.NotFound(w, r)
		}
	}))
	defer broker.Close()
	store := tailStore{objstore.NewMemory(), newRESTCatalog(Config{Catalog: broker.URL}), time.Minute}
	for name, want := range map[string]string{"kept": "broker", "short": "bucket", "stalled": "bucket", "forgotten": "bucket"} {
		store.patience = time.Minute
		if name == "stalled" {
			store.patience = time.Millisecond
		}
		object := tails.Folder(id) + name
		if err := store.Put(t.Context(), object, []byte("in the bucket")); err != nil {
			t.Fatal(err)
		}
		got, err := store.Get(t.Context(), object, objstore.Range{Offset: 7, Length: 6})
		if err != nil || string(got) != want {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}
