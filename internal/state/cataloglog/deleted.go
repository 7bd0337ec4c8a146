package cataloglog

// A restore that lacks log objects makes a topic again from its table files. So a deletion leaves an
// empty mark among those files, which the sweep keeps or deletes together with them.

import (
	"context"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	deletionSuffix = ".deleted"
	// markingTimeout bounds how long deletions hold up the catalog log, which has them already.
	markingTimeout   = time.Second
	maxParallelMarks = 128
)

// IsDeletionMark reports whether an object in a table's folder says that its topic was deleted.
func IsDeletionMark(object string) bool { return strings.HasSuffix(object, deletionSuffix) }

// markDeletions follows the storing of a log object. The caller holds stepping.
func (r *Recorder) markDeletions(ctx context.Context, d *draft) error {
	guard := d.logObject.In(catalog.Key(topic.GuardKey))
	if len(guard) == 0 || guard[0].Revision <= d.after.through {
		return nil
	}
	ctx, cancel := context.WithTimeout(objstore.Foreground(ctx), markingTimeout)
	defer cancel()
	view, err := r.cfg.Catalog.Read(ctx, d.logObject.Revision, topic.Keys)
	if err != nil {
		return err
	}
	topics := topic.ReadableSet(view.Ranges[0])

	earlier := r.markedDeleted
	r.markedDeleted = map[topic.ID]bool{}
	var mu sync.Mutex
	var puts errgroup.Group
	puts.SetLimit(maxParallelMarks)
	// A deleted topic's table stays in the catalog until the sweep drops it.
	for _, root := range d.logObject.In(tableKeys) {
		id, err := uuid.Parse(strings.TrimPrefix(root.Key, index.RootPrefix))
		if err != nil || !topics.Gone(id) {
			continue
		}
		puts.Go(func() (err error) {
			if !earlier[id] {
				err = r.putDeletionMark(ctx, id)
			}
			mu.Lock()
			defer mu.Unlock()
			r.markedDeleted[id] = err == nil
			return err
		})
	}
	return puts.Wait()
}

func (r *Recorder) putDeletionMark(ctx context.Context, id topic.ID) error {
	names := make([]string, logObjectNames)
	for i := range names {
		names[i] = path.Join(path.Dir(index.FileName(id, "")), r.cfg.Cluster.NewName()+deletionSuffix)
	}
	_, err := objstore.PutAny(ctx, r.cfg.Store, names, nil)
	return err
}
