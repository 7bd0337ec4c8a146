package kafka

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/steering"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/route"
)

func TestClientIDCarriesWishes(t *testing.T) {
	for id, want := range map[string]steering.Wishes{
		"billing":                       {},
		"myzone=a,connections=x":        {},
		"billing,zone=a,connections=3":  {Zone: "a", Connections: 3},
		"ws_az=b connections=999999999": {Zone: "b", Connections: steering.MaxConnectionsPerBroker},
		"connections=3-StreamThread-1":  {Connections: 3},
		"replay=spares-StreamThread-1":  {ReplaysOnSpares: true},
		"connections=-4;zone_id=c":      {Zone: "c"},
	} {
		expect(t, id, *caller{wishes: steering.Wishes{Zone: "before", Connections: 9}}.named(id), caller{clientID: id, wishes: want})
	}
}

func TestClientThatAsksForConnectionsIsShownMoreBrokers(t *testing.T) {
	f := newFixture(t)
	must(f.others.Create(t.Context(), topic.Spec{Name: "wide", Partitions: 30}))
	c, req := f.dial(), metadataFor(12, "wide")
	c.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("connections=10")).AppendRequest(nil, req, 0))
	c.asked = append(c.asked, req)
	resp := c.receive().(*kmsg.MetadataResponse)
	led := map[int32]int{}
	for _, p := range resp.Topics[0].Partitions {
		led[p.Leader]++
	}
	expect(t, "brokers", len(resp.Brokers), 10)
	for _, b := range resp.Brokers {
		expect(t, "partitions of an id", led[b.NodeID], 3)
		expect(t, "port", b.Port, resp.Brokers[0].Port)
	}
	nameless := f.dialAs("connections=10")
	ask[*kmsg.ApiVersionsResponse](nameless, &kmsg.ApiVersionsRequest{Version: 2})
	expect(t, "the brokers of what may be KafkaJS", len(ask[*kmsg.MetadataResponse](nameless, req).Brokers), 1)
	plain := ask[*kmsg.MetadataResponse](f.dial(), req)
	expect(t, "another client's brokers", len(plain.Brokers), 1)
	expect(t, "another client's leader", plain.Topics[0].Partitions[1].Leader, 7)
}

func TestKafkaStreamsKeepsToTheZoneInItsClientID(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	brokers := []route.Broker{f.cfg.Router.Self(), {ID: 8, Zone: "a-1"}, {ID: 9, Zone: "b"}}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, b := range brokers {
		router := route.New(route.Config{Catalog: f.catalog, Cluster: f.member, Topics: f.others, Self: b, Logger: slog.New(slog.DiscardHandler)})
		running.Go(func() { router.Run(t.Context()) })
	}
	f.await("all brokers are listed", func() bool {
		return f.cfg.Router.Sync(t.Context()) == nil && len(f.cfg.Router.Current().Brokers) == len(brokers)
	})
	for _, b := range brokers {
		id := "billing,zone=" + b.Zone + "-StreamThread-1-producer"
		reply := ask[*kmsg.MetadataResponse](f.dialAs(id), metadataFor(12, "t"))
		expect(t, "the leader for "+id, reply.Topics[0].Partitions[0].Leader, b.ID)
	}
}
