// Package undelete serves the HTTP routes that list deleted topics, bring one back, or purge
// it. Kafka's protocol has no request for these. See docs/use/retention.md.
package undelete

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Path is where the routes begin.
const Path = "/deleted-topics"

const answerTimeout = 25 * time.Second

var errHeldUp = errors.New("the request may have waited through an absence of this broker, and was not carried out; send it again")

// Config is what the routes need.
type Config struct {
	Topics *topic.Registry
	// AwaitTranscript returns once all changes that this node has seen would outlive the catalog.
	AwaitTranscript func(context.Context) error
	// HeldUp reports whether a request's sender may have given it up long ago.
	HeldUp func(*http.Request) (bool, error)
}

// A Topic is a deleted one.
type Topic struct {
	Name       string    `json:"name"`
	ID         topic.ID  `json:"id"`
	Partitions int32     `json:"partitions"`
	Created    time.Time `json:"created"`
	Deleted    time.Time `json:"deleted"`
}

// mayUndelete asks for both rights, since undeleting makes a topic, and undoes what took Delete.
var mayUndelete = gate.Where("Create and Delete on the topic", func(rights *access.Rights, r *http.Request) bool {
	named := access.Topic(r.PathValue("topic"))
	mayCreate := rights.Allows(access.Create, named) || rights.Allows(access.Create, access.Cluster)
	return mayCreate && rights.Allows(access.Delete, named)
})

// Mount adds the routes. A change names its topic by id as well, so it is safe to send twice.
func Mount(routes *gate.Router, cfg Config) {
	routes.HandleFunc("GET "+Path, gate.User, cfg.list)
	routes.Handle("POST "+Path+"/{topic}/{id}/undelete", mayUndelete.Audited("undelete topic", "topic"), cfg.change(cfg.undelete))
	routes.Handle("DELETE "+Path+"/{topic}/{id}", gate.Topic(access.Delete, "topic").Audited("purge topic", "topic"), cfg.change(cfg.purge))
}

// list answers with those that the caller may know of, the last one deleted first.
func (cfg Config) list(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), answerTimeout)
	defer cancel()
	if err := cfg.Topics.Sync(ctx); err != nil {
		http.Error(w, err.Error(), statusOf(err))
		return
	}
	listed := []Topic{}
	for _, t := range slices.Backward(cfg.Topics.Current().Deleted()) {
		if gate.CallerOf(r).CanTopic(access.Describe, t.Name) {
			listed = append(listed, Topic{t.Name, t.ID, t.Partitions, time.UnixMilli(t.CreatedMs).UTC(), time.UnixMilli(t.Deleted.TimeMs).UTC()})
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(listed) // only a client that has left can fail it
}

// An action is done to a topic that exists, or is deleted.
type action func(context.Context, *http.Request, *topic.Topic) error

func (cfg Config) undelete(ctx context.Context, r *http.Request, t *topic.Topic) error {
	if t.Deleted == nil {
		return nil
	}
	return cfg.Topics.Undelete(ctx, t.ID, r.URL.Query().Get("replace") == "true")
}

func (cfg Config) purge(ctx context.Context, _ *http.Request, t *topic.Topic) error {
	return cfg.Topics.Purge(ctx, t.ID)
}

func (cfg Config) change(do action) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(limit.For(r.Context(), limit.Client{User: gate.CallerOf(r).Session.User()}), answerTimeout)
		defer cancel()
		if err := cfg.carryOut(ctx, r, do); err != nil {
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}
}

func (cfg Config) carryOut(ctx context.Context, r *http.Request, do action) error {
	heldUp, err := cfg.HeldUp(r)
	if err != nil {
		return err
	}
	if heldUp {
		return errHeldUp
	}
	if err := cfg.Topics.Sync(ctx); err != nil {
		return err
	}
	id, _ := uuid.Parse(r.PathValue("id")) // a malformed one finds no topic
	topics := cfg.Topics.Current()
	t := cmp.Or(topics.DeletedByID(id), topics.ByID(id))
	// Rights go by the name, so the id must be of a topic that has it.
	if t == nil || t.Name != r.PathValue("topic") {
		return topic.ErrNotKept
	}
	if err := do(ctx, r, t); err != nil {
		return err
	}
	if err := cfg.AwaitTranscript(ctx); err != nil {
		return fmt.Errorf("the change is in effect, but the bucket has no copy of it yet, so losing the whole catalog would undo it: %w", err)
	}
	return nil
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, topic.ErrNotKept):
		return http.StatusNotFound
	case errors.Is(err, topic.ErrExists):
		return http.StatusConflict
	case errors.Is(err, topic.ErrInvalidName), errors.Is(err, topic.ErrProtected), errors.Is(err, limit.ErrExceeded):
		return http.StatusUnprocessableEntity
	}
	return http.StatusServiceUnavailable
}
