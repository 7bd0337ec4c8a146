package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A deed is an object in the main bucket that names its log buckets, which in turn name the deed.
// A restore has no catalog to ask, and its backup may be of any age, so it goes by these rules:
//
//   - The cluster's log buckets are those of the newest deed.
//   - A main bucket that lacks the newest deed that its log buckets name has lost them to another.
//   - A copy has the deed too, so each deed is good only at the addresses that are recorded for it.
//
// Deeds are never changed or deleted, and reach the main bucket first. So any number may be made at once.
// See journal/whose-log-buckets.md.
const (
	deedFolder        = "restores/log-buckets/"
	deedAddressFolder = "restores/addresses/"
	deedCopies        = 3
	// maxParallelAddresses bounds the PUTs of a cluster with a proxy beside each node.
	maxParallelAddresses = 16
)

var (
	// ErrLogBucketsTaken refuses a main bucket whose log buckets have gone on with another.
	ErrLogBucketsTaken = fmt.Errorf("a restore or a move has given these log buckets to another copy of this bucket, "+
		"or it has lost %s, which `tarn move --old-bucket-gone` replaces: %w", deedFolder, objstore.ErrForeignLogBucket)
	// ErrStrangeLogBuckets keeps a node or a tool from log buckets that only have the names of the cluster's.
	ErrStrangeLogBuckets = errors.New("two of these log buckets lack the cluster's mark, so check --log-endpoints; " +
		"if they have been emptied, and no compactor runs, adopt them with `tarn move --old-bucket-gone --accept-missing`")
	// ErrMayBeACopy refuses a restore that could take the log buckets of a cluster that still needs them.
	ErrMayBeACopy = errors.New("this may be a copy of the cluster's bucket, whose garbage collection would delete the original's events in the log buckets")
)

// A Deed is its number in hex, and a token. They sort in their order. The zero value is none.
type Deed string

func (d Deed) copies() (names []string) {
	for i := range deedCopies {
		names = append(names, fmt.Sprint(deedFolder, d, ".", i))
	}
	return names
}

func (d Deed) next() Deed {
	digits, _, _ := strings.Cut(string(d), "-")
	number, _ := strconv.ParseUint(digits, 16, 32) // zero for none
	return Deed(fmt.Sprintf("%08x-%s", number+1, randomHex(4)))
}

func (d Deed) addressFolder() string { return deedAddressFolder + string(d) + "/" }

// listNewestDeed returns the main bucket's.
func listNewestDeed(ctx context.Context, store objstore.Store) (newest Deed, _ error) {
	objects, err := listFolder(ctx, store, deedFolder)
	for _, object := range objects {
		name, _, _ := strings.Cut(strings.TrimPrefix(object.Name, deedFolder), ".")
		newest = max(newest, Deed(name))
	}
	return newest, err
}

// read returns the log buckets that a deed names. It is objstore.ErrNotFound if the main bucket has no sound copy.
func (d Deed) read(ctx context.Context, store objstore.Store) (names []string, _ error) {
	if d == "" {
		return nil, objstore.ErrNotFound
	}
	for _, object := range d.copies() {
		value, err := store.Get(ctx, object, objstore.Whole)
		if err != nil && !errors.Is(err, objstore.ErrNotFound) {
			return nil, err
		}
		if logBucketsFormat.Unmarshal(value, &names) == nil {
			return names, nil
		}
	}
	return nil, objstore.ErrNotFound
}

func (d Deed) putAddresses(ctx context.Context, store objstore.Store, addresses []string) error {
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(maxParallelAddresses)
	for _, address := range addresses {
		puts.Go(func() error { return store.Put(ctx, d.addressFolder()+url.QueryEscape(address), nil) })
	}
	return puts.Wait()
}

// checkAddress returns ErrMayBeACopy unless one of the deed's addresses is the store's.
func (d Deed) checkAddress(ctx context.Context, store objstore.Store) error {
	if d == "" {
		return fmt.Errorf("format level 6 did not record its address: %w", ErrMayBeACopy)
	}
	objects, err := listFolder(ctx, store, d.addressFolder())
	if err != nil {
		return err
	}
	var known []string
	for _, object := range objects {
		address, _ := url.QueryUnescape(strings.TrimPrefix(object.Name, d.addressFolder())) // one that is garbled matches nothing
		if slices.Contains(store.Addresses(), address) {
			return nil
		}
		known = append(known, address)
	}
	return fmt.Errorf("the bucket is known at %q, and not at %q: %w", known[:min(len(known), maxAddressesShown)], store.Addresses(), ErrMayBeACopy)
}

// checkLogOwner fails if the log buckets are another cluster's, or another main bucket's.
func (c *Cluster) checkLogOwner(ctx context.Context) (objstore.Ownership, error) {
	owner, err := c.store.Log().CheckOwner(ctx, c.identity.ID)
	if err != nil || owner.Deed == "" || c.moving {
		return owner, err
	}
	_, err = Deed(owner.Deed).read(ctx, c.store)
	if errors.Is(err, objstore.ErrNotFound) {
		return owner, ErrLogBucketsTaken
	}
	return owner, err
}

