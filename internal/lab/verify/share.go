package verify

import (
	"math"
	"sync"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

// A run can be shared among several processes, each with a Checker. Any of
// them may produce to any partition, but a partition has one judge, which alone
// reads it. The others send the judge what they learn, so its history is whole.

// News is what one Checker must tell another.
type News struct {
	Acks []Ack
	// These go to every Checker.
	Refused        []larkfield.ID
	StockProducers []uint32
}

// Ack is a call of Partition.Acked, on its way to the judge.
type Ack struct {
	Topic, Partition int32
	Offset, SentMs   int64
	Event            larkfield.ID
}

type outbox struct {
	mu   sync.Mutex
	news News
}

func (o *outbox) add(change func(*News)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change(&o.news)
}

// shareOut gives each process neighbouring partitions with about the same traffic.
func (c *Checker) shareOut(topics []*Topic) {
	before, total, processes := 0.0, math.SmallestNonzeroFloat64, len(c.outboxes)
	for _, t := range topics {
		total += t.Feed.Topic.Share
	}
	for _, t := range topics {
		share := t.Feed.Topic.Share / total
		for i, p := range t.Partitions {
			middle := before + share*(float64(i)+0.5)/float64(len(t.Partitions))
			if p.Judge = min(int(middle*float64(processes)), processes-1); p.judgedHere() {
				t.Own = append(t.Own, p)
			}
		}
		before += share
	}
}

func (p *Partition) judgedHere() bool { return p.Judge == p.checker.config.Process }

func (c *Checker) tellOthers(change func(*News)) {
	for process := range c.outboxes {
		if process != c.config.Process {
			c.outboxes[process].add(change)
		}
	}
}

// TakeNews returns what has gathered for another process since the last call.
func (c *Checker) TakeNews(process int) (news News) {
	c.outboxes[process].add(func(waiting *News) { news, *waiting = *waiting, News{Acks: make([]Ack, 0, len(waiting.Acks))} })
	return news
}

// Hear records another Checker's news.
func (c *Checker) Hear(news News) {
	for _, a := range news.Acks {
		c.Topics[a.Topic].Partitions[a.Partition].Acked(a.Offset, a.Event, a.SentMs)
	}
	for _, id := range news.Refused {
		c.noteRefusal(id)
	}
	for _, id := range news.StockProducers {
		c.producer(id).Stock.Store(true)
	}
}

// Merge adds another process's findings.
func (v *Verdict) Merge(other Verdict) {
	v.Violations += other.Violations
	v.Examples = append(v.Examples, other.Examples...)
	for promise, n := range other.ByPromise {
		v.ByPromise[promise] += n
	}
}

// Merge adds what another process checked. A snapshot or file that has
// partitions of both counts twice.
func (s *TableStats) Merge(other TableStats) {
	s.Snapshots += other.Snapshots
	s.UnionReads += other.UnionReads
	s.Files += other.Files
	s.Rows += other.Rows
	s.ComparedRows += other.ComparedRows
	s.RawRows += other.RawRows
	s.Gets += other.Gets
}
