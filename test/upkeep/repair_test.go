package upkeep

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// startToDamage returns a cluster whose store has no late PUT that could undo the damage.
func startToDamage(t *testing.T, o harness.Options) *harness.Cluster {
	o.Brokers, o.StoreProfile = max(o.Brokers, 1), "none"
	return harness.Start(t, o)
}

// tryRepair runs `tarn repair`, and checks that its exit status goes with its last line.
func tryRepair(c *harness.Cluster, flags ...string) (report repair.Report, _ error) {
	var stderr bytes.Buffer
	cmd := c.Command(append([]string{"repair"}, flags...)...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	lines := bytes.Split(bytes.TrimSpace(out), []byte("\n"))
	_, failed := errors.AsType[*exec.ExitError](err)
	if json.Unmarshal(lines[len(lines)-1], &report) != nil || failed != (report.Violations > 0) {
		return report, fmt.Errorf("tarn repair %v: %v\n%s%s", flags, err, out, &stderr)
	}
	return report, nil
}

func runRepair(t *testing.T, c *harness.Cluster, flags ...string) repair.Report {
	t.Helper()
	report, err := tryRepair(c, flags...)
	harness.Must(t, err)
	return report
}

func expectClean(t *testing.T, c *harness.Cluster) {
	t.Helper()
	report, err := c.Check()
	if err != nil {
		t.Fatalf("%v\n%s", err, report.Summary())
	}
}

func flipBit(t *testing.T, store objstore.Store, object string, at int) {
	t.Helper()
	data, err := store.Get(t.Context(), object, objstore.Whole)
	harness.Must(t, err)
	data[(at+len(data))%len(data)] ^= 4
	harness.Must(t, store.Put(t.Context(), object, data))
}

func send(ctx context.Context, client *kgo.Client, value string) (offset int64, _ error) {
	r, err := client.ProduceSync(ctx, &kgo.Record{Topic: "orders", Value: []byte(value)}).First()
	return r.Offset, err
}

func streamed(c *harness.Cluster) (events []string) {
	c.Stream("orders", func(r *kgo.Record) { events = append(events, fmt.Sprintf("%d=%s", r.Offset, r.Value)) })
	return events
}

func TestALostSegmentIsNamedAndBecomesAHoleOnlyWhenThatIsAccepted(t *testing.T) {
	t.Parallel()
	c := startToDamage(t, harness.Options{Compactors: 1, Grace: time.Hour})
	c.Kill("compactor-0")
	c.CreateTopic("orders", 1)
	producer, store := c.Client(), c.Store()
	for _, value := range []string{"a", "b", "c"} {
		_, err := send(withTimeout(t), producer, value)
		harness.Must(t, err)
	}
	entries := blocksOfFirstLane(t, c)
	lost := entries[1].Block.Segment
	harness.Must(t, store.Delete(t.Context(), append(segment.OtherNames(lost), lost)...))
	c.Restart("broker-0", "compactor-0")

	want := repair.Loss{Topic: "orders", First: 1, End: 2, Object: lost}
	for _, flags := range [][]string{{"--dry-run", "--accept-loss"}, nil} {
		if report := runRepair(t, c, flags...); !slices.Equal(report.Lost, []repair.Loss{want}) || report.Violations == 0 {
			t.Fatalf("with %v:\n%s", flags, report.Summary())
		}
		if _, err := c.Tables().Read(t.Context(), "live.orders"); err == nil {
			t.Fatalf("with %v, live answers without the lost event", flags)
		}
	}
	want.Accepted = true
	report := runRepair(t, c, "--accept-loss")
	if !slices.Equal(report.Lost, []repair.Loss{want}) || report.Violations > 0 || len(report.Accounts) == 0 {
		t.Fatal(report.Summary())
	}

	_, err := send(withTimeout(t), producer, "d")
	harness.Must(t, err)
	if got := streamed(c); !slices.Equal(got, []string{"0=a", "2=c", "3=d"}) {
		t.Errorf("a consumer gets %v", got)
	}
	for _, name := range []string{"live.orders", "tables.orders"} {
		harness.Eventually(t, func() error {
			contents, err := c.Tables().Read(t.Context(), name)
			if err == nil && contents.Rows != 3 {
				err = fmt.Errorf("%s has %d rows", name, contents.Rows)
			}
			return err
		})
	}
	if audit, err := c.Check(); err != nil || audit.Holes != hole.Count(hole.LostObject, 1) {
		t.Errorf("%v\n%s", err, audit.Summary())
	}
}

// loseCheckpoint sends events until the lane has trimmed its first entries, and
// deletes its checkpoint's object. It returns the number of events.
func loseCheckpoint(t *testing.T, c *harness.Cluster, producer *kgo.Client) (sent int64) {
	c.CreateTopic("orders", 1)
	log := lane.Log{Catalog: dialCatalog(t, c), Store: c.Store()}
	harness.Eventually(t, func() error {
		_, err := send(withTimeout(t), producer, "early")
		harness.Must(t, err)
		sent++
		// The broker is idle once its checkpoint is at its newest entry.
		time.Sleep(100 * time.Millisecond)
		checkpoint, entries, err := log.Read(t.Context(), 0)
		harness.Must(t, err)
		if entries[0].Runs[0].First == 0 || checkpoint.Position != entries[len(entries)-1].Position {
			return errors.New("the lane is not trimmed")
		}
		return c.Store().Delete(t.Context(), checkpoint.Hot.Object)
	})
	return sent
}

func TestALostCheckpointIsStoredAgainByTheBrokerThatRemembersIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startToDamage(t, harness.Options{Compactors: 1, Grace: time.Hour, Flags: brokerFlags("--checkpoint-entries=2")})
	producer := c.Client()
	sent := loseCheckpoint(t, c, producer)
	if report := runRepair(t, c); report.Violations > 0 || !strings.Contains(report.Summary(), "in memory") {
		t.Fatal(report.Summary())
	}
	c.Restart("broker-0")
	if offset, err := send(withTimeout(t), producer, "late"); err != nil || offset != sent {
		t.Errorf("got offset %d of %d: %v", offset, sent, err)
	}
	expectClean(t, c)
}