// admitLogBuckets is checkLogOwner for a member that joins. Only one that has seen the marks can know that they were lost.
func (c *Cluster) admitLogBuckets(ctx context.Context) error {
	owner, err := c.checkLogOwner(ctx)
	if err != nil || !owner.Strange || c.moving {
		return err
	}
	// A restore has told of the loss in its account, and they are marked when that is accepted.
	seal, err := catalog.Get(ctx, c.catalog, SealKey)
	if err == nil && seal.Revision == 0 {
		return ErrStrangeLogBuckets
	}
	return err
}

// A Title is what the buckets alone say of the log buckets that a store was given.
type Title struct {
	// Recorded is what LogBucketsKey should hold, if HasDeed.
	Recorded []byte
	HasDeed  bool
	// Whole says that the log buckets have lost nothing.
	Whole bool
	// Doubt is an ErrMayBeACopy if they may serve another copy of the main bucket.
	Doubt error
}

// ReadTitle is for a restore. It fails if the log buckets are another cluster's.
func ReadTitle(ctx context.Context, store objstore.Store, cluster string) (Title, error) {
	owner, err := store.Log().CheckOwner(ctx, cluster)
	if err != nil {
		return Title{}, err
	}
	listed, err := listNewestDeed(ctx, store)
	if err != nil {
		return Title{}, err
	}
	title := Title{Whole: owner.Whole}
	named := Deed(owner.Deed)
	if _, err := named.read(ctx, store); named != "" && errors.Is(err, objstore.ErrNotFound) {
		title.Doubt = fmt.Errorf("it lacks the last record of whose the log buckets are: %w", ErrMayBeACopy)
		named = ""
	} else if named != "" && err != nil {
		return Title{}, err
	}

	// The listing may be stale, and a move may have stopped before it reached the log buckets.
	newest := max(listed, named)
	names, err := newest.read(ctx, store)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return Title{}, err
	}
	title.HasDeed = err == nil
	if len(names) > 0 {
		title.Recorded = logBucketsFormat.Marshal(names)
	}
	if title.Doubt != nil || !owner.Claimed {
		return title, nil
	}
	// A newer deed that they do not name may be a copy's own, from a rehearsal.
	title.Doubt = named.checkAddress(ctx, store)
	if title.Doubt != nil && !errors.Is(title.Doubt, ErrMayBeACopy) {
		return Title{}, title.Doubt
	}
	return title, nil
}

// TakeLogBuckets shuts every other copy of the main bucket out of a store's log buckets. The new
// deed holds recorded, a value of LogBucketsKey, since a restore that is run again must judge as this one does.
func TakeLogBuckets(ctx context.Context, store objstore.Store, cluster string, recorded []byte) error {
	var names []string
	if recorded != nil && logBucketsFormat.Unmarshal(recorded, &names) != nil {
		names = store.Log().Names() // as CheckLogBuckets takes a damaged value
	}
	return putDeed(ctx, store, cluster, names, store.Addresses())
}

// putDeed makes the next deed. A cluster that has never had log buckets needs none.
func putDeed(ctx context.Context, store objstore.Store, cluster string, names, addresses []string) error {
	owner, err := store.Log().CheckOwner(ctx, cluster)
	if err != nil {
		return err
	}
	listed, err := listNewestDeed(ctx, store)
	if err != nil || listed == "" && store.Log() == nil {
		return err
	}
	deed := max(listed, Deed(owner.Deed)).next()
	// The addresses come first, since a deed without any is good nowhere.
	if err := deed.putAddresses(ctx, store, addresses); err != nil {
		return err
	}
	for _, object := range deed.copies() {
		if err := store.Put(ctx, object, logBucketsFormat.Marshal(names)); err != nil {
			return err
		}
	}
	return store.Log().PutDeed(ctx, string(deed))
}

// KeepDeed makes a deed for this member's log buckets, unless the newest one names them already.
// Its bucket must be known to be no copy.
func (c *Cluster) KeepDeed(ctx context.Context) error {
	title, err := ReadTitle(ctx, c.store, c.identity.ID)
	if err != nil {
		return err
	}
	owner, err := c.store.Log().CheckOwner(ctx, c.identity.ID)
	if err != nil {
		return err
	}
	isNamed := c.store.Log() == nil || owner.Deed != ""
	if title.HasDeed && isNamed && CheckLogBuckets(title.Recorded, c.store) == nil {
		return nil
	}
	item, err := catalog.Get(ctx, c.Catalog(), addressesKey)
	if err != nil {
		return err
	}
	return putDeed(ctx, c.store, c.identity.ID, c.store.Log().Names(), slices.Concat(c.store.Addresses(), decodeAddresses(item)))
}

// addAddressesToDeed lets a restore reach the bucket as this node does. That must be known to be no copy.
func (c *Cluster) addAddressesToDeed(ctx context.Context) error {
	if c.store.Log() == nil {
		return nil
	}
	deed, err := listNewestDeed(ctx, c.store)
	if err != nil || deed == "" {
		return err
	}
	return deed.putAddresses(ctx, c.store, c.store.Addresses())
}
