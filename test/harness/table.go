package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Tables reads tables as an engine does: from the REST catalog's answer, through
// the manifests, to the files. Any goroutine may use it.
type Tables struct {
	URL    string // of the catalog
	HTTP   *http.Client
	reader snapshot.Reader

	// Deleted is how far DeleteRecords has got. A partition may begin anywhere up to there.
	Deleted Ends
}

// Tables returns a reader of the cluster's tables.
func (c *Cluster) Tables() Tables {
	c.t.Helper()
	return Tables{URL: c.Info().Iceberg, HTTP: c.HTTP(), reader: snapshot.Reader{Store: c.Store(), Bucket: iceberg.Bucket(c.Info().S3.Bucket)}}
}

// A Table is the catalog's answer to one load.
type Table struct {
	Location string           `json:"metadata-location"`
	Metadata iceberg.Metadata `json:"metadata"`
}

// Load loads a table by a name such as "live.orders".
func (ts Tables) Load(ctx context.Context, name string) (table Table, _ error) {
	namespace, name, _ := strings.Cut(name, ".")
	request, err := http.NewRequestWithContext(ctx, "GET", ts.URL+"/v1/namespaces/"+namespace+"/tables/"+name, nil)
	if err != nil {
		return table, err
	}
	response, err := ts.HTTP.Do(request)
	if err != nil {
		return table, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body)
		return table, fmt.Errorf("%s: %s", response.Status, body)
	}
	err = json.NewDecoder(response.Body).Decode(&table)
	return table, err
}

// Contents is what a snapshot holds.
type Contents struct {
	Digest
	Firsts  Ends // of the partitions that do not begin at offset 0
	Ends    Ends
	Holes   hole.Counts
	Files   []iceberg.DataFile
	Objects []string // all that was read
}

// Covers returns an error unless c has every partition up to ends.
func (c *Contents) Covers(ends Ends) error {
	for partition, end := range ends {
		if c.Ends[partition] < end {
			return fmt.Errorf("partition %d ends at %d in the table, before %d", partition, c.Ends[partition], end)
		}
	}
	return nil
}

// Read loads a table and scans its current snapshot.
func (ts Tables) Read(ctx context.Context, name string) (Contents, error) {
	table, err := ts.Load(ctx, name)
	if err != nil {
		return Contents{}, err
	}
	return ts.Scan(ctx, table.Metadata.Current())
}

// Scan reads every row of a snapshot, which may be nil. It fails unless each
// partition is there from offset 0 (but see Deleted) with no repeat and no gap but its recorded
// holes, and the sizes and counts in the metadata are exact.
func (ts Tables) Scan(ctx context.Context, s *iceberg.Snapshot) (c Contents, err error) {
	if c.Ends = (Ends{}); s == nil {
		return c, nil
	}
	if err := ts.plan(ctx, s, &c); err != nil {
		return c, err
	}
	var mu sync.Mutex
	var runs []tablefile.Run
	group, scanning := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for _, f := range c.Files {
		c.Objects = append(c.Objects, f.Object)
		group.Go(func() error {
			digest, fileRuns, err := ts.scanFile(scanning, f)
			mu.Lock()
			defer mu.Unlock()
			c.Rows, c.Sum, runs = c.Rows+digest.Rows, c.Sum+digest.Sum, append(runs, fileRuns...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return c, err
	}
	ranges, err := ts.reader.Ranges(ctx, s)
	if err != nil {
		return c, err
	}
	if err := c.join(runs, ranges, ts.Deleted); err != nil {
		return c, fmt.Errorf("snapshot %d: %w", s.Sequence, err)
	}
	if c.Rows != s.Summary.Rows {
		return c, fmt.Errorf("snapshot %d has %d rows, but its summary says %d", s.Sequence, c.Rows, s.Summary.Rows)
	}
	return c, nil
}

// join sets c's ends and holes from its files' runs, and the ranges that it names.
func (c *Contents) join(runs []tablefile.Run, ranges iceberg.Ranges, deleted Ends) error {
	c.Firsts = Ends{}
	// Holes that are in no file leave a gap between runs. Their number settles it below.
	hasHoles := map[int32]bool{}
	for _, r := range ranges {
		hasHoles[r.Partition] = !r.Holes.IsZero()
	}
	rows := map[int32]int64{}
	slices.SortFunc(runs, func(a, b tablefile.Run) int { return cmp.Compare(a.First, b.First) })
	for _, run := range runs {
		end, begun := c.Ends[run.Partition]
		if first := int64(run.First); !begun && 0 < first && first <= deleted[run.Partition] {
			c.Firsts[run.Partition] = first
			end = first
		}
		dense := int64(run.First) == end && run.Holes.IsZero()
		if int64(run.First) < end || !dense && !hasHoles[run.Partition] {
			return fmt.Errorf("partition %d goes on from offset %d with %d, and holes: %v", run.Partition, end, run.First, run.Holes)
		}
		c.Ends[run.Partition] = int64(run.End)
		rows[run.Partition] += int64(run.Rows())
	}
	for _, r := range ranges {
		if int64(r.First) > deleted[r.Partition] || int64(r.End) < c.Ends[r.Partition] || r.Rows() != rows[r.Partition] {
			return fmt.Errorf("partition %d has %d rows up to offset %d, but its range is %+v", r.Partition, rows[r.Partition], c.Ends[r.Partition], r)
		}
		c.Ends[r.Partition] = int64(r.End)
	}
	c.Holes = ranges.Holes()
	return nil
}

func (ts Tables) plan(ctx context.Context, s *iceberg.Snapshot, c *Contents) error {
	list, err := ts.reader.Bucket.Object(s.ListURL)
	if err != nil {
		return err
	}
	manifests, err := ts.reader.List(ctx, list)
	if err != nil {
		return err
	}
	c.Objects = append(c.Objects, list)
	entries := make([][]iceberg.Entry, len(manifests))
	var group errgroup.Group
	for i, m := range manifests {
		c.Objects = append(c.Objects, m.Object)
		group.Go(func() (err error) { entries[i], err = ts.reader.Entries(ctx, m); return err })
	}
	err = group.Wait()
	for _, e := range slices.Concat(entries...) {
		if e.Status != iceberg.Deleted {
			c.Files = append(c.Files, e.DataFile)
		}
	}
	return err
}

func (ts Tables) scanFile(ctx context.Context, f iceberg.DataFile) (d Digest, runs []tablefile.Run, _ error) {
	data, err := ts.reader.Store.Get(ctx, f.Object, objstore.Whole)
	if err != nil {
		return d, nil, err
	}
	footer, err := tablefile.Open(data)
	for i := 0; err == nil && i < len(footer.Groups); i++ {
		runs = append(runs, footer.Groups[i].Runs...)
		err = footer.Decode(i, footer.Groups[i].Of(data), nil, func(e *tablefile.Event) error {
			r := kgo.Record{Partition: e.Partition, Offset: int64(e.Offset), Timestamp: time.UnixMilli(e.Timestamp), Key: e.Key, Value: e.Value}
			for key, value := range e.Headers.All() {
				r.Headers = append(r.Headers, kgo.RecordHeader{Key: string(key), Value: value})
			}
			d.Add(&r)
			return nil
		})
	}
	if err == nil && (int64(len(data)) != f.Size || d.Rows != f.Rows) {
		err = fmt.Errorf("it has %d bytes and %d rows, but its manifest says %d and %d", len(data), d.Rows, f.Size, f.Rows)
	}
	if err != nil {
		return d, nil, fmt.Errorf("%s: %w", f.Object, err)
	}
	return d, runs, nil
}
