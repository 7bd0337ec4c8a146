package restore

// A restore that waits to be accepted may be run again, for its account or because objects have been put back since.
// So it leaves a digest of what the bucket listed, and is done again if that has changed.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// listingMark returns the name of an empty object beside an account, which stands for what the bucket lists now.
// It covers the folders whose newest objects can be missing with no sign of damage. A read-only cluster writes to none.
func listingMark(ctx context.Context, store objstore.Store, account string) (string, error) {
	digest := sha256.New()
	for _, folder := range []string{segment.Folder, chain.OffsetRecordFolder, cataloglog.Folder} {
		listed, err := sizes(ctx, store, folder)
		if err != nil {
			return "", err
		}
		for _, name := range slices.Sorted(maps.Keys(listed)) {
			fmt.Fprintln(digest, name, listed[name])
		}
	}
	return fmt.Sprintf("%s.%x.listed", account, digest.Sum(nil)[:8]), nil
}

func putListingMark(ctx context.Context, store objstore.Store, account string) error {
	mark, err := listingMark(ctx, store, account)
	if err != nil {
		return err
	}
	return store.Put(ctx, mark, nil)
}

// standingAccount returns the text of one that waits, or "" if another restore may find more.
func standingAccount(ctx context.Context, store objstore.Store, account string) (string, error) {
	text, err := store.Get(ctx, account, objstore.Whole)
	if err != nil || strings.Contains(string(text), damageHeading) {
		return "", err
	}
	mark, err := listingMark(ctx, store, account)
	if err != nil {
		return "", err
	}
	if _, err = store.Get(ctx, mark, objstore.Whole); errors.Is(err, objstore.ErrNotFound) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return string(text), nil
}
