package ingest

import "context"

// Rationing slows the producers that a broker lets in, but a lane that is loaded brings all that it
// was ever given: while it was out of memory, by another broker, or before a restart.
//
// So once producers have twice their memory, a lane that has many is loaded only as a visitor.
// Visitors share a room of their own, and leave it after one write. That is slow, and lasts until
// the lane's commits have made its producers idle, or others have made room.

// smallLaneProducers is how many a lane may have and never be a visitor.
const smallLaneProducers = 2 * leastLaneProducers

// visitorRoom is how many producers all visitors may have together.
func (c *Config) visitorRoom() int64 { return max(c.producerRoom()/4, 1) }

// awaitRoom is for a lane that is about to load a state with some count producers.
// Call loaded when that has ended, well or badly.
func (l *laneWriter) awaitRoom(ctx context.Context, count int64) (loaded func(), _ error) {
	all := l.w.arriving.Add(count) + l.w.producers.Load()
	if all <= 2*l.w.cfg.producerRoom() || count <= smallLaneProducers {
		return func() {
			l.recountProducers()
			l.w.arriving.Add(-count)
		}, nil
	}
	l.w.arriving.Add(-count)
	visit := min(count, l.w.cfg.visitorRoom())
	if err := l.w.visitors.Acquire(ctx, visit); err != nil {
		return nil, err
	}
	l.visit = visit
	return l.recountProducers, nil
}

// endVisit drops a visitor's state, unless there is room for it by now. A checkpoint that is
// due comes first: only that trims the catalog, and lets idle producers go.
func (l *laneWriter) endVisit() {
	if l.visit == 0 || l.checkpointDue() {
		return
	}
	if l.w.producers.Load() > 2*l.w.cfg.producerRoom() {
		l.unload()
	} else {
		l.leaveVisitors()
	}
}

func (l *laneWriter) leaveVisitors() {
	l.w.visitors.Release(l.visit)
	l.visit = 0
}
