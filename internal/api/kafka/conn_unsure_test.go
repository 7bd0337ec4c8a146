package kafka

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestKafkaPythonOutlivesACatalogOutageOfASecuredCluster(t *testing.T) {
	t.Parallel()
	ctx, cat := t.Context(), catalog.NewMemory()
	member := must(cluster.Join(ctx, cat, objstore.NewMemory()))
	elsewhere := must(access.Open(ctx, access.Config{Catalog: cat, Cluster: member}))
	must(0, elsewhere.SetPassword(ctx, "bob", "pencil"))
	must(0, elsewhere.AddACLs(ctx, bobs(access.Allow, access.Read, access.Topic("t"))))

	var ahead, looks atomic.Int64
	link := catalog.NewFaulty(cat, 1, catalog.Faults{})
	users := must(access.Open(ctx, access.Config{Catalog: link, Cluster: member, TimeOfDay: func() time.Time {
		looks.Add(1)
		return time.Now().Add(time.Duration(ahead.Load()))
	}}))
	f := newFixture(t, func(cfg *Config) { cfg.Users = users })
	logIn := func(software string) *client {
		c := f.dialWith(software, "3.0.12")
		ask[kmsg.Response](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"})
		c.send(&kmsg.SASLAuthenticateRequest{Version: 2, SASLAuthBytes: []byte("\x00bob\x00pencil")})
		return c
	}
	running, other := logIn("kafka-python"), logIn("librdkafka")
	running.receive()
	other.receive()

	link.CutOff(true)
	ahead.Store(int64(access.Lease))
	running.send(metadataFor(12, "t"))
	other.send(metadataFor(12, "t"))
	other.expectClosed()
	starting := logIn("kafka-python")
	// A waiting request looks at the clock in each poll. So many outlast a login's wait for the catalog.
	enough := looks.Load() + 25
	f.await("the broker has kept them waiting", func() bool { return looks.Load() > enough })

	must(0, elsewhere.AddACLs(ctx, bobs(access.Deny, access.All, access.Topic("t"))))
	link.CutOff(false)
	must(0, users.Sync(ctx))
	expect(t, "the login", starting.receive().(*kmsg.SASLAuthenticateResponse).ErrorCode, 0)
	expect(t, "the request", running.receive().(*kmsg.MetadataResponse).Topics[0].ErrorCode, kerr.TopicAuthorizationFailed.Code)
}

// KafkaJS and kafka-go take a close in SaslAuthenticate for a wrong password.
func TestABrokerThatCannotCheckAPasswordHangsUpBeforeTheLoginBegins(t *testing.T) {
	t.Parallel()
	ctx, cat := t.Context(), catalog.NewMemory()
	member := must(cluster.Join(ctx, cat, objstore.NewMemory()))
	var ahead atomic.Int64
	link := catalog.NewFaulty(cat, 1, catalog.Faults{})
	users := must(access.Open(ctx, access.Config{Catalog: link, Cluster: member, TimeOfDay: func() time.Time {
		return time.Now().Add(time.Duration(ahead.Load()))
	}}))
	must(0, users.SetPassword(ctx, "bob", "pencil"))
	f := newFixture(t, func(cfg *Config) { cfg.Users = users })
	shake := func(mechanism string) *client {
		c := f.dial()
		c.send(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: mechanism})
		return c
	}

	// A login that has begun needs the catalog no more.
	begun := shake("SCRAM-SHA-512")
	begun.receive()
	link.CutOff(true)
	challenge := ask[*kmsg.SASLAuthenticateResponse](begun, &kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte("n,,n=bob,r=nonce")})
	expect(t, "the challenge", challenge.ErrorCode, 0)

	// Nor does the right password, though this broker has never been given it.
	first := shake("PLAIN")
	first.receive()
	loggedIn := ask[*kmsg.SASLAuthenticateResponse](first, &kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte("\x00bob\x00pencil")})
	expect(t, "the login", loggedIn.ErrorCode, 0)

	scram := shake("SCRAM-SHA-512")
	ahead.Store(int64(access.Lease))
	plain := shake("PLAIN")
	scram.expectClosed()
	plain.expectClosed()
}
