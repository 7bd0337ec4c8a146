package intake

// A Flow is the requests of one tenant, however many connections it has. The zero Flow is
// ready to use, with one Limiter.
type Flow struct {
	finish int64 // the tag of its last request; guarded by the Limiter's mutex
}

// A waiter is a request in the queue.
type waiter struct {
	tag      int64
	bytes    int
	index    int // in the queue, or -1 once it is out
	admitted chan struct{}
}

// A queue shares bytes equally among the Flows that wait, by self-clocked fair queueing.
// A request's tag is how many bytes its Flow will have had once it is served, and the lowest
// goes first. So a tenant that sends little hardly waits, however much the others send.
//
// It is a heap.Interface. Its length is bounded by the connections, since each waits with one request.
type queue struct {
	waiters []*waiter
	served  int64 // the highest tag so far, from which a Flow that was idle goes on
}

func (q *queue) tag(f *Flow, bytes int) int64 {
	f.finish = max(f.finish, q.served) + int64(bytes)
	return f.finish
}

func (q *queue) serve(tag int64) { q.served = max(q.served, tag) }

func (q *queue) Len() int { return len(q.waiters) }

func (q *queue) Less(i, j int) bool { return q.waiters[i].tag < q.waiters[j].tag }

func (q *queue) Swap(i, j int) {
	q.waiters[i], q.waiters[j] = q.waiters[j], q.waiters[i]
	q.waiters[i].index = i
	q.waiters[j].index = j
}

func (q *queue) Push(x any) {
	w := x.(*waiter)
	w.index = len(q.waiters)
	q.waiters = append(q.waiters, w)
}

func (q *queue) Pop() any {
	last := len(q.waiters) - 1
	w := q.waiters[last]
	q.waiters[last] = nil
	q.waiters = q.waiters[:last]
	w.index = -1
	return w
}
