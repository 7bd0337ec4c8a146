package objstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// BenchmarkSmallPut is mostly the client: the server only takes the bytes.
func BenchmarkSmallPut(b *testing.B) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	defer server.Close()
	s, err := NewS3(b.Context(), S3Config{Endpoints: []string{server.URL}, Bucket: "tarn", Region: "r", AccessKey: "a", SecretKey: "s"})
	if err != nil {
		b.Fatal(err)
	}
	s.hedger.policy.maxHedges = 0
	data := make([]byte, 4<<10)
	for b.Loop() {
		if err := s.Put(b.Context(), "a", data); err != nil {
			b.Fatal(err)
		}
	}
}
