package check

import (
	"context"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// trailers reads those of the segments that no table has yet, which a restore may need.
func (p *pass) trailers(ctx context.Context) error {
	var named []objstore.Object
	for object, err := range p.Store.List(ctx, segment.Folder) {
		if err != nil {
			return err
		}
		_, _, hasTrailer := segment.ParseName(object.Name)
		if _, isNamed := p.namedBy[object.Name]; isNamed && hasTrailer {
			named = append(named, object)
		}
	}
	return each(named, func(object objstore.Object) error {
		return p.judgeLeaf(p.namedBy[object.Name], inspect.Confirm(ctx, func(ctx context.Context) error {
			if _, err := claims.ReadTrailer(ctx, p.Store, object); err != nil {
				return fmt.Errorf("the trailer of %s, which matters only until its events are in tables: %w", object.Name, err)
			}
			return nil
		}))
	})
}
