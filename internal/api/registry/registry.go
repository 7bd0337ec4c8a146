// Package registry serves the HTTP protocol of Confluent's schema registry.
// See docs/registry.md.
package registry

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/state/schema"
)

const (
	contentType = "application/vnd.schemaregistry.v1+json"
	// requestTimeout is less than clients wait, so that they hear why.
	requestTimeout = 10 * time.Second
	// maxBodyBytes allows for a schema in which every byte is escaped.
	maxBodyBytes = 4 * schema.MaxTextBytes
)

// Prefixes are the patterns that the handler must be given. It leaves the rest
// of a port to others.
var Prefixes = []string{
	"/subjects", "/subjects/", "/schemas", "/schemas/", "/compatibility/",
	"/config", "/config/", "/mode", "/mode/", "/contexts", "/associations/",
}

// Config is what the handler needs.
type Config struct {
	Schemas    *schema.Registry
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

type handler struct {
	Config
	requests *prometheus.CounterVec
}

// An operation returns the body of its answer.
type operation func(*http.Request) (any, error)

// A query is an operation that only reads.
type query func(*schema.Set, *http.Request) (any, error)

type object = map[string]any

// plainText is an answer that is not to be encoded.
type plainText string

// New returns the registry's handler.
func New(cfg Config) http.Handler {
	h := &handler{Config: cfg, requests: promauto.With(cfg.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "tarn_registry_requests_total", Help: "Requests to the schema registry, by HTTP status.",
	}, []string{"status"})}
	mux := http.NewServeMux()
	for pattern, op := range map[string]operation{
		"GET /schemas":                   h.latest(listSchemas),
		"GET /schemas/types":             constant([]string{"JSON", "PROTOBUF", "AVRO"}),
		"GET /schemas/ids/{id}":          h.cached(getSchema),
		"GET /schemas/guids/{guid}":      h.cached(getSchema),
		"GET /schemas/ids/{id}/schema":   h.cached(textOf(getSchema)),
		"GET /schemas/ids/{id}/subjects": h.latest(subjectsOfSchema),
		"GET /schemas/ids/{id}/versions": h.latest(versionsOfSchema),

		"GET /subjects":                                             h.latest(listSubjects),
		"POST /subjects/{subject}":                                  h.latest(lookUp),
		"DELETE /subjects/{subject}":                                h.deleteSubject,
		"GET /subjects/{subject}/versions":                          h.latest(listVersions),
		"POST /subjects/{subject}/versions":                         h.register,
		"GET /subjects/{subject}/versions/{version}":                h.latest(getVersion),
		"DELETE /subjects/{subject}/versions/{version}":             h.deleteVersion,
		"GET /subjects/{subject}/versions/{version}/schema":         h.latest(textOf(getVersion)),
		"GET /subjects/{subject}/versions/{version}/referencedby":   h.latest(referencedBy),
		"POST /compatibility/subjects/{subject}/versions":           h.check,
		"POST /compatibility/subjects/{subject}/versions/{version}": h.check,

		"GET /contexts": constant([]string{"."}),
		"/":             func(r *http.Request) (any, error) { return nil, unknownRoute(r) },
	} {
		mux.Handle(pattern, h.serve(op))
	}
	for _, scope := range []string{"", "/{$}", "/{subject}"} {
		mux.Handle("GET /config"+scope, h.serve(h.latest(getLevel)))
		mux.Handle("PUT /config"+scope, h.serve(h.setLevel))
		mux.Handle("DELETE /config"+scope, h.serve(h.resetLevel))
		mux.Handle("GET /mode"+scope, h.serve(h.latest(getMode)))
		mux.Handle("PUT /mode"+scope, h.serve(h.setMode))
		mux.Handle("DELETE /mode"+scope, h.serve(h.resetMode))
	}
	return mux
}

func (h *handler) serve(op operation) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		r = r.WithContext(ctx)
		r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		body, err := op(r)
		status := http.StatusOK
		if err != nil {
			f := h.explain(r, err)
			status, body = f.status(), f
		}
		h.requests.WithLabelValues(strconv.Itoa(status)).Inc()
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(status)
		// Only a client that has left can fail the writes.
		if text, ok := body.(plainText); ok {
			_, _ = w.Write([]byte(text))
		} else {
			_ = json.NewEncoder(w).Encode(body)
		}
	}
}

// latest answers from a Set that has every change made through any broker
// before the request arrived.
func (h *handler) latest(q query) operation {
	return func(r *http.Request) (any, error) {
		s, err := h.Schemas.Latest(r.Context())
		if err != nil {
			return nil, err
		}
		return q(s, r)
	}
}

// cached is for what never changes once it exists. Consumers can then go on
// decoding while the catalog is away.
func (h *handler) cached(q query) operation {
	return func(r *http.Request) (any, error) {
		if body, err := q(h.Schemas.Current(), r); err == nil {
			return body, nil
		}
		return h.latest(q)(r)
	}
}

func constant(body any) operation {
	return func(*http.Request) (any, error) { return body, nil }
}
