package attack

import (
	"context"
	"net/http"
	"sync"
	"time"
)

// AbandonedLoads sends EmptyMessages, and meanwhile asks for the topic's live table
// again and again. The broker must fold them itself, and nobody waits for the answer.
func AbandonedLoads(ctx context.Context, t Target) error {
	var loading sync.WaitGroup
	defer loading.Wait()
	loading.Go(func() {
		for ctx.Err() == nil {
			brief, giveUp := context.WithTimeout(ctx, 3*time.Second)
			_ = t.call(brief, http.MethodGet, "/v1/namespaces/live/tables/"+t.Topic, nil, new(any))
			giveUp()
			sleep(ctx, redialGap)
		}
	})
	return EmptyMessages(ctx, t)
}
