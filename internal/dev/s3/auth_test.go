package s3_test

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func TestOnlyRightlySignedRequestsAreServed(t *testing.T) {
	url := s3test.Start(t, 2).URLs[0]
	for _, key := range []string{"a", "b", "c", "d"} { // some are the other node's
		want(t, signed(url, "PUT", key, "secret"), 200, "")
		tampered := func(change func(*http.Request)) *http.Request {
			r := signed(url, "GET", key, "", "Range", "bytes=0-1")
			change(r)
			return r
		}
		now := time.Now()
		want(t, tampered(func(*http.Request) {}), 206, "")
		want(t, tampered(func(r *http.Request) { r.Header.Del("Authorization") }), 403, "AccessDenied")
		want(t, tampered(func(r *http.Request) { r.Method = "DELETE" }), 403, "SignatureDoesNotMatch")
		want(t, tampered(func(r *http.Request) { r.URL.Path += "x" }), 403, "SignatureDoesNotMatch")
		want(t, tampered(func(r *http.Request) { r.Header.Set("Range", "bytes=0-") }), 403, "SignatureDoesNotMatch")
		want(t, signedAs(aws.Credentials{AccessKeyID: s3test.AccessKey, SecretAccessKey: "x"}, now, url, "GET", key, ""), 403, "SignatureDoesNotMatch")
		want(t, signedAs(aws.Credentials{AccessKeyID: "x", SecretAccessKey: s3test.SecretKey}, now, url, "GET", key, ""), 403, "InvalidAccessKeyId")
		want(t, signedAs(keys, now.Add(-time.Hour), url, "GET", key, ""), 403, "RequestTimeTooSkewed")
	}
	want(t, signed(url, "POST", "", "", "X-Tarn-Peer", "forged"), 500, "InternalError")
}

func TestPresignedURLWorksUntilItExpires(t *testing.T) {
	url := s3test.Start(t, 1).URLs[0]
	want(t, signed(url, "PUT", "a%20b", "hello"), 200, "")
	presigned, err := sdk.NewPresignClient(stockClient(url)).PresignGetObject(t.Context(), &sdk.GetObjectInput{Bucket: new(s3test.Bucket), Key: new("a b")})
	if err != nil {
		t.Fatal(err)
	}
	get := func(url string) *http.Request { r, _ := http.NewRequest("GET", url, nil); return r }
	if got := want(t, get(presigned.URL), 200, ""); got.body != "hello" {
		t.Errorf("read %q", got.body)
	}
	want(t, get(strings.Replace(presigned.URL, "X-Amz-Expires=900", "X-Amz-Expires=901", 1)), 403, "SignatureDoesNotMatch")

	for life, status := range map[string]int{"60": 403, "7200": 404} {
		r := get(url + "/tarn/absent?X-Amz-Expires=" + life)
		old, _, _ := v4.NewSigner().PresignHTTP(t.Context(), keys, r, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now().Add(-time.Hour))
		if got := send(get(old)); got.status != status {
			t.Errorf("an hour into a life of %s s: %d, want %d", life, got.status, status)
		}
	}
}

func TestEveryChecksumIsVerified(t *testing.T) {
	url := s3test.Start(t, 1).URLs[0]
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		input := &sdk.PutObjectInput{Bucket: new(s3test.Bucket), Key: new("good"), Body: strings.NewReader("hello"), ChecksumAlgorithm: algorithm}
		if _, err := stockClient(url).PutObject(t.Context(), input); err != nil {
			t.Errorf("%s: %v", algorithm, err)
		}
		want(t, signed(url, "PUT", "bad", "hello", "X-Amz-Checksum-"+string(algorithm), "AAAAAA=="), 400, "BadDigest")
	}
	want(t, signed(url, "PUT", "good", "hello", "Content-MD5", "XUFAKrxLKna5cZ2REBfFkg=="), 200, "")
	want(t, signed(url, "PUT", "bad", "hellO", "Content-MD5", "XUFAKrxLKna5cZ2REBfFkg=="), 400, "BadDigest")
	want(t, signed(url, "PUT", "bad", "hello", "X-Amz-Content-Sha256", strings.Repeat("0", 64)), 400, "BadDigest")
	want(t, signed(url, "GET", "bad", ""), 404, "NoSuchKey")
}

func TestChunkedBodyWithATrailer(t *testing.T) {
	url := s3test.Start(t, 1).URLs[0]
	put := func(body string) *http.Request {
		return signed(url, "PUT", "a", body, "X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
			"X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", "5", "Content-Encoding", "aws-chunked")
	}
	const whole = "3\r\nhel\r\n2\r\nlo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n"
	want(t, put(strings.Replace(whole, "hel", "heL", 1)), 400, "BadDigest")
	want(t, put(whole[:12]), 400, "IncompleteBody")
	want(t, put("3\r\nhel\r\n0\r\n\r\n"), 400, "IncompleteBody")
	want(t, signed(url, "GET", "a", ""), 404, "NoSuchKey")
	want(t, put(whole), 200, "")
	if got := want(t, signed(url, "GET", "a", ""), 200, ""); got.body != "hello" {
		t.Errorf("read %q", got.body)
	}
}

func TestChunkedBodyWithSignatures(t *testing.T) {
	url := s3test.Start(t, 1).URLs[0]
	chunks := []string{strings.Repeat("a", 70000), "tail", ""}
	put := func(tamper *strings.Replacer) *http.Request {
		frame := func(sign func(chunk string) string) (body string) {
			for _, chunk := range chunks {
				body += fmt.Sprintf("%x;chunk-signature=%s\r\n%s\r\n", len(chunk), sign(chunk), chunk)
			}
			return body
		}
		now := time.Now()
		r := signedAs(keys, now, url, "PUT", "a", frame(func(string) string { return strings.Repeat("0", 64) }),
			"X-Amz-Content-Sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "X-Amz-Decoded-Content-Length", "70004")
		seed, _ := v4.GetSignedRequestSignature(r)
		signer := v4.NewStreamSigner(keys, "s3", "us-east-1", seed)
		r.Body = io.NopCloser(strings.NewReader(tamper.Replace(frame(func(chunk string) string {
			signature, _ := signer.GetSignature(t.Context(), nil, []byte(chunk), now)
			return hex.EncodeToString(signature)
		}))))
		return r
	}
	want(t, put(strings.NewReplacer("tail", "tall")), 403, "SignatureDoesNotMatch")
	want(t, put(strings.NewReplacer()), 200, "")
	if got := want(t, signed(url, "GET", "a", ""), 200, ""); got.body != strings.Join(chunks, "") {
		t.Errorf("read %d other bytes", len(got.body))
	}
}
