package upgrade

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAnEarlierReleasesRowsCatchUpAndCanBeDeleted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := resume(t, "0abc5be")
	s.await("the first rewrite", func() bool { return s.Sum(up.Compactor, "tarn_rewrite_files_total") > 0 })
	s.Restart("compactor-0") // with SIGKILL, part of the way through

	for _, topic := range []string{"orders", "calls", "positions", "framed", "clicks", "wide"} {
		s.await("the backfill of "+topic, func() bool {
			pending := must(s.Tables().Load(t.Context(), "tables."+topic)).Metadata.Properties.PendingRows
			return pending != nil && *pending == 0
		})
	}
	s.wantEverything()

	// Of the odd events, the empty one, the binary one and the one that repeats a key stay whole.
	clicks := s.awaitTable("tables", "clicks")
	if whole := filled(clicks.Files, column.ValueID); whole != 3 || filled(clicks.Files, column.FirstTypedID) == 0 {
		t.Errorf("%d of %d rows without a schema are still whole", whole, clicks.Rows)
	}
	if filled(s.awaitTable("tables", "positions").Files, column.ExtraID) == 0 {
		t.Error("no field that the schema lacks has come to _kafka_extra")
	}

	// Half of every other partition, in two bands.
	ends := s.awaitTable("tables", "wide").Ends
	tables := s.Tables()
	tables.Deleted = harness.Ends{}
	var starts kadm.Offsets
	for partition, end := range ends {
		if partition%2 == 0 {
			tables.Deleted[partition] = (end + 1) / 2
			starts.AddOffset("wide", partition, tables.Deleted[partition], -1)
		}
	}
	var kept harness.Digest
	s.Stream("wide", func(r *kgo.Record) {
		if r.Offset >= tables.Deleted[r.Partition] {
			kept.Add(r)
		}
	})
	harness.Must(t, must(kadm.NewClient(s.producer).DeleteRecords(t.Context(), starts)).Error())
	harness.Eventually(t, func() error {
		table, err := tables.Read(t.Context(), "tables.wide")
		if err == nil && table.Digest != kept {
			return fmt.Errorf("the table holds %+v, want %+v", table.Digest, kept)
		}
		return err
	})
	must(s.Check())
}

func TestAFileOfLevelOneGetsLargeRowGroups(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := newScene(t, harness.Start(t, harness.Options{Release: "0abc5be", Brokers: 1, Compactors: 1, StoreProfile: "none"}))
	s.CreateTopic("large", 1)
	s.Topics["large"] = &topicRecord{Partitions: 1}
	harness.StayInOneHour()
	s.Kill("compactor-0") // so that one fold takes them all
	for range 12 {
		s.send(&kgo.Record{Topic: "large", Value: make([]byte, 900<<10), Timestamp: time.UnixMilli(1)}) // no column could hold it
	}
	s.Restart("compactor-0")
	rowGroups := func() (count int) {
		for _, file := range s.awaitTable("tables", "large").Files {
			count += len(must(tablefile.Survey(must(s.Store().Get(t.Context(), file.Object, objstore.Whole)))).Splits)
		}
		return count
	}
	if files := s.awaitTable("tables", "large").Files; len(files) != 1 || rowGroups() < 2 {
		t.Fatalf("the earlier release has written %d files with %d row groups", len(files), rowGroups())
	}

	s.Upgrade()
	s.await("a file with one row group", func() bool { return rowGroups() == 1 })
}

func filled(files []iceberg.DataFile, id int) (rows int64) {
	for _, f := range files {
		rows += column.Filled(f.Stats, id)
	}
	return rows
}
