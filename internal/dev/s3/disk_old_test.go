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

// startOnOlderCopy puts back a folder that has the node's, and returns an error if the node then denies an object.
// The copy lacks the files that the patterns match.
func startOnOlderCopy(t *testing.T, folderOf func(dir string) string, patterns ...string) error {
	store := s3test.Start(t, 1)
	cfg, old := store.Nodes[0].Config, filepath.Join(t.TempDir(), "old")
	cfg.Registerer = nil
	cfg.Dir = filepath.Join(t.TempDir(), "disk")
	folder := folderOf(cfg.Dir)
	if err := s3.Format(cfg.Dir, cfg.Identity); err != nil {
		t.Fatal(err)
	}
	// answer starts the node for one request. It returns zero if the node refuses its disk.
	answer := func(method, key, body string) int {
		node, err := s3.New(cfg)
		if err != nil {
			return 0
		}
		defer node.Close()
		reply := httptest.NewRecorder()
		node.ServeHTTP(reply, signed(store.URLs[0], method, key, body))
		return reply.Code
	}

	first := answer("PUT", "first", "data")
	err := os.CopyFS(old, os.DirFS(folder))
	for _, pattern := range patterns {
		files, _ := filepath.Glob(filepath.Join(old, pattern))
		for _, file := range files {
			err = errors.Join(err, os.Remove(file))
		}
	}
	put, got := answer("PUT", "key", "data"), answer("GET", "key", "")
	if err = errors.Join(err, os.RemoveAll(folder), os.Rename(old, folder)); err != nil || first != 200 || put != 200 || got != 200 {
		t.Fatal(first, put, got, err)
	}
	if answer("GET", "key", "") == http.StatusNotFound {
		return errors.New("it starts, and calls an object missing that it has confirmed")
	}
	return nil
}

func TestNodeRefusesAnOlderCopyOfItsOwnDisk(t *testing.T) {
	if err := startOnOlderCopy(t, filepath.Clean); err != nil {
		t.Error(err)
	}
}

// All that the node can read is then as it was before the PUT.
func TestALoneNodeRefusesAnOlderCopyOfItsWholeVolume(t *testing.T) {
	knownbug.Shows(t, startOnOlderCopy(t, filepath.Dir))
}

func TestNodeRefusesACopyOfItsDiskThatAnEarlierReleaseWrote(t *testing.T) {
	if err := startOnOlderCopy(t, filepath.Clean, "*/*puts-*", "*/*/*puts-*"); err != nil {
		t.Error(err)
	}
}

// An earlier release takes the tallies for drafts, and removes them.
func TestNodeServesItsOwnDiskAfterAnEarlierReleaseHasHadIt(t *testing.T) {
	store := s3test.Start(t, 1)
	cfg := store.Nodes[0].Config
	cfg.Registerer = nil
	cfg.Dir = filepath.Join(t.TempDir(), "disk")
	if err := s3.Format(cfg.Dir, cfg.Identity); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		node, err := s3.New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		node.ServeHTTP(httptest.NewRecorder(), signed(store.URLs[0], "PUT", "key", "data"))
		node.Close()
		tallies, _ := filepath.Glob(filepath.Join(cfg.Dir, "*/*/*puts-*"))
		for _, tally := range tallies {
			err = errors.Join(err, os.Remove(tally))
		}
		if err != nil || len(tallies) == 0 {
			t.Fatal(tallies, err)
		}
	}
}
