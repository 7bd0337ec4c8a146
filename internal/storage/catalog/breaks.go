package catalog

import (
	"context"
	"errors"
)

// A break is a moment at which a client finds that none of its connections has lasted. Every
// member must stop for a catalog to be rolled back, so that is always a break, however quick it is.
// A new leader is none, and nor is a restart of the members in turn.

// ErrBroken refuses a commit under UnlessBroken. It was not sent.
var ErrBroken = errors.New("catalog: all connections were lost")

// Breaks returns how many c has had. Each is counted before any call gets through to what has come after it.
func Breaks(c Catalog) int64 {
	if counter, ok := c.(interface{ Breaks() int64 }); ok {
		return counter.Breaks()
	}
	return 0
}

type breaksKey struct{}

// UnlessBroken returns a context under which Commit sends nothing once there are more breaks than known.
func UnlessBroken(ctx context.Context, known int64) context.Context {
	return context.WithValue(ctx, breaksKey{}, known)
}

// CheckUnbroken is for a Catalog that counts breaks. It returns ErrBroken if no commit may be sent under ctx.
func CheckUnbroken(ctx context.Context, breaks int64) error {
	if known, ok := ctx.Value(breaksKey{}).(int64); ok && known != breaks {
		return ErrBroken
	}
	return nil
}
