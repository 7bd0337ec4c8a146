package snapshot_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func layoutOf(version int) (l shred.Layout) {
	l.Version = version
	for i := range version {
		l.Typed = append(l.Typed, column.Column{ID: column.FirstTypedID + i, Name: string(rune('a' + i)), Kind: column.Long})
	}
	return l
}

func rawTimestamps(n int64) []column.Stats {
	return []column.Stats{{ID: column.RawTimestampID, Values: 10, Nulls: 10 - n}}
}

func shows(s iceberg.Schema, id int) bool {
	return slices.ContainsFunc(s.Columns, func(c column.Column) bool { return c.ID == id })
}

// Any history of layouts and files.
func TestASchemaIDRisesAndKeepsItsMeaning(t *testing.T) {
	meanings := map[int][]byte{}
	var explore func(s snapshot.State, hadRaw bool, steps int)
	explore = func(s snapshot.State, hadRaw bool, steps int) {
		for choice := 0; steps > 0 && choice < 4; choice++ {
			version, raw := s.LayoutVersion()+choice&1, choice>>1
			next := s.Schema(layoutOf(version), iceberg.Backfill{}, iceberg.DataFile{Stats: rawTimestamps(int64(raw))})
			if known := meanings[next.ID]; known != nil && !bytes.Equal(known, next.JSON()) {
				t.Fatalf("schema %d is both\n%s\n%s", next.ID, known, next.JSON())
			}
			meanings[next.ID] = next.JSON()
			after, hasRaw := snapshot.State{SchemaID: next.ID, Files: s.Files + 1}, hadRaw || raw > 0
			switch {
			case next.ID < s.SchemaID || after.LayoutVersion() != version:
				t.Fatalf("schema %d is followed by %d, for layout %d", s.SchemaID, next.ID, version)
			case hasRaw && !shows(next, column.RawTimestampID):
				t.Fatalf("schema %d hides a timestamp", next.ID)
			case shows(next, column.ShapeID):
				t.Fatalf("schema %d shows the shape", next.ID)
			}
			explore(after, hasRaw, steps-1)
		}
	}
	explore(snapshot.State{}, false, 4)
}

func TestOneSlowReadGivesAnUpgradedTableNoEmptyColumn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := newTable(t)
		x.commit(snapshot.Change{Add: x.files(3, 1, 10)}) // with the schema of level 1
		slow := objstore.NewFaulty(x.cfg.Store, 1)
		slow.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if strings.HasSuffix(call.Name, "-m0.avro") {
				if err := backoff.Sleep(ctx, 5*time.Second); err != nil {
					return err
				}
			}
			return do()
		})
		cfg := x.cfg
		cfg.Store = objstore.Watch(slow)

		limited := objstore.WithStraggleTimeout(x.ctx, objstore.StragglingAfter)
		next := snapshot.NewWriter(cfg, x.id).Schema(limited, x.state, layoutOf(1), iceberg.Backfill{})
		if shows(next, column.RawTimestampID) {
			t.Errorf("the schema is %s", next.JSON())
		}
	})
}

func TestAnUpgradedTableKeepsRawTimestampsOnlyIfItHasAny(t *testing.T) {
	for raw := range int64(2) {
		x := newTable(t)
		files := x.files(3, 1, 10)
		files[1].Stats = rawTimestamps(raw)
		x.commit(snapshot.Change{Add: files}) // with the schema of level 1

		next := snapshot.NewWriter(x.cfg, x.id).Schema(x.ctx, x.state, layoutOf(1), iceberg.Backfill{})
		if shows(next, column.RawTimestampID) != (raw > 0) || next.Columns[0].Name != "a" {
			t.Errorf("with %d raw timestamps: %s", raw, next.JSON())
		}
	}
}
