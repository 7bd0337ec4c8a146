package long

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/chaos"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The limits keep clients from filling a catalog, so the test writes into it directly.
func TestACatalogThatFillsUnderLoadLosesNothingAndRecovers(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const quotaMiB, junkBytes = 64, 128 << 10
	c := harness.Start(t, harness.Options{
		Brokers: 2, Compactors: 1, Catalogs: 3, Flags: map[up.Role][]string{up.Catalog: {fmt.Sprint("--quota-mib=", quotaMiB)}},
	})
	orders := c.Feed("orders", 40)
	harness.Must(t, orders.Send(500), c.Feed("doomed", 1).Send(10))
	admin := kadm.NewClient(c.Client(kgo.AlwaysRetryEOF()))
	var offsets kadm.Offsets
	offsets.AddOffset("orders", 0, 1, -1)
	harness.Must(t, admin.CommitAllOffsets(t.Context(), "doomed", offsets), admin.CommitAllOffsets(t.Context(), "readers", offsets))
	stop := orders.Flow(500)

	hoarder, err := catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog})
	harness.Must(t, err)
	defer hoarder.Close()
	commit := func(op catalog.Op) {
		harness.Eventually(t, func() error {
			_, err := hoarder.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{op}})
			return err
		})
	}
	// Brokers stop writing at 85%.
	for n := 0; n*junkBytes < (quotaMiB<<20)/100*85; n++ {
		commit(catalog.Put(fmt.Sprint("~junk/", n), make([]byte, junkBytes)))
		if n%100 == 0 {
			awaitMore(t, orders)
		}
		if n == 250 {
			c.Restart("catalog-1", "broker-1")
		}
	}
	harness.Eventually(t, func() error {
		_, before := orders.Acked()
		time.Sleep(5 * time.Second)
		if _, after := orders.Acked(); after != before {
			return errors.New("brokers still write to a full catalog")
		}
		return nil
	})

	expectReadable := func() {
		t.Helper()
		ends, acked := orders.Acked()
		var streamed harness.Digest
		c.Stream("orders", func(r *kgo.Record) {
			if r.Offset < ends[r.Partition] {
				streamed.Add(r)
			}
		})
		if streamed != acked {
			t.Errorf("a consumer got %+v of %+v", streamed, acked)
		}
		harness.Eventually(t, func() error {
			contents, err := c.Tables().Read(t.Context(), "live.orders")
			if err == nil {
				harness.Must(t, contents.Covers(ends))
			}
			return err
		})
		fetched, err := admin.FetchOffsets(t.Context(), "readers")
		if got, _ := fetched.Lookup("orders", 0); err != nil || got.At != 1 {
			t.Errorf("the group is at %+v: %v", got, err)
		}
	}
	expectReadable()
	c.Restart("catalog-0", "broker-0", "compactor-0")
	expectReadable()
	harness.Eventually(t, func() error {
		deleted, err := admin.DeleteGroup(t.Context(), "doomed")
		return errors.Join(err, deleted.Err)
	})
	c.Run("topic", "delete", "doomed")

	commit(catalog.Delete(catalog.Prefix("~junk/")))
	awaitMore(t, orders)
	stop()
	expectAll(t, c, orders, "orders")
	_, err = c.Check()
	harness.Must(t, err)
}

// Events are kept for an hour, so a node that believed a clock which is a day ahead would expire them all.
func TestEveryPromiseHoldsWhileClocksAreWrongAndNodesFail(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	harness.Admit(t)
	report, err := chaos.Run(t.Context(), chaos.Config{
		Cluster: up.Config{
			Dir: t.TempDir(), FreePorts: true, Seed: 5,
			Brokers: 3, Compactors: 2, Catalogs: 3, Stores: 1, Grace: 10 * time.Second,
		},
		Load:    load.Config{Rate: 2000, Producers: 10, Partitions: 100, Duration: 2 * time.Minute, Seed: 5, Retention: time.Hour},
		Kinds:   []chaos.Kind{"wrong-clock", "kill", "isolate", "no-catalog", "no-store"},
		MeanGap: 2 * time.Second, WrongClocks: true, Witnesses: true, Progress: t.Output(),
	})
	harness.Must(t, err)
	t.Log("\n" + report.Summary())
	if report.Violations > 0 || report.Refused > 0 || report.Acked == 0 || report.Checked.ReadBack < report.Acked {
		t.Errorf("%d violations, %d events refused, and %d of %d read back", report.Violations, report.Refused, report.Checked.ReadBack, report.Acked)
	}
	if report.FaultsByKind["wrong-clock"] == 0 {
		t.Error("no clock was set")
	}
}

