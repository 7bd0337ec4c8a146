package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	maxLineBytes     = 16 << 20
	maxBufferedBytes = 64 << 20
	deliveryTimeout  = 2 * time.Minute

	// framingBytes is the most that a batch adds to its one event, and headerFramingBytes to each header.
	framingBytes       = 85
	headerFramingBytes = 10
)

// Production says how lines become events.
type Production struct {
	Topic     string
	Partition *int32 // nil: by the key's hash
	Key       string // for lines that have none of their own; "" for no key
	Separator string // if set, ends a line's own key
	Headers   []kgo.RecordHeader
	// Typed says that a person types the lines, for whom an interrupt is one way to end them.
	Typed bool
}

// Produce sends each line of in as an event, until in or ctx ends. It returns
// no error only if all of in is saved.
func (b Brokers) Produce(ctx context.Context, in io.Reader, p Production) (Produced, error) {
	var tally Produced
	maxBatchBytes, err := b.maxBatchBytes(ctx, p.Topic)
	if err != nil {
		return tally, err
	}
	options := []kgo.Opt{
		kgo.ProducerBatchMaxBytes(int32(maxBatchBytes)),
		kgo.DefaultProduceTopic(p.Topic),
		kgo.MaxBufferedBytes(maxBufferedBytes),
		kgo.MaxBufferedRecords(1 << 18),
		kgo.RecordDeliveryTimeout(deliveryTimeout),
	}
	if p.Partition != nil {
		options = append(options, kgo.RecordPartitioner(kgo.ManualPartitioner()))
	}
	client, err := b.connect(ctx, options...)
	if err != nil {
		return tally, err
	}
	defer client.Close()

	// An interrupt stops the reading, but what was read is still delivered.
	delivery, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	lines, stop := io.Pipe()
	go func() { // may outlive the call, because a read of a terminal cannot be interrupted
		_, err := io.Copy(stop, in)
		stop.CloseWithError(err)
	}()
	defer lines.Close()
	for _, c := range []context.Context{ctx, delivery} {
		defer context.AfterFunc(c, func() { stop.CloseWithError(context.Canceled) })()
	}

	var acked atomic.Int64
	tooLong := false
	scanner := bufio.NewScanner(lines)
	scanner.Buffer(nil, maxLineBytes)
	for scanner.Scan() && scanner.Err() == nil { // after an error comes half a line
		line, err := tally.clean(scanner.Bytes())
		if err != nil {
			return tally, err
		}
		if line == nil {
			continue
		}
		record := p.record(line)
		tooLong = batchBytes(record) > maxBatchBytes
		if tooLong {
			break
		}
		tally.inspect(record.Value)
		client.Produce(delivery, record, func(_ *kgo.Record, err error) {
			if err != nil {
				cancel(topicError(p.Topic, err, ""))
			} else {
				acked.Add(1)
			}
		})
	}
	flush, cancelFlush := context.WithTimeout(delivery, deliveryTimeout)
	defer cancelFlush()
	_ = client.Flush(flush) // fails only as flush does
	tally.Saved = acked.Load()
	if err := context.Cause(flush); err != nil {
		return tally, fmt.Errorf("only %d events are known to be saved: %w", tally.Saved, err)
	}
	switch err := scanner.Err(); {
	case tooLong:
		return tally, fmt.Errorf("line %d is too long for the topic's max.message.bytes, %d; only the lines before it are saved", tally.lines, maxBatchBytes)
	case err == nil, err == context.Canceled && p.Typed:
		return tally, nil
	case err == context.Canceled:
		return tally, fmt.Errorf("interrupted before the end of the input; only its first %d lines are saved", tally.lines)
	default:
		return tally, fmt.Errorf("reading line %d: %w", tally.lines+1, err)
	}
}

// maxBatchBytes returns the most that a topic takes in one batch. It fails if there is no such topic.
func (b Brokers) maxBatchBytes(ctx context.Context, name string) (int, error) {
	settings := topic.Config{}
	err := b.administer(ctx, func(ctx context.Context, admin *kadm.Client) error {
		if _, err := lookUp(ctx, admin, name); err != nil {
			return err
		}
		// A user who may only write is shown no settings, and gets the default.
		described, err := admin.DescribeTopicConfigs(ctx, name)
		if errors.Is(err, kerr.TopicAuthorizationFailed) {
			return nil
		}
		for _, resource := range described {
			for _, setting := range resource.Configs {
				settings[setting.Key] = setting.MaybeValue()
			}
		}
		return err
	})
	const leastBatchBytes = 512 // that the Kafka client can be given
	return max(settings.MaxBatchBytes(), leastBatchBytes), err
}

func batchBytes(r *kgo.Record) int {
	size := framingBytes + len(r.Key) + len(r.Value)
	for _, header := range r.Headers {
		size += headerFramingBytes + len(header.Key) + len(header.Value)
	}
	return size
}

func (p Production) record(line []byte) *kgo.Record {
	r := &kgo.Record{Value: bytes.Clone(line)}
	if key, value, found := bytes.Cut(r.Value, []byte(p.Separator)); found && p.Separator != "" {
		r.Key, r.Value = key, value
	} else if p.Key != "" {
		r.Key = []byte(p.Key)
	}
	if p.Partition != nil {
		r.Partition = *p.Partition
	}
	r.Headers = slices.Clone(p.Headers)
	return r
}
