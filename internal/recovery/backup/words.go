package backup

// A roll-forward waits a bounded time for the word of each broker that may know of a lost commit.
// Announcements cannot say who those are, since a broker withdraws its own as it leaves a run of the catalog.
//
// A word takes a broker seconds and many requests to the store, so a short wait would give up on living brokers,
// and a long one would make every dead broker dear. So a broker first enlists again, as soon as it meets a new run.

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/witness"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Both kinds of key end in a broker's id, and have no value. The second is written only between two eras.
const (
	witnessesPrefix = "witnesses/"
	listedPrefix    = witnessesPrefix + "listed/"
	heardPrefix     = witnessesPrefix + "heard/"
)

const (
	// wordTimeout is what a dead broker adds to a roll-forward at most, and only to one.
	wordTimeout = 3 * time.Second
	// livingTimeout is for a broker that has enlisted since the catalog restarted.
	livingTimeout = 10 * time.Second
	wordPoll      = 25 * time.Millisecond
)

// A Witness is a broker, with what it has seen committed.
type Witness struct {
	Broker int32
	Log    *witness.Log
}

func (w Witness) key(prefix string) string { return prefix + strconv.Itoa(int(w.Broker)) }

// enlist has roll-forwards wait for w.
func (w Witness) enlist(ctx context.Context, c *cluster.Cluster) error {
	_, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{w.enlisting()}})
	return err
}

func (w Witness) enlisting() catalog.Op { return catalog.Put(w.key(listedPrefix), nil) }

// Withdraw is for a broker that is about to exit, so that no roll-forward waits for it.
func (w Witness) Withdraw(ctx context.Context, c *cluster.Cluster) error {
	_, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: unlisting(strconv.Itoa(int(w.Broker)))})
	return err
}

func unlisting(id string) []catalog.Op {
	return []catalog.Op{catalog.Delete(catalog.Key(listedPrefix + id)), catalog.Delete(catalog.Key(heardPrefix + id))}
}

// word first stores a statement, if the catalog lacks something that w saw. After a plain crash it lacks nothing.
func (w Witness) word(c *cluster.Cluster, store objstore.Store) cluster.Word {
	return func(ctx context.Context, commit cluster.CommitFunc) error {
		ctx, cancel := context.WithTimeout(ctx, wordTimeout)
		defer cancel()
		era, _ := c.CurrentEra()
		_, err := requireCommitted(ctx, c.Catalog(), w.Log.Unverified(era+1))
		if errors.Is(err, cluster.ErrLacksEntries) {
			statement := w.Log.Statement(era, 0)
			statement.Terms = nil // those are only for a broker that can send nothing more
			err = witness.Put(ctx, store, c.NewName(), statement)
		}
		if err != nil {
			return err
		}
		_, err = commit(ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(w.key(heardPrefix), nil)}})
		return err
	}
}

// A hearing gathers what the brokers say to one roll-forward.
type hearing struct {
	roller
	era   cluster.Era
	began time.Time

	silent []silentBroker    // that have had their time
	stated []*lane.BandEntry // from the statements that were stored before the catalog was at readAt
	readAt catalog.Revision  // zero until those have been read
}

// listen returns once every listed broker has given its word or had its time, and the statements that came before
// those words are read. It may be called again. It writes nothing, since a roll-forward must list before it commits.
func (h *hearing) listen(ctx context.Context) error {
	for {
		waited := time.Since(h.began)
		words, err := readWords(ctx, h.cluster.Catalog())
		if err != nil {
			return err
		}
		hasTime := func(b silentBroker) bool { return waited < wordTimeout || b.lives && waited < livingTimeout }
		if slices.ContainsFunc(words.silent, hasTime) {
			if err := backoff.Sleep(ctx, wordPoll); err != nil {
				return err
			}
			continue
		}
		h.silent = words.silent
		// A silent broker may have stored a statement at any time, as it exited.
		if h.readAt == 0 || words.newest > h.readAt || len(h.silent) > 0 {
			h.readAt = words.readAt
			h.stated, err = h.readStatements(ctx, h.era)
		}
		return err
	}
}

// conclude hears those that have turned up since listen returned, and unlists the silent ones.
func (h *hearing) conclude(ctx context.Context, commit cluster.CommitFunc) error {
	if err := h.listen(ctx); err != nil || len(h.silent) == 0 {
		return err
	}
	h.log.Warn("some brokers have not said what they saw committed; going on without them", "brokers", len(h.silent), "first", h.silent[0].id)
	return unlist(ctx, h.silent, commit)
}

// words is what the catalog shows of them.
type words struct {
	silent         []silentBroker
	newest, readAt catalog.Revision
}

// A silentBroker is listed, and has given no word since the era ended and the catalog last started.
type silentBroker struct {
	id    string
	lives bool // it has enlisted since the restart that this roll-forward follows
}

func readWords(ctx context.Context, cat catalog.Reader) (words, error) {
	view, err := cat.Read(ctx, catalog.Latest,
		catalog.Key(cluster.EraKey), catalog.Key(cluster.IncarnationKey), catalog.Prefix(listedPrefix), catalog.Prefix(heardPrefix))
	if err != nil {
		return words{}, err
	}
	found := words{readAt: view.Revision}
	eraBegan, restarted := view.First(0).Revision, view.First(1).Revision
	heard := map[string]bool{}
	for _, item := range view.Ranges[3] {
		heard[strings.TrimPrefix(item.Key, heardPrefix)] = item.Revision > max(eraBegan, restarted)
		found.newest = max(found.newest, item.Revision)
	}
	for _, item := range view.Ranges[2] {
		if id := strings.TrimPrefix(item.Key, listedPrefix); !heard[id] {
			found.silent = append(found.silent, silentBroker{id: id, lives: eraBegan < restarted && restarted < item.Revision})
		}
	}
	return found, nil
}

// unlist keeps dead brokers from delaying the next roll-forward too. One that lives enlists again in the new era.
func unlist(ctx context.Context, silent []silentBroker, commit cluster.CommitFunc) error {
	for some := range slices.Chunk(silent, maxRolledEntries/2) {
		var txn catalog.Txn
		for _, b := range some {
			txn.Then = append(txn.Then, unlisting(b.id)...)
		}
		if _, err := commit(ctx, cluster.NoObjects, txn); err != nil {
			return err
		}
	}
	return nil
}
