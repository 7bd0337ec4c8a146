package kafka

// Not going on with a change once its client has left. See journal/bug-a-change-outlives-its-client.md.
//
// The reading goroutine sees a close only after all that was sent before it, and may be waiting
// for this very request to end. So the kernel is asked, before each commit.
//
// Even the kernel sees no close behind more bytes than its buffer takes. So
// a request that can delete events also keeps to the topics that it began with.

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// errNewerTopic has a code that was true at some moment during the request.
var errNewerTopic = refusal{kerr.UnknownTopicOrPartition, "the topic that has this name now was made after the request began, and is left as it is"}

// untilClientLeaves returns a context that ends at the first commit to find the client's end closed, and vetoes that.
// The connection's phases go on, since batches with acks=0 may still be unread.
func (c *conn) untilClientLeaves(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	return cluster.WithVeto(ctx, func(context.Context) error {
		if !c.clientLeft() {
			return nil
		}
		cancel() // or the rest would use up the pace of others' changes
		return context.Canceled
	}), cancel
}

func (c *conn) clientLeft() bool {
	if c.tcp == nil {
		return false
	}
	path, _ := readPathInfo(c.tcp)
	return path.closed
}

// meantTopics says which topic each name of one request stands for. Only the writing goroutine uses it.
type meantTopics struct {
	names []string
	ids   map[string]topic.ID // zero for a name that had no topic; nil before the first change
}

type meantTopicsKey struct{}

func withMeantTopics(ctx context.Context, req kmsg.Request) context.Context {
	return context.WithValue(ctx, meantTopicsKey{}, &meantTopics{names: topicsHarmedBy(req)})
}

// meantIDs returns the ids that a request's names had at its first call. current must have been read just now.
func meantIDs(ctx context.Context, current *topic.Set) map[string]topic.ID {
	meant, ok := ctx.Value(meantTopicsKey{}).(*meantTopics)
	if !ok {
		return nil
	}
	if meant.ids == nil {
		meant.ids = make(map[string]topic.ID, len(meant.names))
		for _, name := range meant.names {
			if t := current.ByName(name); t != nil {
				meant.ids[name] = t.ID
			} else if current.Unreadable(name) == nil {
				meant.ids[name] = topic.ID{}
			}
		}
	}
	return meant.ids
}
