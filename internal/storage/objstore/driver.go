package objstore

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"time"
)

// A driver speaks one maker's protocol to one endpoint. Each call is one attempt: retries, hedges and
// pacing are the same for all makers. An answer that another attempt would only repeat is a finalError.
// A PUT that succeeds and a GET that finds no object go to noteDate. See journal/other-clouds.md.
type driver interface {
	// checksum returns what put is given, for the store to check the body against.
	checksum(data []byte) []byte
	put(ctx context.Context, name string, data, checksum []byte) error
	get(ctx context.Context, name string, r Range) (download, error)
	// list returns the page that token names, or with none the first. It may heed ListStart.
	list(ctx context.Context, prefix string, token *string) (page, error)
}

// A singleDeleter is a driver without a bulk delete.
type singleDeleter interface {
	// deleteOne may return ErrNotFound.
	deleteOne(ctx context.Context, name string) error
}

// A download is the reply to a GET, before its body is read.
type download struct {
	body         io.ReadCloser
	length       int64  // -1 if the reply does not say
	contentRange string // the header, if any
}

// A page is a part of a listing. It may be empty and still not the last.
type page struct {
	objects []Object
	next    string // empty on the last
}

var (
	errUnendedListing = errors.New("the listing does not say where it ends")
	// errBusy is what S3 calls SlowDown.
	errBusy = errors.New("the store asks for fewer requests")
)

func (r Range) header() string { return fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+r.Length-1) }

func crc32c(data []byte) []byte {
	return binary.BigEndian.AppendUint32(nil, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)))
}

// checkStored returns nil if the reply to a PUT comes from a store that has the
// object. A bare 200 may come from a proxy that has passed nothing on.
func checkStored(sent, echoed string, hasETag bool) error {
	switch {
	case echoed != "" && echoed != sent:
		return fmt.Errorf("the store has checksum %s for a body with %s", echoed, sent)
	case echoed == "" && !hasETag:
		return errors.New("the reply has neither an ETag nor a checksum, so the object may not be stored")
	}
	return nil
}

// byStatus classifies a refusal of which nothing more is known.
func byStatus(status int, err error) error {
	if status >= 300 && status < 500 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests {
		return finalError{err}
	}
	return err
}

// httpClient returns a client for one endpoint. It sends the tokens, if any, but never in the clear.
func (cfg S3Config) httpClient(endpoint string, tokens *keyring[string]) *http.Client {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: new(tls.Config), TLSHandshakeTimeout: attemptTimeout}
	cfg.tuneTransport(transport)
	// A redirect would take the token to another host.
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if tokens != nil && strings.HasPrefix(endpoint, "https://") {
		client.Transport = bearer{transport, tokens}
	}
	return client
}

// A bearer gives each request an OAuth token.
type bearer struct {
	next   http.RoundTripper
	tokens *keyring[string]
}

// RoundTrip turns the refusal of a token into a plain error, so that the next attempt is made with a new one.
func (b bearer) RoundTrip(request *http.Request) (*http.Response, error) {
	token, err := b.tokens.get(request.Context())
	if err != nil {
		if request.Body != nil {
			request.Body.Close()
		}
		return nil, err
	}
	began := time.Now()
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+token)
	reply, err := b.next.RoundTrip(request)
	if err != nil || reply.StatusCode != http.StatusUnauthorized {
		return reply, err
	}
	reply.Body.Close()
	b.tokens.refused(began)
	return nil, fmt.Errorf("the store refuses this node's token: %s", reply.Header.Get("WWW-Authenticate"))
}
