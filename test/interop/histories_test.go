package interop

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var (
	historyCount = flag.Int("histories", 16, "how many random histories of schemas to play")
	firstHistory = flag.Int("first-history", 0, "the seed of the first of them")
	// DuckDB,Spark adds a second reader of the same files. Spark is off because it triples the time, and
	// because about one history in a hundred meets the bug of TestASparkQueryOutlastsTheEndOfABackfill.
	// Turn it on after a change to names. See journal/an-oracle-for-names.md.
	historyEngines = flag.String("history-engines", "DuckDB", "the engines that read them")
)

// A playedHistory is a line of histories/play.py.
type playedHistory struct {
	Seed           int
	Topic          string
	Sent           [][]byte
	Findings       []string
	Answers, Cells int
}

// The rule is in histories/judge.py, which shares no code with Tarn.
func TestRandomHistoriesOfSchemasAgreeWithStockDecoders(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	// No snapshot may expire before it has been read.
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none", Grace: time.Hour})
	c.CreateTopic("orders", 1) // the manual's snippets query it

	var played, answers, cells int
	playHistories(t, c, func(h playedHistory) {
		played++
		answers += h.Answers
		cells += h.Cells
		for _, finding := range h.Findings {
			t.Errorf("history %d: %s", h.Seed, finding)
		}
		checkBytes(t, c, h)
	})
	t.Logf("%d histories, %d answers of engines, %d cells", played, answers, cells)
	if played != *historyCount || cells == 0 {
		t.Errorf("%d of %d histories were played, with %d cells", played, *historyCount, cells)
	}
}

func playHistories(t *testing.T, c *harness.Cluster, visit func(playedHistory)) {
	dir, info := t.TempDir(), c.Info()
	python := func(folder string) string { return filepath.Join(harness.Installed(t, folder), "bin/python") }
	cmd := exec.Command(python("clients"), "-B", filepath.Join(harness.Root(t), "test/interop/histories/play.py"),
		strings.Join(info.Kafka, ","), info.Registry, info.Iceberg, python("engines"), *historyEngines,
		fmt.Sprint(*firstHistory), fmt.Sprint(*historyCount))
	log, err := os.Create(filepath.Join(dir, "log"))
	harness.Must(t, err)
	defer log.Close()
	lines, err := cmd.StdoutPipe()
	harness.Must(t, err)
	cmd.Dir, cmd.Stderr = dir, log
	cmd.Env = append(os.Environ(), "SPARK_LOCAL_DIRS="+dir, "PYSPARK_PYTHON="+python("engines"), "PYSPARK_DRIVER_PYTHON="+python("engines"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that the engines end with it
	harness.Must(t, cmd.Start())
	t.Cleanup(func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })

	for decoder := json.NewDecoder(lines); decoder.More(); {
		var h playedHistory
		harness.Must(t, decoder.Decode(&h))
		visit(h)
	}
	if err := cmd.Wait(); err != nil {
		text, _ := os.ReadFile(log.Name())
		t.Fatalf("%v:\n%s", err, text[max(0, len(text)-4000):])
	}
}

// checkBytes compares what was sent with what a consumer gets, and with what the table's files render.
func checkBytes(t *testing.T, c *harness.Cluster, h playedHistory) {
	var values [][]byte
	var streamed harness.Digest
	c.Stream(h.Topic, func(r *kgo.Record) {
		values = append(values, r.Value)
		streamed.Add(r)
	})
	if !slices.EqualFunc(values, h.Sent, bytes.Equal) {
		t.Errorf("history %d: a consumer gets %q, want %q", h.Seed, values, h.Sent)
	}
	contents, err := c.Tables().Read(t.Context(), "tables."+h.Topic)
	if err != nil || contents.Digest != streamed {
		t.Errorf("history %d: the table renders %+v, %v; want %+v", h.Seed, contents.Digest, err, streamed)
	}
}
