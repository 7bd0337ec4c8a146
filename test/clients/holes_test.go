package clients

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The partitions of the topic with holes.
const (
	holeAtStart = iota // a lost block
	holesInside        // scattered, as compaction leaves them
	holeAtEnd          // after the last event, which is in a table file
	onlyAHole          // no event at all
	hugeHole           // in the middle, and longer than a batch can span
	holePartitions
)

func TestFranzGoGetsPastHoles(t *testing.T) {
	t.Parallel()
	getPastHoles(t, holeClient{start: consumeWithFranzGo})
}

func TestOtherClientsGetPastHoles(t *testing.T) {
	tier.Outside(t)
	for name, client := range otherHoleClients(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			getPastHoles(t, client)
		})
	}
}

func otherHoleClients(t *testing.T) map[string]holeClient {
	outside := func(command ...string) func(*testing.T, *harness.Cluster) *program {
		return func(t *testing.T, c *harness.Cluster) *program {
			return start(t, command, "consume", strings.Join(c.Info().Kafka, ","), topic)
		}
	}
	return map[string]holeClient{
		"java":         {start: outside(java(t, "programs/Client.java")...), commitsPosition: true},
		"librdkafka":   {start: outside(installed(t, "bin/python"), "programs/with_librdkafka.py")},
		"kafka-python": {start: outside(installed(t, "bin/python"), "programs/with_kafka_python.py"), commitsPosition: true},
		"kafkajs":      {start: outside("node", "programs/with_kafkajs.js")},
		"sarama":       {start: outside(installed(t, "bin/go-clients"), "sarama")},
		"kafka-go":     {start: outside(installed(t, "bin/go-clients"), "kafka-go")},
	}
}

type holeClient struct {
	start           func(*testing.T, *harness.Cluster) *program
	commitsPosition bool // and not the offset after its last event, so its group has no lag
}

func getPastHoles(t *testing.T, client holeClient) {
	tap := newFetchTap(t)
	c := harness.Start(t, harness.Options{
		Brokers: 1, Compactors: 1, Grace: 2 * time.Second, Flags: map[up.Role][]string{up.Broker: {"--advertise", tap.Addr().String()}},
	})
	go tap.serve(c.Info().Kafka[0])
	c.CreateTopic(topic, holePartitions)
	log := &holedLog{t: t, cluster: c, producer: c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()))}
	log.makeHoles()

	consumer := client.start(t, c)
	log.awaitEnds("fetches from", tap.offsets)

	// Now a hole opens in front of a consumer that is waiting at the end.
	log.skip(holeAtStart, 30)
	log.awaitEnds("fetches from", tap.offsets)
	if client.commitsPosition {
		log.awaitEnds("has committed", log.committed)
	}
	for partition := range int32(holePartitions) {
		log.send(partition, 2)
	}
	got := consumer.awaitAll(t, log.events)

	byPartition := func(a, b event) int { return cmp.Compare(a.partition, b.partition) }
	slices.SortStableFunc(got, byPartition)
	slices.SortStableFunc(log.events, byPartition)
	if !slices.Equal(got, log.events) {
		t.Errorf("the client read\n%v, want\n%v", got, log.events)
	}
	log.audit()

	// The command must not wait for a last offset that is a hole.
	log.skip(hugeHole, 5)
	if lines := strings.Count(c.Run("consume", topic, "--from", "start", "--exit"), "\n"); lines != len(log.events) {
		t.Errorf("tarn consume printed %d events of %d", lines, len(log.events))
	}
}

// A holedLog makes the topic, and knows the events that are left in it.
type holedLog struct {
	t        *testing.T
	cluster  *harness.Cluster
	producer *kgo.Client
	events   []event
	holes    hole.Counts
	sent     int
}

func (l *holedLog) send(partition int32, count int) {
	var records []*kgo.Record
	for range count {
		records = append(records, &kgo.Record{Topic: topic, Partition: partition, Value: fmt.Appendf(nil, "event-%d", l.sent)})
		l.sent++
	}
	harness.Must(l.t, l.producer.ProduceSync(withTimeout(l.t), records...).FirstErr())
	for _, r := range records {
		l.events = append(l.events, event{place{int64(partition), r.Offset}, string(r.Value)})
	}
}

// skip leaves a hole at the end of a partition, and returns the new end.
func (l *holedLog) skip(partition int32, n record.Offset) (end int64) {
	err := l.cluster.HoleMaker(topic).Skip(withTimeout(l.t), partition, n, func(first record.Offset) { end = int64(first + n) })
	harness.Must(l.t, err)
	l.holes = l.holes.Plus(hole.Count(hole.LostCatalog, int64(n)))
	return end
}

func (l *holedLog) awaitTable() {
	harness.Eventually(l.t, func() error {
		table, err := l.cluster.Tables().Read(withTimeout(l.t), "tables."+topic)
		if err == nil && (table.Rows != int64(len(l.events)) || table.Holes != l.holes) {
			return fmt.Errorf("the table has %d rows and holes %v, not %d and %v", table.Rows, table.Holes, len(l.events), l.holes)
		}
		return err
	})
}

