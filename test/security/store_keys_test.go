package security

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// borrow loads a table, and returns its folder and a client with the keys that came with it.
func (w web) borrow(who, table string) (folder string, _ objstore.Store) {
	var loaded struct {
		Metadata struct{ Location string }
		Config   map[string]string
	}
	w.getJSON(who, "GET", w.Info().Iceberg+"/v1/namespaces/live/tables/"+table, "", &loaded)
	cfg := w.Info().S3.Config()
	if text := fmt.Sprint(loaded); strings.Contains(text, cfg.SecretKey) {
		w.t.Errorf("the catalog hands out the brokers' own key: %s", text)
	}
	cfg.AccessKey, cfg.SecretKey = "", ""
	cfg.Renew = func(context.Context) (objstore.Keys, error) {
		c := loaded.Config
		return objstore.Keys{AccessKey: c["s3.access-key-id"], SecretKey: c["s3.secret-access-key"], Token: c["s3.session-token"]}, nil
	}
	store, err := objstore.NewS3(w.t.Context(), cfg)
	w.must(err)
	return strings.TrimPrefix(loaded.Metadata.Location, "s3://"+cfg.Bucket+"/") + "/", store
}

func TestAReadersKeysOpenOneTableAndNothingElseInTheBucket(t *testing.T) {
	t.Parallel()
	w, ctx := startWeb(t, harness.Options{Brokers: 1, Compactors: 1}), t.Context()
	// Small topics share a lane, and so their segments and checkpoints.
	feeds := []*harness.Feed{w.Feed("orders", 2), w.Feed(secret, 2)}
	send := func() {
		for _, feed := range feeds {
			w.must(feed.Send(100))
		}
	}
	send()
	for _, table := range []string{"tables.orders", "tables." + secret} {
		harness.Eventually(t, func() error {
			contents, err := w.Tables().Read(ctx, table)
			if err == nil && contents.Rows < 100 {
				err = fmt.Errorf("%s has %d rows", table, contents.Rows)
			}
			return err
		})
	}
	w.Kill("compactor-0")
	send()
	ana := w.addUser("ana", "orders")
	folder, keys := w.borrow(ana, "orders")
	w.borrow(w.admin, secret)

	needed, err := w.Tables().Read(ctx, "live.orders")
	w.must(err)
	for _, object := range needed.Objects {
		if _, err := keys.Get(ctx, object, objstore.Range{}); err != nil {
			t.Errorf("a reader needs %s: %v", object, err)
		}
	}
	refused := func(what string, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), "AccessDenied") {
			t.Errorf("%s: %v, want AccessDenied", what, err)
		}
	}
	kinds := map[string]bool{}
	for object, err := range w.Store().List(ctx, "") {
		w.must(err)
		if rest, mine := strings.CutPrefix(object.Name, folder); mine {
			kinds["own "+strings.Split(rest, "/")[0]] = true
			continue
		}
		kinds[strings.Split(object.Name, "/")[0]] = true
		_, err := keys.Get(ctx, object.Name, objstore.Range{})
		refused("GET "+object.Name, err)
	}
	for _, kind := range []string{"own data", "own metadata", "own live", "tables", "log"} {
		if !kinds[kind] {
			t.Errorf("the bucket has no %s to try, only %v", kind, kinds)
		}
	}
	for kind := range kinds {
		if strings.HasPrefix(kind, "own ") && !regexp.MustCompile(`^own (data|metadata|live|index)$`).MatchString(kind) {
			t.Errorf("a table's folder has %s, which every reader can get; does it hold that topic alone?", kind)
		}
	}
	for _, err := range keys.List(ctx, folder) {
		refused("LIST", err)
	}
	refused("PUT", keys.Put(ctx, folder+"data/new.parquet", nil))
	refused("DELETE", keys.Delete(ctx, needed.Objects[0]))

	_, err = kadm.NewClient(w.Client()).DeleteTopic(ctx, "orders")
	w.must(err)
	w.must(w.Feed("orders", 2).Send(10))
	recreated, err := w.Tables().Read(ctx, "live.orders")
	w.must(err)
	_, err = keys.Get(ctx, recreated.Files[0].Object, objstore.Range{})
	refused("GET from a new topic of the same name", err)
	_, keys = w.borrow(ana, "orders")
	_, err = keys.Get(ctx, needed.Files[0].Object, objstore.Range{})
	refused("GET from the deleted topic, with the new one's keys", err)
}

func TestSQLRunsAsAnOrdinaryUserAndOutlastsItsKeys(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	const life = 3 * time.Second
	w := startWeb(t, harness.Options{Brokers: 1, Flags: map[up.Role][]string{up.Broker: {"--engine-key-life", life.String()}}})
	orders := w.Feed("orders", 2)
	w.must(orders.Send(100))
	w.must(w.Feed(secret, 2).Send(100))
	w.addUser("ana", "orders")
	sql := func(statements string) string {
		cmd := w.Command("sql", "--format", "csv", statements)
		cmd.Env = append(cmd.Env, "TARN_USER=ana", "TARN_PASSWORD="+gatetest.Password)
		out, _ := cmd.CombinedOutput()
		return string(out)
	}
	if got := sql("SELECT count(*) FROM " + secret); !strings.Contains(got, "there is no topic") {
		t.Errorf("another's table gives %s", got)
	}
	if got := sql("SHOW TABLES"); !strings.Contains(got, "orders") || strings.Contains(got, secret) {
		t.Errorf("the tables are %s", got)
	}
	// Each load of live has new files only if there are new events.
	stop := orders.Flow(10)
	defer stop()
	count := "SELECT sum(_kafka_offset) > 0 AS ok FROM orders;"
	if got := sql(count + fmt.Sprintf("SELECT sleep_ms(%d);", 2*life.Milliseconds()) + count); strings.Count(got, "ok\ntrue") != 2 {
		t.Errorf("a session longer than its keys gives %s", got)
	}
}

func TestLentKeysEndWithTheirUser(t *testing.T) {
	const promised = 5 * time.Second
	tier.Slow(t)
	t.Parallel()
	w := startWeb(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	w.must(w.Feed("orders", 1).Send(1))
	_, keys := w.borrow(w.addUser("ana", "orders"), "orders")
	table, err := w.Tables().Read(t.Context(), "live.orders")
	w.must(err)

	w.Run("user", "delete", "ana")
	time.Sleep(promised)
	var verdict error
	harness.Eventually(t, func() error {
		_, err := keys.Get(t.Context(), table.Objects[0], objstore.Range{})
		if err == nil {
			verdict = fmt.Errorf("a user who was deleted over %v ago has read %s", promised, table.Objects[0])
		} else if !strings.Contains(err.Error(), "AccessDenied") {
			return err
		}
		return nil
	})
	knownbug.Shows(t, verdict)
}
