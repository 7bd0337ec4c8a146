package erasure

// An Order is stored twice, since nothing else tells which events must never come back.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const orderSuffix = ".order"

// ErrLostOrder means that no copy of an open erasure's Order is sound.
var ErrLostOrder = errors.New("an erasure's order is lost, so a restore or a repair could bring its events back")

func copiesOf(stem string) []string {
	return []string{stem + orderSuffix, stem + orderSuffix + index.SpareSuffix}
}

// Put stores o. From its first copy on it may be carried out.
func (o Order) Put(ctx context.Context, store objstore.Store) error {
	data := orderFormat.Marshal(o)
	for _, object := range copiesOf(o.stem()) {
		if err := store.Put(ctx, object, data); err != nil {
			return err
		}
	}
	return nil
}

func readCopy(ctx context.Context, store objstore.Store, stem, object string) (Order, error) {
	o, err := read[Order](ctx, store, orderFormat, object)
	if err == nil && o.stem() != stem {
		return Order{}, fmt.Errorf("%s: %w: it is another erasure's", object, envelope.ErrCorrupt)
	}
	return o, err
}

// readEither returns objstore.ErrNotFound only if both copies are missing.
func readEither(ctx context.Context, store objstore.Store, stem string) (_ Order, worst error) {
	for _, object := range copiesOf(stem) {
		o, err := readCopy(ctx, store, stem, object)
		if !damage.Is(err) {
			return o, err
		}
		if worst == nil || errors.Is(worst, objstore.ErrNotFound) {
			worst = err
		}
	}
	return Order{}, worst
}

// ReadOrder returns the erasure's.
func (r Request) ReadOrder(ctx context.Context, store objstore.Store) (Order, error) {
	o, err := readEither(ctx, store, r.stem())
	if err == nil && o.Request != r {
		return Order{}, fmt.Errorf("%s: %w: it is another erasure's", r.stem()+orderSuffix, envelope.ErrCorrupt)
	}
	return o, err
}

// RequireOrder returns ErrLostOrder if the erasure is not over, and its Order cannot be read.
func (r Record) RequireOrder(ctx context.Context, store objstore.Store) error {
	_, lost := r.ReadOrder(ctx, store)
	if !damage.Is(lost) {
		return lost
	}
	// The Receipt is stored before the Order goes.
	if closed, err := r.IsClosed(ctx, store); closed || err != nil || r.Stage == Gone {
		return err
	}
	return fmt.Errorf("%w: erasure %s of %s: %s", ErrLostOrder, r.ID, r.Topic, lost.Error())
}

// listOrders returns the stems of the Orders in a folder, with the sizes of their copies.
func listOrders(ctx context.Context, store objstore.Store, folder string) (map[string][]int64, error) {
	sizes := map[string][]int64{}
	for object, err := range store.List(ctx, folder) {
		if err != nil {
			return nil, err
		}
		if stem, isOrder := strings.CutSuffix(strings.TrimSuffix(object.Name, index.SpareSuffix), orderSuffix); isOrder {
			sizes[stem] = append(sizes[stem], object.Size)
		}
	}
	return sizes, nil
}

// EachOrder calls visit with the Orders in OpenFolder or a FolderOf, but for those whose IDs skip reports. It may be nil.
// After all the sound ones it returns ErrLostOrder if any is damaged.
func EachOrder(ctx context.Context, store objstore.Store, folder string, skip func(id string) bool, visit func(Order) error) error {
	listed, err := listOrders(ctx, store, folder)
	if err != nil {
		return err
	}
	var lost []error
	for _, stem := range slices.Sorted(maps.Keys(listed)) {
		if skip != nil && skip(path.Base(stem)) {
			continue
		}
		o, err := readEither(ctx, store, stem)
		switch {
		case errors.Is(err, objstore.ErrNotFound): // it has just ended
		case damage.Is(err):
			lost = append(lost, fmt.Errorf("%w: %s; put a sound copy back, or delete both and erase again", ErrLostOrder, err.Error()))
		case err != nil:
			return err
		default:
			if err := visit(o); err != nil {
				return err
			}
		}
	}
	return errors.Join(lost...)
}

// ReadOrders returns those of a topic whose events some object may still have. With ErrLostOrder it returns the sound ones.
func ReadOrders(ctx context.Context, store objstore.Store, id topic.ID) (orders []Order, _ error) {
	err := EachOrder(ctx, store, FolderOf(id), nil, func(o Order) error {
		orders = append(orders, o)
		return nil
	})
	return orders, err
}

// RenewCopies gives each Order that has one sound copy its other one, and returns those that were damaged.
// Unless it is thorough, it reads only Orders whose listing shows a fault. Level 6 stored one copy.
//
// If an erasure ends meanwhile, its Order may come back. That bans nothing new, and the next adoption closes it again.
func RenewCopies(ctx context.Context, store objstore.Store, thorough bool) (damaged []string, _ error) {
	listed, err := listOrders(ctx, store, OpenFolder)
	if err != nil {
		return nil, err
	}
	for stem, sizes := range listed {
		if !thorough && len(sizes) == 2 && sizes[0] == sizes[1] {
			continue
		}
		object, err := renewCopy(ctx, store, stem)
		if err != nil {
			return damaged, err
		}
		if object != "" {
			damaged = append(damaged, object)
		}
	}
	return damaged, nil
}

func renewCopy(ctx context.Context, store objstore.Store, stem string) (damaged string, _ error) {
	var sound []byte
	var wanted string
	for _, object := range copiesOf(stem) {
		o, err := readCopy(ctx, store, stem, object)
		switch {
		case err == nil:
			sound = orderFormat.Marshal(o)
		case errors.Is(err, objstore.ErrNotFound):
			wanted = object
		case damage.Is(err):
			wanted, damaged = object, object
		default:
			return "", err
		}
	}
	if sound == nil || wanted == "" {
		return "", nil
	}
	// No object is overwritten with other bytes.
	if damaged != "" {
		if err := store.Delete(ctx, damaged); err != nil {
			return "", err
		}
	}
	return damaged, store.Put(ctx, wanted, sound)
}
