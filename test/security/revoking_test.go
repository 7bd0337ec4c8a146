package security

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/test/harness"
)

func TestDeletedUserIsCutOffAtEveryBrokerAndCannotReturn(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	bob := c.AddUser("bob")
	var lines []line
	for _, broker := range c.Info().Kafka {
		lines = append(lines, logIn(t, broker, bob))
	}
	c.Run("user", "delete", "bob")
	for i, l := range lines {
		if _, err := l.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("broker %d kept an idle connection: %v", i, err)
		}
		if _, err := bob.Over(new(net.Dialer).DialContext)(t.Context(), "tcp", c.Info().Kafka[i]); !errors.Is(err, kerr.SaslAuthenticationFailed) {
			t.Errorf("logging in again at broker %d: %v", i, err)
		}
	}
}

// Clients take a refusal as final, so an outage must not look like one.
func TestBrokerWithoutItsCatalogStopsServingButRefusesNobody(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1})
	c.CreateTopic("t", 1)
	producer, broker := c.Client(), c.Info().Kafka[0]
	idle := logIn(t, broker, c.Info().Security.Login)
	check(t, producer.ProduceSync(t.Context(), &kgo.Record{Topic: "t"}).FirstErr())

	c.Kill("catalog-0")
	produced := make(chan error, 1)
	producer.Produce(t.Context(), &kgo.Record{Topic: "t"}, func(_ *kgo.Record, err error) { produced <- err })
	if _, err := idle.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a connection outlived the lease: %v", err)
	}
	_, err := c.Info().Security.Over(new(net.Dialer).DialContext)(t.Context(), "tcp", broker)
	if _, refused := errors.AsType[*kerr.Error](err); err == nil || refused {
		t.Errorf("a login after the lease must be dropped without an answer, but got: %v", err)
	}
	c.Restart("catalog-0")
	select {
	case err := <-produced:
		check(t, err)
	case <-time.After(harness.Timeout):
		t.Fatal("the producer did not carry on")
	}
}

// The broker wakes with the request in its socket, the event in its memory, and no news from the catalog.
func TestBrokerThatSleptThroughItsLeaseServesNothingOnItsOldRights(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("t", 1)
	bob := c.AddUser("bob")
	c.Run("acl", "allow", "bob", "read", "--topic", "t")
	event := []byte("where somebody lives")
	client := c.Client()
	check(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "t", Value: event}).FirstErr())
	fetch := &kmsg.FetchRequest{Version: 13, SessionEpoch: -1, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{
		TopicID: must(kadm.NewClient(client).ListTopics(t.Context()))["t"].ID, Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}},
	}}}
	l := logIn(t, c.Info().Kafka[0], bob)
	if _, body := l.errorsOf(t, fetch); !bytes.Contains(body, event) {
		t.Fatal("bob cannot read to begin with")
	}

	c.Pause("broker-0")
	rescue := direct(c, "user", "rescue", "bob")
	rescue.Stdin = strings.NewReader("another password")
	harness.Output(t, rescue)
	time.Sleep(access.Lease)
	c.Pause("catalog-0")
	must(l.Write(kmsg.NewRequestFormatter().AppendRequest(nil, fetch, 0)))
	c.Resume("broker-0")
	if reply, err := io.ReadAll(l); len(reply) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the broker answered with %d bytes, or kept the connection: %v", len(reply), err)
	}
}

func TestDeletingAUserAgainFinishesAnInterruptedDeletion(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	// The ACLs without their user are what an interruption leaves.
	c.Run("acl", "allow", "bob", "read", "--topic", "bobs")
	c.Run("acl", "allow", "*", "read", "--topic", "everybodys")
	c.Run("user", "delete", "bob")
	for _, name := range []string{"bob", "*"} {
		if out, err := c.Command("user", "delete", name).CombinedOutput(); err == nil || !bytes.Contains(out, []byte("there is no user")) {
			t.Errorf("deleting %s, who has nothing left: %v: %s", name, err, out)
		}
	}
	if acls := c.Run("acl", "list"); strings.Contains(acls, "bobs") || !strings.Contains(acls, "everybodys") {
		t.Errorf("the ACLs are:\n%s", acls)
	}
}
