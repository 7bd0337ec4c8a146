package s3

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// tallyPrefix begins the name of an empty file in a shard, which ends with the number of the shard's newest PUT.
// A name needs no sync beyond that of the PUT's folder. Earlier releases take it for a draft.
const tallyPrefix = draftPrefix + "puts-"

// countedFile is an empty one beside the shards, which earlier releases leave alone. It tells a folder whose tallies
// they have removed from a copy that never had any. The file beside the folder says countedTag once that is durable.
const (
	countedFile = "puts-counted"
	countedTag  = " counted"
)

// A witness tells a disk from an older copy of it, which would answer "no such key" for objects that it has confirmed.
// Nothing in the folder can, so a file beside the folder has the number of the newest confirmed PUT.
//
// That file is written after the disk's own number is durable, and is never synced. So it may lag, but is never ahead.
// Its second line has the same number for the node before this one: see keeper.
type witness struct {
	id      Identity
	file    *os.File
	tallies map[string]*tally // by the shard's path
	puts    atomic.Uint64

	mu        sync.Mutex
	confirmed uint64
	kept      uint64 // of the node before this one
}

type tally struct {
	mu   sync.Mutex
	path string
}

func newWitness(dir string, id Identity) *witness {
	w := &witness{id: id, tallies: map[string]*tally{}}
	for shard := range shards {
		w.tallies[shardPath(dir, shard)] = new(tally)
	}
	return w
}

func witnessPath(dir string) (string, error) {
	dir, err := filepath.Abs(dir)
	return dir + ".puts", err
}

// load takes note of a tally on the disk.
func (w *witness) load(shard, path string) {
	number, _ := strconv.ParseUint(strings.TrimPrefix(filepath.Base(path), tallyPrefix), 10, 64)
	w.tallies[shard].path = path
	w.puts.Store(max(w.puts.Load(), number))
}

var errNoWitness = errors.New("cannot keep count of PUTs, so an older copy of this node's folder would not be noticed; refusing to serve. " +
	"Give it a folder whose parent it can write to")

// open fails if the tallies that were loaded are those of an older copy.
func (w *witness) open(dir string) error {
	path, err := witnessPath(dir)
	if err != nil {
		return err
	}
	if w.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return fmt.Errorf("%w: %w", errNoWitness, err)
	}
	stored, err := io.ReadAll(w.file)
	if err != nil {
		return err
	}
	if digits, owner, _ := strings.Cut(string(stored), " "); strings.HasPrefix(owner, w.id.String()) {
		w.confirmed, _ = strconv.ParseUint(digits, 10, 64)
		_, second, _ := strings.Cut(owner, "\n")
		w.kept, _ = strconv.ParseUint(strings.TrimSpace(second), 10, 64)
	}

	counted := filepath.Join(dir, objectsDir, countedFile)
	_, err = os.Stat(counted)
	predatesCount := errors.Is(err, fs.ErrNotExist) && w.confirmed > 0 && strings.Contains(string(stored), w.id.String()+countedTag)
	if w.puts.Load() == 0 && !predatesCount {
		// The disk is new, or an earlier release had it last.
		w.puts.Store(w.confirmed)
		_, err := w.tally(shardPath(dir, 0))
		if err != nil {
			return fmt.Errorf("%w: %w", errNoWitness, err)
		}
	}
	if w.puts.Load() < w.confirmed {
		return fmt.Errorf("%s is an older copy of the disk of %v, and lacks objects that it has confirmed; refusing to serve. "+
			"Put its newest disk back or, only if the catalog was rolled back with it, stop all nodes and delete %s and its like beside each one's folder", dir, w.id, path)
	}
	if err := cmp.Or(os.WriteFile(counted, nil, 0o600), syncPath(filepath.Dir(counted))); err != nil {
		return fmt.Errorf("%w: %w", errNoWitness, err)
	}
	return nil
}

// tally gives a number to a PUT whose object is in place. The shard must be synced before confirm.
func (w *witness) tally(shard string) (number uint64, _ error) {
	t := w.tallies[shard]
	t.mu.Lock()
	defer t.mu.Unlock()
	number = w.puts.Add(1)
	next := filepath.Join(shard, fmt.Sprint(tallyPrefix, number))
	if os.Rename(t.path, next) != nil {
		// This is the shard's first.
		if err := os.WriteFile(next, nil, 0o600); err != nil {
			return 0, err
		}
	}
	t.path = next
	return number, nil
}

func (w *witness) confirm(number uint64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.raise(number, 0)
}

// newest returns the number of a PUT that is durable, and is no lower than any that was confirmed.
func (w *witness) newest() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.confirmed
}

// keep notes the count of the node before this one, and returns its highest so far.
func (w *witness) keep(count uint64) (highest uint64, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.raise(0, count)
	return w.kept, err
}

// raise lowers neither number. The caller holds mu.
func (w *witness) raise(confirmed, kept uint64) error {
	if confirmed <= w.confirmed && kept <= w.kept {
		return nil
	}
	confirmed = max(confirmed, w.confirmed)
	kept = max(kept, w.kept)
	if _, err := w.file.WriteAt(fmt.Appendf(nil, "%020d %v%s\n%020d\n", confirmed, w.id, countedTag, kept), 0); err != nil {
		return err
	}
	w.confirmed = confirmed
	w.kept = kept
	return nil
}

func (w *witness) close() {
	if w.file != nil {
		_ = w.file.Close()
	}
}
