package objstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// ErrNotARead means that a request is anything but a plain read of an object in the folder in question.
var ErrNotARead = errors.New("only a GET or HEAD of one of this table's files can be signed")

// A Read is a request that somebody without keys wants to send to the store.
type Read struct {
	Method string
	URL    *url.URL
	Header http.Header
}

// CheckIn fails with ErrNotARead unless r gets an object in that folder of the store.
func (r Read) CheckIn(store S3Config, folder string) error {
	// A query would name another operation, such as ?acl.
	isPlain := (r.Method == http.MethodGet || r.Method == http.MethodHead) && r.URL.RawQuery == ""
	// Some stores resolve ".." before they look an object up.
	isClean := path.Clean(r.URL.Path) == r.URL.Path && !strings.Contains(r.URL.Path, `\`)
	root, isStore := bucketPath(store, r.URL.Hostname())
	if !isPlain || !isClean || !isStore || !strings.HasPrefix(r.URL.Path, root+folder) {
		return ErrNotARead
	}
	return nil
}

// bucketPath returns the path of the bucket's root on a host, and whether that host is the store's.
func bucketPath(store S3Config, host string) (root string, isStore bool) {
	for _, endpoint := range store.Endpoints {
		if u, err := url.Parse(endpoint); err == nil && strings.EqualFold(u.Hostname(), host) {
			return strings.TrimSuffix(u.Path, "/") + "/" + store.Bucket + "/", true
		}
	}
	isAmazon := len(store.Endpoints) == 0 && (strings.HasSuffix(host, ".amazonaws.com") || strings.HasSuffix(host, ".amazonaws.com.cn"))
	if strings.HasPrefix(host, store.Bucket+".") {
		return "/", isAmazon
	}
	return "/" + store.Bucket + "/", isAmazon
}

// Sign returns the headers with which the store accepts r. The signature covers the range, so
// sending it again gives only the same bytes. The keys should be lent ones: then the store checks the folder too.
func (r Read) Sign(ctx context.Context, keys Keys, region string, now time.Time) (http.Header, error) {
	request := &http.Request{Method: r.Method, URL: r.URL, Host: r.URL.Host, Header: http.Header{}}
	for name, values := range r.Header {
		// S3 refuses a header of its own that is not signed. Others may change on the way.
		if name = http.CanonicalHeaderKey(name); name == "Range" || strings.HasPrefix(name, "X-Amz-") {
			request.Header[name] = values
		}
	}
	const payload = "UNSIGNED-PAYLOAD"
	request.Header.Set("X-Amz-Content-Sha256", payload)
	signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
	if err := signer.SignHTTP(ctx, keys.credentials(), request, payload, "s3", region, now); err != nil {
		return nil, fmt.Errorf("signing a read of %s: %w", r.URL.Path, err)
	}
	// The sender keeps its own headers, in its own spelling.
	for name := range r.Header {
		request.Header.Del(name)
	}
	return request.Header, nil
}
