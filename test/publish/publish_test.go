// Package publish tests tables that are published to Apache Iceberg's own REST server, and to moto's imitation of Glue.
package publish

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestMain(m *testing.M) {
	_ = os.Setenv("AWS_EC2_METADATA_DISABLED", "true") // no SDK may look beyond the test's own servers
	harness.Main(m)
}

// The stand-in store takes every role for one that can only read.
const role = "arn:aws:iam::000000000000:role/catalog"

// analyst knows only the two outside catalogs. It waits until both have the tables that it expects, and then may try to purge them.
const analyst = `
import glob, sys, time
moto, want, then, *settings = sys.argv[1:]
sys.path += glob.glob(moto + "/lib/python*/site-packages")  # for boto3
from pyiceberg.catalog import load_catalog

def values(table):
    rows = table.scan().to_arrow().sort_by("_kafka_offset")
    return [rows[c].to_pylist() for c in rows.column_names if not c.startswith("_kafka")]

deadline = time.monotonic() + 300
for kind in "glue", "rest":
    while True:
        try:
            catalog = load_catalog(kind, type=kind, **dict(s.split("=", 1) for s in settings))
            got = {name[1]: values(catalog.load_table(name)) for name in catalog.list_tables("tarn")}
        except Exception as error:
            got = error
        if str(got) == want:
            break
        if time.monotonic() > deadline:
            sys.exit(f"{kind} has {got!r}")
        time.sleep(0.5)
if then == "purge":
    try:
        catalog.purge_table("tarn.orders")
    except Exception as error:
        print(error)
`

func TestAnalystsFollowATableThroughRESTAndGlueAndCannotPurgeIt(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	harness.Admit(t)
	server, port := harness.Installed(t, "rest-catalog"), harness.FreePort(t)
	rest, glue := fmt.Sprint("http://127.0.0.1:", port), fmt.Sprint("http://127.0.0.1:", port+1)
	moto := exec.Command(harness.Tool(t, "moto_server"), "--host", "127.0.0.1", "--port", fmt.Sprint(port+1))
	moto.Env = append(os.Environ(), "PYTHONPATH="+server+"/python")
	harness.Background(t, moto)
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none", Grace: 40 * time.Second, Flags: map[up.Role][]string{
		up.Compactor: {"--publish-rest", rest, "--publish-recreate", "--publish-glue", glue, "--publish-role", role},
	}})

	store := c.Info().S3
	lender, err := objstore.NewLender(t.Context(), objstore.LenderConfig{Store: store.Config(), Role: role, Life: 12 * time.Hour})
	harness.Must(t, err)
	var keys objstore.Keys
	harness.Eventually(t, func() (err error) {
		keys, err = lender.Lend(t.Context(), "catalog", "tables/")
		return err
	})
	harness.Background(t, harness.Java(t, server+"/classes:"+server+"/lib/*", "Server", fmt.Sprint(port),
		"uri=jdbc:sqlite:"+filepath.Join(t.TempDir(), "catalog.db"), "clients=1", "warehouse=s3://unused", "io-impl=org.apache.iceberg.aws.s3.S3FileIO",
		"s3.endpoint="+store.Endpoint, "s3.path-style-access=true", "client.region="+store.Region,
		"s3.access-key-id="+keys.AccessKey, "s3.secret-access-key="+keys.SecretKey, "s3.session-token="+keys.Token))
	look := func(then, want string) {
		t.Helper()
		t.Log(harness.Output(t, exec.CommandContext(t.Context(), filepath.Join(harness.Installed(t, "engines"), "bin/python"), "-B", "-c", analyst,
			filepath.Join(harness.Root(t), ".tools/moto"), want, then,
			"uri="+rest, "glue.endpoint="+glue, "s3.endpoint="+store.Endpoint, "client.region="+store.Region,
			"client.access-key-id="+keys.AccessKey, "client.secret-access-key="+keys.SecretKey, "client.session-token="+keys.Token)))
	}

	c.CreateTopic("orders", 1)
	c.Run("produce", "orders", `{"city":"Oslo"}`)
	look("", "{'orders': [['Oslo']]}")
	c.Run("produce", "orders", `{"city":"Rome","stop":{"floors":[3]}}`)
	const both = "{'orders': [['Oslo', 'Rome'], [None, {'floors': [3.0]}]]}"
	look("", both)

	look("purge", both)
	look("", both)
	if report, err := c.Check(); err != nil || report.Violations > 0 {
		t.Errorf("after the purge: %+v, %v", report, err)
	}

	_, err = kadm.NewClient(c.Client()).DeleteTopic(t.Context(), "orders")
	harness.Must(t, err)
	look("", "{}")
}
