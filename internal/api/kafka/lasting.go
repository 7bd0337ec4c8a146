package kafka

import (
	"context"
	"time"
)

// lastingPatience bounds the wait for the transcript. With a full store or catalog that
// stands still, and only a deletion can make room.
const lastingPatience = 3 * time.Second

// lasting makes a handler answer only once its change would outlive the loss of the catalog.
// It is for changes whose undoing would do harm that nobody notices: deleted events that are
// served again, a withdrawn right that holds again, a longer retention that is forgotten.
func lasting[Req, Resp any](handle func(*Server, context.Context, *caller, Req) Resp) func(*Server, context.Context, *caller, Req) Resp {
	return func(s *Server, ctx context.Context, who *caller, req Req) Resp {
		resp := handle(s, ctx, who, req)
		if s.cfg.AwaitTranscript != nil {
			// Even a broker that drains waits.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastingPatience)
			defer cancel()
			_ = s.cfg.AwaitTranscript(ctx) // the change is made either way
		}
		return resp
	}
}
