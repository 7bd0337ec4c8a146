package check

import (
	"context"
	"errors"

	"github.com/tarnhq/tarn/internal/state/erasure"
)

// erasures checks that the bucket has the order of each that is not over.
func (p *pass) erasures(ctx context.Context) error {
	records, err := erasure.ReadRecords(ctx, p.Catalog, erasure.Keys)
	if err != nil {
		return err
	}
	recorded := map[string]bool{}
	for _, r := range records {
		recorded[r.ID] = true
		if err := r.RequireOrder(ctx, p.Store); errors.Is(err, erasure.ErrLostOrder) {
			p.violate(subject{name: "erasures"}, "%v", err)
		} else if err != nil {
			return err
		}
	}
	return erasure.EachOrder(ctx, p.Store, erasure.OpenFolder, func(id string) bool { return recorded[id] }, func(erasure.Order) error { return nil })
}
