package fold

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Batches that share too few cores all finish late and together, and the table
// stands still until then. So a round starts with few, and each one that is
// quick makes room for two.
const (
	firstBatches = 2
	quick        = 4 * Period
)

// An outcome is what became of one batch.
type outcome struct {
	offers []index.Offer
	faults []fault
	err    error
}

// fold works on as many batches at once as memory and speed allow, and proposes their
// files in order.
func (b *band) fold(ctx context.Context, jobs []*Job) error {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()

	batches := b.encoder.cut(jobs)
	outcomes := make([]chan outcome, len(batches))
	for i := range outcomes {
		outcomes[i] = make(chan outcome, 1)
	}
	began, first := time.Now(), max(firstBatches, b.quickBatches)
	b.quickBatches = 0
	turns := make(chan struct{}, first+2*len(batches))
	for range first {
		turns <- struct{}{}
	}
	wg.Go(func() {
		for i, batch := range batches {
			<-turns // every batch gives its turn back, even if ctx has ended
			release, err := b.encoder.Reserve(ctx, min(batch.memory(), b.MemoryBytes-Lendable(b.MemoryBytes)))
			if err != nil {
				outcomes[i] <- outcome{err: err}
				return
			}
			wg.Go(func() {
				defer release()
				started := time.Now()
				outcomes[i] <- b.upload(ctx, batch)
				turns <- struct{}{}
				if time.Since(started) < quick {
					turns <- struct{}{}
				}
			})
		}
	})

	var failure error
	for i, next := range outcomes {
		o := <-next
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, f := range o.faults {
			b.note(f)
		}
		if err := b.propose(ctx, o.offers); err != nil {
			return err
		}
		_, plain := batches[i].sizes()
		b.progress.Bytes.Add(plain)
		failure = cmp.Or(failure, o.err)
	}
	if time.Since(began) < quick {
		b.quickBatches = len(batches)
	}
	// Not sooner, or the first batch would commit alone and make the rest wait.
	for _, job := range jobs {
		b.Proposed(job.Topic)
	}
	return failure
}

func (b *band) upload(ctx context.Context, batch batch) (o outcome) {
	var files []*file
	files, o.faults = b.encoder.encode(ctx, batch)
	var mu sync.Mutex
	var wg sync.WaitGroup
	for _, f := range files {
		wg.Go(func() {
			p := &index.Proposal{Band: b.id, Object: index.FileName(f.job.Topic, b.Cluster.NewName()), Info: f.info, Moves: f.moves}
			err := b.Store.Put(ctx, p.Object, f.data)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				o.err = err
				return
			}
			o.offers = append(o.offers, index.Offer{Topic: f.job.Topic, Proposal: p})
			b.files.Inc()
			b.fileBytes.Add(float64(len(f.data)))
		})
	}
	wg.Wait()
	return o
}

// propose offers the files that continue what was offered before. After an
// unknown outcome the round ends, and the next finds out from the catalog.
func (b *band) propose(ctx context.Context, offers []index.Offer) error {
	offers = slices.DeleteFunc(offers, func(o index.Offer) bool {
		return slices.ContainsFunc(o.Moves, func(m index.Move) bool { return m.From != b.marks[place{o.Topic, m.Lane}].after })
	})
	if err := index.Propose(ctx, b.Catalog, b.Cluster, b.Topics, offers); err != nil {
		return err
	}
	for _, o := range offers {
		for _, m := range o.Moves {
			at := place{o.Topic, m.Lane}
			b.marks[at] = mark{after: m.To, clear: m.To, stuck: b.marks[at].stuck}
		}
	}
	return nil
}

// note remembers where a lane is stuck, so that the next round tries only that
// entry, and its files for the other lanes do not depend on it.
//
// The first failure is not reported: a Folder that was paused finds segments
// gone that others have folded since. An object is missing only if a survey still
// names it after the store was seen without it.
func (b *band) note(f fault) {
	at := place{f.job.Topic, f.share.Lane}
	m := b.marks[at]
	missing := errors.Is(f.err, objstore.ErrNotFound)
	switch position := f.entry.Position; {
	case m.stuck == position && (m.missing || !missing):
		b.faults.Inc()
		b.Logger.Error("cannot fold an entry; its table stays behind in this lane until it can be read",
			"table", f.job.Topic, "lane", f.share.Lane, "position", position, "error", f.err)
	case m.stuck == 0 || position <= m.stuck:
		m.stuck, m.missing = position, missing
		b.marks[at] = m
	}
}

// damaged reports whether err is about particular data, so that other data is
// worth trying.
func damaged(err error) bool {
	return errors.Is(err, envelope.ErrCorrupt) || errors.Is(err, envelope.ErrVersion) ||
		errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrRange)
}
