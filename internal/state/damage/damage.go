// Package damage says which errors mean that something stored is damaged.
//
// Damage raises an alert and calls for a repair, while any other failure is tried
// again. Every reader asks here, so that all of them draw that line in one place.
package damage

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Is reports whether err says that a stored object is missing, cut short or corrupt.
// A request that timed out or was refused says nothing about the object.
func Is(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrRange) || errors.Is(err, envelope.ErrCorrupt)
}

const (
	// readTries tells an object that is damaged from a read that went wrong.
	readTries = 3
	readPause = 20 * time.Millisecond
)

// Insist repeats a read that finds an object damaged or missing. The object itself may be
// sound, and a restore gives up whatever it cannot read.
func Insist(ctx context.Context, read func() error) error {
	for try := 1; ; try++ {
		err := read()
		if !Is(err) || try == readTries {
			return err
		}
		if err := backoff.Sleep(ctx, readPause); err != nil {
			return err
		}
	}
}
