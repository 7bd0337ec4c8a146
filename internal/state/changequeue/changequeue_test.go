package changequeue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const step = 10 * time.Millisecond // that a read or a commit takes

var errTaken = errors.New("taken")

type names = map[string]bool

// A world is a registry of names.
type world struct {
	*Queue[names]
	stored  names
	commits int
	// failures are the outcomes of the next commits.
	failures []error
}

func newWorld() *world {
	w := &world{stored: names{}}
	w.Queue = New(Registry[names]{
		Draft: func(context.Context) (names, error) {
			time.Sleep(step)
			return maps.Clone(w.stored), nil
		},
		Commit: func(ctx context.Context, draft names, _ []catalog.Op) (err error) {
			if err := cluster.Vetoed(ctx); err != nil {
				return err
			}
			time.Sleep(step)
			if len(w.failures) > 0 {
				err, w.failures = w.failures[0], w.failures[1:]
				return err
			}
			w.commits++
			w.stored = draft
			return nil
		},
		Committed: func(context.Context) { time.Sleep(step) },
	})
	return w
}

func take(ctx context.Context, name string) Change[names] {
	return Change[names]{ctx, func(draft names) (Edit, error) {
		if draft[name] {
			return Edit{}, errTaken
		}
		return Edit{Ops: []catalog.Op{catalog.Put(name, nil)}, Apply: func() { draft[name] = true }}, nil
	}}
}

// inWorld lets the queue's goroutine end before it compares the names that are stored.
func inWorld(t *testing.T, want string, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		test(t, w)
		time.Sleep(time.Second)
		w.turn <- struct{}{}
		if got := strings.Join(slices.Sorted(maps.Keys(w.stored)), " "); want != "*" && got != want {
			t.Errorf("%q is stored, want %q", got, want)
		}
	})
}

func expect(t *testing.T, got []error, want ...error) {
	t.Helper()
	if !slices.EqualFunc(got, want, errors.Is) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAThousandCallersShareAFewTransactions(t *testing.T) {
	inWorld(t, "*", func(t *testing.T, w *world) {
		var callers sync.WaitGroup
		for i := range 1000 {
			callers.Go(func() { expect(t, w.DoAll(take(t.Context(), fmt.Sprint(i))), nil) })
		}
		callers.Wait()
		if len(w.stored) != 1000 || w.commits > 1000/maxOps+2 {
			t.Errorf("%d commits stored %d names", w.commits, len(w.stored))
		}
	})
}

func TestAVetoStopsOnlyItsOwnChange(t *testing.T) {
	inWorld(t, "a b c", func(t *testing.T, w *world) {
		errNo := errors.New("no")
		ctx := t.Context()
		vetoed := cluster.WithVeto(ctx, func(context.Context) error { return errNo })
		// The second b is refused at first, because of a change that is then not made.
		errs := w.DoAll(take(ctx, "a"), take(vetoed, "b"), take(vetoed, "x"), take(ctx, "b"), take(ctx, "c"), take(ctx, "a"))
		expect(t, errs, nil, errNo, errNo, nil, nil, errTaken)
	})
}

func TestARefusalDoesNotRestOnAChangeThatFailed(t *testing.T) {
	inWorld(t, "a", func(t *testing.T, w *world) {
		w.failures = []error{catalog.ErrConflict, catalog.ErrUnknown}
		expect(t, w.DoAll(take(t.Context(), "a"), take(t.Context(), "a")), catalog.ErrUnknown, nil)
	})
}

func TestACallerThatLeavesIsToldWhatIsKnown(t *testing.T) {
	for after, want := range map[time.Duration]struct {
		err    string
		stored string
	}{
		step / 2:     {"context deadline exceeded", "b"},
		step * 3 / 2: {"catalog: outcome unknown\ncontext deadline exceeded", "a b"},
		step * 5 / 2: {"<nil>", "a b"},
	} {
		inWorld(t, want.stored, func(t *testing.T, w *world) {
			ctx, cancel := context.WithTimeout(t.Context(), after)
			defer cancel()
			errs := w.DoAll(take(ctx, "a"), take(t.Context(), "b"))
			if fmt.Sprint(errs[0]) != want.err || errs[1] != nil {
				t.Errorf("after %v: %v", after, errs)
			}
		})
	}
}

func TestChangesThatWriteOneKeyOrManyBytesDoNotShareATransaction(t *testing.T) {
	inWorld(t, "", func(t *testing.T, w *world) {
		write := func(key string, bytes int) Change[names] {
			return Change[names]{t.Context(), func(names) (Edit, error) {
				return Edit{Ops: []catalog.Op{catalog.Put(key, make([]byte, bytes))}, Apply: func() {}}, nil
			}}
		}
		expect(t, w.DoAll(write("a", 1), write("a", 1), write("b", maxBytes)), nil, nil, nil)
		if w.commits != 3 {
			t.Errorf("%d commits", w.commits)
		}
	})
}

func TestAPlanThatPanicsCostsOnlyItsCaller(t *testing.T) {
	inWorld(t, "a", func(t *testing.T, w *world) {
		defer func() {
			if cause := recover(); !strings.Contains(fmt.Sprint(cause), "bad plan") {
				t.Errorf("recovered %v", cause)
			}
			expect(t, w.DoAll(take(t.Context(), "a")), nil)
		}()
		_ = w.Do(t.Context(), func(names) (Edit, error) { panic("bad plan") })
	})
}