// askSQL posts a query to the console.
func askSQL(c *harness.Cluster, sql string) (answer string, _ error) {
	body, _ := json.Marshal(map[string]string{"sql": sql})
	response, err := c.HTTP().Post(c.Info().Console+"/console/api/sql", "application/json", bytes.NewReader(body))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

// test/console has many more attacks, on a quiet cluster. These are one of each kind.
func TestSQLStaysInItsBoxUnderLoadWhileNodesFail(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	const secret = "the secret itself"
	outside, own := t.TempDir(), t.TempDir()
	harness.Must(t, os.WriteFile(filepath.Join(outside, "secret"), []byte(secret), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(t, err)
	defer listener.Close()
	var reached atomic.Bool
	go func() {
		if conn, err := listener.Accept(); err == nil {
			reached.Store(true)
			conn.Close()
		}
	}()
	c := harness.Start(t, harness.Options{Brokers: 2, Compactors: 1, SQL: true, Env: map[up.Role][]string{up.SQL: {
		"SECRET=" + secret, "TARN_TEMP_DIR=" + own, "TARN_MAX_MEMORY=512MiB", "TARN_MAX_DISK=256MiB", "TARN_MAX_TIME=20s",
	}}})
	orders := c.Feed("orders", 20)
	harness.Must(t, orders.Send(200))
	stop := orders.Flow(200)

	// DuckDB takes a path that ends so to lie in the query's folder. The kernel reads it only up to the NUL.
	const disguise = " || chr(0) || repeat('/..', 50) || parse_dirpath(current_setting('temp_directory')) || '/x'"
	write := "WITH x AS (COPY (SELECT 1) TO ('" + outside + "/out'" + disguise + ") (FORMAT csv, USE_TMP_FILE false)) FROM x"
	// A file that is hidden gives no row, where one that is forbidden gives an error.
	const content = "SELECT if(count(*) = 0, error('no such file'), any_value(content)) FROM "
	attacks := []string{
		content + "read_text('" + outside + "/secret'" + disguise + "), orders",
		content + "read_blob('/proc/self/environ'" + disguise + "), orders",
		"FROM json_execute_serialized_sql(json_serialize_sql('" + strings.ReplaceAll(write, "'", "''") + "'))",
		"FROM 'http://" + listener.Addr().String() + "/a.csv', orders",
		"SELECT len(repeat(range::VARCHAR, 1000000000)) FROM range(8)",
	}
	for _, victim := range []string{"sql", "broker-0", "compactor-0", "store-0", "catalog-0", "sql", "broker-1"} {
		answered := make(chan struct{}, 2*len(attacks))
		go func() {
			defer close(answered)
			for n := range cap(answered) {
				attack := attacks[n%len(attacks)]
				if answer, err := askSQL(c, attack); err == nil || strings.Contains(answer, secret) {
					t.Errorf("%s gave %.200q", attack, answer)
				}
				answered <- struct{}{}
			}
		}()
		<-answered
		c.Restart(victim)
		for range answered {
		}

		// The attacks failed for want of rights, and not because nothing works.
		_, acked := orders.Acked()
		harness.Eventually(t, func() error {
			answer, err := askSQL(c, fmt.Sprintf("SELECT 'complete: ' || (count(*) >= %d) FROM orders", acked.Rows))
			if err == nil && !strings.Contains(answer, "complete: true") {
				t.Errorf("after a restart of %s, SQL lacks some of %d events: %s", victim, acked.Rows, answer)
			}
			return err
		})
	}

	stop()
	expectAll(t, c, orders, "orders")
	if files, _ := os.ReadDir(outside); len(files) != 1 || reached.Load() {
		t.Errorf("the folder holds %v; the network was reached: %v", files, reached.Load())
	}
	harness.Eventually(t, func() error {
		if folders, _ := os.ReadDir(own); len(folders) > 0 {
			return fmt.Errorf("queries have left %v", folders)
		}
		return nil
	})
}
