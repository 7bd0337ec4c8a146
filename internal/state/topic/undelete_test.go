package topic

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

func wantError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestADeletedTopicKeepsItsSlotsUntilItIsPurged(t *testing.T) {
	_, r := twoRegistries()
	was := must(r[0].Create(ctx, Spec{Name: "a.b", Partitions: 25, Config: Config{RetentionMs: "5"}}))
	must(0, r[0].Delete(ctx, was.ID))
	s := r[0].Current()
	if s.ByID(was.ID) != nil || s.ByTable("a_b") != nil || !s.Lacks(was.ID) || s.Unclaimed(0) != 1<<lane.Slots-1 {
		t.Error("clients can still use it")
	}
	if s.Gone(was.ID) || s.Dead(0) || s.Vacated(0) != 0 || s.DeadRuns() != nil || len(s.WithDeleted().LanesInUse()) != 2 {
		t.Error("the sweep would take what it has")
	}

	must(0, r[1].Undelete(ctx, was.ID, false))
	want := *was
	want.Undeleted = true
	if got := r[1].Current().ByTable("a_b"); !reflect.DeepEqual(got, &want) || len(r[1].Current().Deleted()) > 0 {
		t.Errorf("it came back as %+v", got)
	}
	wantError(t, "purging one that exists", r[0].Purge(ctx, was.ID), ErrNotKept)

	must(0, errors.Join(r[0].Delete(ctx, was.ID), r[0].Purge(ctx, was.ID)))
	if s := r[0].Current(); !s.Gone(was.ID) || !s.Dead(0) || !s.Dead(1) {
		t.Error("a purge left it")
	}
	wantError(t, "undeleting after the purge", r[1].Undelete(ctx, was.ID, false), ErrNotKept)
}

func TestAPurgeThatWasPlannedBeforeAnUndeletionFails(t *testing.T) {
	cat, r := twoRegistries()
	id := must(r[0].Create(ctx, Spec{Name: "a", Partitions: 1})).ID
	must(0, r[0].Delete(ctx, id))
	stalled, _ := r[0].Current().PurgeWhere(func(*Topic) bool { return true })
	must(0, errors.Join(r[1].Undelete(ctx, id, false), r[1].Delete(ctx, id)))
	_, err := cat.Commit(ctx, stalled)
	wantError(t, "the purge", err, catalog.ErrConflict)
}

func TestUndeletingUnderANameThatWasTaken(t *testing.T) {
	_, registries := twoRegistries()
	r := registries[0]
	old := must(r.Create(ctx, Spec{Name: "a.b", Partitions: 3}))
	must(0, r.Delete(ctx, old.ID))

	for _, name := range []string{"A.B", "a_b", "a-b"} {
		rival := must(r.Create(ctx, Spec{Name: name, Partitions: 1}))
		wantError(t, name, r.Undelete(ctx, old.ID, true), ErrInvalidName)
		must(0, r.Delete(ctx, rival.ID))
	}

	usurper := must(r.Create(ctx, Spec{Name: "a.b", Partitions: 1, Config: Config{DeletionProtection: "true"}}))
	wantError(t, "without replace", r.Undelete(ctx, old.ID, false), ErrExists)
	wantError(t, "replacing a protected one", r.Undelete(ctx, old.ID, true), ErrProtected)
	must(0, r.Configure(ctx, usurper.ID, func(c Config) error { c[DeletionProtection] = "false"; return nil }))
	must(0, errors.Join(r.Undelete(ctx, old.ID, true), registries[1].Sync(ctx)))
	for _, r := range registries {
		if s := r.Current(); s.ByTable("a_b").ID != old.ID || s.DeletedByID(usurper.ID) == nil || s.DeletedByID(old.ID) != nil {
			t.Errorf("the two have not changed places: %v, and deleted are %v", s.All(), s.Deleted())
		}
	}
}

