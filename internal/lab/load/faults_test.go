package load

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/test/tier"
)

// meddle returns a dial function that passes the replies to one kind of
// request through change, which may return false to lose the connection.
// It leaves the stock clients alone, since they would only hide the outcome.
func meddle(key kmsg.Key, change func(kmsg.Response) bool) wire.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		broker, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		near, far := net.Pipe()
		asked := make(chan kmsg.Request, 64)
		go func() {
			defer close(asked)
			defer broker.Close()
			for frame := readFrame(far); frame != nil; frame = readFrame(far) {
				var request kmsg.Request
				clientID := string(frame[14 : 14+binary.BigEndian.Uint16(frame[12:])])
				if kmsg.Key(binary.BigEndian.Uint16(frame[4:])) == key && clientID == "larkfield" {
					request = key.Request()
					request.SetVersion(int16(binary.BigEndian.Uint16(frame[6:])))
				}
				asked <- request
				broker.Write(frame)
			}
		}()
		go func() {
			defer far.Close()
			const header = 9 // length, correlation id, tags
			for request := range asked {
				frame := readFrame(broker)
				if frame == nil {
					return
				}
				if request != nil {
					reply := request.ResponseKind()
					if reply.ReadFrom(frame[header:]) != nil || !change(reply) {
						return
					}
					frame = reply.AppendTo(frame[:header:header])
					binary.BigEndian.PutUint32(frame, uint32(len(frame)-4))
				}
				far.Write(frame)
			}
		}()
		return near, nil
	}
}

func readFrame(r io.Reader) []byte {
	frame := make([]byte, 4)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil
	}
	frame = append(frame, make([]byte, binary.BigEndian.Uint32(frame))...)
	if _, err := io.ReadFull(r, frame[4:]); err != nil {
		return nil
	}
	return frame
}

// every returns a function that is true once in n calls.
func every(n int64) func() bool {
	var calls atomic.Int64
	return func() bool { return calls.Add(1)%n == 0 }
}

func TestProducersRetryWithoutLossOrCopies(t *testing.T) {
	lose, timeOut := every(11), every(11)
	for name, change := range map[string]func(kmsg.Response) bool{
		"lost replies": func(kmsg.Response) bool { return !lose() },
		"written but timed out": func(r kmsg.Response) bool {
			if first := &r.(*kmsg.ProduceResponse).Topics[0].Partitions[0]; timeOut() {
				first.ErrorCode, first.BaseOffset = kerr.RequestTimedOut.Code, -1
			}
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, config := fakeKafka(t, 3)
			config.Dial = meddle(kmsg.Produce, change)
			report := mustRun(t, config)
			requireClean(t, report, 6000)
			if len(report.Troubles) == 0 {
				t.Error("nothing was retried")
			}
		})
	}
}

func TestARunCatchesABrokerThatLies(t *testing.T) {
	tier.Slow(t)
	misplace, corrupt := every(50), every(50)
	for promise, dial := range map[verify.Promise]wire.DialFunc{
		verify.OneValue: meddle(kmsg.Produce, func(r kmsg.Response) bool {
			if first := &r.(*kmsg.ProduceResponse).Topics[0].Partitions[0]; first.BaseOffset > 0 && misplace() {
				first.BaseOffset--
			}
			return true
		}),
		verify.Sequenced: meddle(kmsg.Produce, func(r kmsg.Response) bool {
			r.(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode = 0
			return true
		}),
		verify.WellFormed: meddle(kmsg.Fetch, func(r kmsg.Response) bool {
			for _, topic := range r.(*kmsg.FetchResponse).Topics {
				for _, p := range topic.Partitions {
					if len(p.RecordBatches) > 0 && corrupt() {
						p.RecordBatches[100]++
					}
				}
			}
			return true
		}),
		verify.EndOffset: meddle(kmsg.ListOffsets, func(r kmsg.Response) bool {
			r.(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0].Offset = 0
			return true
		}),
		verify.GroupOffset: meddle(kmsg.OffsetFetch, func(r kmsg.Response) bool {
			r.(*kmsg.OffsetFetchResponse).Topics[0].Partitions[0].Offset = verify.NoOffset
			return true
		}),
	} {
		t.Run(string(promise), func(t *testing.T) {
			_, config := fakeKafka(t, 3)
			config.Dial = dial
			if report := mustRun(t, config); report.ByPromise[promise] == 0 {
				t.Errorf("found only %v", report.ByPromise)
			}
		})
	}
}

func TestARunThatIsStoppedWithConsumersBehindCallsNothingUnreadable(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	cluster, config := fakeKafka(t, 1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	config.During = func(traffic context.Context) {
		cluster.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
			cluster.KeepControl()
			return nil, io.EOF, true
		})
		<-traffic.Done()
		stop()
	}
	config.OnViolation = func(v verify.Violation) {
		if v.Promise != verify.ErrorOffset { // see requireClean
			t.Errorf("%+v", v)
		}
	}
	if _, err := Run(ctx, config); !errors.Is(err, context.Canceled) {
		t.Errorf("the run ended with %v", err)
	}
}

func TestARunFailsIfItsProbesAreNeverAnswered(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	_, config := fakeKafka(t, 3)
	config.StallTimeout = 30 * time.Second
	// Only the probe leaves gaps, so nothing else is harmed.
	config.Dial = meddle(kmsg.Produce, func(r kmsg.Response) bool {
		return r.(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode != kerr.OutOfOrderSequenceNumber.Code
	})
	if summary := mustRun(t, config).Summary(); !strings.Contains(summary, "no round of probes") {
		t.Error(summary)
	}
}

func TestLatencyRunsFromWhenAnEventWasDue(t *testing.T) {
	t.Parallel()
	_, config := fakeKafka(t, 1)
	// Nothing can be sent while five requests wait, so later events are sent late.
	var stalled atomic.Int64
	config.Dial = meddle(kmsg.Produce, func(kmsg.Response) bool {
		stalled.CompareAndSwap(0, time.Now().UnixMilli())
		time.Sleep(time.Until(time.UnixMilli(stalled.Load()).Add(2500 * time.Millisecond)))
		return true
	})
	config.Untimed = false
	if report := mustRun(t, config); report.ByPromise[verify.StreamInTime] == 0 {
		t.Errorf("a stall of 2.5 s gave a p99 of %d ms", report.P99Ms)
	}
}

func TestNothingIsSentUntilALostConnectionsRequestsAreBack(t *testing.T) {
	to := &broker{inFlight: 1}
	p := &producer{queues: make([]queue, 1), held: make([]held, 1), brokers: []*broker{to}}
	p.enqueue(p.hold(held{}))
	p.send(t.Context(), to, new(bench))
	if p.queues[0].inFlight > 0 {
		t.Error("a batch was sent on a new connection")
	}
}
