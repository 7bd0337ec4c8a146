// Package keyed updates and deletes the keys of a compacted topic, replays it again and again,
// and holds each replay against all that was sent.
//
// Package verify requires every event to stay, and forgets those that all have read. Here an event
// may go, for a reason that can lie any time later, so the whole history is kept: 24 bytes an update.
//
// It serves `tarn load --workload compacted`, `tarn chaos` and the simulation.
package keyed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// The promises of compaction.
const (
	LastValue     verify.Promise = "last-value"     // an event goes only for a later one of its key
	Tombstone     verify.Promise = "tombstone"      // a tombstone outlasts what it deletes by delete.retention.ms
	CompactionLag verify.Promise = "compaction-lag" // no event goes before min.compaction.lag.ms
	Compacted     verify.Promise = "compacted"      // superseded events and old tombstones do go, from stream and table
)

const (
	sendEvery  = 10 * time.Millisecond
	retryEvery = time.Second
	// maxBuffered updates wait for their acknowledgement, which is two seconds of the fastest run.
	maxBuffered = 400_000
	// hotSkew gives the hottest of a million keys a tenth of the updates.
	hotSkew = 1.05
)

// Config describes a run.
type Config struct {
	Kafka []string
	Dial  wire.DialFunc // may be nil
	// Iceberg is the REST catalog's URL, which HTTP reaches. If it is empty, the table is not checked.
	Iceberg string
	HTTP    *http.Client

	Topic      string // a new one
	Partitions int32
	Keys       int
	Rate       float64 // updates a second
	Seed       uint64
	// HotKeys draws keys by Zipf's law, and not evenly.
	HotKeys        bool
	TombstoneShare float64
	// These become min.compaction.lag.ms and delete.retention.ms.
	MinLag, TombstoneRetention time.Duration
	// AwaitTombstones has Conclude wait until they have gone too, which takes their retention and half a minute.
	AwaitTombstones bool

	// ReplayEvery is the rest between two replays.
	ReplayEvery time.Duration
	// StallTimeout is how long a healthy cluster may make no progress.
	StallTimeout time.Duration
	// MayForget is as in verify.Config. Once it holds, a retry may be stored a second time.
	MayForget func(topic string) bool
	// Violate may be called from any goroutine.
	Violate func(promise verify.Promise, format string, args ...any)
}

// A Run is one topic and its clients. Call Start, Drive and Conclude in turn.
type Run struct {
	Config
	began     time.Time
	random    *rand.Rand
	histories []*history
	producer  *kgo.Client
	acked     atomic.Int64
	report    Report
}

// Start creates the topic. The caller must Close the Run.
func Start(ctx context.Context, config Config) (*Run, error) {
	if config.Partitions < 1 || config.Keys < int(config.Partitions) || config.Rate <= 0 {
		return nil, errors.New("a compacted load needs a rate, and at least one key for each partition")
	}
	config.HTTP = cmp.Or(config.HTTP, http.DefaultClient)
	r := &Run{Config: config, began: time.Now(), random: rand.New(rand.NewPCG(config.Seed, 0))}
	for partition := range config.Partitions {
		r.histories = append(r.histories, newHistory(partition, config.Keys/int(config.Partitions)+1))
	}
	var err error
	r.producer, err = r.newClient(kgo.DefaultProduceTopic(r.Topic), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.ProducerBatchCompression(kgo.NoCompression()), kgo.MaxBufferedRecords(maxBuffered), kgo.UnknownTopicRetries(-1))
	if err != nil {
		return nil, err
	}
	if err := r.insist(ctx, r.create); err != nil {
		r.Close()
		return nil, fmt.Errorf("creating topic %s: %w", r.Topic, err)
	}
	return r, nil
}

// Close ends the Run's clients.
func (r *Run) Close() { r.producer.Close() }

func (r *Run) newClient(options ...kgo.Opt) (*kgo.Client, error) {
	if r.Dial != nil {
		options = append(options, kgo.Dialer(r.Dial))
	}
	return kgo.NewClient(append(options, kgo.SeedBrokers(r.Kafka...), kgo.ClientID("keyed"), kgo.AlwaysRetryEOF(), kgo.MetadataMinAge(retryEvery))...)
}

func (r *Run) mayRepeat() bool { return r.MayForget != nil && r.MayForget(r.Topic) }

func millis(d time.Duration) *string { return new(strconv.FormatInt(d.Milliseconds(), 10)) }

func (r *Run) create(ctx context.Context) error {
	_, err := kadm.NewClient(r.producer).CreateTopic(ctx, r.Partitions, -1, map[string]*string{
		topic.CleanupPolicy: new(topic.PolicyCompact), topic.MinCompactionLagMs: millis(r.MinLag), topic.DeleteRetentionMs: millis(r.TombstoneRetention),
	}, r.Topic)
	if errors.Is(err, kerr.TopicAlreadyExists) {
		return nil // by an earlier attempt
	}
	return err
}

