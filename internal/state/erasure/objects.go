package erasure

import (
	"context"
	"fmt"
	"path"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// OpenFolder has the objects of the erasures that are not over.
	OpenFolder     = "erasures/open/"
	receiptsFolder = "erasures/receipts/"
	orderSuffix    = ".order"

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

// Put stores o. From then on it may be carried out.
func (o Order) Put(ctx context.Context, store objstore.Store) error {
	return store.Put(ctx, o.stem()+orderSuffix, orderFormat.Marshal(o))
}

// ReadOrder returns the erasure's.
func (r Request) ReadOrder(ctx context.Context, store objstore.Store) (Order, error) {
	o, err := read[Order](ctx, store, orderFormat, r.stem()+orderSuffix)
	if err == nil && o.Request != r {
		return Order{}, fmt.Errorf("%s: %w: it is another erasure's", r.stem()+orderSuffix, envelope.ErrCorrupt)
	}
	return o, err
}

// EachOrder calls visit with the sound Orders in OpenFolder or a FolderOf, but for those whose IDs skip reports. It may be nil.
func EachOrder(ctx context.Context, store objstore.Store, folder string, skip func(id string) bool, visit func(Order) error) error {
	for object, err := range store.List(ctx, folder) {
		if err != nil {
			return err
		}
		stem, isOrder := strings.CutSuffix(object.Name, orderSuffix)
		if !isOrder || skip != nil && skip(path.Base(stem)) {
			continue
		}
		o, err := read[Order](ctx, store, orderFormat, object.Name)
		// It has just ended, or else its Record will tell of the damage.
		if damage.Is(err) || err == nil && o.stem() != stem {
			continue
		}
		if err != nil {
			return err
		}
		if err := visit(o); err != nil {
			return err
		}
	}
	return nil
}

// ReadOrders returns those of a topic whose events some object may still have.
func ReadOrders(ctx context.Context, store objstore.Store, id topic.ID) (orders []Order, _ error) {
	err := EachOrder(ctx, store, FolderOf(id), nil, func(o Order) error {
		orders = append(orders, o)
		return nil
	})
	return orders, err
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
