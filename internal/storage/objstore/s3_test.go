package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

// meddler stands before a real store. While armed is set, it clears it and lets
// meddle have the request.
func meddler(t *testing.T, meddle func(w http.ResponseWriter, r *http.Request, store http.Handler)) (_ *S3, armed *atomic.Bool) {
	target, _ := url.Parse(s3test.Start(t, 1).URLs[0])
	store := httputil.NewSingleHostReverseProxy(target)
	armed = new(atomic.Bool)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if armed.CompareAndSwap(true, false) {
			meddle(w, r, store)
		} else {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	s := dial(t, front.URL)
	s.hedger.policy.maxHedges = 0 // so that the request that was meddled with decides
	return s, armed
}

func TestBodyDamagedOnTheWayIsNotStored(t *testing.T) {
	s, armed := meddler(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		body, _ := io.ReadAll(r.Body)
		body[3] ^= 1
		r.Body = io.NopCloser(bytes.NewReader(body))
		store.ServeHTTP(w, r)
	})
	armed.Store(true)
	mustPut(t, s, "a", []byte("precious"))
	wantBytes(t, s, "a", Whole, []byte("precious"))
}

func TestWrongPartOfAnObjectIsNotReturned(t *testing.T) {
	for name, meddle := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"range ignored": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { fmt.Fprint(w, "abcdef") },
		"body cut short": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("Content-Range", "bytes 2-4/6")
			w.WriteHeader(http.StatusPartialContent)
			fmt.Fprint(w, "c")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, armed := meddler(t, meddle)
			mustPut(t, s, "a", []byte("abcdef"))
			armed.Store(true)
			wantBytes(t, s, "a", Range{2, 3}, []byte("cde"))
		})
	}
}

func TestEmptyReplyIsNotAnEmptyListing(t *testing.T) {
	s, armed := meddler(t, func(http.ResponseWriter, *http.Request, http.Handler) {})
	mustPut(t, s, "a", nil)
	armed.Store(true)
	if got := listAll(t, s, ""); len(got) != 1 {
		t.Errorf("listed %v", got)
	}
}

func TestFailureInsideABulkDeleteIsRetried(t *testing.T) {
	s, armed := meddler(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprint(w, "<DeleteResult><Error><Key>a</Key><Code>InternalError</Code></Error></DeleteResult>")
	})
	mustPut(t, s, "a", nil)
	armed.Store(true)
	if err := s.Delete(t.Context(), "a"); err != nil || len(listAll(t, s, "")) != 0 {
		t.Errorf("the object is still there, or %v", err)
	}
}

func TestWrongBucketOrKeysAreNotAMissingObject(t *testing.T) {
	urls := s3test.Start(t, 1).URLs
	for _, cfg := range []S3Config{
		{Endpoints: urls, Bucket: "other", AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey},
		{Endpoints: urls, Bucket: s3test.Bucket, AccessKey: s3test.AccessKey, SecretKey: "wrong"},
	} {
		s, err := NewS3(t.Context(), cfg)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := s.Get(t.Context(), "a", Whole); err == nil || errors.Is(err, ErrNotFound) {
			t.Errorf("%+v: %v", cfg, err)
		}
	}
}

func TestKeysComeFromTheStandardChain(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", s3test.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", s3test.SecretKey)
	s, err := NewS3(t.Context(), S3Config{Endpoints: s3test.Start(t, 1).URLs, Bucket: s3test.Bucket})
	if err != nil {
		t.Fatal(err)
	}
	mustPut(t, s, "a", []byte("abc"))
}

func TestEndpointThatHangsIsPassedOver(t *testing.T) {
	var asked atomic.Int64
	hung := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		<-r.Context().Done()
	}))
	defer hung.Close()
	s := dial(t, hung.URL, s3test.Start(t, 1).URLs[0])
	name := homedAt(0, 2)
	mustPut(t, s, name, nil)
	for !s.endpoints[0].avoided() {
		wantBytes(t, s, name, Whole, nil)
		if asked.Load() > 10*maxStrikes {
			t.Fatalf("still in good standing after %d unanswered requests", asked.Load())
		}
	}
}

// homedAt returns a name whose home is the given endpoint.
func homedAt(endpoint, endpoints int) string {
	name := "a"
	for home(name, endpoints) != endpoint {
		name += "a"
	}
	return name
}

func TestTheStandInsNodesNeedNotPassRequestsOn(t *testing.T) {
	store := s3test.Start(t, 3)
	s := dial(t, store.URLs...)
	s.hedger.policy.maxHedges = 0 // a hedge goes to another endpoint
	for i := range 12 {
		for _, e := range s.endpoints {
			e.clear() // on a busy machine one may seem slow
		}
		name := fmt.Sprint("tables/a b/", i)
		mustPut(t, s, name, nil)
	}
	for i, node := range store.Nodes {
		families, _ := node.Metrics.Gather()
		for _, f := range families {
			if f.GetName() == "tarn_s3_forwarded_total" && f.Metric[0].Counter.GetValue() > 0 {
				t.Errorf("node %d passed on %v requests", i, f.Metric[0].Counter.GetValue())
			}
		}
	}
}
