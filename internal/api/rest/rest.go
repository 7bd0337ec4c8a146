// Package rest serves the read-only part of the Iceberg REST catalog protocol.
// See docs/tables.md.
package rest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
)

// Prefix is the path below which the handler answers.
const Prefix = "/v1/"

// requestTimeout is a little less than engines wait, so that they hear why.
const requestTimeout = 25 * time.Second

// Tables gives the two views of a topic. *live.Loader implements it.
type Tables interface {
	Committed(context.Context, topic.ID) (live.Table, error)
	Union(context.Context, topic.ID) (live.Table, error)
}

// Config is what the handler needs.
type Config struct {
	Topics *topic.Registry
	Tables Tables
	S3     objstore.S3Config // what engines are told
	Logger *slog.Logger
}

type loadFunc func(context.Context, topic.ID) (live.Table, error)

type handler struct {
	Config
	mux        *http.ServeMux
	endpoints  []string
	namespaces map[string]loadFunc
}

// New returns the catalog's handler.
func New(cfg Config) http.Handler {
	h := &handler{Config: cfg, mux: http.NewServeMux(), namespaces: map[string]loadFunc{
		"tables": cfg.Tables.Committed,
		"live":   cfg.Tables.Union,
	}}
	h.mux.Handle("GET /v1/config", h.serve(h.config))
	h.route("GET", "/namespaces", h.listNamespaces)
	h.route("GET", "/namespaces/{namespace}", h.loadNamespace)
	h.route("HEAD", "/namespaces/{namespace}", h.hasNamespace)
	h.route("GET", "/namespaces/{namespace}/tables", h.listTables)
	h.route("GET", "/namespaces/{namespace}/tables/{table}", h.loadTable)
	h.route("HEAD", "/namespaces/{namespace}/tables/{table}", h.hasTable)
	// Engines that ignore the list of endpoints report their scans regardless.
	h.mux.Handle("POST /v1/namespaces/{namespace}/tables/{table}/metrics", h.serve(func(*http.Request) (any, error) { return nil, nil }))
	h.mux.Handle("/", h.serve(refuse))
	return h.mux
}

// An operation returns the body of its answer, or nil for an empty one.
type operation func(*http.Request) (any, error)

type object = map[string]any

// route serves an operation and advertises it. DuckDB compares the advertised
// text with the specification's, so {prefix} stays although Tarn has none.
func (h *handler) route(method, path string, op operation) {
	h.endpoints = append(h.endpoints, method+" /v1/{prefix}"+path)
	h.mux.Handle(method+" /v1"+path, h.serve(op))
}

func (h *handler) serve(op operation) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		body, err := op(r.WithContext(ctx))
		status := http.StatusOK
		if err != nil {
			f := h.explain(r, err)
			status, body = f.Code, object{"error": f}
		} else if body == nil {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body) // only a client that has left can fail it
	}
}

func (h *handler) config(*http.Request) (any, error) {
	return object{"defaults": object{}, "overrides": object{}, "endpoints": h.endpoints}, nil
}

func (h *handler) listNamespaces(r *http.Request) (any, error) {
	if parent := r.URL.Query().Get("parent"); parent != "" {
		return object{"namespaces": [][]string{}}, h.checkNamespace(parent)
	}
	return object{"namespaces": [][]string{{"live"}, {"tables"}}}, nil
}

func (h *handler) checkNamespace(name string) error {
	if h.namespaces[name] == nil {
		return &failure{http.StatusNotFound, "NoSuchNamespaceException", fmt.Sprintf("there is no namespace %q, only tables and live", name)}
	}
	return nil
}

func (h *handler) hasNamespace(r *http.Request) (any, error) {
	return nil, h.checkNamespace(r.PathValue("namespace"))
}

func (h *handler) loadNamespace(r *http.Request) (any, error) {
	name := r.PathValue("namespace")
	return object{"namespace": []string{name}, "properties": object{}}, h.checkNamespace(name)
}

func (h *handler) listTables(r *http.Request) (any, error) {
	namespace := r.PathValue("namespace")
	if err := h.checkNamespace(namespace); err != nil {
		return nil, err
	}
	if err := h.Topics.Sync(r.Context()); err != nil {
		return nil, err
	}
	identifiers := []object{}
	for _, t := range h.Topics.Current().All() {
		identifiers = append(identifiers, object{"namespace": []string{namespace}, "name": t.Table})
	}
	return object{"identifiers": identifiers}, nil
}

// find reports an unknown namespace as an unknown table, because Spark looks for
// tables.t.snapshots there first, and only that answer makes it look further.
func (h *handler) find(r *http.Request) (*topic.Topic, loadFunc, error) {
	if err := h.Topics.Sync(r.Context()); err != nil {
		return nil, nil, err
	}
	t, load := h.Topics.Current().ByTable(r.PathValue("table")), h.namespaces[r.PathValue("namespace")]
	if t == nil || load == nil {
		return nil, nil, topic.ErrNotFound
	}
	return t, load, nil
}

func (h *handler) hasTable(r *http.Request) (any, error) {
	_, _, err := h.find(r)
	return nil, err
}

func (h *handler) loadTable(r *http.Request) (any, error) {
	t, load, err := h.find(r)
	if err != nil {
		return nil, err
	}
	table, err := load(r.Context(), t.ID)
	if err != nil {
		return nil, err
	}
	return object{"metadata-location": table.Location, "metadata": json.RawMessage(table.Metadata), "config": h.storeSettings()}, nil
}

// storeSettings go in a table's config, the one place where every engine looks.
func (h *handler) storeSettings() map[string]string {
	settings := map[string]string{"client.region": h.S3.Region, "s3.region": h.S3.Region}
	if len(h.S3.Endpoints) > 0 {
		settings["s3.endpoint"], settings["s3.path-style-access"] = h.S3.Endpoints[0], "true"
	}
	if h.S3.AccessKey != "" {
		settings["s3.access-key-id"], settings["s3.secret-access-key"] = h.S3.AccessKey, h.S3.SecretKey
	}
	return settings
}

// A failure is an error in the protocol's form. Java picks its exception by Type.
type failure struct {
	Code    int    `json:"code"`
	Type    string `json:"type"`
	Message string `json:"message"`
}

func (f *failure) Error() string { return f.Message }

func refuse(r *http.Request) (any, error) {
	switch {
	case strings.HasPrefix(r.URL.Path, Prefix+"oauth/"):
		return nil, &failure{http.StatusBadRequest, "BadRequestException",
			"this catalog issues no tokens; connect without OAuth (in DuckDB: AUTHORIZATION_TYPE 'none')"}
	case slices.Contains([]string{http.MethodGet, http.MethodHead}, r.Method):
		return nil, &failure{http.StatusNotFound, "NotFoundException", "this catalog has no " + r.URL.Path}
	}
	return nil, &failure{http.StatusForbidden, "ForbiddenException",
		"Tarn's tables are read-only, because they are the only copy of the stream; produce to the topic instead"}
}

func (h *handler) explain(r *http.Request, err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	name := r.PathValue("namespace") + "." + r.PathValue("table")
	if errors.Is(err, topic.ErrNotFound) {
		return &failure{http.StatusNotFound, "NoSuchTableException", "there is no table " + name}
	}
	if r.Context().Err() == nil {
		h.Logger.Warn("cannot answer a catalog request", "path", r.URL.Path, "error", err)
	}
	if live.Damaged(err) {
		return &failure{http.StatusInternalServerError, "InternalServerError", err.Error()}
	}
	return &failure{http.StatusServiceUnavailable, "ServiceUnavailableException", err.Error()}
}
