package erasures

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/fair"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestASlowBodyHoldsNoTurnAndOneUserGetsHalfOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turns = 4
		var working atomic.Int64
		release := make(chan struct{})
		routes := gate.New(gate.Config{})
		routes.Handle("GET /{topic}", gate.Topic(access.Describe, "topic"), serve(fair.NewSlots(turns, maxWaiting), func(*http.Request) (int, error) {
			working.Add(1)
			<-release
			return 0, nil
		}))
		var requests sync.WaitGroup
		ask := func(body io.Reader) {
			requests.Go(func() {
				routes.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "http://localhost/orders", body))
			})
			synctest.Wait()
		}
		slow, sender := io.Pipe()
		if ask(slow); working.Load() > 0 {
			t.Error("a request has a turn before its body has come")
		}
		for range 2 * maxWaiting {
			ask(http.NoBody)
		}
		if got := working.Load(); got != turns/2 {
			t.Errorf("%d requests of one user are worked on at once", got)
		}
		_ = sender.Close()
		close(release)
		requests.Wait()
	})
}

func TestOneUserCannotTakeAllErasures(t *testing.T) {
	cat := catalog.NewMemory()
	limits := limit.New(limit.Config{UserPercent: 25, Unshared: []string{"admin"}, Logger: slog.New(slog.DiscardHandler)})
	s := &server{Config: Config{Catalog: cat, Limits: limits}}
	for i := range limits.Most(limit.Erasures) / 4 {
		r := erasure.Request{ID: fmt.Sprint("g", i), TopicID: topic.ID{1, byte(i % 8)}, User: "eve"}
		if _, err := cat.Commit(t.Context(), erasure.Swap(r.Begin(0))); err != nil {
			t.Fatal(err)
		}
	}
	for user, hasRoom := range map[string]bool{"eve": false, "ana": true, "admin": true} {
		if err := s.requireRoom(t.Context(), &topic.Topic{Name: "orders", ID: topic.ID{2}}, user); (err == nil) != hasRoom {
			t.Errorf("%s gets %v", user, err)
		}
	}
}
