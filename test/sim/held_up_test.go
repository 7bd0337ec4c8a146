package sim

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// outlastsALease is long enough for a broker to drop out of the routing, and too short for a change to time out.
const outlastsALease = 5 * time.Second

// pauseAtCommit has a broker paused as it is about to commit a change to keys with a prefix.
func pauseAtCommit(p *process, prefix string) (paused <-chan func()) {
	resumes := make(chan func(), 1)
	var once sync.Once
	p.catalog.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		if txn.Writes(catalog.Prefix(prefix)) {
			once.Do(func() { resumes <- p.pause() })
		}
		_ = p.frozen.pass(context.Background())
		return send()
	})
	return resumes
}

// A registryConn is one connection to a broker's schema registry.
type registryConn struct{ net.Conn }

func (w *world) dialRegistry(t *testing.T, broker int) registryConn {
	conn := must(w.dial(t.Context(), "tcp", w.brokers()[broker].name+":"+httpPort))
	t.Cleanup(func() { conn.Close() })
	return registryConn{conn}
}

// send returns a way to wait for the reply's status.
func (c registryConn) send(method, path, body string) (status func() int) {
	request := must(http.NewRequest(method, "http://tarn"+path, strings.NewReader(body)))
	request.Header.Set("Content-Type", "application/vnd.schemaregistry.v1+json")
	answered := make(chan int, 1)
	go func() {
		must(0, request.Write(c))
		reply := must(http.ReadResponse(bufio.NewReader(c), request))
		reply.Body.Close()
		answered <- reply.StatusCode
	}()
	return func() int { return <-answered }
}

func TestADeletionThatWaitedThroughAPauseSparesANewerSubject(t *testing.T) {
	for _, moment := range []string{"before it is read", "at its commit"} {
		t.Run(moment, func(t *testing.T) {
			script(t, calm, func(t *testing.T, w *world) {
				elsewhere := func(method, path, body string) {
					t.Helper()
					if status := w.dialRegistry(t, 1).send(method, path, body)(); status != http.StatusOK {
						t.Errorf("%s %s got %d", method, path, status)
					}
				}
				register := func(kind string) {
					elsewhere("POST", "/subjects/s/versions", fmt.Sprintf(`{"schema":"\"%s\""}`, kind))
				}
				register("int")
				held, p := w.dialRegistry(t, 0), w.brokers()[0].process()
				var resume func()
				var status func() int
				if moment == "at its commit" {
					paused := pauseAtCommit(p, "schemas/")
					status = held.send("DELETE", "/subjects/s", "")
					resume = <-paused
				} else {
					time.Sleep(time.Second)
					resume = p.pause()
					status = held.send("DELETE", "/subjects/s", "")
				}

				time.Sleep(outlastsALease)
				elsewhere("DELETE", "/subjects/s", "")
				register("long")
				resume()
				if got := status(); got != http.StatusServiceUnavailable {
					t.Errorf("the old deletion got %d", got)
				}
				elsewhere("GET", "/subjects/s/versions/latest", "")
			})
		})
	}
}

func TestASettingThatWasPausedAtItsCommitUndoesNoLaterOne(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		retain := func(broker int, ms string) error {
			client := w.clientNamed("kgo", w.brokers()[broker].name)
			defer client.Close()
			request := kmsg.AlterConfigsRequest{Resources: []kmsg.AlterConfigsRequestResource{{
				ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: "t",
				Configs: []kmsg.AlterConfigsRequestResourceConfig{{Name: "retention.ms", Value: &ms}},
			}}}
			return kerr.ErrorForCode(must(request.RequestWith(t.Context(), client.SeedBrokers()[0])).Resources[0].ErrorCode)
		}
		paused, old := pauseAtCommit(w.brokers()[0].process(), "topics/"), make(chan error)
		go func() { old <- retain(0, "1000") }()
		resume := <-paused
		time.Sleep(outlastsALease)
		must(0, retain(1, "86400000"))
		resume()
		if err := <-old; err != kerr.RequestTimedOut {
			t.Errorf("the old setting got %v", err)
		}
		topics := must(topic.NewSet(must(w.catalog.Read(t.Context(), 0, topic.Keys)).Ranges[0]))
		if got := topics.ByName("t").Config.Value("retention.ms"); got != "86400000" {
			t.Errorf("the retention is %s ms", got)
		}
	})
}

