package query

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A relay stands between an Engine that runs a stranger's statements and the cluster.
// It holds the login and the store's keys, so the Engine's process needs neither, nor
// any network. It trusts nothing that the Engine sends: it loads tables as the user,
// and reads only the objects of tables that the user was given.
//
// They speak HTTP/2, because that carries many requests, and their cancelling, on one connection.

const (
	// These two bound the memory that an Engine can take in the relay's process.
	relayedAtOnce   = 32
	maxRelayedBytes = 8 << 20
)

type relay struct {
	catalog *restCatalog

	mu     sync.Mutex
	stores map[string]objstore.Store // by the location of each table that was loaded
	loaded map[string]bool           // those tables' paths in the catalog
}

// Relay serves the Engine that has the other end of conn as its Config.Relay, until
// ctx ends. Of cfg it uses Catalog, Authorization and DialTLS.
//
// A query may outlast its user's rights. Call mayShow before its answer, or its error, is shown.
func Relay(ctx context.Context, conn net.Conn, cfg Config) (mayShow func(context.Context) error) {
	r := &relay{catalog: newRESTCatalog(cfg), stores: map[string]objstore.Store{}, loaded: map[string]bool{}}
	defer r.catalog.transport.CloseIdleConnections()

	routes := http.NewServeMux()
	routes.Handle("GET /catalog/{namespace}/tables", relayHandler(r.list))
	routes.Handle("GET /catalog/{namespace}/tables/{name}", relayHandler(r.load))
	routes.Handle("GET /object", relayHandler(r.read))
	server := http.Server{Handler: routes, Protocols: plainHTTP2(), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: relayedAtOnce}}
	defer server.Close()
	_ = server.Serve(&oneConn{conn: conn, done: ctx.Done()}) // it fails only when ctx ends
	return r.mayShow
}

func (r *relay) mayShow(ctx context.Context) error {
	if r.catalog.authorization == "" {
		return nil // the cluster is open
	}
	defer r.catalog.transport.CloseIdleConnections()
	r.mu.Lock()
	paths := maps.Clone(r.loaded)
	r.mu.Unlock()
	for path := range paths {
		if err := r.catalog.ask(ctx, http.MethodHead, path, nil); err != nil {
			return fmt.Errorf("the answer is withheld, since the catalog no longer confirms that you may read all its tables: %w", err)
		}
	}
	return nil
}

func plainHTTP2() *http.Protocols {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &protocols
}

// oneConn is a listener that gives one connection, and then waits until done.
type oneConn struct {
	conn  net.Conn
	done  <-chan struct{}
	given bool
}

func (l *oneConn) Accept() (net.Conn, error) {
	if l.given {
		<-l.done
		return nil, net.ErrClosed
	}
	l.given = true
	return l.conn, nil
}

func (l *oneConn) Close() error   { return l.conn.Close() }
func (l *oneConn) Addr() net.Addr { return l.conn.LocalAddr() }

// relayHandler answers an error with its text, and marks the two that callers tell apart.
func relayHandler(answer func(*http.Request) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		body, err := answer(request)
		status := http.StatusOK
		switch {
		case errors.Is(err, errNoTable):
			status = http.StatusNotFound
		case errors.Is(err, objstore.ErrNotFound):
			status = http.StatusGone
		case err != nil:
			status = http.StatusBadGateway
		}
		if err != nil {
			body = []byte(err.Error())
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.WriteHeader(status)
		_, _ = w.Write(body) // only an Engine that has left can fail it
	}
}

func tablesPath(request *http.Request) string {
	return url.PathEscape(request.PathValue("namespace")) + "/tables"
}

func (r *relay) list(request *http.Request) ([]byte, error) {
	var reply struct{ Identifiers json.RawMessage }
	if err := r.catalog.get(request.Context(), tablesPath(request), &reply); err != nil {
		return nil, err
	}
	return json.Marshal(reply)
}

