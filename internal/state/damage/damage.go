// Package damage says which errors mean that something stored is damaged.
//
// Damage raises an alert and calls for a repair, while any other failure is tried
// again. Every reader asks here, so that all of them draw that line in one place.
package damage

import (
	"errors"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Is reports whether err says that a stored object is missing, cut short or corrupt.
// A request that timed out or was refused says nothing about the object.
func Is(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrRange) || errors.Is(err, envelope.ErrCorrupt)
}
