package iceberg

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
)

// partsPath is where brokers fold parts of each other's union reads.
const partsPath = "/brokers/v1/live-parts"

const (
	// maxReplyBytes is far above what the files of one part can need.
	maxReplyBytes = 64 << 20
	// Connections to a broker are kept for as many parts as it usually has at once.
	idlePartConnections = 16
	idlePartTime        = time.Minute // less than the other end waits
)

// MountParts lets other brokers call help. No user may: the broker that asks has
// checked its own caller's rights.
func MountParts(routes *gate.Router, help func(ctx context.Context, request []byte) ([]byte, error)) {
	routes.HandleFunc("POST "+partsPath, gate.Node, func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
		defer cancel()
		request, err := io.ReadAll(r.Body)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		reply, err := help(ctx, request)
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		_, _ = w.Write(reply) // only a broker that has left can fail it
	})
}

// A PartsClient calls other brokers' MountParts.
type PartsClient struct{ transport *http.Transport }

// NewPartsClient returns one that connects with dial, which brings any TLS and this node's certificate.
func NewPartsClient(dial func(ctx context.Context, address string) (net.Conn, error)) *PartsClient {
	return &PartsClient{&http.Transport{
		DialContext:         func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		MaxIdleConnsPerHost: idlePartConnections, IdleConnTimeout: idlePartTime,
	}}
}

// Call is for live.Config.
func (c *PartsClient) Call(ctx context.Context, address string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+partsPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header["Idempotency-Key"] = nil // so it is sent again if an idle connection turns out to be closed
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.300s", response.Status, bytes.TrimSpace(reply))
	}
	return reply, err
}

// Close ends the connections that are idle.
func (c *PartsClient) Close() { c.transport.CloseIdleConnections() }
