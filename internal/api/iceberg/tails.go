package iceberg

// A broker still has the small tail that it has just folded, so engines that can are spared the
// trips to the store for it. See docs/formats/live.md.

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

// Tails gives the objects of union reads. *live.Loader implements it.
type Tails interface {
	Recent(object string) []byte
	Follow(ctx context.Context, id topic.ID, base, link string) ([]byte, error)
}

var errNoObject = &failure{http.StatusNotFound, "NotFoundException", "there is no such file of a union read"}

func (h *handler) mountTails() {
	h.links = fair.NewSlots(maxLinks, maxWaitingLinks)
	reader := gate.Where("Read on the topic", func(rights *access.Rights, r *http.Request) bool {
		id, _ := topicIn(r)
		t := h.Topics.Current().ByID(id)
		return t != nil && rights.Allows(access.Read, access.Topic(t.Name))
	})
	h.gate.Handle("GET /v1/tails/{topic}/{name}", reader, h.serveFile(h.sendRecent))
	h.gate.Handle("GET "+linksPath+"{topic}/{pass}/{link...}", gate.Pass("pass", "topic"), h.serveFile(h.sendLinked))
}

// topicIn parses a path's topic. A link has the name too, since rights go by that, and a query may outlive its topic.
func topicIn(r *http.Request) (id topic.ID, name string) {
	text, name, _ := strings.Cut(r.PathValue("topic"), ".")
	id, err := uuid.Parse(text)
	if err != nil {
		return uuid.Nil, name
	}
	return id, name
}

func (h *handler) serveFile(send func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		err := send(w, r.WithContext(ctx))
		if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrRange) {
			err = errNoObject
		}
		if err != nil {
			f := h.explain(r, err)
			reply(w, f.Code, object{"error": f})
		}
	}
}

// sendRecent is for a client that turns to the store by itself.
func (h *handler) sendRecent(w http.ResponseWriter, r *http.Request) error {
	id, _ := topicIn(r)
	data := h.Tails.Recent(live.ObjectNamed(id, r.PathValue("name")))
	if data == nil {
		return errNoObject
	}
	sendFile(w, r, data)
	return nil
}

func (h *handler) sendLinked(w http.ResponseWriter, r *http.Request) error {
	id, name := topicIn(r) // the pass vouches that the two belong together
	if !gate.CallerOf(r).CanTopic(access.Read, name) {
		return errNoObject
	}
	user := h.gate.Account(r)
	if err := h.links.Enter(r.Context(), user); err != nil {
		return live.ErrGreedy
	}
	defer h.links.Leave(user)
	data, err := h.Tails.Follow(r.Context(), id, linkBase(r, r.PathValue("topic"), r.PathValue("pass")), r.PathValue("link"))
	if err == nil {
		sendFile(w, r, data)
	}
	return err
}

func sendFile(w http.ResponseWriter, r *http.Request, data []byte) {
	// A client that stops reading must not keep the file in memory. Only a test's recorder has no deadlines.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(requestTimeout))
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("ETag", `"1"`) // it never changes
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data))
}

func linkBase(r *http.Request, subject, pass string) string {
	return gate.BaseURL(r) + linksPath + subject + "/" + pass + "/"
}

// linksFor returns the base of the links that a load's answer may have, or "".
func (h *handler) linksFor(r *http.Request, t *topic.Topic, table live.Table) string {
	if h.Tails == nil || !table.Linkable || gate.BaseURL(r) == "" {
		return ""
	}
	subject := t.ID.String() + "." + t.Name
	return linkBase(r, subject, h.gate.IssuePass(r, subject, tokenLife))
}
