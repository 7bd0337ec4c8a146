package inspect

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// manyObjects is where a folder turns out large enough to be listed in parts.
const manyObjects = 4000

// partsOf has, for the folders that can hold millions of objects, prefixes that cover all of Tarn's.
var partsOf = map[string][]string{segment.Folder: append(segment.Folders(), segment.Folder+"g"), snapshot.Root: tablePrefixes()}

func tablePrefixes() (prefixes []string) {
	for firstByte := range 256 {
		prefixes = append(prefixes, fmt.Sprintf("%s%02x", snapshot.Root, firstByte))
	}
	return prefixes
}

// ListAll is Store.List, in no order, for a prefix that may have all segments or all tables under it.
// Among very many of those it may leave out objects that are not Tarn's.
func ListAll(ctx context.Context, store objstore.Store, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for start := ""; ; {
			large, last := listUpToLargeFolder(ctx, store, prefix, start, yield)
			if large == "" {
				return
			}
			rest := objstore.SideBySide(ctx, partsOf[large], func(ctx context.Context, part string) iter.Seq2[objstore.Object, error] {
				return objstore.ListFrom(ctx, store, part, last)
			})
			for object, err := range rest {
				if !yield(object, err) || err != nil {
					return
				}
			}
			start = large + "~" // after all of Tarn's names in it
		}
	}
}

// listUpToLargeFolder returns the folder and the name at which it has stopped, or nothing if the listing is over.
func listUpToLargeFolder(ctx context.Context, store objstore.Store, prefix, start string, yield func(objstore.Object, error) bool) (folder, last string) {
	counts := map[string]int{}
	for object, err := range objstore.ListFrom(ctx, store, prefix, start) {
		if !yield(object, err) || err != nil {
			break
		}
		folder := object.Name[:strings.IndexByte(object.Name, '/')+1]
		counts[folder]++
		if counts[folder] == manyObjects && partsOf[folder] != nil && strings.HasPrefix(folder, prefix) {
			return folder, object.Name
		}
	}
	return "", ""
}
