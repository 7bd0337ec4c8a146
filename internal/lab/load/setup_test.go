package load

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

func TestSetUpRetriesOnlyARegistryThatTimedOut(t *testing.T) {
	for code, retried := range map[int]bool{50002: true, 50001: false} {
		var answered atomic.Bool
		registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if answered.Swap(true) {
				fmt.Fprint(w, `{"id": 7}`)
				return
			}
			w.WriteHeader(http.StatusInternalServerError)
			fmt.Fprintf(w, `{"error_code": %d, "message": "no"}`, code)
		}))
		defer registry.Close()
		_, err := registerSchema(t.Context(), Config{Registry: registry.URL, HTTP: registry.Client()}, larkfield.Topic{Name: "orders"})
		if (err == nil) != retried {
			t.Errorf("after error %d: %v", code, err)
		}
	}
}

// A slowRegistry answers each request after a while, and counts them.
type slowRegistry struct {
	status                int
	body                  string
	asked, open, overflow atomic.Int32
}

func (s *slowRegistry) RoundTrip(*http.Request) (*http.Response, error) {
	s.asked.Add(1)
	if s.open.Add(1) > 2 {
		s.overflow.Add(1)
	}
	defer s.open.Add(-1)
	time.Sleep(time.Second)
	return &http.Response{StatusCode: s.status, Body: io.NopCloser(strings.NewReader(s.body))}, nil
}

func (s *slowRegistry) config() Config {
	return Config{Registry: "http://registry", HTTP: &http.Client{Transport: s}}
}

func TestSetUpGivesUpOnARegistryAfterFourTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := &slowRegistry{status: http.StatusInternalServerError, body: `{"error_code": 50002, "message": "no"}`}
		_, err := registerSchema(t.Context(), registry.config(), larkfield.Topic{Name: "orders"})
		if err == nil || registry.asked.Load() != 4 {
			t.Errorf("after %d tries: %v", registry.asked.Load(), err)
		}
	})
}

func TestSetUpSendsNoMoreSchemasAtOnceThanTheRegistryTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry := &slowRegistry{status: http.StatusOK, body: `{"id": 7}`}
		c := registry.config()
		c.Workload = Larkfield
		_, err := registerSchemas(t.Context(), c, c.topics())
		if err != nil || registry.asked.Load() < 3 || registry.overflow.Load() > 0 {
			t.Errorf("%d of %d registrations met two others: %v", registry.overflow.Load(), registry.asked.Load(), err)
		}
	})
}
