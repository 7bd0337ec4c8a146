package objstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// A node whose clock is behind takes its keys to be good for longer than S3 does.
func TestKeysThatTheStoreCallsExpiredAreFetchedAgain(t *testing.T) {
	var issued atomic.Int32
	agent := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"AccessKeyId": "a", "SecretAccessKey": "s", "Token": "%d", "Expiration": %q}`,
			issued.Add(1), time.Now().Add(24*time.Hour).Format(time.RFC3339))
	}))
	defer agent.Close()
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Security-Token") == "1" {
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
			return
		}
		w.Header().Set("ETag", `"1"`)
	}))
	defer store.Close()
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_PROFILE", "AWS_WEB_IDENTITY_TOKEN_FILE"} {
		t.Setenv(name, "")
	}
	t.Setenv("AWS_CONFIG_FILE", t.TempDir()+"/none")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", t.TempDir()+"/none")
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", agent.URL)

	s, err := NewS3(t.Context(), S3Config{Endpoints: []string{store.URL}, Bucket: "b"})
	if err != nil {
		t.Fatal(err)
	}
	mustPut(t, s, "a", nil)
}