// insist repeats an attempt until it succeeds, for as long as the StallTimeout lasts.
func (r *Run) insist(ctx context.Context, attempt func(context.Context) error) error {
	for deadline := time.Now().Add(r.StallTimeout); ; {
		err := attempt(ctx)
		if err == nil || time.Now().After(deadline) || backoff.Sleep(ctx, max(retryEvery, r.ReplayEvery/4)) != nil {
			return err
		}
	}
}

// send takes a key among those of all partitions. It waits for room until ctx ends.
func (r *Run) send(ctx context.Context, key int, tombstone bool) {
	for r.producer.BufferedProduceRecords() >= maxBuffered {
		if backoff.Sleep(ctx, sendEvery) != nil {
			return
		}
	}
	h, own := r.histories[key%len(r.histories)], uint32(key/len(r.histories))
	number := h.add(own, tombstone, time.Since(r.began))
	r.producer.Produce(context.WithoutCancel(ctx), recordOf(h.partition, number, own, tombstone), func(record *kgo.Record, err error) {
		switch {
		case errors.Is(err, kgo.ErrClientClosed):
		case err != nil:
			r.Violate(verify.Recovers, "%s/%d: update %d was refused: %v", r.Topic, h.partition, number, err)
		case !h.acknowledge(number, record.Offset) && !r.mayRepeat():
			r.Violate(verify.OneValue, "%s/%d: update %d was read at another offset than its %d", r.Topic, h.partition, number, record.Offset)
		default:
			r.acked.Add(1)
		}
	})
}

// Fill writes every key once.
func (r *Run) Fill(ctx context.Context) error {
	for key := 0; key < r.Keys && ctx.Err() == nil; key++ {
		r.send(ctx, key, false)
	}
	return r.flush(ctx)
}

func (r *Run) flush(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.StallTimeout)
	defer cancel()
	if err := r.producer.Flush(ctx); err != nil {
		return fmt.Errorf("%d updates of %s are not acknowledged: %w", r.producer.BufferedProduceRecords(), r.Topic, err)
	}
	return nil
}

// Drive sends updates, replays the topic and watches the table's size, until ctx ends. Faults are expected meanwhile.
func (r *Run) Drive(ctx context.Context) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() {
		for backoff.Sleep(ctx, r.ReplayEvery) == nil {
			_, _ = r.replay(ctx) // one that does not end has judged what it got
		}
	})
	if r.Iceberg != "" {
		beside.Go(func() { r.watchTable(ctx) })
	}

	draw := func() int { return r.random.IntN(r.Keys) }
	if r.HotKeys {
		zipf := rand.NewZipf(r.random, hotSkew, 1, uint64(r.Keys-1))
		draw = func() int { return int(zipf.Uint64()) }
	}
	began, ackedBefore := time.Now(), r.acked.Load()
	rest := max(sendEvery, time.Duration(float64(time.Second)/r.Rate))
	for sent := 0; backoff.Sleep(ctx, rest) == nil; {
		for due := int(time.Since(began).Seconds() * r.Rate); sent < due && ctx.Err() == nil; sent++ {
			r.send(ctx, draw(), r.random.Float64() < r.TombstoneShare)
		}
	}
	r.report.AckedPerS = float64(r.acked.Load()-ackedBefore) / max(time.Since(began), rest).Seconds()
}

// Conclude is for a healthy cluster. It has all of the topic compacted, and requires a replay to
// give just each key's last event, and the table to have as many rows.
func (r *Run) Conclude(ctx context.Context) Report {
	err := r.flush(ctx)
	if err == nil {
		err = r.insist(ctx, r.expedite)
	}
	if err != nil {
		r.Violate(verify.Recovers, "%v", err)
	} else if err := r.insist(ctx, r.requireCompacted); err != nil {
		r.Violate(Compacted, "%v", err)
	}
	r.report.Acked = r.acked.Load()
	return r.report
}

// expedite makes every event due for compaction, however few are waiting for it.
func (r *Run) expedite(ctx context.Context) error {
	lag := []kadm.AlterConfig{{Name: topic.MaxCompactionLagMs, Value: millis(max(r.MinLag, time.Millisecond))}}
	answers, err := kadm.NewClient(r.producer).AlterTopicConfigs(ctx, lag, r.Topic)
	for _, answer := range answers {
		err = errors.Join(err, answer.Err)
	}
	return err
}

func (r *Run) requireCompacted(ctx context.Context) error {
	began := time.Now()
	got, err := r.replay(ctx)
	if err != nil {
		return err
	}
	r.report.LiveEvents = got.events
	r.report.LastReplayS = time.Since(began).Seconds()
	if got.superseded > 0 || got.tombstones > 0 && r.AwaitTombstones {
		return fmt.Errorf("%s still has %d superseded events and %d tombstones", r.Topic, got.superseded, got.tombstones)
	}
	if r.Iceberg == "" {
		return nil
	}
	table, err := r.loadTable(ctx)
	if err != nil {
		return err
	}
	r.report.LiveBytes = table.Bytes
	if table.Rows != got.events {
		return fmt.Errorf("a replay of %s gives %d events, and its table has %d rows", r.Topic, got.events, table.Rows)
	}
	return nil
}
