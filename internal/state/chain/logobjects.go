package chain

// A log object's name tells its kind and its revisions, so nobody can guess it. Each log object of keys
// therefore has a link beside it, in the node's chain of Keys. Its revision is its generation.

import (
	"context"
	"fmt"
	"path"
	"slices"
)

// LogObjectFolder holds the log objects of the catalog.
const LogObjectFolder = "backups/"

// A logObject is a link's entry for one.
type logObject struct {
	Revision uint64 `json:"revision"`
	// Names are all that it may be stored under.
	Names []string `json:"names"`

	linked bool // a link that counts has it
}

// PutLogObject calls create, which must store a log object with objstore.CreateAny, and under no other names. It
// returns nil only once a link that counts has them too. After an error it may be stored all the same.
func (w *Writer) PutLogObject(ctx context.Context, revision uint64, names []string, create func(context.Context) error) error {
	own := &logObject{Revision: revision, Names: names}
	s := w.beginLogObject(own)
	defer w.endLogObject(s, own)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	// The link goes beside the log object, so that it costs no round trip.
	linked := make(chan error, 1)
	go func() { linked <- w.linkUntil(ctx, s, func() bool { return own.linked }) }()
	if err := create(ctx); err != nil {
		return fencedIfTaken(err)
	}
	if err := <-linked; err != nil {
		return fmt.Errorf("storing the link to %s: %w", names[0], err)
	}
	return nil
}

func (w *Writer) beginLogObject(own *logObject) *sequence {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.living(own.Revision)
	s.wantedLogObjects = append(s.wantedLogObjects, own)
	return s
}

func (w *Writer) endLogObject(s *sequence, own *logObject) {
	w.mu.Lock()
	defer w.mu.Unlock()
	s.wantedLogObjects = slices.DeleteFunc(s.wantedLogObjects, func(obj *logObject) bool { return obj == own })
}

// followLogObjects probes the names of each log object of which no copy is listed.
func (r *walker) followLogObjects(ctx context.Context, logObjects []*logObject) error {
	var names []string
	for _, obj := range logObjects {
		if obj != nil && !slices.ContainsFunc(obj.Names, func(name string) bool { return r.stored[name] }) {
			names = append(names, obj.Names...)
		}
	}
	// A fence is told from an object only in its own folders.
	names = slices.DeleteFunc(names, func(name string) bool { return path.Dir(name)+"/" != LogObjectFolder })
	present, err := r.probeAll(ctx, names)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.found.LogObjects = append(r.found.LogObjects, present...)
	return err
}
