package load

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/lab/larkfield"
)

func TestSetUpRetriesOnlyARegistryThatTimedOut(t *testing.T) {
	const failures = 6
	for code, retried := range map[int]bool{50002: true, 50001: false} {
		var tries atomic.Int32
		registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if tries.Add(1) > failures {
				fmt.Fprint(w, `{"id": 7}`)
				return
			}
			w.WriteHeader(http.StatusInternalServerError)
			fmt.Fprintf(w, `{"error_code": %d, "message": "no"}`, code)
		}))
		defer registry.Close()
		_, err := registerSchema(t.Context(), Config{Registry: registry.URL, HTTP: registry.Client()}, larkfield.Topic{Name: "orders"})
		if (err == nil) != retried || !retried && tries.Load() > 1 {
			t.Errorf("after error %d, and %d tries: %v", code, tries.Load(), err)
		}
	}
}
