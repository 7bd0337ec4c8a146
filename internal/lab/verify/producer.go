package verify

import (
	"sync"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

// What has happened to an event. Each has two bits.
const (
	fateRead    = 1
	fateRefused = 2

	fatesPerWord = 32
	wordsPerPage = 256

	// maxProducers bounds the ids that other processes can have given out.
	maxProducers = 1 << 22
)

// Producer is the history of one producer, from its start to its stop. A
// restart makes a new one, because order is not promised across restarts.
type Producer struct {
	ID uint32
	// Stock tells an ordinary client library from the generator's own.
	Stock atomic.Bool

	fates growing[[wordsPerPage]atomic.Uint64]
}

type producers struct {
	count atomic.Uint32
	byID  growing[Producer]
}

// NewProducer starts a producer's history. Its events are numbered from 0 in
// the order in which it sends them.
func (c *Checker) NewProducer(stock bool) *Producer {
	id := c.producerID(c.producers.count.Add(1) - 1)
	p := c.producers.byID.at(int(id))
	p.ID = id
	if stock {
		p.Stock.Store(true)
		c.tellOthers(func(news *News) { news.StockProducers = append(news.StockProducers, id) })
	}
	return p
}

// producerID is the id of this process's nth producer.
func (c *Checker) producerID(n uint32) uint32 {
	return n*uint32(len(c.outboxes)) + uint32(c.config.Process)
}

// producer returns nil for an id that NewProducer cannot have given out.
func (c *Checker) producer(id uint32) *Producer {
	if id >= c.producerID(c.producers.count.Load()) && (id >= maxProducers || int(id)%len(c.outboxes) == c.config.Process) {
		return nil
	}
	return c.producers.byID.at(int(id))
}

// addFate returns the fates that event n already had.
func (p *Producer) addFate(n uint32, fate uint64) uint64 {
	shift := n % fatesPerWord * 2
	return p.fateWord(n).Or(fate<<shift) >> shift & (fateRead | fateRefused)
}

func (p *Producer) fateWord(n uint32) *atomic.Uint64 {
	word := n / fatesPerWord
	if page := p.fates.at(int(word / wordsPerPage)); page != nil { // the compiler's test would read the page
		return &page[word%wordsPerPage]
	}
	return nil
}

// Refused records that the cluster said that it did not write the event, in
// answer to every attempt, and that the producer will not try again.
func (c *Checker) Refused(id larkfield.ID) {
	c.tellOthers(func(news *News) { news.Refused = append(news.Refused, id) })
	c.noteRefusal(id)
}

func (c *Checker) noteRefusal(id larkfield.ID) {
	if c.producer(id.Producer).addFate(id.N, fateRefused)&fateRead != 0 {
		c.Violate(Refusal, "%v was read, and then refused", id)
	}
}

// growing is a list that grows on demand and is read without a lock.
type growing[T any] struct {
	mu    sync.Mutex
	items atomic.Pointer[[]*T]
}

func (g *growing[T]) at(i int) *T {
	if items := g.items.Load(); items != nil && i < len(*items) {
		return (*items)[i]
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	var items []*T
	if old := g.items.Load(); old != nil {
		items = *old
	}
	for len(items) <= i {
		items = append(items, new(T))
	}
	g.items.Store(&items)
	return items[i]
}
