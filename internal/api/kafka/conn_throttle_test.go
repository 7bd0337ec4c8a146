package kafka

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/quota"
)

// limit sets a quota for the fixture's clients, or with zero removes it.
func (f *fixture) limit(kind quota.Kind, rate float64) {
	f.Helper()
	f.limitClient("test", kind, rate)
}

func (f *fixture) limitClient(clientID string, kind quota.Kind, rate float64) {
	f.Helper()
	resp := ask[*kmsg.AlterClientQuotasResponse](f.dialAs("admin"), &kmsg.AlterClientQuotasRequest{Entries: []kmsg.AlterClientQuotasRequestEntry{{
		Entity: []kmsg.AlterClientQuotasRequestEntryEntity{{Type: clientIDEntity, Name: &clientID}},
		Ops:    []kmsg.AlterClientQuotasRequestEntryOp{{Key: kind.String(), Value: rate, Remove: rate == 0}},
	}}})
	expect(f, "the error of setting a quota", resp.Entries[0].ErrorCode, 0)
}

func gzipped(values ...string) []byte { return record.Built(batchOf(values...)).Compress(record.Gzip) }

func TestAProducerIsChargedWhatItsBatchesDecompressToAndIsMuted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.limit(quota.Produce, 1000)
	c := f.dial()
	resp := ask[*kmsg.ProduceResponse](c, f.produce(gzipped(strings.Repeat("x", 500_000))))
	expect(t, "the error", produced(resp)[0].ErrorCode, 0)
	expect(t, "the throttle time in tens of seconds", (resp.ThrottleMillis+5000)/10_000, 50)

	// Neither ignoring that nor a new connection helps, and others go on.
	c.send(f.produce(batchOf("ignoring")))
	newcomer := f.dial()
	newcomer.send(f.produce(batchOf("newcomer")))
	f.await("the newcomer is muted too", func() bool {
		return f.counted("tarn_kafka_throttled_seconds_total", prometheus.Labels{"user": "ANONYMOUS", "client_id": "test", "reason": "producer_byte_rate"}) > 900
	})
	other := ask[*kmsg.ProduceResponse](f.dialAs("other"), f.produce(batchOf("other")))
	expect(t, "another client's offset", produced(other)[0].BaseOffset, 1)
	expect(t, "its throttle time", other.ThrottleMillis, 0)

	f.limit(quota.Produce, 0)
	for _, c := range []*client{c, newcomer} {
		expect(t, "the throttle time without a quota", c.receive().(*kmsg.ProduceResponse).ThrottleMillis, 0)
	}
}

func TestAConsumerIsThrottledAndGetsASecondsWorthAtATime(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchOf(strings.Repeat("x", 100_000))))
	}
	f.limit(quota.Fetch, 1000)
	resp := ask[*kmsg.FetchResponse](f.dial(), f.fetch(0))
	expect(t, "batches", len(resp.Topics[0].Partitions[0].RecordBatches)/100_000, 1)
	expect(t, "the throttle time in tens of seconds", (resp.ThrottleMillis+5000)/10_000, 10)
}

// Sarama's heartbeats wait behind its fetches, so a debt that grew with its members would put them out of their group.
func TestAConsumerThatIsOverItsQuotaGetsNoEventsAndOwesNoMore(t *testing.T) {
	f := newFixture(t)
	ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchOf("small")))
	f.limit(quota.Fetch, 1000)
	first, second := f.dial(), f.dial()
	ask[*kmsg.FetchResponse](second, f.fetch(0)) // or it would wait as a newcomer
	ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchOf(strings.Repeat("x", 1_000_000))))

	owed := ask[*kmsg.FetchResponse](first, f.fetch(1)).ThrottleMillis
	resp := ask[*kmsg.FetchResponse](second, f.fetch(1))
	expect(t, "the bytes of its batches", len(resp.Topics[0].Partitions[0].RecordBatches), 0)
	expect(t, "its error", resp.Topics[0].Partitions[0].ErrorCode, 0)
	expect(t, "it is throttled, and for no longer", 0 < resp.ThrottleMillis && resp.ThrottleMillis <= owed, true)
}

// kafka-go would reconnect after an empty reply, and then never get a share of the quota.
func TestOnlyKafkaGoKeepsItsEventsWhileItIsOverItsQuota(t *testing.T) {
	for _, c := range []struct {
		name, clientID string
		joins, keeps   bool
	}{
		{name: "kafka-go", clientID: "test", keeps: true},
		{name: "Sarama", clientID: saramaClientID},
		{name: "Sarama with its own client id", clientID: "test", joins: true},
	} {
		f := newFixture(t)
		fetch := func(over *client, offset int64) []byte {
			req := f.fetch(offset)
			req.Version = kafkaGoFetch
			return ask[*kmsg.FetchResponse](over, req).Topics[0].Partitions[0].RecordBatches
		}
		ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchOf("small")))
		f.limitClient(c.clientID, quota.Fetch, 1000)
		first, second := f.dialAs(c.clientID), f.dialAs(c.clientID)
		if c.joins {
			ask[*kmsg.JoinGroupResponse](second, &kmsg.JoinGroupRequest{
				Version: 3, Group: "g", SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 600_000,
				ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}},
			})
		}
		fetch(second, 0) // or it would wait as a newcomer
		ask[*kmsg.ProduceResponse](f.dial(), f.produce(batchOf(strings.Repeat("x", 1_000_000))))

		fetch(first, 1)
		expect(t, c.name+" gets events", len(fetch(second, 1)) > 0, c.keeps)
	}
}

