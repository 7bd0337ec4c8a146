package iceberg

// Keys cannot be called back. So an engine that can do without them gets none: it asks for a
// signature for each read, and loses the table as soon as its user does.

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const maxSignRequestBytes = 64 << 10

// signerSetting returns the name under which the client looks for the signer's address,
// or "" if it needs keys. Trino uses Java's library but reads files by itself, and says so in a header.
func signerSetting(r *http.Request) string {
	java, isJava := javaLibraryOf(r)
	accepted := strings.Join(r.Header.Values("X-Iceberg-Access-Delegation"), ",")
	switch {
	case !isJava, accepted != "" && !strings.Contains(accepted, "remote-signing"):
		return ""
	case java.atLeast(1, 12):
		return "rest.remote-signing.endpoint"
	case java.atLeast(1, 11):
		return "signer.endpoint"
	}
	return ""
}

// signRead runs for every read of a file, so it asks neither the catalog nor the store when all is well.
func (h *handler) signRead(r *http.Request) (any, error) {
	var request struct {
		Method, URI, Region string
		Headers             http.Header
	}
	if err := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxSignRequestBytes)).Decode(&request); err != nil {
		return nil, badRequest(err)
	}
	address, err := url.Parse(request.URI)
	if err != nil {
		return nil, badRequest(err)
	}
	read := objstore.Read{Method: request.Method, URL: address, Header: request.Headers}

	folder, err := h.folderOf(r, read)
	if err != nil {
		// The table may have been loaded from a broker that knows of a newer topic.
		if err := h.Topics.Sync(r.Context()); err != nil {
			return nil, err
		}
		folder, err = h.folderOf(r, read)
	}
	if errors.Is(err, objstore.ErrNotARead) {
		return nil, &failure{http.StatusForbidden, "ForbiddenException", err.Error()}
	}
	if err != nil {
		return nil, err
	}
	keys, err := h.Lender.Lend(r.Context(), gate.CallerOf(r).Session.User(), folder)
	if err != nil {
		return nil, err
	}
	headers, err := read.Sign(r.Context(), keys, request.Region, h.now())
	return object{"uri": request.URI, "headers": headers}, err
}

// folderOf returns the folder of the request's table, if the caller may read the table and read stays in that folder.
func (h *handler) folderOf(r *http.Request, read objstore.Read) (string, error) {
	t, _, err := h.findKnown(r)
	if err != nil {
		return "", err
	}
	folder := snapshot.Folder(t.ID)
	return folder, read.CheckIn(h.S3, folder)
}
