package iceberg

// DuckDB reads a small table of "latest" from the brokers, which spares it four trips to the store.
// See docs/internals/formats/latest.md.

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/fair"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
)

const (
	linksPath = "/v1/links/"
	// Each link that is being served may hold a file of its own. One user gets half.
	maxLinks        = 32
	maxWaitingLinks = 1024
)

// Links gives what those of an answer lead to. *live.Loader implements it.
type Links interface {
	// Prefetched is Tables.Latest for an engine that will follow links.
	Prefetched(context.Context, topic.ID) (live.Table, error)
	Follow(ctx context.Context, id topic.ID, base, link string) ([]byte, error)
}

var errNoObject = &failure{http.StatusNotFound, "NotFoundException", "there is no such file of latest; load the table again"}

func (h *handler) mountLinks() {
	h.following = fair.NewSlots(maxLinks, maxWaitingLinks)
	reader := gate.Pass("pass", "topic", func(rights *access.Rights, r *http.Request) bool {
		_, name := topicIn(r)
		return rights.Allows(access.Read, access.Topic(name))
	})
	h.gate.HandleFunc("GET "+linksPath+"{topic}/{pass}/{link...}", reader, h.serveLink)
}

// topicIn parses a link's topic, whose id and name the pass ties together. Rights go by the name, and a query may outlive its topic.
func topicIn(r *http.Request) (id topic.ID, name string) {
	text, name, _ := strings.Cut(r.PathValue("topic"), ".")
	id, _ = uuid.Parse(text) // a wrong one has no objects
	return id, name
}

func (h *handler) serveLink(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
	defer cancel()
	err := h.sendLinked(w, r.WithContext(ctx))
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrRange) {
		err = errNoObject
	}
	if err != nil {
		// The path is logged, and the pass is a secret.
		hidden := r.Clone(r.Context())
		hidden.URL.Path = linksPath + r.PathValue("topic")
		f := h.explain(hidden, err)
		reply(w, f.Code, object{"error": f})
	}
}

func (h *handler) sendLinked(w http.ResponseWriter, r *http.Request) error {
	user := h.gate.Account(r)
	if err := h.following.Enter(r.Context(), user); err != nil {
		return live.ErrGreedy
	}
	defer h.following.Leave(user)
	id, _ := topicIn(r)
	data, err := h.Links.Follow(r.Context(), id, linkBase(r, r.PathValue("topic"), r.PathValue("pass")), r.PathValue("link"))
	if err != nil {
		return err
	}
	// A client that stops reading must not keep the file in memory. Only a test's recorder has no deadlines.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(requestTimeout))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("ETag", `"1"`) // it never changes
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
	return nil
}

func linkBase(r *http.Request, subject, pass string) string {
	return gate.BaseURL(r) + linksPath + subject + "/" + pass + "/"
}

// linksFor returns the base of the links that a load's answer may have, or "". No DuckDB before 1.5.5 has been tried with them.
func (h *handler) linksFor(r *http.Request, t *topic.Topic) string {
	if h.Links == nil || r.PathValue("namespace") != latest || !duckDBOf(r).atLeast(1, 5, 5) || gate.BaseURL(r) == "" {
		return ""
	}
	subject := t.ID.String() + "." + t.Name
	return linkBase(r, subject, h.gate.IssuePass(r, subject, tokenLife))
}
