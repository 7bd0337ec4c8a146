package protocol

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// manyPartitions returns flags with which a producer's new topic has 300.
func manyPartitions(more ...string) map[up.Role][]string {
	return map[up.Role][]string{up.Broker: append(more, "--auto-create-partitions", "300")}
}

// writeManyPartitions has kcat's librdkafka 2.0 write all of 300, and says if it was slow. On one connection that takes
// 60 round trips, and it opens one for each address. Time is counted in flushes, of which a broker makes ten a second.
func writeManyPartitions(t *testing.T, c *harness.Cluster, broker string, settings ...string) (slow error) {
	const events, inTime = 3000, 25
	c.SetStoreProfile("standard") // a store without delay would hide the round trips
	var lines strings.Builder
	for key := range events {
		fmt.Fprintf(&lines, "%d:event\n", key)
	}
	if user := c.Info().Security; c.Info().Secured() {
		settings = append(settings, "security.protocol=SASL_SSL", "ssl.ca.location="+user.CA,
			"sasl.mechanism=PLAIN", "sasl.username="+user.User, "sasl.password="+user.Password)
	}
	produce := exec.CommandContext(patiently(t), harness.Tool(t, "kcat"), "-P", "-K:", "-b", broker, "-t", "t")
	for _, setting := range append(settings, "enable.idempotence=true") {
		produce.Args = append(produce.Args, "-X", setting)
	}
	produce.Stdin = strings.NewReader(lines.String())

	harness.Output(t, produce)
	if written := c.Sum(up.Broker, "tarn_ingest_records_total"); written != events {
		t.Errorf("%v of %d events were written", written, events)
	}
	if flushes := c.Sum(up.Broker, "tarn_ingest_segments_total"); flushes > inTime {
		return fmt.Errorf("%d events took %v flushes", events, flushes)
	}
	return nil
}

// startBehindProxy starts a broker that is known by a name, at which a proxy listens. The proxy ends TLS if it is given a configuration.
func startBehindProxy(t *testing.T, secure bool, ending *tls.Config) (c *harness.Cluster, address string) {
	port := harness.FreePorts(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", port))
	harness.Must(t, err)
	t.Cleanup(func() { harness.Must(t, listener.Close()) })
	if ending != nil {
		listener = tls.NewListener(listener, ending)
	}
	address = fmt.Sprint("localhost:", port)
	c = harness.Start(t, harness.Options{Brokers: 1, Secure: secure, Flags: manyPartitions("--advertise", address)})

	// Either side may hang up, which ends both directions.
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	behind := c.Info().Kafka[0]
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			broker, err := new(net.Dialer).DialContext(t.Context(), "tcp", behind)
			if err != nil {
				_ = client.Close()
				continue
			}
			go pass(client, broker)
			go pass(broker, client)
		}
	}()
	return c, address
}

func TestAnOldIdempotentLibrdkafkaWritesManyPartitionsInTime(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Flags: manyPartitions()})
	harness.Must(t, writeManyPartitions(t, c, c.Info().Kafka[0]))
}

func TestAnOldLibrdkafkaIsAsQuickOverTLSToAName(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c, address := startBehindProxy(t, true, nil)
	harness.Must(t, writeManyPartitions(t, c, address))
}

func TestAnOldLibrdkafkaIsAsQuickOverTLSToAnIPAddress(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Secure: true, Flags: manyPartitions()})
	knownbug.Shows(t, writeManyPartitions(t, c, c.Info().Kafka[0]))
}

// The broker does not know of the certificate, which its other spellings do not fit.
func TestAnOldLibrdkafkaStillWritesThroughAProxyThatEndsTLS(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	authority, err := certs.NewAuthority()
	harness.Must(t, err)
	issued, err := authority.Issue("proxy", "localhost")
	harness.Must(t, err)
	certificate, err := tls.X509KeyPair(issued.Cert, issued.Key)
	trusted := filepath.Join(t.TempDir(), "ca.pem")
	harness.Must(t, err, os.WriteFile(trusted, authority.Cert, 0o600))

	c, address := startBehindProxy(t, false, &tls.Config{Certificates: []tls.Certificate{certificate}})
	t.Log(writeManyPartitions(t, c, address, "security.protocol=SSL", "ssl.ca.location="+trusted))
}
