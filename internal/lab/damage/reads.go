package damage

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// armReads marks, again and again, some kind of object whose next read goes wrong.
func (v *Vandal) armReads(ctx context.Context) {
	for sleep(ctx, v.gap()) {
		v.mu.Lock()
		v.armed[pick(v.random, v.config.Kinds)] = pick(v.random, harms)
		v.mu.Unlock()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	clear(v.armed)
}

// takeHarm returns what is to happen to this read of an object, if anything.
func (v *Vandal) takeHarm(name string) Harm {
	v.mu.Lock()
	defer v.mu.Unlock()
	kind := KindOf(name)
	harm := v.armed[kind]
	if harm != "" {
		delete(v.armed, kind)
		v.count("read", kind, harm)
		v.config.Note("damage: %s a read of %s", harm, name)
	}
	return harm
}

func (v *Vandal) spoil(harm Harm, data []byte) []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	return harm.apply(data, v.random)
}

// Reads returns store as a node sees it, with some of its reads damaged.
func (v *Vandal) Reads(store objstore.Store) objstore.Store { return damagedReads{store, v} }

type damagedReads struct {
	objstore.Store
	vandal *Vandal
}

func (s damagedReads) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	if err != nil || len(data) == 0 {
		return data, err
	}
	switch harm := s.vandal.takeHarm(name); {
	case harm == "":
		return data, nil
	case harm == Lose:
		return nil, fmt.Errorf("get %s: %w", name, objstore.ErrNotFound)
	case harm == Truncate && r != objstore.Whole:
		return nil, fmt.Errorf("get %s: %w", name, objstore.ErrRange)
	default:
		return s.vandal.spoil(harm, data), nil
	}
}

// maxIdleConnections is more than a cluster on one machine has to a store node.
const maxIdleConnections = 1024

// Proxy is Reads for a node that speaks S3, in path style and without TLS, to the
// store at address. Each damaged answer is well-formed, as if the object were so.
// It damages nothing while vandal returns nil.
func Proxy(address string, vandal func() *Vandal) http.Handler {
	return &httputil.ReverseProxy{
		// The Host header stays, since it is signed.
		Rewrite:   func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", address },
		Transport: &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: maxIdleConnections},
		ModifyResponse: func(response *http.Response) error {
			if v := vandal(); v != nil {
				return v.spoilResponse(response)
			}
			return nil
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
		ErrorLog:     log.New(io.Discard, "", 0),
	}
}

func (v *Vandal) spoilResponse(response *http.Response) error {
	var first, last, size int64
	_, noRange := fmt.Sscanf(response.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size)
	if response.Request.Method != http.MethodGet || noRange != nil {
		return nil // nodes read every object by ranges
	}
	data, err := io.ReadAll(response.Body)
	response.Body.Close()
	if err != nil {
		return err
	}
	_, name, _ := strings.Cut(strings.TrimPrefix(response.Request.URL.Path, "/"), "/")
	harm := v.takeHarm(name)
	if harm == Flip || harm == Truncate {
		data = v.spoil(harm, data)
	}

	refuse := func(status int, code string) {
		response.StatusCode, data = status, []byte("<Error><Code>"+code+"</Code></Error>")
		response.Header.Del("Content-Range")
	}
	switch end := first + int64(len(data)); {
	case harm == Lose:
		refuse(http.StatusNotFound, "NoSuchKey")
	case harm == Truncate && end == first:
		refuse(http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
	case harm == Truncate:
		response.Header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, end-1, end))
	}
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(data)), int64(len(data))
	response.Header.Set("Content-Length", strconv.Itoa(len(data)))
	return nil
}
