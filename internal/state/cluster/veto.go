package cluster

import "context"

type vetoKey struct{}

// WithVeto returns a context under which Commit first calls veto, and sends nothing if that fails.
// The vetoes that ctx has already are called after it.
//
// A node can be paused just after the call. A writer whose transaction is conditional on what it
// read before is still safe: if anything has changed meanwhile it must commit again, and ask again.
func WithVeto(ctx context.Context, veto func(context.Context) error) context.Context {
	outer, _ := ctx.Value(vetoKey{}).(func(context.Context) error)
	return context.WithValue(ctx, vetoKey{}, func(ctx context.Context) error {
		if err := veto(ctx); err != nil || outer == nil {
			return err
		}
		return outer(ctx)
	})
}

// Vetoed calls ctx's vetoes. It is also for those who commit a caller's change under a context of their own.
func Vetoed(ctx context.Context) error {
	if veto, ok := ctx.Value(vetoKey{}).(func(context.Context) error); ok {
		return veto(ctx)
	}
	return nil
}
