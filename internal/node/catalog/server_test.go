package catalog

import (
	"log/slog"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The database is closed after the port, and a call that read it then would crash the process.
func TestThePortIsNotClosedUntilItsCallsHaveEnded(t *testing.T) {
	c := &cluster{TB: t}
	member := &process{Config: Config{Name: "a", Dir: t.TempDir(), Listen: freeAddress(), Members: map[string]string{"a": freeAddress()}}}
	s := must(startServer(must(New(member.Config)).cfg, "test", slog.New(slog.DiscardHandler)))
	defer s.stop()
	<-s.ReadyNotify()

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
