package topic

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"time"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// MaxCreatedTogether is how many new topics fit in one transaction.
const MaxCreatedTogether = 100

// A Creation is the outcome of one Spec.
type Creation struct {
	Topic *Topic
	Err   error
}

// Create makes a topic.
func (r *Registry) Create(ctx context.Context, spec Spec) (*Topic, error) {
	if err := spec.Validate(); err != nil {
		return nil, err // whatever the state of the catalog
	}
	made := r.CreateAll(ctx, []Spec{spec})[0]
	return made.Topic, made.Err
}

// CreateAll makes topics in one change, if they fit. Each is judged as if those before it had been made by themselves.
func (r *Registry) CreateAll(ctx context.Context, specs []Spec) []Creation {
	user := limit.ClientOf(ctx).User
	made, admissions := make([]Creation, len(specs)), make([]admission, len(specs))
	for i, spec := range specs {
		made[i].Topic = &Topic{
			Name: spec.Name, ID: uuid.New(), Partitions: spec.Partitions, Config: maps.Clone(spec.Config),
			CreatedMs: time.Now().UnixMilli(), User: user,
		}
		admissions[i] = r.admission(user, spec.Name)
	}
	r.create(ctx, made, admissions)
	return made
}

// create fills in each Creation's Err.
func (r *Registry) create(ctx context.Context, made []Creation, admissions []admission) {
	err := r.change(ctx, func(s *Set, free *Cell) (ops []catalog.Op, _ error) {
		planned := s.clone()
		for i := range made {
			made[i].Err = planned.place(made[i].Topic, admissions[i])
			if made[i].Err == nil {
				ops = append(ops, put(made[i].Topic))
			}
		}
		*free = planned.free
		return ops, nil
	})
	if half := len(made) / 2; half > 0 && errors.Is(err, catalog.ErrTooLarge) {
		r.create(ctx, made[:half], admissions[:half])
		r.create(ctx, made[half:], admissions[half:])
		return
	}
	for i := range made {
		// A refusal may rest on a topic that was not made after all.
		made[i].Err = cmp.Or(err, made[i].Err)
	}
}

// place gives a new topic its table's name and its cells, and adds it to s, which is not shared yet.
func (s *Set) place(t *Topic, admit admission) error {
	if err := (Spec{t.Name, t.Partitions, t.Config}).Validate(); err != nil {
		return err
	}
	if err := s.CheckName(t.Name); err != nil {
		return err
	}
	t.Table = s.tableName(t.Name)
	// This also keeps a new topic from overwriting one that cannot be read.
	if err := s.mayBeTaken(t.Table); err != nil {
		return err
	}
	if err := admit(s, 1, t.Partitions); err != nil {
		return err
	}
	t.Spans = make([]Span, 1)
	t.Spans[0], s.free = allocate(s.free, t.Partitions, true)
	s.add(t)
	return nil
}
