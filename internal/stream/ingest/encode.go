package ingest

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// Every event of a segment waits while it is encoded, which takes one core about 3 ms
// for each MiB. So a segment gets a core for each bytesPerEncoder, up to maxEncoders.
const (
	bytesPerEncoder = 512 << 10
	maxEncoders     = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A bench is where one encoder puts blocks together. It is reused, so it is likely
// to be in the processor's cache, which new memory is not.
type bench struct{ plain, encoded []byte }

var benches = sync.Pool{New: func() any { return new(bench) }}

// An encoding is the blocks of one segment, parallel to its offers.
type encoding struct {
	blocks  [][]byte // they lie on the benches until release
	benches []*bench
}

// encode builds and compresses a block for each offer.
func (w *Writer) encode(u *upload) *encoding {
	e := &encoding{blocks: make([][]byte, len(u.offers))}
	encoders := min(1+u.bytes/bytesPerEncoder, maxEncoders, len(u.offers), runtime.GOMAXPROCS(0))
	for range encoders {
		e.benches = append(e.benches, benches.Get().(*bench))
	}

	codec := w.codec()
	secret := w.secret.Load()
	var taken atomic.Int64
	work := func(b *bench) {
		b.encoded = b.encoded[:0]
		for {
			i := int(taken.Add(1)) - 1
			if i >= len(u.offers) {
				return
			}
			block := u.offers[i].build(b.plain[:0])
			u.offers[i].takeFingerprints(secret)
			b.plain = block.Data
			start := len(b.encoded)
			b.encoded = segment.Append(b.encoded, block, codec)
			e.blocks[i] = b.encoded[start:]
		}
	}
	var others sync.WaitGroup
	for _, b := range e.benches[1:] {
		others.Go(func() { work(b) })
	}
	work(e.benches[0])
	others.Wait()
	return e
}

// segment returns the blocks one after another, in new memory.
func (e *encoding) segment() []byte { return bytes.Join(e.blocks, nil) }

// checksum is what the segment's should be.
func (e *encoding) checksum() (sum uint32) {
	for _, block := range e.blocks {
		sum = crc32.Update(sum, castagnoli, block)
	}
	return sum
}

func (e *encoding) release() {
	for _, b := range e.benches {
		benches.Put(b)
	}
}

// stage tells each offer where its block is, reads the block back, and offers what it
// has read to consumers.
func (w *Writer) stage(u *upload, name string, e *encoding) error {
	var offset int64
	for i, o := range u.offers {
		o.Block = segment.Ref{Segment: name, Offset: offset, Length: int64(len(e.blocks[i]))}
		offset += o.Block.Length
		block, err := o.readBack(e.blocks[i])
		if err != nil {
			return fmt.Errorf("the block of lane %d: %w", o.lane, err)
		}
		w.cfg.Tail.Staged(o.Block, block)
	}
	return nil
}

// build sorts the batches by slot, and joins each slot's records into the very
// batches that consumers will get.
func (o *offer) build(dst []byte) *segment.Block {
	// A counting sort, which keeps each slot's batches in their order.
	var ends [lane.Slots]int
	for _, b := range o.batches {
		ends[b.slot]++
	}
	for slot, at := 0, 0; slot < lane.Slots; slot++ {
		count := ends[slot]
		ends[slot] = at
		at += count
	}
	sorted := make([]*Batch, len(o.batches))
	for _, b := range o.batches {
		sorted[ends[b.slot]] = b
		ends[b.slot]++
	}
	warm(sorted)

	block := &segment.Block{Lane: uint32(o.lane), Data: dst, Ends: make([]int, lane.Slots)}
	o.batches = sorted
	o.Batches = make([]lane.Batch, len(sorted))
	i := 0
	for slot, end := range ends {
		builder := record.NewBuilder(block.Data, 0)
		for ; i < end; i++ {
			b := sorted[i]
			builder.AddBatch(&b.Batch)
			o.slots |= 1 << slot
			o.Batches[i] = lane.Batch{
				Producer: b.Producer, Epoch: b.Epoch, Sequence: b.Sequence,
				Count: b.Count, MaxTimestamp: b.MaxTimestamp, Slot: b.slot,
				Resumes: b.Resumes,
			}
		}
		block.Data = builder.Finish()
		block.Ends[slot] = len(block.Data)
	}
	o.BlockBytes = len(block.Data)
	return block
}

// warm reads the batches into the processor's cache. They lie scattered over
// many requests and have gone cold since they were checked. Here the misses
// overlap, whereas the copy would wait for each in turn.
//
//go:noinline
func warm(batches []*Batch) (sum byte) {
	const cacheLine, enough = 64, 1024
	for _, b := range batches {
		for i := 0; i < min(len(b.Records), enough); i += cacheLine {
			sum += b.Records[i]
		}
	}
	return sum
}

// codec returns the form of the configured codec that takes blocks of any size.
func (w *Writer) codec() segment.Codec {
	if w.cfg.Codec == segment.MinLZ {
		return segment.MinLZPieces
	}
	return w.cfg.Codec
}
