package fold

import (
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// idleShare is what idle writers may hold, as a fraction of the memory for work in
// progress. In a default compactor that covers the busy tables, or several hundred
// small ones, for which making a writer costs as much as using it.
const idleShare = 8

// A writerPool keeps the writers that were used last, for their buffers.
type writerPool struct {
	limitBytes int64

	mu    sync.Mutex
	idle  []idleWriter // oldest first
	bytes int64
}

type idleWriter struct {
	*tablefile.Writer
	topic  topic.ID
	layout int
	bytes  int64
}

func (p *writerPool) take(id topic.ID, layout tablefile.Layout) (*tablefile.Writer, error) {
	p.mu.Lock()
	for i, w := range slices.Backward(p.idle) {
		if w.topic == id && w.layout == layout.Version {
			p.remove(i)
			p.mu.Unlock()
			return w.Writer, nil
		}
	}
	p.mu.Unlock()
	return tablefile.NewWriter(layout)
}

func (p *writerPool) put(id topic.ID, layoutVersion int, w *tablefile.Writer) {
	idle := idleWriter{w, id, layoutVersion, w.Memory()}
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.idle, p.bytes = append(p.idle, idle), p.bytes+idle.bytes; p.bytes > p.limitBytes; {
		p.remove(0)
	}
}

func (p *writerPool) remove(i int) {
	p.bytes -= p.idle[i].bytes
	p.idle = slices.Delete(p.idle, i, i+1)
}
