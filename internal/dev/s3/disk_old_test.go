package s3_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestNodeRefusesAnOlderCopyOfItsOwnDisk(t *testing.T) {
	store := s3test.Start(t, 1)
	cfg, old := store.Nodes[0].Config, filepath.Join(t.TempDir(), "old")
	if err := os.CopyFS(old, os.DirFS(cfg.Dir)); err != nil {
		t.Fatal(err)
	}
	want(t, signed(store.URLs[0], "PUT", "key", "data"), 200, "")
	store.Nodes[0].Stop()
	if err := errors.Join(os.RemoveAll(cfg.Dir), os.Rename(old, cfg.Dir)); err != nil {
		t.Fatal(err)
	}

	var verdict error
	cfg.Registerer = nil
	if node, err := s3.New(cfg); err == nil {
		reply := httptest.NewRecorder()
		if node.ServeHTTP(reply, signed(store.URLs[0], "GET", "key", "")); reply.Code == http.StatusNotFound {
			verdict = errors.New("it starts, and calls an object missing that it has confirmed")
		}
	}
	knownbug.Shows(t, verdict)
}
