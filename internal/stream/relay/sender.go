package relay

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// A sender chooses the path of one connection's requests.
type sender struct {
	r        *Relay
	plan     *plan // of all that is in flight
	inFlight sync.WaitGroup
}

// Open makes a Relay an ingest.Path.
func (r *Relay) Open() ingest.Appender { return &sender{r: r} }

// Append waits for earlier requests if a lane's path has changed.
func (s *sender) Append(req *ingest.Request) {
	if req.Relayed {
		s.r.cfg.Writer.Submit(req)
		return
	}

	next := s.r.currentPlan()
	if s.plan == nil {
		s.plan = next
	} else if next != s.plan && differ(req, s.plan, next) {
		// On its new path this request could overtake them.
		s.inFlight.Wait()
		s.plan = s.r.currentPlan()
	}

	s.countUntilDone(req)
	for i := range req.Batches {
		if s.plan.pathOf(&req.Batches[i]) != nil {
			s.split(req)
			return
		}
	}
	s.r.cfg.Writer.Submit(req)
}

// countUntilDone adds req to what is in flight.
func (s *sender) countUntilDone(req *ingest.Request) {
	s.inFlight.Add(1)
	done := req.Done
	req.Done = func() {
		req.Done = done // its owner may use it again
		s.inFlight.Done()
		done()
	}
}

func (p *plan) pathOf(b *ingest.Batch) *link {
	if b.Err != nil || b.Producer == record.NoProducer || !b.Topic.Has(b.Partition) {
		return nil
	}
	id, _ := b.Topic.Place(b.Partition)
	return p.links[id]
}

func differ(req *ingest.Request, a, b *plan) bool {
	for i := range req.Batches {
		if a.pathOf(&req.Batches[i]) != b.pathOf(&req.Batches[i]) {
			return true
		}
	}
	return false
}

// A whole is a request that was split.
type whole struct {
	*ingest.Request
	waiting atomic.Int32
}

// A part is copies of the batches of a request that take one path.
type part struct {
	ingest.Request
	whole   *whole
	origins []int // in whole, of each batch
	link    *link
	sent    bool // the other broker may write it, whatever happens here
}

func (s *sender) split(req *ingest.Request) {
	w := &whole{Request: req}
	var parts []*part
	for i := range req.Batches {
		path, at := s.plan.pathOf(&req.Batches[i]), 0
		for at < len(parts) && parts[at].link != path {
			at++
		}
		if at == len(parts) {
			parts = append(parts, &part{whole: w, link: path})
		}
		parts[at].origins = append(parts[at].origins, i)
	}
	w.waiting.Store(int32(len(parts)))
	copies := make([]ingest.Batch, 0, len(req.Batches))
	for _, p := range parts {
		for _, i := range p.origins {
			copies = append(copies, req.Batches[i])
		}
		p.Batches = copies[len(copies)-len(p.origins):]
		p.Done = p.finish
		p.SentAfter = req.SentAfter
		if p.link == nil {
			s.r.cfg.Writer.Submit(&p.Request)
		} else {
			p.link.send(p)
		}
	}
}

// finish gives the part's results to the request.
func (p *part) finish() {
	for i, origin := range p.origins {
		b := &p.whole.Batches[origin]
		b.Offset = p.Batches[i].Offset
		b.MaxTimestamp = p.Batches[i].MaxTimestamp
		b.Err = p.Batches[i].Err
		// This broker's refusal does not prove that the other wrote nothing.
		if p.sent && b.Err != nil && !errors.Is(b.Err, topic.ErrNotFound) {
			b.Err = fmt.Errorf("%w: %v", ingest.ErrUnknown, b.Err)
		}
	}
	if p.whole.waiting.Add(-1) == 0 {
		p.whole.Done()
	}
}
