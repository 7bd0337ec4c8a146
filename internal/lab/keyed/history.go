package keyed

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// numberHeader holds an update's number in its partition, which a tombstone could not tell otherwise.
const numberHeader = "n"

// unacknowledged is the offset of an update that has none yet.
const unacknowledged = -1

// An update is one event that was sent.
type update struct {
	offset    int64
	key       uint32 // among its partition's
	next      uint32 // the number of the next update of its key, or zero
	sentMs    uint32 // since the run began
	tombstone bool
}

// A history is all that was sent to one partition. One producer sends it, so this is its order there too.
type history struct {
	partition int32

	mu      sync.Mutex
	updates []update // by number, from 1
	last    []uint32 // the number of each key's last update, or zero
	end     int64    // the offset after the last that was acknowledged
}

func newHistory(partition int32, keys int) *history {
	return &history{partition: partition, updates: make([]update, 1), last: make([]uint32, keys)}
}

// add returns the number of a new update.
func (h *history) add(key uint32, tombstone bool, sent time.Duration) uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	number := uint32(len(h.updates))
	h.updates = append(h.updates, update{offset: unacknowledged, key: key, sentMs: uint32(sent.Milliseconds()), tombstone: tombstone})
	if before := h.last[key]; before > 0 {
		h.updates[before].next = number
	}
	h.last[key] = number
	return number
}

// place notes an update's offset, and reports false if it was known to have another. The caller holds mu.
func (h *history) place(number uint32, offset int64) bool {
	u := &h.updates[number]
	if u.offset == unacknowledged {
		u.offset = offset
	}
	return u.offset == offset
}

// acknowledge is place for a producer.
func (h *history) acknowledge(number uint32, offset int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.end = max(h.end, offset+1)
	return h.place(number, offset)
}

var (
	tiers  = [...]string{"basic", "plus", "business", "partner"}
	cities = [...]string{"Leeds", "York", "Bath", "Derby", "Exeter", "Durham", "Ely", "Wells"}
)

// recordOf returns an update's event, which follows from these alone. All partitions use the same
// keys, so that a compaction which took a key in one for the key in another would show.
func recordOf(partition int32, number, key uint32, tombstone bool) *kgo.Record {
	record := &kgo.Record{
		Partition: partition, Key: strconv.AppendUint([]byte("account-"), uint64(key), 10),
		Headers: []kgo.RecordHeader{{Key: numberHeader, Value: binary.BigEndian.AppendUint32(nil, number)}},
	}
	if tombstone {
		return record
	}
	random := rand.NewPCG(uint64(partition), uint64(number))
	choice := random.Uint64()
	record.Value = fmt.Appendf(nil, `{"account":%d,"balance_cents":%d,"tier":%q,"city":%q,"session":"%016x%016x","active":%t}`,
		key, choice>>40, tiers[choice%4], cities[choice>>2%8], random.Uint64(), random.Uint64(), choice>>5%8 > 0)
	return record
}

// numberOf returns zero for a record that has none.
func numberOf(record *kgo.Record) uint32 {
	if len(record.Headers) != 1 || record.Headers[0].Key != numberHeader || len(record.Headers[0].Value) != 4 {
		return 0
	}
	return binary.BigEndian.Uint32(record.Headers[0].Value)
}
