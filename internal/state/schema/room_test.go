package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/limit"
)

func as(user string) context.Context { return limit.For(ctx, limit.Client{User: user}) }

// limited has room for about 60 subjects of one small schema each.
func limited() *Registry {
	cfg := newConfig()
	cfg.Limits = limit.New(limit.Config{SchemaBytes: 256 << 10, SubjectVersions: 5, UserPercent: 25, Logger: cfg.Logger})
	return New(cfg)
}

// untilRefused returns how often add succeeded.
func untilRefused(t *testing.T, add func(n int) error) int {
	t.Helper()
	for n := range 200 {
		if err := add(n); errors.Is(err, limit.ErrExceeded) {
			return n
		} else if err != nil {
			t.Fatal(err)
		}
	}
	t.Fatal("nothing was refused")
	return 0
}

func fill(t *testing.T, r *Registry, user string) int {
	return untilRefused(t, func(n int) error {
		_, err := r.Register(as(user), fmt.Sprint(user, n), record(fmt.Sprint(user, n)))
		return err
	})
}

func TestAUserTakesOnlyAShareOfTheRegistry(t *testing.T) {
	r := limited()
	if made := fill(t, r, "eve"); made < 14 || made > 16 {
		t.Errorf("eve made %d subjects", made)
	}
	must(r.Register(as("eve"), "eve0", record("eve0"))) // a producer that starts again
	must(r.Register(as("bob"), "bob", record("b")))
	// Deleting goes on, and frees no schema.
	must(r.DeleteSubject(as("eve"), "eve1", false))
	must(r.DeleteSubject(as("eve"), "eve1", true))
	untilRefused(t, func(n int) error {
		_, err := r.SetLevel(as("eve"), fmt.Sprint("only-settings", n), None)
		return err
	})
}

func TestASubjectHasOnlySoManyVersions(t *testing.T) {
	r := limited()
	made := untilRefused(t, func(n int) error {
		_, err := r.Register(ctx, "s", record(fmt.Sprint("f", n, "?")))
		return err
	})
	if made != 5 {
		t.Errorf("it has %d", made)
	}
}

func TestAPurgeLeavesWhatIsUsedAndReusesNoID(t *testing.T) {
	r := limited()
	bobs := must(r.Register(as("bob"), "eve-but-bobs", record("b")))
	made := fill(t, r, "eve")
	const inTable, shared, revived = 2, 3, 4
	must(r.Register(as("bob"), "bob", record("eve1")))

	plan := must(r.PlanPurge(ctx, Selection{User: "eve", SubjectPrefix: "eve", InTable: []shred.SchemaName{{ID: int(inTable)}}}))
	if len(plan.Subjects) != made || len(plan.Schemas) != made-2 || !slices.Contains(plan.Schemas, revived) {
		t.Fatalf("of %d subjects, the plan is %+v", made, plan)
	}
	must(r.Register(as("bob"), "late", record("eve2")))
	if err := r.Purge(ctx, plan); err != nil {
		t.Fatal(err)
	}

	s := must(New(r.cfg).Latest(ctx))
	for _, id := range []ID{bobs.ID, inTable, shared, revived} {
		if s.ByID(id) == nil {
			t.Errorf("schema %d is gone", id)
		}
	}
	if len(s.byID) != 4 || len(s.subjects) != 3 || s.Damage() != nil {
		t.Errorf("%d schemas and %d subjects are left: %v", len(s.byID), len(s.subjects), s.Damage())
	}
	if next := must(r.Register(as("eve"), "again", record("new"))); next.ID <= slices.Max(plan.Schemas) {
		t.Errorf("id %d was given out again", next.ID)
	}
}

func TestAllUsersTogetherStayWithinTheLimit(t *testing.T) {
	r, made := limited(), 0
	for user := range 8 {
		made += fill(t, r, fmt.Sprint("user", user, "_"))
	}
	if made < 50 || made > 64 {
		t.Errorf("they made %d subjects", made)
	}
}
