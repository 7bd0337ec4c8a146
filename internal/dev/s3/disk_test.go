package s3_test

import (
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
)

func TestPutSucceedsOnlyAfterSyncingFileAndFolder(t *testing.T) {
	store := s3test.Start(t, 1)
	node := store.Nodes[0]
	for failAt := range 3 {
		key := fmt.Sprint("key", failAt)
		var synced []string
		node.WatchSyncs(func(path string) error {
			what := "file"
			if path == filepath.Dir(node.Path(key)) {
				what = "folder"
			}
			if _, err := os.Stat(node.Path(key)); err == nil {
				what += " after the rename"
			}
			if synced = append(synced, what); len(synced) == failAt+1 {
				return syscall.EIO
			}
			return nil
		})
		request, reply := signed(store.URLs[0], "PUT", key, "data"), httptest.NewRecorder()
		node.ServeHTTP(reply, request)
		order := []string{"file", "folder after the rename"}
		if status := []int{500, 500, 200}[failAt]; reply.Code != status || !slices.Equal(synced, order[:min(failAt+1, 2)]) {
			t.Errorf("with sync %d failing: %d after syncing %q", failAt, reply.Code, synced)
		}
	}
}

func TestDeleteThatIsSentAgainStillSyncsTheFolder(t *testing.T) {
	store := s3test.Start(t, 1)
	node := store.Nodes[0]
	want(t, signed(store.URLs[0], "PUT", "key", "data"), 200, "")
	node.WatchSyncs(func(string) error { return syscall.EIO })
	for attempt := range 2 {
		reply := httptest.NewRecorder()
		if node.ServeHTTP(reply, signed(store.URLs[0], "DELETE", "key", "")); reply.Code != 500 {
			t.Errorf("attempt %d got %d, though no sync has succeeded", attempt, reply.Code)
		}
	}
}

func TestRestartKeepsEveryObject(t *testing.T) {
	store := s3test.Start(t, 1)
	etags := make(map[string]string)
	for _, key := range []string{"a", "a/b", "..", "%2B%40%25", strings.Repeat("%C3%BC", 500), strings.Repeat("x", 240) + ".."} {
		etags[key] = want(t, signed(store.URLs[0], "PUT", key, key), 200, "").header.Get("ETag")
	}
	want(t, signed(store.URLs[0], "PUT", "gone", ""), 200, "")
	want(t, signed(store.URLs[0], "DELETE", "gone", ""), 204, "")
	store.Nodes[0].Stop()
	draft := filepath.Join(filepath.Dir(store.Nodes[0].Path("a")), "=1")
	if err := os.WriteFile(draft, []byte("cut short by a crash"), 0o600); err != nil {
		t.Fatal(err)
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s3test.Serve(t, store.Nodes[0].Config, listener)
	url := "http://" + listener.Addr().String()
	for key, etag := range etags {
		if got := want(t, signed(url, "GET", key, "", "If-Match", etag), 200, ""); got.body != key {
			t.Errorf("%s read as %q", key, got.body)
		}
	}
	want(t, signed(url, "GET", "gone", ""), 404, "NoSuchKey")
	if _, err := os.Stat(draft); err == nil {
		t.Error("a draft outlived the restart")
	}
}

func TestNodeRefusesADiskThatIsNotItsOwn(t *testing.T) {
	store := s3test.Start(t, 2)
	other := s3test.Start(t, 2, func(c *s3.Config) { c.Identity.Store = "other" })
	store.Nodes[1].Stop()
	other.Nodes[0].Stop()
	wiped := t.TempDir()
	cfg := store.Nodes[0].Config
	if err := s3.Format(wiped, cfg.Identity); err != nil || os.Remove(filepath.Join(wiped, "objects", "63")) != nil {
		t.Fatal(err)
	}
	for dir, reason := range map[string]string{
		t.TempDir():                 "is empty",
		filepath.Join(wiped, "new"): "is empty",
		wiped:                       "cannot read the objects",
		store.Nodes[1].Config.Dir:   `belongs to node 1 of 2 of store "test"`,
		other.Nodes[0].Config.Dir:   `belongs to node 0 of 2 of store "other"`,
		cfg.Dir:                     "in use",
	} {
		cfg.Dir, cfg.Registerer = dir, nil
		if _, err := s3.New(cfg); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
	if err := s3.Format(other.Nodes[0].Config.Dir, cfg.Identity); err == nil {
		t.Error("formatted another store's disk")
	}
}

func TestNodeAtTheWrongAddressDoesNotAnswer(t *testing.T) {
	store := s3test.Start(t, 3, func(c *s3.Config) { c.Peers = []string{c.Peers[0], c.Peers[2], c.Peers[1]} })
	want(t, signed(store.URLs[0], "GET", "?list-type=2", ""), 503, "ServiceUnavailable")
}

func TestVanishedFileIsAnErrorAndNotAMissingKey(t *testing.T) {
	store := s3test.Start(t, 1)
	want(t, signed(store.URLs[0], "PUT", "a", "data"), 200, "")
	if err := os.RemoveAll(store.Nodes[0].Config.Dir); err != nil {
		t.Fatal(err)
	}
	want(t, signed(store.URLs[0], "GET", "a", ""), 500, "InternalError")
	want(t, signed(store.URLs[0], "PUT", "b", "data"), 500, "InternalError")
}

func TestFullDiskRefusesPutsUntilThereIsRoom(t *testing.T) {
	store := s3test.Start(t, 1, func(c *s3.Config) { c.Capacity = 3 << 20 })
	url, body := store.URLs[0], strings.Repeat("x", 2<<20)
	want(t, signed(url, "PUT", "a", body), 200, "")
	want(t, signed(url, "PUT", "b", body), 507, "InsufficientStorage")
	want(t, signed(url, "GET", "b", ""), 404, "NoSuchKey")
	want(t, signed(url, "GET", "a", ""), 200, "")
	left, _ := filepath.Glob(store.Nodes[0].Config.Dir + "/objects/*/*")
	left = slices.DeleteFunc(left, func(path string) bool { return strings.Contains(path, "/=puts-") })
	if len(left) != 1 {
		t.Errorf("the disk holds %v, want one object and not the refused body", left)
	}
	want(t, signed(url, "DELETE", "a", ""), 204, "")
	want(t, signed(url, "PUT", "b", body), 200, "")
}

func TestProducersLeaveRoomForWhatFreesTheStore(t *testing.T) {
	store := s3test.Start(t, 1, func(c *s3.Config) { c.Capacity = 1000 })
	url, tenth := store.URLs[0], strings.Repeat("x", 100)
	want(t, signed(url, "PUT", "log/1", strings.Repeat(tenth, 8)), 200, "")
	want(t, signed(url, "PUT", "log/2", "x"), 507, "InsufficientStorage")
	want(t, signed(url, "PUT", "tables/t/data/1.parquet", tenth), 200, "")
	want(t, signed(url, "PUT", "tables/t/data/2.parquet", "x"), 507, "InsufficientStorage")
	want(t, signed(url, "PUT", "backups/1", tenth), 200, "")
	want(t, signed(url, "PUT", "backups/2", "x"), 507, "InsufficientStorage")
}