func TestALaneThatLostItsProducersTakesNewOnesAndHoldsTheOldUntilThatIsAccepted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startToDamage(t, harness.Options{Compactors: 1, Grace: time.Hour, Flags: brokerFlags("--checkpoint-entries=2")})
	old := c.Client()
	sent := loseCheckpoint(t, c, old)
	c.Restart("broker-0")

	report := runRepair(t, c)
	if len(report.LostProducers) != 1 || report.LostProducers[0].Accepted || len(report.Lost) > 0 {
		t.Fatal(report.Summary())
	}
	expectClean(t, c)
	held := make(chan error, 1)
	go func() {
		_, err := send(t.Context(), old, "held")
		held <- err
	}()
	harness.Eventually(t, func() error {
		if c.Sum(up.Broker, "tarn_ingest_failed_batches_total", "reason", "held") < 2 {
			return errors.New("the old producer is not refused")
		}
		return nil
	})
	if offset, err := send(withTimeout(t), c.Client(), "new"); err != nil || offset != sent {
		t.Fatalf("a new producer got offset %d of %d: %v", offset, sent, err)
	}

	if report := runRepair(t, c, "--accept-loss"); report.Violations > 0 || !report.LostProducers[0].Accepted || len(report.Accounts) == 0 {
		t.Fatal(report.Summary())
	}
	select {
	case err := <-held:
		harness.Must(t, err)
	case <-withTimeout(t).Done():
		t.Fatal("the old producer is still held")
	}
	if got, want := streamed(c)[sent:], []string{fmt.Sprint(sent, "=new"), fmt.Sprint(sent+1, "=held")}; !slices.Equal(got, want) {
		t.Errorf("the stream ends with %v, not %v", got, want)
	}
	expectClean(t, c)
}

func TestALaneThatLostItsCheckpointOpensWithoutAnOperator(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startToDamage(t, harness.Options{Compactors: 1, Grace: time.Hour, Flags: brokerFlags("--checkpoint-entries=2")})
	sent := loseCheckpoint(t, c, c.Client())
	c.Restart("broker-0")
	if offset, err := send(withTimeout(t), c.Client(), "new"); err != nil || offset != sent {
		t.Fatalf("a new producer got offset %d of %d: %v", offset, sent, err)
	}
	runRepair(t, c) // the object may have had a spill too, which a compactor may not have written again yet
	expectClean(t, c)
}

// Each round damages objects that can be derived, while producers write and
// compactors fold, merge and sweep. One repair is killed, and two more race.
func TestRepairsUnderLoadLoseNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startToDamage(t, harness.Options{Brokers: 2, Compactors: 2, Grace: 20 * time.Second})
	feed, store := c.Feed("orders", 45), c.Store()
	harness.Must(t, feed.Send(1000))
	awaitTable(t, c, feed, "orders")
	stop := feed.Flow(200)

	newest := func(suffix string) (object string) {
		harness.Eventually(t, func() error {
			contents, err := c.Tables().Read(t.Context(), "tables.orders")
			named := slices.DeleteFunc(contents.Objects, func(o string) bool { return !strings.HasSuffix(o, suffix) })
			if err == nil {
				object = slices.Max(named)
			}
			return err
		})
		return object
	}
	rounds := map[string]func(){
		"a Parquet footer": func() { flipBit(t, store, newest(".parquet"), -9) },
		"a file's rows":    func() { flipBit(t, store, newest(".parquet"), 40) },
		"a file":           func() { harness.Must(t, store.Delete(t.Context(), newest(".parquet"))) },
		"a manifest":       func() { harness.Must(t, store.Delete(t.Context(), newest("-m0.avro"))) },
	}
	repaired := 0
	for _, name := range slices.Sorted(maps.Keys(rounds)) {
		rounds[name]()
		killed := c.Command("repair")
		harness.Must(t, killed.Start())
		time.Sleep(300 * time.Millisecond) // any moment will do
		_ = killed.Process.Kill()
		_ = killed.Wait()

		var racing sync.WaitGroup
		var reports [2]repair.Report
		var errs [2]error
		for i := range reports {
			racing.Go(func() { reports[i], errs[i] = tryRepair(c, "--accept-loss") })
		}
		racing.Wait()
		harness.Must(t, errs[:]...)
		for _, report := range reports {
			if report.Violations+len(report.Lost) > 0 {
				t.Fatalf("after damage to %s:\n%s", name, report.Summary())
			}
			repaired += len(report.Repaired)
		}
		expectClean(t, c)
	}
	stop()
	if repaired == 0 {
		t.Error("nothing was repaired")
	}
	awaitTable(t, c, feed, "orders")
	expectStream(t, c, feed, "orders")
	expectClean(t, c)
}

