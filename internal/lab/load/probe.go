package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

const (
	probeEvery   = 500 * time.Millisecond
	probeTimeout = 5 * time.Second
	// probeGap is so wide that the gap is still one however late the request lands.
	probeGap = 1_000_000
	// probedEnds is how many neighbouring partitions are asked for their ends each time.
	probedEnds = 40
)

// prober does on purpose, in a topic of its own, what the workload does only
// by accident: it repeats batches, leaves gaps, and asks the wrong broker.
type prober struct {
	run       *run
	client    *wire.Client
	history   *verify.Producer
	identity  wire.Identity
	source    larkfield.Source
	made      uint32
	sequences [probeSpread]int32
}

// probe makes rounds until the traffic ends. The first whole one may outlast it by
// the run's timeout, so that no run passes without these checks having been made.
func (r *run) probe(ctx, traffic context.Context) {
	config := r.wire
	config.Timeout = min(config.Timeout, probeTimeout)
	p := &prober{run: r, client: config.Client(), history: r.checker.NewProducer(false)}
	defer p.client.Close()

	bounded, cancel := context.WithDeadline(ctx, r.started.Add(r.config.Duration+r.config.StallTimeout))
	defer cancel()
	if !p.firstRound(bounded) {
		if ctx.Err() == nil {
			r.checker.Violate(verify.Recovers, "no round of probes got all its answers, even %v after the traffic had ended", r.config.StallTimeout)
		}
		return
	}
	for sleep(traffic, probeEvery) {
		p.round(traffic)
	}
}

func (p *prober) firstRound(ctx context.Context) (whole bool) {
	var err error
	if p.identity, err = p.run.newIdentity(ctx, p.client); err != nil {
		return false
	}
	for !p.round(ctx) {
		if !sleep(ctx, probeEvery) {
			return false
		}
	}
	return true
}

// round reports whether every question got an answer.
func (p *prober) round(ctx context.Context) (whole bool) {
	var err error
	if r := p.run; len(r.probes.Own) > 0 {
		p.repeat(ctx)
		err = errors.Join(p.askEnds(ctx, r.probes), p.leaveGap(ctx))
	}
	if err = errors.Join(err, p.askEnds(ctx, p.run.someTopic())); err != nil && ctx.Err() == nil {
		p.run.trouble("probe", err)
	}
	return err == nil
}

// someTopic draws a topic in proportion to its traffic.
func (r *run) someTopic() *verify.Topic {
	left := rand.Float64() / float64(r.config.processes())
	for _, t := range r.topics {
		if left -= ownShare(t); left < 0 {
			return t
		}
	}
	return r.topics[0]
}

// brokerFor returns a broker that must be able to serve a partition.
func (r *run) brokerFor(routes *wire.Routes, p *verify.Partition) string {
	if r.config.Leaderless {
		return routes.Brokers[rand.IntN(len(routes.Brokers))]
	}
	return routes.Leader(p.Topic.Name, p.Index)
}

func (p *prober) routes(ctx context.Context, t *verify.Topic) (*wire.Routes, error) {
	return p.client.Routes(ctx, map[string]int{t.Name: len(t.Partitions)})
}

func (p *prober) newItem() (larkfield.ID, *verify.Partition, wire.Item) {
	id, topic := larkfield.ID{Producer: p.history.ID, N: p.made}, p.run.probes
	p.made++
	e := p.source.Make(topic.Feed, id, time.Now().UnixMilli())
	item := wire.Item{Topic: topic.Name, Partition: e.Partition, Sequence: p.sequences[e.Partition], Batch: new(wire.Batch)}
	item.Batch.Add(e)
	return id, topic.Partitions[e.Partition], item
}

// repeat sends one batch to two brokers at once, and again until it has been
// acknowledged three times. All must give the same offset.
func (p *prober) repeat(ctx context.Context) {
	id, partition, item := p.newItem()
	var offsets []int64
	for len(offsets) < 3 {
		routes, err := persist(ctx, p.run, "probe", func() (*wire.Routes, error) { return p.routes(ctx, partition.Topic) })
		if err != nil {
			return
		}
		attempts := make([]wire.Item, min(2, 3-len(offsets)))
		errs := make([]error, len(attempts))
		var sends sync.WaitGroup
		for i := range attempts {
			sends.Go(func() { attempts[i], errs[i] = p.send(ctx, routes, partition, item, partition.MayForgetProducers()) })
		}
		sends.Wait()
		for i, got := range attempts {
			switch {
			case errs[i] == nil:
				offsets = append(offsets, got.Offset)
				if got.Offset != offsets[0] && !partition.MayForgetProducers() {
					p.run.checker.Violate(verify.Once, "%v: %v got offset %d, and then %d", partition, id, offsets[0], got.Offset)
				}
				partition.Acked(got.Offset, id, item.Batch.FirstMs)
			case errors.Is(errs[i], kerr.UnknownProducerID) && partition.MayForgetProducers():
				p.sequences[partition.Index] = 0
				return
			case errors.Is(errs[i], kerr.OutOfOrderSequenceNumber), errors.Is(errs[i], kerr.DuplicateSequenceNumber):
				p.run.checker.Violate(verify.Sequenced, "%v: the latest sequence, %d, got %v", partition, item.Sequence, errs[i])
				sleep(ctx, probeEvery)
			case sleep(ctx, retryBackoff):
				p.run.trouble("probe", errs[i])
			}
		}
	}
	p.sequences[partition.Index]++
}