func TestRequestTimeIsThrottledAndADrainDoesNotWaitForIt(t *testing.T) {
	f := newFixture(t)
	// Each has a client id of its own, and so begins without a debt.
	asked := map[string]kmsg.Request{"first": &kmsg.MetadataRequest{Version: 12}, "second": &kmsg.ListGroupsRequest{Version: 4}}
	for clientID := range asked {
		f.limitClient(clientID, quota.Request, 1e-6) // before any is muted, since a change of quotas would end that
	}
	for clientID, req := range asked {
		c := f.dialAs(clientID)
		c.send(req)
		if millis, _ := c.receive().(kmsg.ThrottleResponse).Throttle(); millis < 1_000_000 {
			t.Errorf("%T is throttled for %d ms", req, millis)
		}
		c.send(req)
	}
	f.drain()
	<-f.stopped
}

func TestQuotasAreCheckedAndFilteredAsInKafka(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	type part = kmsg.AlterClientQuotasRequestEntryEntity
	entry := func(key string, value float64, parts ...part) kmsg.AlterClientQuotasRequestEntry {
		return kmsg.AlterClientQuotasRequestEntry{Entity: parts, Ops: []kmsg.AlterClientQuotasRequestEntryOp{{Key: key, Value: value}}}
	}
	ann, anyone, app := part{Type: userEntity, Name: new("ann")}, part{Type: userEntity}, part{Type: clientIDEntity, Name: new("app")}
	const rate = "producer_byte_rate"
	req := &kmsg.AlterClientQuotasRequest{Version: 1, ValidateOnly: true, Entries: []kmsg.AlterClientQuotasRequestEntry{
		entry(rate, 1e9, ann), entry(rate, 2e9, ann, app), entry(rate, 3e9, anyone), entry(rate, 4e9, app),
		entry(rate, 1, ann), entry(rate, 1), entry(rate, 1, app, app), entry(rate, 1, part{Type: addressEntity}),
		entry(rate, 0, anyone, app), entry(rate, 1.5, anyone, app), entry(rate, math.NaN(), anyone, app), entry("speed", 1, anyone, app),
	}}
	found := func(strict bool, components ...quotaComponent) (rates []float64) {
		resp := ask[*kmsg.DescribeClientQuotasResponse](c, &kmsg.DescribeClientQuotasRequest{Version: 1, Strict: strict, Components: components})
		for _, e := range resp.Entries {
			rates = append(rates, e.Values[0].Value/1e9)
		}
		slices.Sort(rates)
		return rates
	}
	for range 2 {
		expect(t, "quotas before", len(found(false)), 0)
		for i, e := range ask[*kmsg.AlterClientQuotasResponse](c, req).Entries {
			expect(t, fmt.Sprint("entry ", i, " is refused"), e.ErrorCode == kerr.InvalidRequest.Code, i >= 4)
		}
		req.ValidateOnly = false
	}
	users := quotaComponent{EntityType: userEntity, MatchType: kmsg.QuotasMatchTypeAny}
	for want, got := range map[string][]float64{
		"[1 2 3 4]": found(false),
		"[1 2 3]":   found(false, users),
		"[1 3]":     found(true, users),
		"[1 2]":     found(false, quotaComponent{EntityType: userEntity, Match: ann.Name}),
		"[3]":       found(false, quotaComponent{EntityType: userEntity, MatchType: kmsg.QuotasMatchTypeDefault}),
		"[2]":       found(true, users, quotaComponent{EntityType: clientIDEntity, Match: app.Name}),
		"[]":        found(false, quotaComponent{EntityType: addressEntity, MatchType: kmsg.QuotasMatchTypeAny}),
	} {
		expect(t, "found", fmt.Sprint(got), want)
	}
}

func TestAUserWhoMakesUpClientIDsPassesNoDebtToAnother(t *testing.T) {
	s := newSecured(t)
	expect(t, "adding eve", s.users.SetPassword(t.Context(), "eve", "pencil"), nil)
	eves := bobs(access.Allow, access.Write, access.Topic("t"))
	eves.Principal = "User:eve"
	s.add(eves)
	eachClient := quota.Change{Entity: quota.Entity{User: quota.Default, ClientID: quota.Default}, Set: map[quota.Kind]float64{quota.Produce: 1000}}
	expect(t, "setting the quota", s.cfg.Quotas.Alter(t.Context(), []quota.Change{eachClient}, false), nil)
	must(s.cfg.Quotas.Latest(t.Context()))

	ask[*kmsg.ProduceResponse](s.loggedIn("eve"), s.produce(batchOf("x")))
	expect(t, "eve's meters", s.admission.Inspect(admission.Name{User: "eve"}).Meters, 1)

	// As a request under each id would. They owe enough to outlast the test.
	for i := range admission.MaxMeters + 1 {
		madeUp := admission.FindQuotas(s.cfg.Quotas.Current(), admission.Name{User: "eve", ClientID: fmt.Sprint(i)}, true)
		s.admission.Spend(madeUp, quota.Produce, 1e6)
	}
	expect(t, "bob's throttle time", ask[*kmsg.ProduceResponse](s.bob(), s.produce(batchOf("x"))).ThrottleMillis, 0)
}
