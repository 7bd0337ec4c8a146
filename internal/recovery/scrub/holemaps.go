package scrub

// Without its hole map, the repair of a compacted file can bring deleted keys back. An earlier release wrote
// none, and a bucket or its copy can lose one. But a map follows from its file, so it is made again while that is sound.

import (
	"context"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// mappingTime is how long one table's maps may hold up the quick pass. The next pass goes on.
const mappingTime = time.Minute

func needsHoleMap(file *index.Node) bool { return file.Holes().Removed() > 0 }

// addHoleMaps stores those that one table lacks. wanted has its files by the names of their maps.
func (s *Scrubber) addHoleMaps(ctx context.Context, wanted map[string]*index.Node) error {
	names := slices.Collect(maps.Keys(wanted))
	if len(names) == 0 {
		return nil
	}
	for object, err := range s.store.List(ctx, path.Dir(names[0])+"/") {
		if err != nil {
			return err
		}
		delete(wanted, object.Name)
	}

	// The order is random, so that no damaged file keeps the others from their turn.
	began := time.Now()
	for _, file := range wanted {
		if err := s.addHoleMap(ctx, file); inspect.Unreachable(err) {
			return err
		}
		if time.Since(began) > mappingTime || s.cfg.Busy() {
			break
		}
	}
	return nil
}

func (s *Scrubber) addHoleMap(ctx context.Context, file *index.Node) error {
	if err := s.pacer.wait(ctx, requestBytes); err != nil {
		return err
	}
	if !file.HasObject() {
		s.putHoleMap(ctx, file, nil)
		return nil
	}
	release, err := s.cfg.Borrow(ctx, file.Size+decodeBytes)
	if err != nil {
		return err
	}
	defer release()
	data, err := s.store.Get(ctx, file.Object, objstore.Range{Length: file.Size})
	if err != nil {
		return err
	}
	if err := inspect.Bytes(data, file); err != nil {
		return err
	}
	s.putHoleMap(ctx, file, data)
	return nil
}

// verifyHoleMap replaces that of a sound file, if it is damaged.
func (s *Scrubber) verifyHoleMap(ctx context.Context, file *index.Node, data []byte) error {
	if !needsHoleMap(file) {
		return nil
	}
	name := index.HoleMapName(file.Object)
	err := inspect.Confirm(ctx, func(ctx context.Context) error {
		stored, err := s.store.Get(ctx, name, objstore.Whole)
		if err == nil {
			_, err = index.DecodeHoleMap(stored)
		}
		return err
	})
	if !inspect.Damage(err) {
		return err
	}
	// No object is ever overwritten.
	if err := s.store.Delete(ctx, name); err != nil {
		return inspect.UnreachableError{Err: err}
	}
	s.putHoleMap(ctx, file, data)
	return nil
}

// putHoleMap only reports a failure, since scrubbing must go on in a bucket that is full.
// If the file has been swept meanwhile, the next sweep takes the map.
func (s *Scrubber) putHoleMap(ctx context.Context, file *index.Node, data []byte) {
	info := tablefile.Info{Rows: file.Rows()}
	for _, run := range file.Runs {
		info.Runs = append(info.Runs, tablefile.Run{Partition: run.Partition, First: run.First, End: run.End, Holes: run.Holes})
	}
	holes, err := index.MapHoles(data, info)
	if err == nil {
		err = s.store.Put(ctx, index.HoleMapName(file.Object), holes.Encode())
	}
	if err != nil && ctx.Err() == nil {
		s.cfg.Logger.Warn("cannot store the hole map of a compacted file; will try again", "file", file.Object, "error", err)
	}
}
