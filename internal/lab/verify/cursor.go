package verify

import "github.com/tarnhq/tarn/internal/lab/larkfield"

// Cursor follows one reader through one partition. It is for one goroutine.
type Cursor struct {
	Partition *Partition
	// Reader names the reader in violations.
	Reader string
	// Next is the offset that the reader must get next.
	Next int64
}

// Read records that the reader got an event, and returns its producer, or nil
// if nobody sent it.
func (c *Cursor) Read(offset int64, e *larkfield.Event) *Producer {
	p, checker := c.Partition, c.Partition.checker
	if offset != c.Next {
		checker.Violate(Dense, "%v: %s got offset %d instead of %d", p, c.Reader, offset, c.Next)
	}
	c.Next = offset + 1

	e.Partition = p.Index
	id, intact := p.Topic.Feed.Seal.Open(e)
	var producer *Producer
	if intact {
		producer = checker.producer(id.Producer)
	}

	p.mu.Lock()
	first := offset == p.readEnd
	if first {
		p.readEnd++
	}
	if producer == nil {
		p.mu.Unlock()
		checker.Violate(SameBytes, "%v: %s got an event at offset %d that nobody sent: time %d, key %q, headers %q, value %q",
			p, c.Reader, offset, e.TimestampMs, e.Key, e.Headers, e.Value)
		return nil
	}
	agrees := p.place(offset, id)
	// Order and uniqueness belong to the log, so only an offset's first reader
	// checks them. Later readers must agree with it.
	var previous uint32
	if first {
		previous = p.lastRead[id.Producer]
		p.lastRead[id.Producer] = max(previous, id.N)
	}
	p.mu.Unlock()

	if !agrees {
		checker.Violate(OneValue, "%v: %s got %v at offset %d, where another event was acknowledged or read", p, c.Reader, id, offset)
	}
	if first {
		switch fate := producer.addFate(id.N, fateRead); {
		case fate&fateRead != 0:
			checker.Violate(Once, "%v: offset %d holds a second copy of %v", p, offset, id)
		case fate&fateRefused != 0:
			checker.Violate(Refusal, "%v: offset %d holds %v, which was refused", p, offset, id)
		case id.N < previous:
			checker.Violate(Ordered, "%v: offset %d holds %v, after that producer's event %d", p, offset, id, previous)
		}
	}
	return producer
}
