package publish

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

const (
	maxReplyBytes   = 64 << 20
	maxRefusalBytes = 400
)

// A refusal is a reply that tells of a failure.
type refusal struct {
	status int
	text   string
}

func (r *refusal) Error() string { return fmt.Sprintf("status %d: %s", r.status, r.text) }

func hasStatus(err error, status int) bool {
	r, ok := errors.AsType[*refusal](err)
	return ok && r.status == status
}

// exchange sends body as JSON, and decodes the answer into reply. Either may be nil. prepare adds the credentials.
func exchange(ctx context.Context, method, url string, body, reply any, prepare func(r *http.Request, body []byte) error) (err error) {
	var sent []byte
	if body != nil {
		if sent, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(sent))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if err := prepare(request, sent); err != nil {
		return err
	}
	// This follows no redirect, which could turn a change into a GET that succeeds.
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("%s: %w", request.URL.Host, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	if response.StatusCode >= http.StatusMultipleChoices {
		return &refusal{response.StatusCode, string(answer[:min(len(answer), maxRefusalBytes)])}
	}
	if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(answer, reply)
}
