package s3_test

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
	"github.com/tarnhq/tarn/internal/node/admin"
)

var keys = aws.Credentials{AccessKeyID: s3test.AccessKey, SecretAccessKey: s3test.SecretKey}

// stockClient is the AWS SDK with its default checksums and signing.
func stockClient(url string) *sdk.Client {
	return sdk.New(sdk.Options{
		BaseEndpoint: &url, UsePathStyle: true, Region: "eu-west-1", Retryer: aws.NopRetryer{},
		Credentials:                aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return keys, nil }),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
	})
}

// signed returns a request for a path in the bucket. headers alternate names and values.
func signed(url, method, path, body string, headers ...string) *http.Request {
	return signedAs(keys, time.Now(), url, method, path, body, headers...)
}

func signedAs(who aws.Credentials, at time.Time, url, method, path, body string, headers ...string) *http.Request {
	r, err := http.NewRequest(method, url+"/"+s3test.Bucket+"/"+path, strings.NewReader(body))
	if err != nil {
		panic(err)
	}
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	if err := signer.SignHTTP(context.Background(), who, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", "us-east-1", at); err != nil {
		panic(err)
	}
	return r
}

// A reply has status 0 if the connection broke before it, and err if it broke at all.
type reply struct {
	status     int
	header     http.Header
	body, code string
	err        error
}

// once never reuses a connection, so net/http never repeats a request by itself.
var once = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func send(r *http.Request) reply {
	response, err := once.Do(r)
	if err != nil {
		return reply{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	var refusal struct{ Code string }
	if response.StatusCode >= 400 {
		_ = xml.NewDecoder(bytes.NewReader(body)).Decode(&refusal)
	}
	return reply{response.StatusCode, response.Header, string(body), refusal.Code, err}
}

func want(t *testing.T, r *http.Request, status int, code string) reply {
	t.Helper()
	got := send(r)
	if got.status != status || got.code != code || got.err != nil {
		t.Fatalf("%s %s: %d %q, %v; want %d %q", r.Method, r.URL, got.status, got.code, got.err, status, code)
	}
	return got
}

func metric(t *testing.T, store *s3test.Store, name string, labels ...string) (sum float64) {
	t.Helper()
	for _, node := range store.Nodes {
		families, err := node.Metrics.Gather()
		if err != nil {
			t.Fatal(err)
		}
		metrics := make(admin.Metrics)
		for _, f := range families {
			metrics[f.GetName()] = f
		}
		sum += metrics.Sum(name, labels...)
	}
	return sum
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited a minute for this: " + what)
		}
	}
}