// After a long cut-off, TCP's next try can come long after the broker is back.
func TestAChangeIsDroppedForAsLongAsTCPMayHaveHeldItUp(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		dial := func() net.Conn { return must(w.dial(t.Context(), "tcp", w.brokers()[0].name+":"+kafkaPort)) }
		answers := func(conn net.Conn) bool {
			defer conn.Close()
			deletion := &kmsg.DeleteTopicsRequest{Version: 1, TopicNames: []string{"t"}}
			_, err := askOver[*kmsg.DeleteTopicsResponse](conn, deletion)
			return err == nil
		}
		held, idle := dial(), dial()
		time.Sleep(time.Second)
		resume := w.brokers()[0].process().pause()
		time.Sleep(outlastsALease)
		resume()

		time.Sleep(2 * time.Minute)
		if answers(held) {
			t.Error("a change is made two minutes after the absence")
		}
		time.Sleep(time.Minute)
		if answers(idle) {
			t.Error("a change is made three minutes after it")
		}
		if !answers(dial()) {
			t.Error("a change over a new connection is dropped")
		}
	})
}

// The broker is cut off for little more than its lease, or for long. The network delivers as it comes back, or later.
func TestNothingOldIsCarriedOutAfterACutOff(t *testing.T) {
	for _, away := range []time.Duration{2100 * time.Millisecond, time.Minute} {
		for _, late := range []time.Duration{0, 20 * time.Millisecond, time.Minute} {
			t.Run(fmt.Sprint(away, ",", late), func(t *testing.T) {
				script(t, calm, func(t *testing.T, w *world) { deliverAfterACutOff(t, w, away, late) })
			})
		}
	}
}

func deliverAfterACutOff(t *testing.T, w *world, away, late time.Duration) {
	w.create(topic.Spec{Name: "t", Partitions: 1})
	found := ask[*kmsg.FindCoordinatorResponse](t, w, anyBroker, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "g"})
	cut, other := w.brokers()[found.NodeID], w.brokers()[1-found.NodeID]
	deletion := &kmsg.DeleteTopicsRequest{Version: 1, TopicNames: []string{"t"}}
	commitOf := func(at int64) *kmsg.OffsetCommitRequest {
		partitions := []kmsg.OffsetCommitRequestTopicPartition{{Offset: at}}
		return &kmsg.OffsetCommitRequest{Version: 7, Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: partitions}}}
	}
	event := record.NewBuilder(nil, 0)
	event.Add(&record.Record{Value: []byte("old")})
	batches := []kmsg.ProduceRequestTopicPartition{{Records: event.Finish()}}
	produce := &kmsg.ProduceRequest{Version: 7, Acks: -1, Topics: []kmsg.ProduceRequestTopic{{Topic: "t", Partitions: batches}}}

	held := map[kmsg.Request]net.Conn{}
	for _, request := range []kmsg.Request{deletion, commitOf(5), produce} {
		held[request] = must(w.dial(t.Context(), "tcp", cut.name+":"+kafkaPort))
		defer held[request].Close()
		must(askOver[*kmsg.ApiVersionsResponse](held[request], new(kmsg.ApiVersionsRequest)))
	}
	time.Sleep(time.Second)
	resume := cut.process().pause()
	time.Sleep(away)
	must(0, kerr.ErrorForCode(ask[*kmsg.DeleteTopicsResponse](t, w, other.name, deletion).Topics[0].ErrorCode))
	creation := &kmsg.CreateTopicsRequest{Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "t", NumPartitions: 1, ReplicationFactor: 1}}}
	must(0, kerr.ErrorForCode(ask[*kmsg.CreateTopicsResponse](t, w, other.name, creation).Topics[0].ErrorCode))
	must(0, kerr.ErrorForCode(ask[*kmsg.OffsetCommitResponse](t, w, other.name, commitOf(9)).Topics[0].Partitions[0].ErrorCode))

	resume()
	time.Sleep(late)
	for request, conn := range held {
		_, _ = conn.Write(kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)) // the broker may have closed it
	}
	time.Sleep(30 * time.Second)

	client := w.kafkaClient()
	defer client.Close()
	admin := kadm.NewClient(client)
	if end, _ := must(admin.ListEndOffsets(t.Context(), "t")).Lookup("t", 0); end.Topic != "t" || end.Err != nil || end.Offset != 0 {
		t.Errorf("the new topic ends at %+v", end)
	}
	if offset, _ := must(admin.FetchOffsets(t.Context(), "g")).Lookup("t", 0); offset.At != 9 {
		t.Errorf("the group is at %d", offset.At)
	}
}
