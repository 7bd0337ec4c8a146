package client

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	maxLineBytes     = 16 << 20
	maxBufferedBytes = 64 << 20
	deliveryTimeout  = 2 * time.Minute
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

// Produce sends each line of in as an event, until in or ctx ends. It returns how
// many were acknowledged, and no error only if that is all of in.
func (b Brokers) Produce(ctx context.Context, in io.Reader, p Production) (int64, error) {
	options := []kgo.Opt{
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
		return 0, err
	}
	defer client.Close()
	if _, err := lookUp(ctx, kadm.NewClient(client), p.Topic); err != nil {
		return 0, err
	}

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
	scanner := bufio.NewScanner(lines)
	scanner.Buffer(nil, maxLineBytes)
	for scanner.Scan() && scanner.Err() == nil { // after an error comes half a line
		client.Produce(delivery, p.record(scanner.Bytes()), func(_ *kgo.Record, err error) {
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
	if err := context.Cause(flush); err != nil {
		return acked.Load(), fmt.Errorf("only %d events are known to be saved: %w", acked.Load(), err)
	}
	switch err := scanner.Err(); {
	case err == nil, err == context.Canceled && p.Typed:
		return acked.Load(), nil
	case err == context.Canceled:
		return acked.Load(), fmt.Errorf("interrupted before the end of the input; only its first %d lines are saved", acked.Load())
	default:
		return acked.Load(), fmt.Errorf("reading line %d: %w", acked.Load()+1, err)
	}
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
