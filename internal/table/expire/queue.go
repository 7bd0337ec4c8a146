package expire

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// After a swap, a topic's line rests for restFactor times as long as that took, or
// for maxRest. The table's commits and other brokers need the root to stand still too.
const (
	restFactor = 2
	maxRest    = time.Second
)

// ErrOnlyCompacted refuses DeleteRecords, as Kafka does. The start of such a topic has the only values of its oldest keys.
var ErrOnlyCompacted = errors.New("the topic's cleanup.policy is compact without delete, so its events cannot be deleted by offset")

// A Queue joins one broker's DeleteRecords for a topic. Each swaps the table's root
// after an upload, so of those that run side by side all but one would lose.
type Queue struct {
	deleter Deleter

	mu    sync.Mutex
	lines map[topic.ID]*line
}

// A line is the calls for one topic. Whoever has the turn writes for the whole group.
type line struct {
	turn chan struct{}
	// open has the group that each user's new calls join. A commit checks only the rights of the caller who makes it.
	open  map[string]*group
	users int // calls, and a rest
}

// A group is calls that are written together. Its starts stop changing once it is not open.
type group struct {
	user    string
	starts  map[int32]record.Offset
	written chan struct{}
	calls   int // that have joined, and have not given up
}

// NewQueue returns a Queue that writes through deleter.
func NewQueue(deleter Deleter) *Queue {
	return &Queue{deleter: deleter, lines: map[topic.ID]*line{}}
}

// DeleteRecords is like the Deleter's, but for ErrOnlyCompacted and topic.ErrProtected. After an error the starts may still be raised.
func (q *Queue) DeleteRecords(ctx context.Context, id topic.ID, starts map[int32]record.Offset) error {
	l, g := q.join(id, limit.ClientOf(ctx).User, starts)
	select {
	case l.turn <- struct{}{}:
	case <-g.written:
		q.leave(id, l)
		return nil
	case <-ctx.Done():
		q.giveUp(l, g)
		q.leave(id, l)
		return ctx.Err()
	}

	began := time.Now()
	err := q.write(ctx, id, l, g)
	endTurn := func() {
		<-l.turn
		q.leave(id, l)
	}
	if err != nil {
		// The error may be this caller's own, so another of the group tries at once.
		endTurn()
		return err
	}
	time.AfterFunc(min(restFactor*time.Since(began), maxRest), endTurn)
	return nil
}

func (q *Queue) join(id topic.ID, user string, starts map[int32]record.Offset) (*line, *group) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.lines[id]
	if l == nil {
		l = &line{turn: make(chan struct{}, 1), open: map[string]*group{}}
		q.lines[id] = l
	}
	g := l.open[user]
	if g == nil {
		g = &group{user: user, starts: map[int32]record.Offset{}, written: make(chan struct{})}
		l.open[user] = g
	}
	for partition, start := range starts {
		g.starts[partition] = max(g.starts[partition], start)
	}
	g.calls++
	l.users++
	return l, g
}

// giveUp drops a group that nobody is left to write. Its user's next call would write it, however much later.
func (q *Queue) giveUp(l *line, g *group) {
	q.mu.Lock()
	defer q.mu.Unlock()
	g.calls--
	if g.calls == 0 && l.open[g.user] == g {
		delete(l.open, g.user)
	}
}

func (q *Queue) leave(id topic.ID, l *line) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l.users--
	if l.users == 0 {
		delete(q.lines, id)
	}
}

// write needs the line's turn.
func (q *Queue) write(ctx context.Context, id topic.ID, l *line, g *group) error {
	select {
	case <-g.written:
		return nil
	default:
	}
	q.mu.Lock()
	if l.open[g.user] == g {
		delete(l.open, g.user)
	}
	q.mu.Unlock()

	// The commit compares the settings that were judged, so none lands after a topic has been protected.
	var refusal error
	allowed, err := q.deleter.expireIf(ctx, id, g.starts, func(now topic.Config) bool {
		refusal = checkDeletable(now)
		return refusal == nil
	})
	if err != nil {
		return err
	}
	if !allowed {
		return refusal
	}
	close(g.written)
	return nil
}

// checkDeletable says why a client may not delete the records of a topic with these settings, if it may not.
func checkDeletable(config topic.Config) error {
	if config.Compacts() && !config.Expires() {
		return ErrOnlyCompacted
	}
	return config.CheckUnprotected("deleting its records")
}