// leaveGap sends a batch that skips sequence numbers, which must be refused.
func (p *prober) leaveGap(ctx context.Context) error {
	id, partition, item := p.newItem()
	// Apache Kafka lets a producer start anywhere, so there a gap needs a batch before it.
	for item.Sequence == 0 && !p.run.config.Leaderless && ctx.Err() == nil {
		id, partition, item = p.newItem()
	}
	routes, err := p.routes(ctx, partition.Topic)
	if err != nil {
		return err
	}
	// An unknown producer is told to try again, and would be let in if it did.
	unknown := item.Sequence == 0 || partition.MayForgetProducers()
	item.Sequence += probeGap
	switch got, err := p.send(ctx, routes, partition, item, false); {
	case err == nil:
		p.run.checker.Violate(verify.Sequenced, "%v: a batch that skips %d sequence numbers got offset %d", partition, probeGap, got.Offset)
	case errors.Is(err, kerr.OutOfOrderSequenceNumber), errors.Is(err, kerr.UnknownProducerID),
		errors.Is(err, kerr.NotLeaderForPartition) && unknown:
		p.run.checker.Refused(id)
	default:
		return err
	}
	return nil
}

// send sends a batch on a new connection. With insist, one that is told to try again does
// so on that connection, which is how a producer resumes where it has been forgotten.
func (p *prober) send(ctx context.Context, routes *wire.Routes, partition *verify.Partition, item wire.Item, insist bool) (wire.Item, error) {
	config := p.run.wire
	conn, err := wire.Dial(ctx, config.Dial, p.run.brokerFor(routes, partition), config.ClientID, probeTimeout)
	if err != nil {
		return item, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	got, err := p.sendOn(conn, partition, item)
	if insist && errors.Is(err, kerr.NotLeaderForPartition) {
		return p.sendOn(conn, partition, item)
	}
	return got, err
}

func (p *prober) sendOn(conn *wire.Conn, partition *verify.Partition, item wire.Item) (wire.Item, error) {
	r := request{sent: time.Now(), Produce: wire.Produce{
		ClientID: p.run.wire.ClientID, From: p.identity, Timeout: probeTimeout, Items: []wire.Item{item},
	}}
	if _, err := conn.Write(r.AppendTo(nil)); err != nil {
		return item, err
	}
	if err := r.await(conn); err != nil {
		return item, err
	}
	if item = r.Items[0]; item.Code != 0 {
		partition.Failed(item.Code, item.Offset)
	}
	return item, kerr.ErrorForCode(item.Code)
}

// askEnds asks a broker where some of the topic's partitions start and end.
func (p *prober) askEnds(ctx context.Context, t *verify.Topic) error {
	if len(t.Own) == 0 {
		return nil
	}
	routes, err := p.routes(ctx, t)
	if err != nil {
		return err
	}
	from := rand.IntN(max(1, len(t.Own)-probedEnds+1))
	address := p.run.brokerFor(routes, t.Own[from])
	var partitions []*verify.Partition
	for _, partition := range t.Own[from:min(from+probedEnds, len(t.Own))] {
		if p.run.config.Leaderless || routes.Leader(t.Name, partition.Index) == address {
			partitions = append(partitions, partition)
		}
	}
	return checkEnds(ctx, p.client, address, partitions)
}

func checkEnds(ctx context.Context, client *wire.Client, address string, partitions []*verify.Partition) error {
	known := make([]int64, len(partitions))
	for i, p := range partitions {
		known[i] = p.KnownEnd()
	}
	ends, err := listOffsets(ctx, client, address, partitions, latest)
	if err != nil {
		return err
	}
	for i, p := range partitions {
		p.Ended(address, known[i], ends[i])
	}
	starts, err := listOffsets(ctx, client, address, partitions, earliest)
	for i, start := range starts {
		partitions[i].Started(start)
	}
	return err
}
