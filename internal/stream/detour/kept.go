package detour

import (
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Kept is the checkpoints that a broker has written last. A band that changes its sequencer takes no
// events until the new one has read its checkpoint, of which the store has one copy. A nil Kept holds nothing.
type Kept struct {
	room int // bytes

	mu      sync.Mutex
	objects []object // oldest first
	bytes   int
}

type object struct {
	name string
	data []byte
}

// maxKept bounds the count, since each object is looked for in turn.
const maxKept = 4096

// NewKept returns one that holds up to so many bytes.
func NewKept(bytes int) *Kept { return &Kept{room: bytes} }

func (k *Kept) add(name string, data []byte) {
	if k == nil || cap(data) > k.room {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.objects = append(k.objects, object{name, data})
	k.bytes += cap(data)
	for k.bytes > k.room || len(k.objects) > maxKept {
		k.bytes -= cap(k.objects[0].data)
		k.objects = slices.Delete(k.objects, 0, 1)
	}
}

func (k *Kept) get(name string, r objstore.Range) ([]byte, error) {
	if k == nil {
		return nil, errNotHeld
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	at := slices.IndexFunc(k.objects, func(o object) bool { return o.name == name })
	if at < 0 {
		return nil, errNotHeld
	}
	data := k.objects[at].data
	switch {
	case r == objstore.Whole:
		return data, nil
	case r.Offset < 0 || r.Length <= 0 || r.Length > int64(len(data))-r.Offset:
		return nil, errNotHeld
	}
	return data[r.Offset:][:r.Length], nil
}
