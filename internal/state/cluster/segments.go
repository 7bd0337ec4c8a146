package cluster

import (
	"context"
	"fmt"
	"iter"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// fewSegments fill four pages of a listing. Up to there one listing is far cheaper than one for each folder.
const fewSegments = 4000

// prefix sorts before every name of g, and after those of earlier generations.
func (g Generation) prefix() string { return fmt.Sprintf("g%08x", uint32(g)) }

// ListGenerations yields in order the objects of the generations from first up to, but without, end.
// Their names are folder and then one from NewName.
func ListGenerations(ctx context.Context, store objstore.Store, folder string, first, end Generation) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		stop := folder + end.prefix()
		prefix := folder
		if folder == segment.Folder {
			prefix += "g" // leaves out the folders below it
		}
		for object, err := range objstore.ListFrom(ctx, store, prefix, folder+first.prefix()) {
			if err != nil {
				yield(object, err)
				return
			}
			if object.Name >= stop {
				return
			}
			if isWithin(object, first, end) && !yield(object, nil) {
				return
			}
		}
	}
}

func isWithin(object objstore.Object, first, end Generation) bool {
	g, ours := GenerationOf(object.Name)
	return ours && first <= g && g < end
}

// ListSegments is ListGenerations for all the folders that hold segments, in no order.
func ListSegments(ctx context.Context, store objstore.Store, first, end Generation) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		var all []objstore.Object
		for object, err := range store.List(ctx, segment.Folder) {
			if err != nil {
				yield(object, err)
				return
			}
			all = append(all, object)
			if len(all) == fewSegments {
				break
			}
		}
		if len(all) == fewSegments {
			ListSegmentFolders(ctx, store, first, end)(yield)
			return
		}
		for _, object := range all {
			if isWithin(object, first, end) && !yield(object, nil) {
				return
			}
		}
	}
}

// ListSegmentFolders is ListSegments for a caller who knows that there are many.
func ListSegmentFolders(ctx context.Context, store objstore.Store, first, end Generation) iter.Seq2[objstore.Object, error] {
	return objstore.SideBySide(ctx, append(segment.Folders(), segment.Folder), func(ctx context.Context, folder string) iter.Seq2[objstore.Object, error] {
		return ListGenerations(ctx, store, folder, first, end)
	})
}
