package objstore

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAGuestPassesOnlyIfItCanReadAndIsDeniedBothChanges(t *testing.T) {
	const denied = "AccessDenied"
	for _, c := range []struct {
		head, put, remove string // the store's error codes
		passes, canChange bool
	}{
		{"", denied, denied, true, false},
		{"", "", denied, false, true},
		{"", denied, "", false, true},
		{denied, denied, denied, false, false},
		{"", denied, "InvalidAccessKeyId", false, false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if code := map[string]string{"HEAD": c.head, "PUT": c.put, "DELETE": c.remove}[r.Method]; code != "" {
				w.WriteHeader(http.StatusForbidden)
				fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
			}
		}))
		guest := Guest{LenderConfig{Store: S3Config{Endpoints: []string{server.URL}, Bucket: "b"}}, Keys{AccessKey: "a", SecretKey: "s"}}
		if err := guest.CheckReadsOnly(t.Context(), "there", "unneeded"); (err == nil) != c.passes || errors.Is(err, ErrCanChange) != c.canChange {
			t.Errorf("%+v: %v", c, err)
		}
		server.Close()
	}
}
