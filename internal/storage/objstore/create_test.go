package objstore

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func TestACreateIsRepeatedUntilItsOutcomeIsKnown(t *testing.T) {
	for name, meddle := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"a conflict":                        reply(http.StatusConflict, errorDocument("ConditionalRequestConflict")),
		"an object that is deleted at once": reply(http.StatusPreconditionFailed, errorDocument("PreconditionFailed")),
		"a lost reply": func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			store.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusInternalServerError)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, armed := meddler(t, meddle)
			armed.Store(true)
			if err := Create(t.Context(), s, "a", []byte("precious")); err != nil {
				t.Fatal(err)
			}
			wantBytes(t, s, "a", Whole, []byte("precious"))
		})
	}
}

func TestAStoreWithoutConditionalWritesIsNoticed(t *testing.T) {
	store := s3test.Start(t, 1).Nodes[0]
	for name, conditional := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"it ignores the header": reply(http.StatusOK, ""),
		"it refuses the header": reply(http.StatusNotImplemented, errorDocument("NotImplemented")),
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Header.Get("If-None-Match") == "" {
					store.ServeHTTP(w, r)
					return
				}
				w.Header().Set("ETag", `"1"`)
				conditional(w, r, store)
			}))
			defer server.Close()
			if err := CheckCreate(t.Context(), dial(t, server.URL)); !errors.Is(err, ErrUnconditional) {
				t.Errorf("the check got %v", err)
			}
		})
	}
}

func TestNamesInARowAreSpreadOverAllKeyRanges(t *testing.T) {
	const each = 100
	counts := map[string]int{}
	for i := range each * keyRanges {
		counts[path.Dir(Spread("log/", fmt.Sprintf("g00000007-0123456789abcdef-%x", i)))]++
	}
	for folder, count := range counts {
		if len(counts) != keyRanges || count < each/2 || count > 2*each {
			t.Errorf("%s, one of %d, has %d names", folder, len(counts), count)
		}
	}
}
