package catalogserver

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/tier"
)

// The database is closed after the port, and a call that read it then would crash the process.
func TestThePortIsNotClosedUntilItsCallsHaveEnded(t *testing.T) {
	tier.Slow(t)
	c := &cluster{TB: t}
	member := &process{Config: Config{Name: "a", Dir: t.TempDir(), Listen: freeAddress(), Members: map[string]string{"a": freeAddress()}}}
	s := must(startServer(must(New(member.Config)).cfg, "test", slog.New(slog.DiscardHandler)))
	defer s.stop()
	<-s.ReadyNotify()
	close(s.open)

	database := s.Backend().ReadTx().(sync.Locker)
	var released atomic.Bool
	release := sync.OnceFunc(func() {
		released.Store(true)
		database.Unlock()
	})
	database.Lock()
	defer release()
	c.await("a call to wait for the database", func() bool {
		member.status()
		stacks := make([]byte, 16<<20)
		return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "_Maintenance_Status_Handler(")
	})

	// A port that waits passes, however long or short this is.
	time.AfterFunc(time.Second, release)
	s.closePort()
	s.closePort = nil
	if !released.Load() {
		t.Error("the port was closed while a call was under way")
	}
}

// On a busy machine, a request that was accepted before the port closed can run after the database has.
func TestARequestThatOutlivesTheDatabaseIsRefused(t *testing.T) {
	cfg := Config{Name: "a", Dir: t.TempDir(), Listen: freeAddress(), Members: map[string]string{"a": freeAddress()}}
	etcd := must(startServer(cfg, "cluster", slog.New(slog.DiscardHandler)))
	<-etcd.ReadyNotify()
	ask := func() int {
		reply := httptest.NewRecorder()
		etcd.serveVersion(reply, httptest.NewRequest(http.MethodGet, "/version", nil))
		return reply.Code
	}
	if got := ask(); got != http.StatusOK {
		t.Errorf("a running member answered %d", got)
	}
	etcd.stop()
	if got := ask(); got != http.StatusServiceUnavailable {
		t.Errorf("a stopped member answered %d", got)
	}
}
