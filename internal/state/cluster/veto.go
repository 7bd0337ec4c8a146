package cluster

import "context"

type vetoKey struct{}

// WithVeto returns a context under which Commit first calls veto, and sends nothing if that fails.
//
// A node can be paused just after the call. A writer whose transaction is conditional on what it
// read before is still safe: if anything has changed meanwhile it must commit again, and ask again.
func WithVeto(ctx context.Context, veto func(context.Context) error) context.Context {
	return context.WithValue(ctx, vetoKey{}, veto)
}

func vetoed(ctx context.Context) error {
	if veto, ok := ctx.Value(vetoKey{}).(func(context.Context) error); ok {
		return veto(ctx)
	}
	return nil
}
