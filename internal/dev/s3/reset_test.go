package s3

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
)

// Java retries a read after a reset, but not after a body that ends in good order too soon.
func TestResetUnderTLSIsStillAReset(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { reset(w) }))
	defer server.Close()
	if _, err := server.Client().Get(server.URL); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("got %v", err)
	}
}
