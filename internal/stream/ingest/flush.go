package ingest

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxOfferBatches keeps an entry far below the catalog's limit.
const maxOfferBatches = 8192

// An upload is one segment on its way to the store.
type upload struct {
	generation cluster.Generation
	submitted  time.Time // none of its batches was earlier
	flushed    time.Time
	twinned    bool
	offers     []*offer
	bytes      int

	done chan struct{}
	// These are set before done is closed.
	err  error
	took time.Duration
}

// An offer is one lane's block of an upload. Until the upload is done, only
// the upload may touch its fields.
type offer struct {
	lane.Offer
	lane    lane.ID
	upload  *upload
	batches []*Batch // parallel to Offer.Batches, once the block is built
	slots   lane.SlotSet
	bytes   int
}

func (o *offer) fail(err error) {
	for _, b := range o.batches {
		b.finish(-1, err)
	}
}

// flush turns all that was gathered into segments. A large flush is cut
// between lanes and not in time, so that each lane still gets one entry.
// began is when the flush fell due.
func (w *Writer) flush(ctx context.Context, began time.Time) {
	writers := w.cfg.Writers()
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.SortFunc(w.gathered, func(a, b *laneWriter) int { return cmp.Compare(a.id, b.id) })

	// Equal segments finish together. A request waits for the slowest.
	segments := (w.bytes + w.cfg.SegmentBytes - 1) / w.cfg.SegmentBytes
	target := w.bytes / max(segments, 1)
	var uploads []*upload
	for _, l := range w.gathered {
		for rest := l.gathered; len(rest) > 0; {
			if len(uploads) == 0 || uploads[len(uploads)-1].bytes >= target {
				uploads = append(uploads, w.newUpload())
			}
			u := uploads[len(uploads)-1]
			n, size := w.nextOffer(l, rest)
			o := &offer{lane: l.id, upload: u, batches: rest[:n:n], bytes: size}
			rest = rest[n:]
			u.offers = append(u.offers, o)
			u.bytes += size
			l.queue = append(l.queue, o)
		}
		l.gathered = make([]*Batch, 0, len(l.gathered)+len(l.gathered)/4)
		l.gatheredBytes = 0
		nudge(l.wake)
		if !l.running {
			l.running = true
			w.tasks.Go(func() { l.run(ctx) })
		}
	}
	w.pace.catalog.flushed(len(w.gathered), writers)
	twins := w.pace.flushed(began, w.bytes, len(uploads), writers, w.cfg.Intake.Limited())
	w.gathered = w.gathered[:0]
	w.bytes = 0
	for _, u := range uploads {
		u.twinned = twins
		w.window.Begin()
		w.tasks.Go(func() { w.upload(ctx, u) })
	}
}

func (w *Writer) newUpload() *upload {
	return &upload{generation: w.cfg.Cluster.Generation(), submitted: w.gatheredSince, flushed: time.Now(), done: make(chan struct{})}
}

// nextOffer returns how many of the rest of a lane's gathered batches make one
// block, and their size. Nearly always that is all of them.
func (w *Writer) nextOffer(l *laneWriter, rest []*Batch) (n, size int) {
	whole := len(rest) == len(l.gathered)
	if whole && len(rest) <= maxOfferBatches && l.gatheredBytes <= w.cfg.SegmentBytes {
		return len(rest), l.gatheredBytes
	}
	for ; n < min(len(rest), maxOfferBatches) && size < w.cfg.SegmentBytes; n++ {
		size += rest[n].BuiltBytes()
	}
	return n, size
}

// upload stores u's segment. It is read back while the store has it, since only the
// commit must wait for both. One that fails is named by nothing, and is swept.
func (w *Writer) upload(ctx context.Context, u *upload) {
	defer close(u.done)
	defer func() { u.took = time.Since(u.flushed) }()
	ctx, cancel := context.WithDeadline(ctx, u.flushed.Add(w.cfg.Timeout))
	defer cancel()

	u.err = w.loadSecret(ctx, u)
	if u.err != nil {
		w.endUpload(time.Now(), u.err)
		return
	}
	name := segment.Folder + w.cfg.Cluster.NewName()
	encoded := w.encode(u)
	data := encoded.segment()
	stored := make(chan error, 1)
	go func() { stored <- w.put(ctx, name, data, u.twinned) }()
	// The PUT's goroutines would otherwise wait behind this one, if no core is free.
	runtime.Gosched()

	checksum := encoded.checksum()
	err := w.stage(u, name, encoded)
	encoded.release()
	u.offers = nil
	if err != nil {
		cancel()
		<-stored
		u.err = w.mismatch(err)
		return
	}
	if err := <-stored; err != nil {
		u.err = fmt.Errorf("%w: the object store failed: %v", ErrRefused, err)
		return
	}
	// The store has checked that it got data. This shows that data is what was read back.
	if crc32.Checksum(data, castagnoli) != checksum {
		u.err = w.mismatch(fmt.Errorf("%s changed in memory before it was uploaded", name))
		return
	}
	w.metrics.segments.Inc()
	w.metrics.segmentBytes.Add(float64(len(data)))
	w.metrics.uploadSeconds.Observe(time.Since(u.flushed).Seconds())
}

// EmptySegment makes one without events, with which a broker can learn whether it may
// write segments. Nothing names it, so it is swept like that of a commit which failed.
func EmptySegment(c *cluster.Cluster) (name string, data []byte) {
	// It fills many packets, since a path may lose the large ones alone.
	const probeBytes = 16 << 10
	for len(data) < probeBytes {
		data = segment.Append(data, &segment.Block{Ends: make([]int, lane.Slots)}, segment.Plain)
	}
	return segment.Folder + c.NewName(), data
}

// put sends a segment to the store.
func (w *Writer) put(ctx context.Context, name string, data []byte, twinned bool) error {
	ctx = objstore.Foreground(ctx)
	if twinned {
		ctx = objstore.Urgent(ctx)
	}
	began := time.Now()
	err := w.cfg.Store.Put(ctx, name, data)
	w.endUpload(began, err)
	return err
}

// endUpload gives an upload's place in the window to held requests.
func (w *Writer) endUpload(began time.Time, err error) {
	w.mu.Lock()
	w.window.End(began, err == nil)
	if err == nil {
		w.pace.uploaded(time.Since(began))
	}
	w.mu.Unlock()
	w.admitHeld()
}
