package query

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// ErrTooLarge means that a statement needs more data than the engine may keep.
var ErrTooLarge = errors.New("the query does not fit on the local disk")

// A local is a sparse copy of a table file: it has holes for all that no statement
// has read. The last statement's extract follows it.
type local struct {
	path     string
	footerAt int64  // where Parquet's footer begins, and Tarn's ends
	held     []span // that have been fetched; the result of a union

	bytes        int64 // that the cache has granted
	extractBytes int64 // of those, for extracts
	used         int   // the last statement to use it
}

// A cache keeps the copies within a bound. Those that the current statement uses
// stay, and the others go, oldest first. Objects never change, so none is stale.
type cache struct {
	dir   string
	limit int64

	mu        sync.Mutex
	copies    *simplelru.LRU[string, *local]
	bytes     int64
	statement int
	made      int
}

func newCache(dir string, limit int64) *cache {
	copies, _ := simplelru.NewLRU[string, *local](math.MaxInt, nil) // only a size below one fails
	return &cache{dir: dir, limit: limit, copies: copies}
}

// begin starts a statement.
func (c *cache) begin() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.statement++
}

// use returns an object's copy, which stays until the next statement begins.
func (c *cache) use(key, object string) *local {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, found := c.copies.Get(key)
	if !found {
		// DuckDB's errors name the copy, so it is named after its object. The number
		// keeps it apart from an evicted copy that is still being removed.
		c.made++
		l = &local{path: filepath.Join(c.dir, fmt.Sprintf("%d-%s", c.made, strings.ReplaceAll(object, "/", "-")))}
		c.copies.Add(key, l)
	}
	l.used = c.statement
	return l
}

// grant makes room for n more bytes of l.
func (c *cache) grant(l *local, n int64) error {
	evicted, err := c.account(l, n)
	for _, path := range evicted {
		if failure := os.Remove(path); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (c *cache) account(l *local, n int64) (evicted []string, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.bytes+n > c.limit {
		_, oldest, _ := c.copies.GetOldest()
		if oldest.used == c.statement {
			return evicted, fmt.Errorf("%w, where data may take %s; read fewer columns, filter on %s, or raise --max-disk",
				ErrTooLarge, humanize.IBytes(uint64(c.limit)), commitTimeColumn)
		}
		c.copies.RemoveOldest()
		c.bytes, evicted = c.bytes-oldest.bytes, append(evicted, oldest.path)
	}
	c.bytes, l.bytes = c.bytes+n, l.bytes+n
	return evicted, nil
}

// forget drops the copies that a failed fetch may have left in part.
func (c *cache) forget(keys []string) {
	for _, key := range keys {
		c.mu.Lock()
		l, found := c.copies.Peek(key)
		c.copies.Remove(key)
		if found {
			c.bytes -= l.bytes
		}
		c.mu.Unlock()
		if found {
			_ = os.Remove(l.path) // it may not exist yet
		}
	}
}
