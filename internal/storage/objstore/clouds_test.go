package objstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const (
	atGoogle = "gs://events"
	atAzure  = "abfss://events@acme.dfs.core.windows.net"

	emptyGCSListing = `{"kind": "storage#objects"}`
	hotObject       = `{"error": {"code": 429, "message": "The object events/a exceeded the rate limit for object mutation operations"}}`
)

var someDate = time.Date(2020, 1, 2, 3, 4, 5, 0, time.UTC)

// An answer is what a mock store says. Azure's error code is taken from the body.
type answer struct {
	status int
	body   string
}

// scripted returns a driver whose requests get the answers in turn. Over plain HTTP it looks for no credentials.
func scripted(t *testing.T, bucket string, answers ...answer) driver {
	t.Setenv(azureKeyVariable, "")
	var asked atomic.Int32
	url := serve(t, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		a := answers[asked.Add(1)-1]
		w.Header().Set("Date", someDate.Format(http.TimeFormat))
		if a.status == http.StatusCreated && a.body != "" {
			w.Header().Set("Content-MD5", a.body)
		}
		w.WriteHeader(a.status)
		_, _ = io.WriteString(w, a.body)
	})
	return mustOpen(t, S3Config{Endpoints: []string{url}, Bucket: bucket}).endpoints[0].client
}

func verdictOn(err error) string {
	_, final := errors.AsType[finalError](err)
	switch {
	case err == nil:
		return "done"
	case errors.Is(err, ErrNotFound):
		return "absent"
	case errors.Is(err, errBusy):
		return "slow down"
	case final:
		return "final"
	}
	return "again"
}

func TestRepliesOfGoogleAndAzureAreReadRightly(t *testing.T) {
	missing := answer{http.StatusNotFound, "Not Found"}
	for name, c := range map[string]struct {
		bucket  string
		op      Op
		answers []answer
		want    string
	}{
		"stored":                 {atGoogle, OpPut, []answer{{200, `{"crc32c": "AAAAAA=="}`}}, "done"},
		"a bare 200":             {atGoogle, OpPut, []answer{{200, "{}"}}, "again"},
		"another CRC":            {atGoogle, OpPut, []answer{{200, `{"crc32c": "AAAAAQ==", "etag": "1"}`}}, "again"},
		"damaged":                {atGoogle, OpPut, []answer{{400, `{"error": {"code": 400, "message": "Provided CRC32C doesn't match"}}`}}, "again"},
		"a busy bucket":          {atGoogle, OpPut, []answer{{429, ""}}, "slow down"},
		"a busy name":            {atGoogle, OpPut, []answer{{429, hotObject}}, "again"},
		"no right":               {atGoogle, OpPut, []answer{{403, ""}}, "final"},
		"no object":              {atGoogle, OpGet, []answer{{404, "No such object: events/a"}}, "absent"},
		"no bucket":              {atGoogle, OpGet, []answer{missing, missing}, "final"},
		"a 404, and not listed":  {atGoogle, OpGet, []answer{missing, {200, emptyGCSListing}}, "absent"},
		"a 404, but listed":      {atGoogle, OpGet, []answer{missing, {200, `{"kind": "storage#objects", "items": [{"name": "a"}]}`}}, "again"},
		"no listing":             {atGoogle, OpList, []answer{{200, "{}"}}, "again"},
		"created":                {atAzure, OpPut, []answer{{201, "1B2M2Y8AsgTpgAmY7PhCfg=="}}, "done"},
		"a bare 201":             {atAzure, OpPut, []answer{{201, ""}}, "again"},
		"another MD5":            {atAzure, OpPut, []answer{{201, "AAAAAAAAAAAAAAAAAAAAAA=="}}, "again"},
		"MD5Mismatch":            {atAzure, OpPut, []answer{{400, errorDocument("Md5Mismatch")}}, "again"},
		"ServerBusy":             {atAzure, OpPut, []answer{{503, errorDocument("ServerBusy")}}, "slow down"},
		"BlobNotFound":           {atAzure, OpGet, []answer{{404, errorDocument("BlobNotFound")}}, "absent"},
		"ContainerNotFound":      {atAzure, OpGet, []answer{{404, errorDocument("ContainerNotFound")}}, "final"},
		"a proxy's 404":          {atAzure, OpGet, []answer{missing}, "final"},
		"an empty body":          {atAzure, OpList, []answer{{200, ""}}, "again"},
		"a flat namespace":       {atAzure, OpList, []answer{{200, azureListing("")}}, "done"},
		"hierarchical namespace": {atAzure, OpList, []answer{{200, azureListing("<ResourceType>file</ResourceType>")}}, "final"},
	} {
		d := scripted(t, c.bucket, c.answers...)
		date, err := Dated(t.Context(), func(ctx context.Context) (err error) {
			switch c.op {
			case OpPut:
				err = d.put(ctx, "a", nil, d.checksum(nil))
			case OpGet:
				_, err = d.get(ctx, "a", Range{0, 1})
			default:
				_, err = d.list(ctx, "", nil)
			}
			return err
		})
		// Leases rest on these two dates.
		wantsDate := c.want == "absent" || c.want == "done" && c.op == OpPut
		if got := verdictOn(err); got != c.want || wantsDate && !date.Equal(someDate) {
			t.Errorf("%s: %s, at %v: %v", name, got, date, err)
		}
	}
}

