package fold

import (
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// maxIdleWriters covers the busy tables of one compactor. A table that is not
// among them is small, and so are the buffers that its writer must grow again.
const maxIdleWriters = 64

// A writerPool keeps the writers that were used last, for their buffers.
type writerPool struct {
	limit int
	mu    sync.Mutex
	idle  []idleWriter // oldest first
}

type idleWriter struct {
	*tablefile.Writer
	topic  topic.ID
	layout int
}

func (p *writerPool) take(job *Job) (*tablefile.Writer, error) {
	p.mu.Lock()
	for i, w := range slices.Backward(p.idle) {
		if w.topic == job.Topic && w.layout == job.Layout.Version {
			p.idle = slices.Delete(p.idle, i, i+1)
			p.mu.Unlock()
			return w.Writer, nil
		}
	}
	p.mu.Unlock()
	return tablefile.NewWriter(job.Layout)
}

func (p *writerPool) put(job *Job, w *tablefile.Writer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idle = append(p.idle, idleWriter{w, job.Topic, job.Layout.Version}); len(p.idle) > p.limit {
		p.idle = slices.Delete(p.idle, 0, 1)
	}
}
