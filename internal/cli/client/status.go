package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/admin"
)

// statusTimeout is how long a node has to answer before it is called silent.
const statusTimeout = 3 * time.Second

type nodeStatus struct {
	problem string // "" if the node is ready
	metrics admin.Metrics
}

// Status prints the state of each node, and what the cluster holds. It returns an
// error unless every node is ready.
func Status(ctx context.Context, out io.Writer, info up.Info) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	ports := admin.Client{HTTP: info.HTTPClient()}
	var wg sync.WaitGroup
	statuses := make([]nodeStatus, len(info.Nodes))
	for i, n := range info.Nodes {
		wg.Go(func() { statuses[i] = ask(ctx, ports, n) })
	}
	topics := "unknown"
	wg.Go(func() {
		_ = Brokers{info.Kafka, info.Security.Login}.administer(ctx, func(ctx context.Context, admin *kadm.Client) error {
			details, err := admin.ListTopics(ctx)
			partitions := 0
			details.EachPartition(func(kadm.PartitionDetail) { partitions++ })
			if err == nil {
				topics = fmt.Sprintf("%d, with %d partitions", len(details), partitions)
			}
			return err
		}) // the brokers' own lines say what is wrong
	})
	wg.Wait()

	var problems []error
	var objects, stored float64
	table := newTable(out)
	fmt.Fprintln(table, "NODE\tSTATE\tPID\tUP\tMEMORY\tADMIN")
	for i, n := range info.Nodes {
		s, state, uptime, memory := statuses[i], "ready", "-", "-"
		if s.problem != "" {
			state, _, _ = strings.Cut(s.problem, ":")
			problems = append(problems, fmt.Errorf("%s is %s; see %s", n.Name, s.problem, n.Log))
		}
		if started := s.metrics.Sum("process_start_time_seconds"); started > 0 {
			uptime = time.Since(time.Unix(int64(started), 0)).Round(time.Second).String()
			memory = humanize.IBytes(uint64(s.metrics.Sum("process_resident_memory_bytes")))
		}
		objects += s.metrics.Sum("tarn_s3_stored_objects")
		stored += s.metrics.Sum("tarn_s3_stored_bytes")
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\n", n.Name, state, n.PID, uptime, memory, n.Admin)
	}
	fmt.Fprintf(table, "\nKafka\t%s\nIceberg\t%s\nRegistry\t%s\nConsole\t%s\nTopics\t%s\n",
		strings.Join(info.Kafka, ","), info.Iceberg, info.Registry, info.Console, topics)
	if len(info.Role(up.Store)) > 0 {
		fmt.Fprintf(table, "Objects\t%.0f, with %s\n", objects, humanize.IBytes(uint64(stored)))
	}
	return errors.Join(append(problems, table.Flush())...)
}

func ask(ctx context.Context, ports admin.Client, n up.Node) (s nodeStatus) {
	s.metrics, _ = ports.Scrape(ctx, n.Admin) // a node that does not answer is reported below
	err := ports.Ready(ctx, n.Admin)
	_, unreachable := errors.AsType[*url.Error](err)
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		s.problem = "silent"
	case unreachable:
		s.problem = "down"
	case err != nil:
		s.problem = "not ready: " + err.Error()
	}
	return s
}
