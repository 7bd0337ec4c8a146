package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestClientIDCarriesWishes(t *testing.T) {
	for id, want := range map[string]caller{
		"billing":                       {},
		"myzone=a,connections=x":        {},
		"billing,zone=a,connections=3":  {zone: "a", aliases: 2},
		"ws_az=b connections=999999999": {zone: "b", aliases: maxConnectionsPerBroker - 1},
		"connections=-4;zone_id=c":      {zone: "c"},
	} {
		want.clientID = id
		expect(t, id, *caller{zone: "before", aliases: 9}.named(id), want)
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
	plain := ask[*kmsg.MetadataResponse](f.dial(), req)
	expect(t, "another client's brokers", len(plain.Brokers), 1)
	expect(t, "another client's leader", plain.Topics[0].Partitions[1].Leader, 7)
}