func TestScrubbingFindsADamagedFileThatNobodyReads(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startToDamage(t, harness.Options{Compactors: 2, Grace: 4 * time.Second})
	feed, store := c.Feed("orders", 5), c.Store()
	harness.Must(t, feed.Send(100))
	var file string
	harness.Eventually(t, func() error {
		files := awaitTable(t, c, feed, "orders").Files
		if file = files[0].Object; len(files) > 1 || len(list(t, store, segment.Folder)) > 0 {
			return errors.New("the table has not settled")
		}
		return nil
	})
	flipBit(t, store, file, -9)
	awaitDamaged := func(want float64) {
		t.Helper()
		harness.Eventually(t, func() error {
			if got := c.Sum(up.Compactor, "tarn_scrub_damaged"); got != want {
				return fmt.Errorf("%v objects are known to be damaged, not %v", got, want)
			}
			return nil
		})
	}
	awaitDamaged(1)
	if report := runRepair(t, c, "--object", file); report.Violations > 0 || report.Repaired[0].Object != file {
		t.Fatal(report.Summary())
	}
	awaitDamaged(0)
	expectStream(t, c, feed, "orders")
}

func TestADamagedLayoutIsDerivedAndItsColumnsGoOnFilling(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startToDamage(t, harness.Options{Compactors: 1, Grace: time.Hour})
	c.CreateTopic("orders", 1)
	producer, cat := c.Client(), dialCatalog(t, c)
	// filled sends a value, and returns how many rows of each typed column then have one.
	rows := int64(0)
	filled := func(value string) map[int]int64 {
		_, err := send(withTimeout(t), producer, value)
		harness.Must(t, err)
		rows++
		counts := map[int]int64{}
		harness.Eventually(t, func() error {
			contents, err := c.Tables().Read(t.Context(), "tables.orders")
			if err != nil || contents.Rows != rows {
				return fmt.Errorf("%d rows: %v", contents.Rows, err)
			}
			for _, file := range contents.Files {
				for _, stats := range file.Stats {
					if stats.ID > column.ExtraID {
						counts[stats.ID] += stats.Values - stats.Nulls
					}
				}
			}
			return nil
		})
		return counts
	}
	before := filled(`{"id":1,"place":{"city":"Oslo"}}`)
	key := keys(t, cat, index.LayoutPrefix)[0].Key
	_, err := cat.Commit(withTimeout(t), catalog.Txn{Then: []catalog.Op{catalog.Put(key, []byte("?"))}})
	harness.Must(t, err)
	if report := runRepair(t, c); report.Violations > 0 || report.Repaired[0].Object != key {
		t.Fatal(report.Summary())
	}

	after := filled(`{"place":{"city":"Bergen"},"id":2}`)
	if len(before) != 2 || !maps.EqualFunc(before, after, func(was, is int64) bool { return is == was+1 }) {
		t.Errorf("the columns had %v values, and now have %v", before, after)
	}
	expectClean(t, c)
}

func TestALostSpillIsTakenFromTheCatalogLog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startToDamage(t, harness.Options{Compactors: 1, Grace: time.Hour, Flags: brokerFlags("--checkpoint-entries=2")})
	c.Kill("compactor-0")
	feed, log := c.Feed("orders", 3), lane.Log{Catalog: dialCatalog(t, c)}
	var spill string
	harness.Eventually(t, func() error {
		harness.Must(t, feed.Send(10))
		checkpoint, err := log.ReadCheckpoint(t.Context(), 0)
		if err != nil || len(checkpoint.Spills) < 3 {
			return errors.Join(errors.New("too few spills"), err)
		}
		spill = checkpoint.Spills[1].Object
		return nil
	})
	harness.Must(t, c.Store().Delete(t.Context(), spill))
	if report := runRepair(t, c); report.Violations > 0 || len(report.Repaired) == 0 {
		t.Fatal(report.Summary())
	}
	expectClean(t, c)
	c.Restart("broker-0", "compactor-0")
	awaitTable(t, c, feed, "orders")
	expectStream(t, c, feed, "orders")
}
