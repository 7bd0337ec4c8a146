package fold

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"math"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/readback"
)

// maxBatchBytes of events make a file of a few megabytes, in a third of a second.
const maxBatchBytes = 64 << 20

// EncoderConfig is what an Encoder needs.
type EncoderConfig struct {
	Store       objstore.Store
	MemoryBytes int64             // for all work in progress; idle buffers take an eighth more
	Cores       int               // the most that it keeps busy; zero means no bound
	Checker     *readback.Checker // is told of mismatches; may be nil
	Registerer  prometheus.Registerer
}

// An Encoder reads entries' blocks and makes table files of them, within a
// bound on memory. It writes nothing, and is safe for concurrent use.
type Encoder struct {
	store       objstore.Store
	checker     *readback.Checker
	memoryBytes int64
	memory      *semaphore.Weighted
	stored      *semaphore.Weighted // see users.go
	users       allowances
	gets        *semaphore.Weighted
	cores       *semaphore.Weighted
	swollen     *semaphore.Weighted
	writers     writerPool
	arenas      sync.Pool // of *[]byte
	rows        *prometheus.CounterVec
	extraRows   prometheus.Counter
}

// NewEncoder returns an Encoder.
func NewEncoder(cfg EncoderConfig) *Encoder {
	if cfg.Checker == nil {
		cfg.Checker = readback.New("fold", cfg.Store, slog.New(slog.DiscardHandler), nil)
	}
	return &Encoder{
		store: cfg.Store, checker: cfg.Checker, memoryBytes: cfg.MemoryBytes,
		memory: semaphore.NewWeighted(cfg.MemoryBytes), gets: semaphore.NewWeighted(maxGets),
		stored:  semaphore.NewWeighted(cfg.MemoryBytes / storedShare),
		users:   allowances{byUser: map[string]*allowance{}},
		cores:   semaphore.NewWeighted(int64(cmp.Or(cfg.Cores, math.MaxInt32))),
		swollen: semaphore.NewWeighted(maxSwollen),
		writers: writerPool{limitBytes: cfg.MemoryBytes / idleShare},
		arenas:  sync.Pool{New: func() any { return new([]byte) }},
		rows: promauto.With(cfg.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "tarn_fold_rows_total", Help: "Rows written to table files, by how the value is kept: typed, raw, unfit or tombstone.",
		}, []string{"value"}),
		extraRows: promauto.With(cfg.Registerer).NewCounter(prometheus.CounterOpts{
			Name: "tarn_fold_extra_rows_total", Help: "Rows written to table files that have values in _kafka_extra, beyond their typed columns.",
		}),
	}
}

// Fold makes files of all of a job's records, or fails. It calls emit for each
// file, in any order and from several goroutines at once. A file that is all
// holes has no data.
func (e *Encoder) Fold(ctx context.Context, job Job, emit func(data []byte, info tablefile.Info) error) error {
	own, done := e.users.open(job.User, e.memoryBytes)
	defer done()
	group, running := errgroup.WithContext(ctx)
	for _, b := range e.cut([]*Job{&job}) {
		weight := e.weight(b)
		if own.Acquire(running, weight) != nil {
			break
		}
		group.Go(func() error {
			defer own.Release(weight)
			return e.foldInSteps(running, b, func(f *file) error { return emit(f.data, f.info) })
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// A File is a table file that has no name yet. If it is all holes it has no Data,
// and is proposed without an upload.
type File struct {
	Data  []byte
	Info  tablefile.Info
	Moves []index.Move
}

// Files is Fold for one who will propose the files: it makes them one at a time, in
// the order in which they continue the table. An error ends the sequence.
func (e *Encoder) Files(ctx context.Context, job Job) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		for _, b := range e.cut([]*Job{&job}) {
			f, err := e.file(ctx, b)
			if !yield(f, err) || err != nil {
				return
			}
		}
	}
}

// file folds a batch of one job.
func (e *Encoder) file(ctx context.Context, b batch) (File, error) {
	release, err := e.Reserve(ctx, b.memory())
	if err != nil {
		return File{}, err
	}
	defer release()
	files, faults, err := e.encode(ctx, b, e.fetch(ctx, b))
	if err != nil {
		return File{}, err
	}
	if len(faults) > 0 {
		return File{}, faults[0].err
	}
	return File{files[0].data, files[0].info, files[0].moves}, nil
}

func (e *Encoder) cut(jobs []*Job) []batch { return cut(jobs, e.batchBytes()) }

func (e *Encoder) batchBytes() int { return int(min(maxBatchBytes, e.memoryBytes/8+1)) }

// Reserve waits for some of the Encoder's memory. Callers are served in turn, and
// one that needs more than there is runs alone.
func (e *Encoder) Reserve(ctx context.Context, bytes int64) (release func(), err error) {
	bytes = min(bytes, e.memoryBytes)
	if err := e.memory.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { e.memory.Release(bytes) }, nil
}
