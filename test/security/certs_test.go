package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func replace(t *testing.T, path string, data []byte) {
	check(t, errors.Join(os.WriteFile(path+".new", data, 0o600), os.Rename(path+".new", path)))
}

// awaitServed waits until every port of every node serves a certificate.
func awaitServed(t *testing.T, c *harness.Cluster, ca, node certs.Pair) {
	t.Helper()
	pair, roots := must(tls.X509KeyPair(node.Cert, node.Key)), x509.NewCertPool()
	roots.AppendCertsFromPEM(ca.Cert)
	for _, n := range c.Info().Nodes {
		addresses := listeners(t, n.PID)
		if len(addresses) == 0 {
			t.Fatalf("found no port of %s", n.Name)
		}
		for _, address := range addresses {
			harness.Eventually(t, func() error {
				conn, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{pair}})
				if err != nil {
					return fmt.Errorf("%s at %s: %w", n.Name, address, err)
				}
				defer conn.Close()
				if !conn.ConnectionState().PeerCertificates[0].Equal(pair.Leaf) {
					return fmt.Errorf("%s serves another certificate at %s", n.Name, address)
				}
				return nil
			})
		}
	}
}

func TestCertificatesAndTheCAChangeUnderTraffic(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Compactors: 1, Catalogs: 3, Stores: 2})
	s, oldCA := c.Info().Security, authorityOf(c)
	oldNode := certs.Pair{Cert: must(os.ReadFile(s.NodeCert)), Key: must(os.ReadFile(s.NodeKey))}
	feed := c.Feed("t", 40)
	stop := feed.Flow(50)
	pids := func(roles ...up.Role) (pids []int) {
		for _, n := range c.Info().Nodes {
			if roles == nil || slices.Contains(roles, n.Role) {
				pids = append(pids, n.PID)
			}
		}
		return pids
	}
	all, notCatalog := pids(), pids(up.Broker, up.Compactor, up.Store)

	// A new certificate, whose key comes late.
	node := must(oldCA.Issue(certs.NodeName, "127.0.0.1"))
	replace(t, s.NodeCert, node.Cert)
	harness.Eventually(t, func() error {
		if c.Sum(up.Broker, "tarn_certs_reload_failing") != 2 {
			return errors.New("the brokers have not noticed a certificate without its key")
		}
		return nil
	})
	awaitServed(t, c, oldCA, oldNode)
	replace(t, s.NodeKey, node.Key)
	awaitServed(t, c, oldCA, node)
	check(t, feed.Send(50))
	if !slices.Equal(pids(), all) {
		t.Fatal("a node restarted")
	}

	// A new CA, in the steps of docs/operate/security.md.
	ca := must(certs.NewAuthority())
	replace(t, s.CA, slices.Concat(oldCA.Cert, ca.Cert))
	for _, member := range c.Info().Role(up.Catalog) {
		c.Drain(member.Name)
		c.Restart(member.Name)
	}
	node = must(ca.Issue(certs.NodeName, "127.0.0.1"))
	replace(t, s.NodeKey, node.Key)
	replace(t, s.NodeCert, node.Cert)
	awaitServed(t, c, ca, node)
	replace(t, s.CA, ca.Cert)
	for _, member := range c.Info().Role(up.Catalog) {
		harness.Eventually(t, func() error {
			if opened := opensCatalog(t, c, holderOf(t, c, oldNode), member); opened != nil {
				return fmt.Errorf("the old CA's certificate opens %v of %s", opened, member.Name)
			}
			return nil
		})
	}
	if !slices.Equal(pids(up.Broker, up.Compactor, up.Store), notCatalog) {
		t.Fatal("a node restarted")
	}

	// Every kind of connection must now be made again, by nodes that have kept running.
	for _, name := range []string{"catalog-0", "store-0", "catalog-1", "store-1", "catalog-2", "broker-0"} {
		if c.Kill(name); name == "catalog-1" {
			check(t, os.RemoveAll(c.Node(name).Dir)) // so that it takes a copy from another member
		}
		c.Restart(name)
		check(t, feed.Send(50))
	}
	stop()
	_, acked := feed.Acked()
	var streamed harness.Digest
	if c.Stream("t", streamed.Add); streamed != acked {
		t.Errorf("%v were acknowledged, but the stream has %v", acked, streamed)
	}
	harness.Eventually(t, func() error {
		table, err := c.Tables().Read(t.Context(), "tables.t")
		if err == nil && table.Digest != acked {
			err = fmt.Errorf("%v were acknowledged, but the table has %v", acked, table.Digest)
		}
		return err
	})
	if out := c.Run("check"); !strings.Contains(out, `"violations":0`) {
		t.Error(out)
	}
}
