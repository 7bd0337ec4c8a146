package quirk

// Which of its settings holds a producer back.
//
// Nearly every busy producer waits for its window most of the time, and makes up for it with larger
// batches. It is at a ceiling only when they cannot grow. One whose buffer is full looks like one that
// has no more to send, and is not noticed. See journal/limited-producers.md.

import "math"

// Sending is how a connection has been producing for some seconds.
type Sending struct {
	// Window is the most requests in flight, and Stalled the share of the time in which it waited with that many.
	Window  int
	Stalled float64
	// Late says that nearly every request had an event that was over a second old.
	Late bool
	// Starved says that it has too many partitions for a client with OnePartitionPerRequest.
	Starved bool

	// These are the means for a request, uncompressed. BatchBytes is that of its largest batch.
	Bytes, BatchBytes int
	Events, Batches   float64
	// MostBatchBytes is the largest batch of all.
	MostBatchBytes int
}

// A Ceiling is a setting that bounds a producer's throughput, and what to do about it.
type Ceiling struct{ Setting, Advice string }

const (
	// bulkyBytes is half of the smallest batch size that any client has by default.
	bulkyBytes = 8 << 10
	// hugeBytes is near to the largest batch, and request, that most have.
	hugeBytes = 800_000

	// A client that is short of CPU spends much of its time on filling the window.
	oftenStalled  = 0.4
	mostlyStalled = 0.6
	alwaysStalled = 0.9
	// Full batches differ in size by an event, or by how well they compress.
	fullShare = 0.7
)

var oneByOne = Ceiling{"send", "It waits for each event before it sends the next. Send without waiting, or many at once."}

// MayBeMeant reports whether the application may wait on purpose.
func (c Ceiling) MayBeMeant() bool { return c.Setting == oneByOne.Setting }

// CeilingOf returns the ceiling that a producer is at, or the zero value.
func (p *Profile) CeilingOf(s Sending) Ceiling {
	var c Ceiling
	stalled := s.Stalled >= mostlyStalled || s.Late && s.Stalled >= oftenStalled
	if stalled && p.ceiling != nil {
		c = p.ceiling(s)
	}
	if c == (Ceiling{}) && s.Stalled >= alwaysStalled && s.Window == 1 && s.Events == 1 {
		return oneByOne
	}
	return c
}

// backlogged reports whether events queue behind batches that are all about as large as they ever get.
// Either alone says little: a copy of old events is late, and a steady rate makes even batches.
func (s Sending) backlogged() bool {
	return s.Late && s.BatchBytes >= bulkyBytes && float64(s.BatchBytes) >= fullShare*float64(s.MostBatchBytes)
}

func javaCeiling(s Sending) Ceiling {
	// Only the default is recognised. A few large batches can add up to as much by chance.
	fullRequests := s.Bytes >= hugeBytes && s.Bytes <= 1<<20 && s.BatchBytes < s.Bytes/4
	switch {
	case s.backlogged() && s.Window == 1:
		return Ceiling{"batch.size", "Raise batch.size. Set enable.idempotence=true and max.in.flight.requests.per.connection=5."}
	case s.Late && fullRequests:
		return Ceiling{"max.request.size", "Raise max.request.size and batch.size, and buffer.memory with them."}
	case s.backlogged():
		return Ceiling{"batch.size", "Raise batch.size, and max.request.size and buffer.memory with it, or add partitions."}
	}
	return Ceiling{}
}

func kafkaPythonCeiling(s Sending) Ceiling {
	if s.backlogged() {
		return Ceiling{"batch_size", "Raise batch_size and max_request_size, or add partitions."}
	}
	return Ceiling{}
}

func librdkafkaCeiling(s Sending) Ceiling {
	switch {
	case s.Late && s.Starved:
		return Ceiling{"connections", "It has too few connections for its partitions. Use librdkafka 2.10 or later, with connections=64 in its client.id."}
	case s.backlogged():
		return Ceiling{"batch.size", "Add partitions, or raise batch.size, message.max.bytes and the topic's max.message.bytes."}
	}
	return Ceiling{}
}

// franz-go holds the application back, so its events are seldom late.
func franzGoCeiling(s Sending) Ceiling {
	if s.BatchBytes >= hugeBytes {
		return Ceiling{"ProducerBatchMaxBytes", "Add partitions, or raise ProducerBatchMaxBytes and the topic's max.message.bytes."}
	}
	return Ceiling{}
}

// Sarama, kafka-go and KafkaJS stamp an event as they send it, so theirs are never late.
func saramaCeiling(s Sending) Ceiling {
	if s.BatchBytes >= hugeBytes {
		return Ceiling{"Producer.MaxMessageBytes", "Add partitions, or raise Producer.MaxMessageBytes and the topic's max.message.bytes."}
	}
	return Ceiling{}
}

// kafka-go never joins the batches that wait, so one that always has the next ready is falling behind.
func kafkaGoCeiling(s Sending) Ceiling {
	const advice = "Set Async, a BatchSize of 10000, and a BatchTimeout of a second, or add partitions."
	switch {
	case s.Stalled < alwaysStalled || s.Window > 1 || s.Batches > 1:
		return Ceiling{}
	case s.BatchBytes >= hugeBytes:
		return Ceiling{"BatchBytes", "Add partitions, or raise BatchBytes and the topic's max.message.bytes."}
	case s.Events == math.Trunc(s.Events): // so all had the same number
		return Ceiling{"BatchSize", advice}
	}
	return Ceiling{"BatchTimeout", advice}
}

func kafkaJSCeiling(s Sending) Ceiling {
	if s.Window == 1 && s.Bytes >= hugeBytes {
		return Ceiling{"send", "It has one send in flight. Give each more messages, for more partitions, or use more producers."}
	}
	return Ceiling{}
}
