package iceberg

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

// replyIfChanged answers a load, with 304 if the client has that very answer already.
// The ETag is of the whole answer, so it changes with the lent keys too.
func replyIfChanged(w http.ResponseWriter, r *http.Request, body object) error {
	text, err := encodeLoad(body)
	if err != nil {
		return err
	}
	sum := sha256.Sum256(text)
	w.Header().Set("ETag", fmt.Sprintf(`"%x"`, sum[:16]))
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(text))
	return nil
}

// encodeLoad is json.Marshal, but does not parse the metadata again. That is nearly all of the answer.
func encodeLoad(body object) ([]byte, error) {
	metadata, isRaw := body["metadata"].(json.RawMessage)
	if !isRaw || len(body) == 1 {
		return json.Marshal(body)
	}
	others := maps.Clone(body)
	delete(others, "metadata")
	text, err := json.Marshal(others)
	if err != nil {
		return nil, err
	}
	return slices.Concat([]byte(`{"metadata":`), metadata, []byte(","), text[len("{"):]), nil
}
