package objstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// reply answers in place of the store, which never sees the request.
func reply(status int, body string) func(http.ResponseWriter, *http.Request, http.Handler) {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func errorDocument(code string) string { return "<Error><Code>" + code + "</Code></Error>" }

func TestAPutIsRepeatedUntilTheStoreConfirmsIt(t *testing.T) {
	for name, meddle := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"a bare 200":        reply(http.StatusOK, ""),
		"throttled":         reply(http.StatusBadRequest, errorDocument("ThrottlingException")),
		"throttled for KMS": reply(http.StatusBadRequest, errorDocument("KMS.ThrottlingException")),
		"old keys":          reply(http.StatusBadRequest, errorDocument("TokenRefreshRequired")),
		"another checksum": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("X-Amz-Checksum-Crc32c", "AAAAAA==")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, armed := meddler(t, meddle)
			armed.Store(true)
			mustPut(t, s, "a", []byte("precious"))
			wantBytes(t, s, "a", Whole, []byte("precious"))
		})
	}
}

func TestABulkDeleteIsRepeatedUntilEveryNameIsConfirmed(t *testing.T) {
	for name, body := range map[string]string{
		"an error document": errorDocument("SlowDown"),
		"no body":           "",
		"one name of two":   "<DeleteResult><Deleted><Key>a</Key></Deleted></DeleteResult>",
	} {
		t.Run(name, func(t *testing.T) {
			s, armed := meddler(t, reply(http.StatusOK, body))
			mustPut(t, s, "a", nil)
			mustPut(t, s, "b", nil)
			armed.Store(true)
			if err := s.Delete(t.Context(), "b", "a", "b"); err != nil {
				t.Fatal(err)
			}
			if left := listAll(t, s, ""); len(left) != 0 {
				t.Errorf("%v are still there", left)
			}
		})
	}
}

func TestAListingOutOfOrderFails(t *testing.T) {
	const (
		a    = "<Contents><Key>a</Key></Contents>"
		b    = "<Contents><Key>b</Key></Contents>"
		more = "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>"
		end  = "<IsTruncated>false</IsTruncated>"
	)
	for name, c := range map[string]struct {
		first, second string
		yielded       int
	}{
		"within a page": {b + a + end, "", 0},
		"across pages":  {b + more, a + end, 1},
	} {
		t.Run(name, func(t *testing.T) {
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				page := c.first
				if r.URL.Query().Has("continuation-token") {
					page = c.second
				}
				_, _ = io.WriteString(w, "<ListBucketResult>"+page+"</ListBucketResult>")
			}))
			defer store.Close()
			yielded := 0
			var failure error
			for _, err := range dial(t, store.URL).List(t.Context(), "") {
				failure = err
				if err == nil {
					yielded++
				}
			}
			if !errors.Is(failure, ErrUnordered) || yielded != c.yielded {
				t.Errorf("it yielded %d names, and ended with %v", yielded, failure)
			}
		})
	}
}
