package objstore

import "context"

// A priority is what a call may spend to be quick. It travels in the context, so
// it passes through every Store that wraps another.
type priority int

const (
	background priority = iota
	foreground
	urgent
	probing // see probe.go
)

type priorityKey struct{}

// Foreground marks calls that a client is waiting for. They do not queue behind
// the node's other calls when the store is overloaded, so their caller must bound them.
func Foreground(ctx context.Context) context.Context {
	return context.WithValue(ctx, priorityKey{}, foreground)
}

// Urgent is Foreground for calls that are worth twice their price. Each starts a
// second attempt, an eager hedge, at once, unless the store seems overloaded.
func Urgent(ctx context.Context) context.Context {
	return context.WithValue(ctx, priorityKey{}, urgent)
}

// IsUrgent reports whether ctx is from Urgent.
func IsUrgent(ctx context.Context) bool { return priorityOf(ctx) == urgent }

func priorityOf(ctx context.Context) priority {
	p, _ := ctx.Value(priorityKey{}).(priority)
	return p
}
