package erasure

import (
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// Folder has all objects of erasures, and OpenFolder those of the ones that are not over.
	Folder         = "erasures/"
	OpenFolder     = Folder + "open/"
	receiptsFolder = Folder + "receipts/"

	// maxReads of an object must all find damage before it counts as that.
	maxReads = 3
)

var (
	orderFormat   = envelope.Format{Tag: "EO", Version: 2, Oldest: 1}
	copiesFormat  = envelope.Format{Tag: "EC", Version: 1}
	receiptFormat = envelope.Format{Tag: "ET", Version: 2, Oldest: 1}
)

// An Order says which events to erase.
type Order struct {
	Request
	Offsets Set `json:"offsets"`
	// Expired are the offsets that the table had let go by then. No search could see their events, and older objects may still have them.
	Expired Set `json:"expired,omitempty"`
	// Slots are where the partitions of both were in Epoch. They tell a restore that lacks the topic which blocks are its. Level 6 stored none.
	Slots map[lane.ID]lane.SlotSet `json:"slots,omitempty"`
	Epoch uint16                   `json:"epoch,omitempty"`
}

// Place sets o's Slots and Epoch.
func (o *Order) Place(t *topic.Topic, epoch uint16) {
	o.Epoch = epoch
	o.Slots = map[lane.ID]lane.SlotSet{}
	for _, r := range Banned([]Order{*o}) {
		id, slot := t.Place(r.Partition)
		o.Slots[id] |= 1 << slot
	}
}

// Banned returns the offsets at which, by some Orders, no file that is made from older objects may have a row.
func Banned(orders []Order) Set {
	var all []Range
	for _, o := range orders {
		all = append(append(all, o.Offsets...), o.Expired...)
	}
	return NewSet(all...)
}

// FolderOf returns the part of OpenFolder that is one topic's.
func FolderOf(id topic.ID) string { return OpenFolder + id.String() + "/" }

func (r Request) stem() string { return FolderOf(r.TopicID) + r.ID }

// ReceiptsOf returns the folder with a topic's receipts. It goes by the name, since they outlast the topic.
func ReceiptsOf(topicName string) string { return receiptsFolder + topicName + "/" }

func read[T any](ctx context.Context, store objstore.Store, format envelope.Format, object string) (T, error) {
	for try := 1; ; try++ {
		var value T
		data, err := store.Get(ctx, object, objstore.Whole)
		if err == nil {
			if err = format.Unmarshal(data, &value); err != nil {
				err = fmt.Errorf("%s: %w", object, err)
			}
		}
		if !damage.Is(err) || try == maxReads {
			return value, err
		}
	}
}

// PutCopies stores a list of objects under a new name, and returns the list's own.
func (r Request) PutCopies(ctx context.Context, store objstore.Store, newName string, objects []string) (string, error) {
	list := r.stem() + "." + newName + ".copies"
	return list, store.Put(ctx, list, copiesFormat.Marshal(objects))
}

// ReadCopies returns the list that r names.
func (r Record) ReadCopies(ctx context.Context, store objstore.Store) ([]string, error) {
	return read[[]string](ctx, store, copiesFormat, r.Copies)
}

// ReadReceipt returns that of an erasure which is over, or objstore.ErrNotFound.
func ReadReceipt(ctx context.Context, store objstore.Store, topicName, id string) (Receipt, error) {
	return read[Receipt](ctx, store, receiptFormat, ReceiptsOf(topicName)+id)
}

// Close leaves in the bucket nothing of an erasure but its Receipt. It may be repeated, and keeps the first.
func (r Receipt) Close(ctx context.Context, store objstore.Store) error {
	closed, err := r.IsClosed(ctx, store)
	if !closed && err == nil {
		err = store.Put(ctx, ReceiptsOf(r.Topic)+r.ID, receiptFormat.Marshal(r))
	}
	if err != nil {
		return err
	}
	var objects []string
	for object, err := range store.List(ctx, r.stem()+".") {
		if err != nil {
			return err
		}
		objects = append(objects, object.Name)
	}
	return store.Delete(ctx, objects...)
}

// IsClosed reports whether the bucket has the erasure's Receipt.
func (r Request) IsClosed(ctx context.Context, store objstore.Store) (bool, error) {
	_, err := ReadReceipt(ctx, store, r.Topic, r.ID)
	if damage.Is(err) {
		return false, nil
	}
	return err == nil, err
}
