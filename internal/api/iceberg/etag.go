package iceberg

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// replyIfChanged answers a load, with 304 if the client has that very answer already.
// The ETag is of the whole answer, so it changes with the lent keys too.
func replyIfChanged(w http.ResponseWriter, r *http.Request, body object) error {
	text, err := json.Marshal(body)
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
