package registry

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestOneSendersRegistrationsShareTransactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subjects, kinds = 300, 100
		cat := catalog.NewFaulty(catalog.NewMemory(), 1, catalog.Faults{Latency: 10 * time.Millisecond})
		defer cat.Close()
		handlers := newHandlers(t, cat)
		commits := 0
		cat.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			commits++
			return send()
		})
		call := func(node int, method, path, body string) int {
			reply := httptest.NewRecorder()
			request := httptest.NewRequest(method, path, strings.NewReader(body))
			request.Header.Set("Content-Type", "application/json")
			handlers[node].ServeHTTP(reply, request)
			var answer struct{ ID int }
			if err := json.Unmarshal(reply.Body.Bytes(), &answer); err != nil || answer.ID == 0 {
				t.Errorf("%s %s: %s", method, path, reply.Body)
			}
			return answer.ID
		}

		ids := make([]int, subjects)
		var clients sync.WaitGroup
		for i := range ids {
			body := fmt.Sprintf(`{"schema": "{\"type\": \"fixed\", \"name\": \"f\", \"size\": %d}"}`, 1+i%kinds)
			clients.Go(func() { ids[i] = call(0, "POST", fmt.Sprintf("/subjects/s%d/versions", i), body) })
		}
		clients.Wait()

		distinct := map[int]bool{}
		for i, id := range ids {
			distinct[id] = true
			if stored := call(1, "GET", fmt.Sprintf("/subjects/s%d/versions/1", i), ""); stored != id || id != ids[i%kinds] {
				t.Errorf("subject %d was told id %d, and has %d; the same schema was given %d", i, id, stored, ids[i%kinds])
			}
		}
		if len(distinct) != kinds || commits > 10 {
			t.Errorf("%d commits gave %d ids", commits, len(distinct))
		}
	})
}

func TestOnlySoManyRegistrationsWaitWithoutATurn(t *testing.T) {
	all := newTurns()
	keepsTurn := func(subject string, textBytes int) (*turn, bool) {
		all.all <- struct{}{}
		mine := &turn{of: all, held: []chan struct{}{all.all}}
		mine.awaitCommit(subject, textBytes)
		return mine, len(mine.held) > 0
	}
	first, kept := keepsTurn("a", maxCommittingBytes/2)
	_, keptForTheSubject := keepsTurn("a", 1)
	_, keptForItsSize := keepsTurn("b", maxCommittingBytes/2+1)
	first.end()
	_, keptAfterwards := keepsTurn("a", maxCommittingBytes)
	if kept || !keptForTheSubject || !keptForItsSize || keptAfterwards {
		t.Error(kept, keptForTheSubject, keptForItsSize, keptAfterwards)
	}
}
