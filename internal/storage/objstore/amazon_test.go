package objstore

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// onlyAWSSettings leaves the SDK nothing of this machine's to find or to ask, but for the given variables.
func onlyAWSSettings(t *testing.T, variables map[string]string) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", fileWith(t, ""))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", fileWith(t, ""))
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	for name, value := range variables {
		t.Setenv(name, value)
	}
}

func fileWith(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func serve(t *testing.T, handler http.HandlerFunc) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server.URL
}

func mustOpen(t *testing.T, cfg S3Config) *S3 {
	t.Helper()
	s, err := NewS3(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func confirmPut(w http.ResponseWriter, _ *http.Request) { w.Header().Set("ETag", `"1"`) }

// issueKeys answers as STS does, or as the agent of Pod Identity.
func issueKeys(w http.ResponseWriter, r *http.Request) {
	action, expires := r.FormValue("Action"), time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	if action == "" {
		fmt.Fprintf(w, `{"AccessKeyId": "a", "SecretAccessKey": "s", "Token": "t", "Expiration": %q}`, expires)
		return
	}
	fmt.Fprintf(w, `<%[1]sResponse><%[1]sResult><Credentials><AccessKeyId>a</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
		<SessionToken>t</SessionToken><Expiration>%s</Expiration></Credentials></%[1]sResult></%[1]sResponse>`, action, expires)
}

const someRole = "arn:aws:iam::123456789012:role/tarn"

func TestAnUnansweredRequestForKeysIsMadeAgain(t *testing.T) {
	hangsOnce := func() string {
		var asked atomic.Int32
		return serve(t, func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) > 1 {
				issueKeys(w, r)
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		})
	}
	puts := make(chan error)
	sources := []map[string]string{
		{"AWS_ENDPOINT_URL_STS": hangsOnce(), "AWS_ROLE_ARN": someRole, "AWS_WEB_IDENTITY_TOKEN_FILE": fileWith(t, "token")},
		{"AWS_CONTAINER_CREDENTIALS_FULL_URI": hangsOnce()},
	}
	for _, variables := range sources {
		onlyAWSSettings(t, variables)
		s := mustOpen(t, S3Config{Endpoints: []string{serve(t, confirmPut)}, Bucket: "b"})
		go func() { puts <- s.Put(t.Context(), "a", nil) }()
	}
	for range sources {
		if err := <-puts; err != nil {
			t.Error(err)
		}
	}
}

func TestAmazonsAddressFollowsThePartitionAndTheSettings(t *testing.T) {
	for want, variables := range map[string]map[string]string{
		"https://s3.eu-west-1.amazonaws.com":           {"AWS_REGION": "eu-west-1"},
		"https://s3.cn-north-1.amazonaws.com.cn":       {"AWS_REGION": "cn-north-1"},
		"https://s3-fips.us-east-2.amazonaws.com":      {"AWS_REGION": "us-east-2", "AWS_USE_FIPS_ENDPOINT": "true"},
		"https://s3.dualstack.us-east-2.amazonaws.com": {"AWS_REGION": "us-east-2", "AWS_USE_DUALSTACK_ENDPOINT": "true"},
	} {
		onlyAWSSettings(t, variables)
		// This sends no request.
		if got, err := (S3Config{Bucket: "b"}).URLs(t.Context()); err != nil || got[0] != want {
			t.Errorf("got %v and %v, want %s", got, err, want)
		}
	}
}

func TestANewConnectionResumesTLSAndIsNotShared(t *testing.T) {
	var resumed atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS.DidResume && r.ProtoMajor == 1 {
			resumed.Store(true)
		}
		w.Header().Set("Connection", "close")
		confirmPut(w, r)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	onlyAWSSettings(t, map[string]string{"AWS_CA_BUNDLE": fileWith(t, string(authority)), "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "s"})
	s := mustOpen(t, S3Config{Endpoints: []string{server.URL}, Bucket: "b"})
	// If the first handshake is slow, hedges open connections before there is a session, and the next requests get those.
	const mostPuts = 20
	for puts := 0; puts < mostPuts && !resumed.Load(); puts++ {
		mustPut(t, s, "a", nil)
	}
	if !resumed.Load() {
		t.Error("each connection made a full handshake")
	}
}

func TestAProxyMayRewriteAcceptEncoding(t *testing.T) {
	s, armed := meddler(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		r.Header.Set("Accept-Encoding", "identity,gzip(gfe)")
		store.ServeHTTP(w, r)
	})
	armed.Store(true)
	mustPut(t, s, "a", nil)
}

func TestABulkDeleteHasTheSameKindOfChecksumAsAPut(t *testing.T) {
	s, armed := meddler(t, func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if r.Header.Get("X-Amz-Checksum-Crc32c") == "" || r.Header.Get("X-Amz-Checksum-Crc32") != "" {
			t.Errorf("its headers are %v", r.Header)
		}
		store.ServeHTTP(w, r)
	})
	armed.Store(true)
	if err := s.Delete(t.Context(), "a", "b"); err != nil {
		t.Error(err)
	}
}

func TestLentKeysMayDecryptAtAmazonIfTheTagsLeaveRoom(t *testing.T) {
	for _, c := range []struct {
		room      int // for a policy, in bytes
		endpoints []string
		want      string
	}{
		{2048, nil, "with KMS"},
		{2048, []string{"https://store.example"}, "without KMS"},
		{200, nil, "without KMS"},
		{10, nil, "session tags"},
	} {
		var decrypts atomic.Bool
		sts := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if len(r.FormValue("Policy")) > c.room {
				http.Error(w, "<ErrorResponse>"+errorDocument("PackedPolicyTooLarge")+"</ErrorResponse>", http.StatusBadRequest)
				return
			}
			decrypts.Store(strings.Contains(r.FormValue("Policy"), "kms:ViaService"))
			issueKeys(w, r)
		})
		// A Lender asks only STS.
		store := S3Config{Endpoints: c.endpoints, Bucket: "b", AccessKey: "a", SecretKey: "s"}
		lender, err := NewLender(t.Context(), LenderConfig{Store: store, STSEndpoint: sts, Role: someRole, Life: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		got := "without KMS"
		if _, err := lender.Lend(t.Context(), "reader", "tables/1/"); err != nil {
			got = err.Error()
		} else if decrypts.Load() {
			got = "with KMS"
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v: %s", c, got)
		}
	}
}
