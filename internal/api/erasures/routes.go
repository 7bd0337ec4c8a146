// Package erasures serves the HTTP routes behind `tarn erase`: it finds events, takes orders to
// erase them, and gives out receipts. Keys are only ever in a request's body, and in memory.
// See docs/use/erasure.md.
package erasures

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/fair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/clean"
)

const (
	answerTimeout   = 25 * time.Second
	indexCacheBytes = 8 << 20
	// One user's searches take a quarter of a broker's processors, within these bounds.
	minSearches, maxSearches = 1, 4
	maxSearchGets            = 32
	// maxOthers bounds the other requests that are worked on at once. Each may hold something for every partition of a topic.
	maxOthers = 16
	// maxWaiting is how many of one user's requests may wait for either kind of turn.
	maxWaiting = 64
)

// A CatalogLog says when a restore would bring back a revision. *cataloglog.Recorder implements it.
type CatalogLog interface {
	AwaitRevision(context.Context, catalog.Revision) error
	AwaitChange(context.Context, catalog.Revision) error
}

// Config is what the routes need.
type Config struct {
	Catalog    catalog.Reader
	Store      objstore.Store
	Cluster    *cluster.Cluster
	Topics     *topic.Registry
	Schemas    *schema.Registry
	Reader     *read.Reader
	CatalogLog CatalogLog
	Limits     *limit.Guard
	Now        func() time.Time // only dates receipts
}

type server struct {
	Config
	index    *index.Reader
	gatherer *objstore.Gatherer
}

// A refusal is an error that trying again does not fix.
type refusal struct {
	status int
	text   string
}

func (r *refusal) Error() string { return r.text }

func refuse(status int, format string, args ...any) error {
	return &refusal{status, fmt.Sprintf(format, args...)}
}

// Mount adds the routes.
func Mount(routes *gate.Router, cfg Config) {
	s := &server{
		Config: cfg, index: index.NewReader(cfg.Store, indexCacheBytes),
		gatherer: objstore.NewGatherer(cfg.Store, maxSearchGets, clean.PickBytes),
	}
	// One user gets half of the slots.
	searches := fair.NewSlots(2*min(max(runtime.GOMAXPROCS(0)/4, minSearches), maxSearches), maxWaiting)
	others := fair.NewSlots(maxOthers, maxWaiting)
	eraser := gate.Where("Read and Delete on the topic", func(rights *access.Rights, r *http.Request) bool {
		resource := access.Topic(r.PathValue("topic"))
		return rights.Allows(access.Read, resource) && rights.Allows(access.Delete, resource)
	})
	routes.Handle("GET /erasures/{topic}/scope", eraser.AuditedIfRefused("erase", "topic"), serve(others, s.scope))
	routes.Handle("POST /erasures/{topic}/search", eraser, serve(searches, s.search))
	routes.Handle("POST /erasures/{topic}", eraser.Audited("erase", "topic"), serve(others, s.submit))
	routes.Handle("GET /erasures/{topic}", gate.Topic(access.Describe, "topic"), serve(others, s.list))
	routes.Handle("GET /erasures/{topic}/{id}", gate.Topic(access.Describe, "topic"), serve(others, s.receipt))
}

func serve[T any](turns *fair.Slots, answer func(*http.Request) (T, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := inTurn(turns, r, answer)
		refused, isRefusal := errors.AsType[*refusal](err)
		switch {
		case isRefusal:
			http.Error(w, refused.text, refused.status)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			w.Header().Set("Content-Type", "application/json")
			w.Header().Set("Cache-Control", "no-store")
			_ = json.NewEncoder(w).Encode(body) // only a client that has left can fail it
		}
	}
}

// inTurn receives a body first, so that a slow client holds no turn. It grows as it is decoded, so that is part of the turn.
func inTurn[T any](turns *fair.Slots, r *http.Request, answer func(*http.Request) (T, error)) (none T, _ error) {
	body, err := io.ReadAll(r.Body)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return none, refuse(http.StatusRequestEntityTooLarge, "the request is too large; erase fewer keys at once")
	} else if err != nil {
		return none, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), answerTimeout)
	defer cancel()
	user := gate.CallerOf(r).Session.User()
	if err := turns.Enter(ctx, user); err != nil {
		return none, fmt.Errorf("this broker is busy with other erasures: %w", err)
	}
	defer turns.Leave(user)

	r = r.WithContext(ctx)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return answer(r)
}

// readBody quotes nothing of a body that it cannot decode, since that may be a key.
func readBody(r *http.Request, into any) error {
	decoder := json.NewDecoder(r.Body)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if err != nil {
		return refuse(http.StatusBadRequest, "the request is malformed")
	}
	return nil
}

// A Target is the topic that a client has searched. Its offsets mean nothing in another of the same name.
type Target struct {
	TopicID topic.ID `json:"topic_id"`
	Epoch   uint16   `json:"epoch"`
}

func (s *server) topicOf(r *http.Request) (*topic.Topic, error) {
	if err := s.Topics.Sync(r.Context()); err != nil {
		return nil, err
	}
	name := r.PathValue("topic")
	t := s.Topics.Current().ByName(name)
	if t == nil {
		return nil, refuse(http.StatusNotFound, "there is no topic %q", name)
	}
	return t, nil
}

func (s *server) targetOf(t *topic.Topic) Target { return Target{t.ID, s.Cluster.Identity().Epoch} }

// find returns a request's topic, if that is still the target.
func (s *server) find(r *http.Request, target Target) (*topic.Topic, error) {
	t, err := s.topicOf(r)
	if err == nil && s.targetOf(t) != target {
		return nil, refuse(http.StatusConflict, "the topic was made again or the catalog restored since the search began; begin again")
	}
	return t, err
}
