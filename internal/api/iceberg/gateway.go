package iceberg

// An engine that needs keys gets ones that only a broker takes, and the broker as its store.
// So its rights are checked at every read. See journal/remote-signing.md for the cost.

import (
	"encoding/xml"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func (h *handler) mountGateway(routes *gate.Router) {
	h.toStore = &http.Transport{DialTLSContext: h.S3.DialTLS, MaxIdleConnsPerHost: 64, DisableCompression: true}
	if h.S3.Bucket != "" {
		routes.Refusing(denyAsS3).HandleFunc("GET /"+h.S3.Bucket+"/tables/{id}/{file...}", gate.Scoped("id"), h.relayRead)
	}
}

func denyAsS3(w http.ResponseWriter, status int, message string) {
	code := "SlowDown"
	if status != http.StatusServiceUnavailable {
		status, code = http.StatusForbidden, "AccessDenied"
	}
	w.WriteHeader(status)
	_ = xml.NewEncoder(w).Encode(struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}{Code: code, Message: message})
}

func (h *handler) relayRead(w http.ResponseWriter, r *http.Request) {
	caller, folder := gate.CallerOf(r), ""
	for _, t := range h.Topics.Current().All() {
		if t.ID.String() == r.PathValue("id") && caller.CanTopic(access.Read, t.Name) {
			folder = snapshot.Folder(t.ID)
		}
	}
	endpoint := "https://s3." + h.S3.Region + ".amazonaws.com"
	if len(h.S3.Endpoints) > 0 {
		endpoint = strings.TrimSuffix(h.S3.Endpoints[0], "/")
	}
	address, err := url.Parse(endpoint + r.URL.EscapedPath())
	read := objstore.Read{Method: r.Method, URL: address, Header: http.Header{}}
	if err != nil || folder == "" || read.CheckIn(h.S3, folder) != nil {
		denyAsS3(w, http.StatusForbidden, "this is not a file of a table that you may read")
		return
	}
	keys, err := h.Lender.Lend(r.Context(), caller.Session.User(), folder)
	var signed http.Header
	if err == nil {
		signed, err = read.Sign(r.Context(), keys, h.S3.Region, h.now())
	}
	if err != nil {
		denyAsS3(w, http.StatusServiceUnavailable, err.Error())
		return
	}
	proxy := httputil.ReverseProxy{Transport: h.toStore, Rewrite: func(p *httputil.ProxyRequest) {
		p.Out.URL, p.Out.Host, p.Out.Header = address, "", signed
		p.Out.Header["Range"] = r.Header["Range"]
	}}
	proxy.ServeHTTP(w, r)
}