// load passes on a table's metadata, and keeps the keys that came with it.
func (r *relay) load(request *http.Request) ([]byte, error) {
	var reply struct {
		Metadata json.RawMessage
		Config   storeSettings
	}
	path := tablesPath(request) + "/" + url.PathEscape(request.PathValue("name"))
	if err := r.catalog.get(request.Context(), path, &reply); err != nil {
		return nil, err
	}
	var metadata struct{ Location string }
	if err := json.Unmarshal(reply.Metadata, &metadata); err != nil {
		return nil, err
	}
	store, err := r.catalog.store(request.Context(), path, bucketOf(metadata.Location), metadata.Location, reply.Config)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	r.stores[metadata.Location] = store
	r.loaded[path] = true
	r.mu.Unlock()
	return json.Marshal(struct{ Metadata json.RawMessage }{reply.Metadata})
}

func (r *relay) read(request *http.Request) ([]byte, error) {
	location, name := request.FormValue("location"), request.FormValue("name")
	r.mu.Lock()
	store := r.stores[location]
	r.mu.Unlock()
	// The keys may be good for the whole bucket, and a store may fold a name's "..".
	inTable := fs.ValidPath(name) && strings.HasPrefix("s3://"+bucketOf(location)+"/"+name, location+"/")
	if store == nil || !inTable {
		return nil, fmt.Errorf("%s belongs to no table that was loaded", name)
	}

	offset, err1 := strconv.ParseInt(request.FormValue("offset"), 10, 64)
	length, err2 := strconv.ParseInt(request.FormValue("length"), 10, 64)
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	part := objstore.Range{Offset: offset, Length: length}
	wholeTableFile := part == objstore.Whole && strings.HasSuffix(name, ".parquet")
	if length > maxRelayedBytes || wholeTableFile {
		return nil, fmt.Errorf("%s must be read in parts of at most %d bytes", name, maxRelayedBytes)
	}
	return store.Get(request.Context(), name, part)
}

// A relayClient is the Engine's end.
type relayClient struct {
	conn *http.ClientConn
	// turns keeps within the relay's bound, which the connection learns only with the first reply.
	turns *semaphore.Weighted
}

func newRelayClient(ctx context.Context, conn net.Conn) (*relayClient, error) {
	transport := http.Transport{
		Protocols:   plainHTTP2(),
		DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
	}
	client, err := transport.NewClientConn(ctx, "http", "relay:80")
	if err != nil {
		return nil, err
	}
	return &relayClient{client, semaphore.NewWeighted(relayedAtOnce)}, nil
}

// A relayedError is the text of the relay's error, and its class.
type relayedError struct {
	text  string
	class error
}

func (e relayedError) Error() string { return e.text }
func (e relayedError) Unwrap() error { return e.class }

func (c *relayClient) ask(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://relay/"+path, nil)
	if err != nil {
		return nil, err
	}
	if err := c.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.turns.Release(1)
	response, err := c.conn.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return nil, err
	case response.StatusCode == http.StatusOK:
		return body, nil
	case response.StatusCode == http.StatusNotFound:
		return nil, relayedError{string(body), errNoTable}
	case response.StatusCode == http.StatusGone:
		return nil, relayedError{string(body), objstore.ErrNotFound}
	}
	return nil, errors.New(string(body))
}

// get is restCatalog.get.
func (c *relayClient) get(ctx context.Context, path string, reply any) error {
	body, err := c.ask(ctx, "catalog/"+path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, reply)
}

// A relayedStore reads the objects of one table.
type relayedStore struct {
	objstore.Store // nil, since an Engine calls nothing but Get
	relay          *relayClient
	location       string
}

func (s relayedStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	var data []byte
	for {
		length := min(r.Length, maxRelayedBytes)
		part, err := s.relay.ask(ctx, "object?"+url.Values{
			"location": {s.location}, "name": {name}, "offset": {fmt.Sprint(r.Offset)}, "length": {fmt.Sprint(length)},
		}.Encode())
		if err != nil {
			return nil, err
		}
		data = append(data, part...)
		r.Offset += length
		r.Length -= length
		if r.Length == 0 {
			return data, nil
		}
	}
}
