package read

import (
	"sync"

	"github.com/tarnhq/tarn/internal/format/segment"
)

// KeptBlocks passes cached blocks from a Reader that has stopped to the next one of the process.
// The zero value is empty.
//
// A block is named by its object and its place in that, and no name is used twice. So it is right
// whatever has happened to the catalog. Nothing else is kept, since all the rest may depend on that.
type KeptBlocks struct {
	mu           sync.Mutex
	tail, replay []keptBlock
}

type keptBlock struct {
	key   unitKey
	block *segment.Block
	bytes int
}

// takeFrom is for a Reader whose loads have ended.
func (k *KeptBlocks) takeFrom(r *Reader) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.tail = r.tail.loadedBlocks()
	k.replay = r.replay.loadedBlocks()
}

// giveTo is for a new Reader. It empties k, so that the caches' budgets bound the blocks.
func (k *KeptBlocks) giveTo(r *Reader) {
	k.mu.Lock()
	defer k.mu.Unlock()
	r.tail.insertAll(k.tail)
	r.replay.insertAll(k.replay)
	k.tail = nil
	k.replay = nil
}

// loadedBlocks returns them in the order in which they would be evicted.
func (c *cache) loadedBlocks() (blocks []keptBlock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for rank := range ranks {
		for e := c.queues[rank].Front(); e != nil; e = e.Next() {
			u := e.Value.(*unit)
			if data := u.content.Load(); data != nil && data.block != nil {
				blocks = append(blocks, keptBlock{u.key, data.block, u.bytes})
			}
		}
	}
	return blocks
}

func (c *cache) insertAll(blocks []keptBlock) {
	for _, b := range blocks {
		c.insert(b.key, &content{block: b.block}, b.bytes, false)
	}
}
