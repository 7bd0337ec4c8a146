package console

import (
	"regexp"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAProducerThatWaitsForEachEventIsNamedAsText(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1})
	c.SetStoreProfile("standard") // a store without delay sets no ceiling
	c.CreateTopic("orders", 1)
	p := browse(t, c.Info().Console)
	p.click("nav a", "Traffic")
	p.await("#clients", "There is no traffic")
	if hidden := p.eval(`document.querySelector("#limited").hidden`); hidden != "true" {
		t.Error("the page has a list of limited producers before there is one")
	}

	const markup = `<img src=x onerror=pwned=1>`
	producer := c.Client(kgo.ClientID(markup), kgo.DefaultProduceTopic("orders"), kgo.ProducerLinger(0))
	var sending sync.WaitGroup
	t.Cleanup(sending.Wait)
	sending.Go(func() {
		for t.Context().Err() == nil {
			producer.ProduceSync(t.Context(), kgo.StringRecord("x"))
		}
	})
	p.await("#limited tbody", "^"+regexp.QuoteMeta(markup)+" 127.0.0.1 send It waits for each event")
	p.picture("limited")
	if got := p.eval(`[typeof pwned, document.querySelectorAll("main img").length]`); got != "undefined,0" {
		t.Errorf("the id became markup: %s", got)
	}
}
