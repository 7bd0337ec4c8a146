package stream

import (
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func awaitBrokers(t *testing.T, c *harness.Cluster, n int) {
	t.Helper()
	asked := c.Client().SeedBrokers()[1]
	harness.Eventually(t, func() error {
		reply, err := asked.Request(t.Context(), kmsg.NewPtrMetadataRequest())
		if err == nil && len(reply.(*kmsg.MetadataResponse).Brokers) != n {
			err = fmt.Errorf("the brokers are %v", reply.(*kmsg.MetadataResponse).Brokers)
		}
		return err
	})
}

func said(c *harness.Cluster, text string) (brokers []string) {
	for _, n := range c.Info().Nodes {
		if n.Role == up.Broker && strings.Contains(string(must(os.ReadFile(n.Log))), text) {
			brokers = append(brokers, n.Name)
		}
	}
	return brokers
}

func wantStream(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string) {
	t.Helper()
	var got harness.Digest
	c.Stream(topic, func(r *kgo.Record) { got.Add(r) })
	if _, want := feed.Acked(); got != want {
		t.Errorf("read %v, but %v was acknowledged", got, want)
	}
}

func TestClientsLeaveABrokerThatAloneLacksTheStore(t *testing.T) {
	tier.Slow(t)
	leaveBroker0While(t, func(_ http.ResponseWriter, r *http.Request) bool {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
		return true
	})
}

func TestClientsLeaveABrokerThatAloneCannotWrite(t *testing.T) {
	leaveBroker0While(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPut {
			return false
		}
		_, _ = io.Copy(io.Discard, r.Body)
		http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		return true
	})
}

func TestClientsLeaveABrokerThatAloneCannotWriteItsSegments(t *testing.T) {
	leaveBroker0WhileDeniedSegments(t, math.MinInt64)
}

func TestClientsLeaveABrokerThatAloneCanWriteOnlyTinySegments(t *testing.T) {
	leaveBroker0WhileDeniedSegments(t, 1200)
}

func leaveBroker0WhileDeniedSegments(t *testing.T, leastBytes int64) {
	tier.Slow(t)
	leaveBroker0While(t, func(w http.ResponseWriter, r *http.Request) bool {
		denied := r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/"+segment.Folder) && r.ContentLength >= leastBytes
		if denied {
			_, _ = io.Copy(io.Discard, r.Body)
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		}
		return denied
	})
}

// leaveBroker0While lets fault take broker-0's requests to the store for a while.
func leaveBroker0While(t *testing.T, fault func(http.ResponseWriter, *http.Request) (taken bool)) {
	var cut atomic.Bool
	c := harness.Start(t, harness.Options{Brokers: 3, Detour: func(from, to, address string) string {
		if from != "broker-0" || to != "store-0" {
			return address
		}
		store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		store.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		detour := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !cut.Load() || !fault(w, r) {
				store.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(detour.Close)
		return detour.Listener.Addr().(*net.TCPAddr).String()
	}})
	feed := c.Feed("events", 120)
	must(0, feed.Send(1000))

	cut.Store(true)
	must(0, feed.Send(1000)) // a third of them are first sent to broker-0
	awaitBrokers(t, c, 2)

	cut.Store(false)
	awaitBrokers(t, c, 3)
	must(0, feed.Send(1000))
	wantStream(t, c, feed, "events")
}

func TestNoBrokerLeavesWhenTheStoreIsDownForAll(t *testing.T) {
	tier.Slow(t)
	c := harness.Start(t, harness.Options{Brokers: 3})
	feed := c.Feed("events", 20) // one lane, so two brokers are idle and notice nothing
	stop := feed.Flow(100)

	c.SetStoreMode(s3.ModeHang)
	for range 2 { // each refusal takes longer than a broker needs to leave
		before := c.Sum(up.Broker, "tarn_ingest_failed_batches_total")
		harness.Eventually(t, func() error {
			if c.Sum(up.Broker, "tarn_ingest_failed_batches_total") == before {
				return fmt.Errorf("only %v batches were refused", before)
			}
			return nil
		})
	}
	c.SetStoreMode(s3.ModeServe)
	stop()
	if left := said(c, "leaving this node's work"); len(left) > 0 {
		t.Errorf("%v left the routing", left)
	}
	wantStream(t, c, feed, "events")
}

func TestAKilledBrokerIsTakenOutBeforeItsLeaseEnds(t *testing.T) {
	c := harness.Start(t, harness.Options{Brokers: 3})
	feed := c.Feed("events", 120)
	must(0, feed.Send(1000))
	c.Kill("broker-0")
	must(0, feed.Send(1000))
	if len(said(c, "took it out of the routing")) == 0 {
		t.Error("no broker noticed")
	}
	c.Restart("broker-0")
	awaitBrokers(t, c, 3)
	wantStream(t, c, feed, "events")
}