func TestChurnEvictsOnlyItsOwnUsersDeletedTopics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, registries := twoRegistries()
		r := registries[0]
		r.Limits = limit.New(limit.Config{Topics: 8, Partitions: 1000, UserPercent: 25, Logger: slog.New(slog.DiscardHandler)})
		churn := func(user string, topics int) (kept []string) {
			ctx := limit.For(ctx, limit.Client{User: user})
			for i := range topics {
				must(0, r.Delete(ctx, must(r.Create(ctx, Spec{Name: fmt.Sprint(user, i), Partitions: 1})).ID))
			}
			for _, t := range r.Current().Deleted() {
				kept = append(kept, t.Name)
			}
			return kept
		}
		churn("bob", 1)
		if kept := churn("eve", 20); !slices.Equal(kept, []string{"bob0", "eve18", "eve19"}) {
			t.Errorf("%v are kept", kept)
		}
		if kept := churn("", 20); len(kept) != 8 || kept[0] != "12" {
			t.Errorf("%v are kept after the churn of an open cluster's client", kept)
		}
	})
}

func TestADamagedDeletedTopicIsNotTakenForPurged(t *testing.T) {
	cat, r := twoRegistries()
	id := must(r[0].Create(ctx, Spec{Name: "a", Partitions: 1})).ID
	must(0, r[0].Delete(ctx, id))
	items := must(cat.Read(ctx, catalog.Latest, Keys)).Ranges[0]
	at := slices.IndexFunc(items, func(item catalog.Item) bool { return item.Key == keptKey(id) })
	items[at].Value = items[at].Value[1:]
	if s := ReadableSet(items); s.Damage() == nil || s.Gone(id) || s.Dead(0) {
		t.Error("the sweep would take what it has")
	}
}

func TestStoredDeletedTopicHasNotChanged(t *testing.T) {
	golden.Equal(t, "deleted.golden", topicFormat.Marshal(&Topic{
		Name: "a", ID: ID{1}, Table: "a", Partitions: 5, Spans: []Span{{3, 5}}, CreatedMs: 7, Deleted: &Deletion{8, 9, 10}, Undeleted: true,
	}))
}

func TestProtectionRefusesEveryChangeThatLosesEventsSooner(t *testing.T) {
	compacted := Config{CleanupPolicy: PolicyCompact, MinCompactionLagMs: "5"}
	for _, c := range []struct {
		from, change Config
		want         error
	}{
		{nil, Config{RetentionMs: "1000"}, ErrProtected},
		{nil, Config{RetentionMs: "1000", DeletionProtection: "false"}, ErrProtected},
		{nil, Config{RetentionMs: "1000", TableRetentionMs: "-1"}, ErrProtected},
		{nil, Config{RetentionBytes: " 5"}, ErrProtected},
		{nil, Config{CleanupPolicy: PolicyCompact}, ErrProtected},
		{nil, Config{CleanupPolicy: "delete, compact"}, ErrProtected},
		{Config{TableRetentionMs: "-1"}, Config{TableRetentionMs: "999999999999"}, ErrProtected},
		{Config{TableRetentionMs: "-1"}, Config{TableRetentionMs: ""}, ErrProtected},
		{Config{TableRetentionMs: "604800000", RetentionBytes: "5"}, Config{TableRetentionMs: ""}, ErrProtected},
		{Config{CleanupPolicy: ""}, Config{CleanupPolicy: PolicyDelete}, ErrProtected},
		{compacted, Config{CleanupPolicy: PolicyDelete}, ErrProtected},
		{compacted, Config{MinCompactionLagMs: "4"}, ErrProtected},
		{compacted, Config{DeleteRetentionMs: "4"}, ErrProtected},
		{nil, Config{DeletionProtection: "TRUE"}, ErrInvalidConfig},
		{compacted, Config{CleanupPolicy: PolicyDelete, RetentionMs: "-1"}, nil},
		{nil, Config{RetentionMs: "-1", MaxMessageBytes: "5"}, nil},
		{nil, Config{DeletionProtection: "false"}, nil},
	} {
		old := Config{DeletionProtection: "true"}
		maps.Copy(old, c.from)
		next := maps.Clone(old)
		for name, value := range c.change {
			next.Set(name, value)
		}
		wantError(t, fmt.Sprint(c.from, c.change), next.ValidateAfter(old), c.want)
	}
	wantError(t, "leaving it out", Config{}.ValidateAfter(Config{DeletionProtection: "true"}), ErrProtected)
}
