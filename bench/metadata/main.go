// Command metadata measures what a table's Iceberg metadata costs as it ages.
//
// It is simulated: the real commit code runs in memory, with virtual time and no
// data files. Old hours arrive already merged. The last two hours get a commit
// every 3 s and a merge every minute, and the last of them is measured.
//
//	go run ./bench/metadata -hours 168
//
// With -cluster it then copies the table into that cluster's bucket, for plan.py.
package main

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	bucket        = "tarn"
	period        = 3 * time.Second
	commitsAMerge = 20
	filesACommit  = 25
	filesAMerge   = 20 // so 1,200 remain of an hour, and 200,000 of a week
	typedColumns  = 30
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type countingStore struct {
	*objstore.Memory
	gets, puts, bytes atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	s.gets.Add(1)
	return s.Memory.Get(ctx, name, r)
}

func (s *countingStore) Put(ctx context.Context, name string, data []byte) error {
	s.puts.Add(1)
	s.bytes.Add(int64(len(data)))
	return s.Memory.Put(ctx, name, data)
}

type table struct {
	id       uuid.UUID
	store    *countingStore
	cluster  *cluster.Cluster
	writer   *snapshot.Writer
	schema   iceberg.Schema
	state    snapshot.State
	now      time.Time
	unmerged []iceberg.DataFile
}

func newTable(start time.Time) *table {
	t := &table{id: uuid.New(), store: &countingStore{Memory: objstore.NewMemory()}, schema: iceberg.Schema{Columns: column.Own()}, now: start}
	for i := range typedColumns {
		t.schema.Columns = append(t.schema.Columns, column.Column{ID: column.FirstTypedID + i, Name: fmt.Sprint("c", i), Kind: column.Long})
	}
	t.cluster = must(cluster.Join(ctx, catalog.NewMemory(), t.store))
	t.writer = snapshot.NewWriter(snapshot.Config{Store: t.store, Bucket: bucket, Cluster: t.cluster, Grace: time.Hour, Now: func() time.Time { return t.now }}, t.id)
	return t
}

func (t *table) files(n int, rows int64) []iceberg.DataFile {
	long := func(v int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(v)) }
	files := make([]iceberg.DataFile, n)
	for i := range files {
		f := iceberg.DataFile{Object: snapshot.Folder(t.id) + "data/" + t.cluster.NewName() + ".parquet", Hour: iceberg.HourOf(t.now.UnixMilli()), Rows: rows, Size: 55 * rows}
		for split := range int64(16) {
			f.Splits = append(f.Splits, split*f.Size/16+rand.Int64N(1000))
		}
		for _, c := range t.schema.Columns {
			s := column.Stats{ID: c.ID, Bytes: rand.Int64N(rows), Values: rows}
			switch c.Kind {
			case column.Long:
				s.Lower, s.Upper = long(rand.Int64N(1<<40)), long(1<<40+rand.Int64N(1<<40))
			case column.TimestampTZ:
				s.Lower, s.Upper = long(t.now.UnixMicro()), long(t.now.UnixMicro())
			}
			f.Stats = append(f.Stats, s)
		}
		files[i] = f
	}
	return files
}

func (t *table) commit(changes ...snapshot.Change) time.Duration {
	start := time.Now()
	t.state = must(t.writer.Commit(ctx, t.state, t.schema, changes...))
	return time.Since(start)
}

// runHour returns the time of each commit.
func (t *table) runHour() (took []time.Duration) {
	const rows = 100_000
	for i := range int(time.Hour / period) {
		for range period / cluster.Tick {
			must(t.cluster.Advance(ctx, must(t.cluster.Fence(ctx)), 0))
		}
		check(t.cluster.Sync(ctx))
		previous, changes := t.state.Metadata, []snapshot.Change{{Add: t.files(filesACommit, rows)}}
		if t.unmerged = append(t.unmerged, changes[0].Add...); i%commitsAMerge == commitsAMerge-1 {
			changes = append(changes, snapshot.Change{Remove: t.unmerged, Add: t.files(filesAMerge, rows*int64(len(t.unmerged))/filesAMerge)})
			t.unmerged = nil
		}
		took, t.now = append(took, t.commit(changes...)), t.now.Add(period)
		check(t.store.Delete(ctx, previous))
	}
	return took
}

func main() {
	hours := flag.Int("hours", 168, "the table's age, at least 2")
	target := flag.String("cluster", "", "the cluster.json of a cluster to copy the table to")
	flag.Parse()

	t := newTable(time.Now().Truncate(time.Hour).Add(-time.Duration(*hours) * time.Hour))
	for range *hours - 2 {
		t.commit(snapshot.Change{Add: t.files(60*filesAMerge, 2_500_000)})
		t.now = t.now.Add(time.Hour)
	}
	t.runHour()
	t.store.gets.Store(0)
	t.store.puts.Store(0)
	t.store.bytes.Store(0)
	took := t.runHour()
	slices.Sort(took)
	var sum time.Duration
	for _, d := range took {
		sum += d
	}
	n := float64(len(took))
	fmt.Printf("a commit: mean %.1f ms, p50 %.1f ms, p99 %.1f ms; %.2f PUTs, %.0f kB, %.3f GETs\n",
		sum.Seconds()*1000/n, took[len(took)/2].Seconds()*1000, took[len(took)*99/100].Seconds()*1000,
		float64(t.store.puts.Load())/n, float64(t.store.bytes.Load())/n/1000, float64(t.store.gets.Load())/n)

	census := snapshot.Census{Reader: snapshot.Reader{Store: t.store, Bucket: bucket}}
	fmt.Printf("the table: %d files, %d manifests, %d snapshots\n", t.state.Files, len(must(census.Manifests(ctx, t.state))),
		len(must(census.Metadata(ctx, t.state)).Snapshots))
	var named []string
	for _, kind := range []string{"cold", "warm"} {
		start, gets := time.Now(), t.store.gets.Load()
		named = must(census.Objects(ctx, t.state))
		fmt.Printf("a %s census: %d names, %d GETs, %v\n", kind, len(named), t.store.gets.Load()-gets, time.Since(start).Round(time.Millisecond))
	}
	if *target != "" {
		objects := []string{t.state.Metadata, t.state.List}
		for _, m := range must(census.List(ctx, t.state.List)) {
			objects = append(objects, m.Object)
		}
		t.copyTo(must(up.ReadInfo(*target)).S3, objects)
		fmt.Println("now run: .tools/engines/bin/python bench/metadata/plan.py", *target, iceberg.Bucket(bucket).URL(t.state.Metadata))
	}
}

func (t *table) copyTo(s3 up.S3, objects []string) {
	store := must(objstore.NewS3(ctx, objstore.S3Config{Endpoints: s3.Endpoints, Bucket: s3.Bucket, Region: s3.Region, AccessKey: s3.AccessKey, SecretKey: s3.SecretKey}))
	var group errgroup.Group
	group.SetLimit(16)
	for _, object := range objects {
		group.Go(func() error { return store.Put(ctx, object, must(t.store.Get(ctx, object, objstore.Whole))) })
	}
	check(group.Wait())
}