func azureListing(properties string) string {
	return "<EnumerationResults><Blobs><Blob><Name>a</Name><Properties>" + properties + "</Properties></Blob></Blobs><NextMarker /></EnumerationResults>"
}

func TestAProbeAtGoogleSucceedsThoughOthersHaveWrittenItsName(t *testing.T) {
	for a, want := range map[answer]string{{412, ""}: "done", {429, hotObject}: "done", {403, ""}: "final"} {
		d := scripted(t, atGoogle, a)
		if got := verdictOn(d.put(t.Context(), probeName(), nil, d.checksum(nil))); got != want {
			t.Errorf("%v: %s", a, got)
		}
	}
}

func TestATokenThatTheStoreRefusesIsReplaced(t *testing.T) {
	var issued atomic.Int32
	tokens := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		// Azure's SDK would itself keep a token that has over five minutes left.
		fmt.Fprintf(w, `{"access_token": "%d", "token_type": "Bearer", "expires_in": 240}`, issued.Add(1))
	})
	// Each SDK is left one source of credentials, which is that mock.
	t.Setenv("HOME", t.TempDir())
	t.Setenv("GOOGLE_APPLICATION_CREDENTIALS", "")
	t.Setenv("GCE_METADATA_HOST", strings.TrimPrefix(tokens, "http://"))
	t.Setenv(azureKeyVariable, "")
	t.Setenv("AZURE_TOKEN_CREDENTIALS", "ManagedIdentityCredential")
	t.Setenv("IDENTITY_ENDPOINT", tokens)
	t.Setenv("IDENTITY_HEADER", "secret")

	for bucket, status := range map[string]int{atGoogle: http.StatusOK, atAzure: http.StatusCreated} {
		var first atomic.Pointer[string]
		store := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			token := r.Header.Get("Authorization")
			first.CompareAndSwap(nil, &token)
			if token == *first.Load() || !strings.HasPrefix(token, "Bearer ") {
				w.WriteHeader(http.StatusUnauthorized)
				return
			}
			confirmPut(w, r)
			w.WriteHeader(status)
			fmt.Fprint(w, `{"etag": "1"}`)
		}))
		t.Cleanup(store.Close)
		dialer := tls.Dialer{Config: store.Client().Transport.(*http.Transport).TLSClientConfig}
		mustPut(t, mustOpen(t, S3Config{Endpoints: []string{store.URL}, Bucket: bucket, DialTLS: dialer.DialContext}), "a", nil)
	}
}

// None of this sends a request.
func TestABucketsURLSaysWhoseStoreItIs(t *testing.T) {
	for bucket, want := range map[string]string{
		atGoogle: "https://storage.googleapis.com",
		atAzure:  "https://acme.blob.core.windows.net",
		"abfss://events@acme.dfs.core.chinacloudapi.cn": "https://acme.blob.core.chinacloudapi.cn",
	} {
		cfg := S3Config{Bucket: bucket}
		if got, err := cfg.URLs(t.Context()); !slices.Equal(got, []string{want}) || !slices.Equal(cfg.addresses(), []string{bucket}) {
			t.Errorf("%s is at %v, and known as %v: %v", bucket, got, cfg.addresses(), err)
		}
	}
	refused := func(err error, want string) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	for _, bucket := range []string{"gs://", "gs://events/folder", "abfss://events", "az://events", "events/folder"} {
		_, err := Open(t.Context(), S3Config{Bucket: bucket})
		refused(err, "is none of")
	}
	_, err := Open(t.Context(), S3Config{Bucket: atGoogle, AccessKey: "a", SecretKey: "s"})
	refused(err, "TARN_S3_ACCESS_KEY is only for S3")
	_, err = Open(t.Context(), S3Config{Bucket: atGoogle, LogBuckets: make([]LogBucketConfig, LogBucketCount)})
	refused(err, "--log-buckets is only for S3")
	_, err = NewLender(t.Context(), LenderConfig{Store: S3Config{Bucket: atAzure}, Role: someRole})
	refused(err, "--engine-role is only for S3")
}
