package objstore

import (
	"bytes"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func dial(t testing.TB, urls ...string) *S3 {
	t.Helper()
	store, err := NewS3(t.Context(), S3Config{Endpoints: urls, Bucket: s3test.Bucket, AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func mustPut(t *testing.T, s Store, name string, data []byte) {
	t.Helper()
	if err := s.Put(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
}

func wantBytes(t *testing.T, s Store, name string, r Range, want []byte) {
	t.Helper()
	got, err := s.Get(t.Context(), name, r)
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("Get(%q, %v) gave %d bytes and %v; want the %d that were put", name, r, len(got), err, len(want))
	}
}

func listAll(t *testing.T, s Store, prefix string) (found []Object) {
	t.Helper()
	for o, err := range s.List(t.Context(), prefix) {
		if err != nil {
			t.Fatal(err)
		}
		found = append(found, o)
	}
	return found
}