func (l *holedLog) makeHoles() {
	c, ctx := l.cluster, withTimeout(l.t)

	c.Kill("compactor-0")
	l.send(holeAtStart, 10)
	harness.Must(l.t, c.HoleMaker(topic).LoseBlocks(ctx, func(e *lane.Entry) bool {
		harness.Must(l.t, c.Store().Delete(ctx, e.Block.Segment))
		return true
	}))
	l.events, l.holes = nil, hole.Count(hole.LostObject, 10)
	c.Restart("compactor-0")
	l.awaitTable()

	l.send(holeAtStart, 5)
	l.send(holesInside, 200)
	l.send(holeAtEnd, 5)
	l.skip(holeAtEnd, 1000)
	l.skip(onlyAHole, 50)
	l.send(hugeHole, 5)
	l.skip(hugeHole, lane.MaxHole)
	l.skip(hugeHole, lane.MaxHole)
	l.send(hugeHole, 5)
	l.awaitTable()

	compacted := func(at place) bool {
		return at.partition == holesInside && !slices.Contains([]int64{0, 3, 160, 162, 190, 199}, at.offset)
	}
	l.events = slices.DeleteFunc(l.events, func(e event) bool { return compacted(e.place) })
	l.holes = l.holes.Plus(hole.Count(hole.Compacted, 194))
	// A merge of the same file may come first, and then it takes another try.
	harness.Eventually(l.t, func() error {
		left, err := c.HoleMaker(topic).Drop(ctx, func(e *tablefile.Event) hole.Cause {
			if compacted(place{int64(e.Partition), int64(e.Offset)}) {
				return hole.Compacted
			}
			return hole.None
		})
		if err == nil && left > 0 {
			time.Sleep(time.Second) // so as not to flood the commit
			return fmt.Errorf("%d events are still to be compacted", left)
		}
		return err
	})
	l.awaitTable()
	c.ForgetSegments("broker-0")
}

// awaitEnds waits until the consumer's offsets are the partitions' ends.
func (l *holedLog) awaitEnds(what string, offsets func() harness.Ends) {
	l.t.Helper()
	ends, err := kadm.NewClient(l.producer).ListEndOffsets(withTimeout(l.t), topic)
	harness.Must(l.t, err, ends.Error())
	harness.Eventually(l.t, func() error {
		at := offsets()
		for partition, end := range ends[topic] {
			if at[partition] != end.Offset {
				return fmt.Errorf("the client %s offset %d of partition %d, which ends at %d", what, at[partition], partition, end.Offset)
			}
		}
		return nil
	})
}

func (l *holedLog) committed() harness.Ends {
	offsets := harness.Ends{}
	committed, _ := kadm.NewClient(l.producer).FetchOffsets(withTimeout(l.t), topic) // none, until the next try
	committed.Each(func(o kadm.OffsetResponse) { offsets[o.Partition] = o.At })
	return offsets
}

// audit has `tarn check` compare the brokers with the store, across the holes.
func (l *holedLog) audit() {
	report, err := l.cluster.Check()
	harness.Must(l.t, err)
	if report.EventsServed == 0 || report.Holes.Of(hole.Compacted) != l.holes.Of(hole.Compacted) {
		l.t.Errorf("tarn check says:\n%s", report.Summary())
	}
}

// awaitAll returns what the program has printed, once that includes the given events.
func (p *program) awaitAll(t *testing.T, events []event) (printed []event) {
	t.Helper()
	harness.Eventually(t, func() error {
		p.mu.Lock()
		printed = slices.Clone(p.printed)
		p.mu.Unlock()
		for _, e := range events {
			if !slices.Contains(printed, e) {
				return fmt.Errorf("the client has not read %+v, but only %v", e, printed)
			}
		}
		return nil
	})
	return printed
}

// consumeWithFranzGo is a program that runs in this process.
func consumeWithFranzGo(t *testing.T, c *harness.Cluster) *program {
	client := c.Client(kgo.ConsumeTopics(topic), kgo.ConsumerGroup(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.FetchMaxWait(time.Second))
	p := &program{ended: make(chan struct{})}
	t.Cleanup(func() { <-p.ended })
	go func() {
		defer close(p.ended)
		for t.Context().Err() == nil {
			client.PollFetches(t.Context()).EachRecord(func(r *kgo.Record) {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.printed = append(p.printed, event{place{int64(r.Partition), r.Offset}, string(r.Value)})
			})
		}
	}()
	return p
}

// A fetchTap stands in front of a broker, and notes the offset of each partition's
// last fetch. That shows where any client is, whatever it tells its application.
type fetchTap struct {
	net.Listener

	mu   sync.Mutex
	last harness.Ends
}

func newFetchTap(t *testing.T) *fetchTap {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	return &fetchTap{Listener: listener, last: harness.Ends{}}
}

func (tap *fetchTap) offsets() harness.Ends {
	tap.mu.Lock()
	defer tap.mu.Unlock()
	return maps.Clone(tap.last)
}

func (tap *fetchTap) serve(broker string) {
	for near, err := tap.Accept(); err == nil; near, err = tap.Accept() {
		far, err := net.Dial("tcp", broker)
		if err != nil {
			near.Close()
			continue
		}
		go func() {
			defer near.Close()
			io.Copy(near, far)
		}()
		go func() {
			defer far.Close()
			tap.readRequests(io.TeeReader(near, far))
		}()
	}
}

func (tap *fetchTap) readRequests(from io.Reader) {
	for {
		var size uint32
		if binary.Read(from, binary.BigEndian, &size) != nil {
			return
		}
		frame := make([]byte, size)
		if _, err := io.ReadFull(from, frame); err != nil {
			return
		}
		header := kbin.Reader{Src: frame}
		key := header.Int16()
		fetch := kmsg.FetchRequest{Version: header.Int16()}
		header.Int32()          // correlation id
		header.NullableString() // client id
		if fetch.IsFlexible() {
			kmsg.SkipTags(&header)
		}
		if key != fetch.Key() || fetch.ReadFrom(header.Src) != nil {
			continue
		}
		tap.mu.Lock()
		for _, t := range fetch.Topics {
			for _, p := range t.Partitions {
				tap.last[p.Partition] = p.FetchOffset
			}
		}
		tap.mu.Unlock()
	}
}
