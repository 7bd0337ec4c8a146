package objstore

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// datesOf returns those of a PUT, and of a GET that finds nothing.
func datesOf(t *testing.T, s Store) []time.Time {
	t.Helper()
	if s, isS3 := s.(*S3); isS3 {
		s.datesEnds.Store(true) // as after ProveDates
	}
	stored, err := Dated(t.Context(), func(ctx context.Context) error { return s.Put(ctx, "there", nil) })
	if err != nil {
		t.Fatal(err)
	}
	sought, err := Dated(t.Context(), func(ctx context.Context) error {
		_, err := s.Get(ctx, "absent", Whole)
		return err
	})
	if !errors.Is(err, ErrNotFound) {
		t.Fatal(err)
	}
	return []time.Time{stored, sought}
}

func TestRepliesAreDated(t *testing.T) {
	for name, open := range backends {
		before := time.Now().Truncate(time.Second)
		for _, date := range datesOf(t, open(t)) {
			if date.Before(before) || date.After(time.Now()) {
				t.Errorf("%s: a request after %v is dated %v", name, before, date)
			}
		}
	}
}

func TestTheDateIsTheStoresOwnOrNone(t *testing.T) {
	for header, want := range map[string]time.Time{
		"Sat, 03 Feb 2001 04:05:06 GMT": time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC),
		"yesterday":                     {},
		"":                              {},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Date", header)
			w.Header().Set("ETag", `"tag"`)
			if r.Method == http.MethodGet {
				http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
			}
		}))
		t.Cleanup(server.Close)
		for _, date := range datesOf(t, dial(t, server.URL)) {
			if !date.Equal(want) {
				t.Errorf("%q is taken for %v", header, date)
			}
		}
	}
}
