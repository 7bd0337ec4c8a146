package interop

import (
	"errors"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestEnginesReadASecuredClusterAsAnOrdinaryUser(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	const keyLife = 20 * time.Second
	c := harness.Start(t, harness.Options{Secure: true, Compactors: 1, Flags: map[up.Role][]string{up.Broker: {"--engine-key-life", keyLife.String()}}})
	orders := c.Feed("orders", 3)
	harness.Must(t, orders.Send(1000))
	harness.Must(t, c.Feed("whereabouts", 1).Send(10))
	awaitCommit(t, c, orders)
	_, committed := orders.Acked()
	c.Kill("compactor-0")
	harness.Must(t, orders.Send(1000))
	_, all := orders.Acked()

	c.Run("acl", "allow", "ana", "read", "--topic", "orders")
	ana := c.AddUser("ana")
	java := []string{javaTrust(t, ana.CA)}
	trust := map[string][]string{
		"PyIceberg": {"SSL_CERT_FILE=" + ana.CA, "REQUESTS_CA_BUNDLE=" + ana.CA},
		"Spark":     java,
		"Trino":     java,
		"Flink":     java,
	}
	for _, name := range []string{"Trino", "Flink"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := startEngine(t, c, name, append(trust[name], "TARN_PASSWORD="+ana.Password, "TARN_CA="+ana.CA)...)
			e.expect(all, "scan", "live.orders")
			e.expect(committed, "scan", "committed.orders")
			for _, table := range []string{"live.whereabouts", "committed.whereabouts"} {
				if _, err := e.try("scan", table); err == nil || !regexp.MustCompile("does not exist|not found").MatchString(err.Error()) {
					t.Errorf("another's table %s gives %v", table, err)
				}
			}
		})
	}
	for name, renewsInAQuery := range map[string]bool{"DuckDB": false, "PyIceberg": false, "Spark": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := startEngine(t, c, name, append(trust[name], "TARN_PASSWORD="+ana.Password, "TARN_CA="+ana.CA)...)
			e.expect(all, "scan", "live.orders")
			if name != "PyIceberg" {
				e.do("pin", "live.orders")
			}
			time.Sleep(keyLife) // for all keys so far to expire
			if renewsInAQuery {
				e.expect(all, "resume", "live.orders")
			} else if name == "DuckDB" {
				// Its old keys may cost it a query, but must neither hang it nor shorten an answer.
				rightOrRefused := func(want harness.Digest, method, table string) {
					if got, err := e.try(method, table); err == nil && got.Digest != want || err != nil && !strings.Contains(err.Error(), "400") {
						t.Errorf("%s %s on expired keys gives %+v and %v, want %+v or a 400", method, table, got.Digest, err, want)
					}
				}
				rightOrRefused(all, "resume", "live.orders")
				rightOrRefused(committed, "scan", "tables.orders")
				e.do("forget_keys")
			}
			e.expect(committed, "scan", "tables.orders")
			e.expect(all, "scan", "live.orders")
			if _, err := e.try("scan", "live.whereabouts"); err == nil || !regexp.MustCompile("does not exist|no table|cannot be found").MatchString(err.Error()) {
				t.Errorf("another's table gives %v", err)
			}
		})
	}
}

// Spark holds no keys, so a query that it has prepared cannot outlast its user's right.
func TestSparkLosesALoadedTableWithItsUsersRight(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Compactors: 1})
	orders := c.Feed("orders", 1)
	harness.Must(t, orders.Send(10))
	awaitCommit(t, c, orders)
	_, all := orders.Acked()
	c.Run("acl", "allow", "ana", "read", "--topic", "orders")
	ana := c.AddUser("ana")
	spark := startEngine(t, c, "Spark", javaTrust(t, ana.CA), "TARN_PASSWORD="+ana.Password, "TARN_CA="+ana.CA)
	spark.refusal = "Not authorized"
	spark.do("pin", "tables.orders")
	spark.expect(all, "resume", "tables.orders")

	c.Run("user", "delete", "ana")
	// Keys would last far longer than this waits.
	harness.Eventually(t, func() error {
		_, err := spark.try("resume", "tables.orders")
		if err == nil {
			return errors.New("a deleted user still reads the table")
		}
		if !strings.Contains(err.Error(), spark.refusal) {
			return err
		}
		return nil
	})
}

// javaTrust returns the variable that has a JVM trust a CA.
func javaTrust(t *testing.T, ca string) string {
	truststore := filepath.Join(t.TempDir(), "tarn.p12")
	harness.Output(t, exec.Command("keytool", "-importcert", "-noprompt", "-file", ca, "-keystore", truststore, "-storepass", "changeit"))
	return "JAVA_TOOL_OPTIONS=-Djavax.net.ssl.trustStore=" + truststore + " -Djavax.net.ssl.trustStorePassword=changeit"
}
