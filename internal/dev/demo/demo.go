// Package demo shows a newcomer what Tarn is: it starts a cluster, feeds it
// courier events, and reads them as a stream and as tables. It uses only what
// any client could.
package demo

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/up"
)

const (
	eventsShown = 5
	valueShown  = 56 // characters
	// readingTime lets a person keep up, and events gather.
	readingTime = 3 * time.Second
	// grace is short, so that a demo left running keeps few replaced files.
	grace = 5 * time.Minute
)

const speedQuery = `SELECT city, count(*) AS positions, round(avg(speed), 1) AS avg_speed
FROM driver_positions
GROUP BY city ORDER BY positions DESC LIMIT 5`

const takingsQuery = `SELECT dropoff.country, sum(len(items)) AS items, sum(total) AS takings, currency
FROM order_events WHERE occurred_at > now() - INTERVAL 1 MINUTE
GROUP BY ALL ORDER BY items DESC LIMIT 3`

const freshQuery = `SELECT 'tables' AS namespace, count(*) AS events FROM tables.driver_positions
UNION ALL SELECT 'live', count(*) FROM live.driver_positions`

// Config is what Run needs.
type Config struct {
	Cluster up.Config // with no Dir, it becomes the default cluster
	SQL     string    // the path of tarn-sql
	Out     io.Writer
}

type tour struct {
	Config
	info up.Info
}

// Run gives the tour, and then keeps the events flowing until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	t := &tour{Config: cfg}
	t.say("Tarn keeps one copy of each event. That copy is both a Kafka stream and an Iceberg table.")
	t.step(1, "Starting two brokers, a compactor, a catalog, and an object store that is as slow as S3.")
	settings := cfg.Cluster
	settings.Dir, settings.Brokers, settings.Compactors, settings.Grace = cmp.Or(settings.Dir, up.DefaultDir), 2, 1, grace
	settings.SQL = cfg.SQL
	cluster, err := up.Start(ctx, settings)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if t.info = cluster.Info(); t.info.Secured() {
		return fmt.Errorf("the cluster in %s is secured, and the demo needs an open one; give it a folder of its own, as in make demo ARGS='--dir /tmp/tarn-demo'", settings.Dir)
	}
	if cfg.Cluster.Dir == "" {
		if err := up.SetDefault(settings.Dir); err != nil {
			settings.Logger.Warn("commands in other folders will need --cluster", "error", err)
		}
	}

	t.step(2, "A Kafka producer sends %d events a second: couriers' positions in JSON, and orders in Avro.", eventsPerS)
	f, err := newFeeder(ctx, t.info)
	if err != nil {
		return err
	}
	defer f.client.Close()
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return f.run(ctx) })
	parts.Go(func() error { return follow(ctx, t.info) })
	parts.Go(func() error { return t.give(ctx) })
	return parts.Wait()
}

func (t *tour) give(ctx context.Context) error {
	t.step(3, "A Kafka consumer gets them as a stream, byte for byte.\n")
	if err := t.consume(ctx); err != nil {
		return err
	}
	if err := t.ask(ctx, 4, "The same events are rows with typed columns. No connector, and no second copy.", speedQuery, takingsQuery); err != nil {
		return err
	}
	if err := t.ask(ctx, 5, "A table is committed every few seconds. A query of live also sees what was acknowledged since.", freshQuery); err != nil {
		return err
	}
	var cluster string
	if t.Cluster.Dir != "" {
		cluster = " --cluster " + t.Cluster.Dir
	}
	t.step(6, `Your turn. The events keep coming until you press Ctrl-C.

   Console          %[5]s   (open it in a browser)
   Kafka            %[1]s
   Schema registry  %[2]s
   Iceberg REST     %[3]s   (DuckDB, Spark, PyIceberg: see docs/use/tables.md)

   bin/tarn sql%[4]s
   bin/tarn consume%[4]s driver_positions --from end
   bin/tarn status%[4]s`, strings.Join(t.info.Kafka, ","), t.info.Registry, t.info.Iceberg, cluster, t.info.Console)
	return nil
}

func (t *tour) consume(ctx context.Context) error {
	client, err := kgo.NewClient(kgo.SeedBrokers(t.info.Kafka...), kgo.ConsumeTopics(positions), kgo.ConsumeResetOffset(kgo.NewOffset().AtEnd()))
	if err != nil {
		return err
	}
	defer client.Close()
	for range eventsShown {
		fetches := client.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		if records := fetches.Records(); len(records) > 0 {
			r := records[len(records)-1]
			t.say("   partition %d, offset %4d, %3d ms old  %.*s…", r.Partition, r.Offset, time.Since(r.Timestamp).Milliseconds(), valueShown, r.Value)
		}
	}
	return nil
}

func (t *tour) ask(ctx context.Context, number int, title string, queries ...string) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(readingTime):
	}
	t.step(number, "%s", title)
	for _, query := range queries {
		t.say("\n   $ tarn sql \"%s\"", strings.ReplaceAll(query, "\n", "\n"+strings.Repeat(" ", 15)))
		answer, err := exec.CommandContext(ctx, t.SQL, "--iceberg", t.info.Iceberg, "--format", "table", "--verbose", query).CombinedOutput()
		if err != nil {
			return fmt.Errorf("tarn sql: %w: %s", err, answer)
		}
		for line := range strings.Lines(string(answer)) {
			fmt.Fprint(t.Out, "   ", line)
		}
	}
	return nil
}

func (t *tour) step(number int, format string, args ...any) {
	t.say("\n%d. %s", number, fmt.Sprintf(format, args...))
}

func (t *tour) say(format string, args ...any) { fmt.Fprintf(t.Out, format+"\n", args...) }
