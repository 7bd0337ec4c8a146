package s3_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func TestAConditionalPutIsJudgedWhenItEnds(t *testing.T) {
	store := s3test.Start(t, 1)
	url := store.URLs[0]
	// createAround returns the reply to a conditional PUT whose body stalls during meanwhile.
	createAround := func(key string, meanwhile func()) reply {
		body, upload := io.Pipe()
		request := signed(url, "PUT", key, "late", "If-None-Match", "*")
		request.Body = body
		replies := make(chan reply)
		go func() { replies <- send(request) }()
		_, _ = io.WriteString(upload, "la")
		eventually(t, "the upload has begun", func() bool {
			drafts, _ := filepath.Glob(filepath.Join(filepath.Dir(store.Nodes[0].Path(key)), "=[0-9]*")) // and not the tally of PUTs
			return len(drafts) > 0
		})
		meanwhile()
		_, _ = io.WriteString(upload, "te")
		_ = upload.Close()
		return <-replies
	}

	got := createAround("a", func() { want(t, signed(url, "PUT", "a", "first", "If-None-Match", "*"), 200, "") })
	if stored, _ := os.ReadFile(store.Nodes[0].Path("a")); got.status != 412 || got.code != "PreconditionFailed" || string(stored) != "first" {
		t.Errorf("the PUT that ended second got %d %q, and the object is %q", got.status, got.code, stored)
	}

	got = createAround("a", func() { want(t, signed(url, "DELETE", "a", ""), 204, "") })
	if got.status != 409 || got.code != "ConditionalRequestConflict" {
		t.Errorf("the PUT during which the key was deleted got %d %q", got.status, got.code)
	}
	want(t, signed(url, "PUT", "a", "again", "If-None-Match", "*"), 200, "")
}
