package s3

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidwall/btree"
)

const (
	// A folder takes one change at a time, and a whole file system one rename
	// between folders. So objects are spread over shards, and a body is received
	// in the shard that will keep it, under a name that no escaped key can have.
	shards      = 64
	draftPrefix = "="

	// maxNameBytes is where an escaped key is cut into folders, to fit file systems.
	maxNameBytes = 240
)

func shardPath(dir string, shard int) string {
	return filepath.Join(dir, objectsDir, fmt.Sprintf("%02d", shard))
}

// An object is a line of a listing.
type object struct {
	Key  string
	Size int64
	// Modified is the file's time. Its nanoseconds hold a checksum of the body:
	// that gives an ETag which a repeated PUT leaves unchanged (readers abort
	// if it changes under them), while a file stays exactly its object's bytes.
	Modified time.Time
}

// etag has the form of a multipart upload's, so no client takes it for an MD5.
func (o object) etag() string {
	return fmt.Sprintf(`"%016x%016x-1"`, o.Size, o.Modified.Nanosecond())
}

// A disk holds one node's objects, each in a file named for its key.
//
// The index decides whether an object exists. So if files vanish under a running
// node, reading them is an error and never "no such key".
type disk struct {
	dir      string
	capacity int64
	lock     *os.File
	witness  *witness
	sync     func(path string) error // tests watch it
	stored   atomic.Int64            // bytes

	keyLocks [256]sync.Mutex // keep a key's file and its line of the index in step

	mu    sync.Mutex
	index btree.Map[string, object]

	creations map[*creation]struct{} // guarded by mu
}

// A creation is a conditional PUT that is under way.
type creation struct {
	key       string
	overtaken bool // the key's object was deleted meanwhile; guarded by disk.mu
}

func (d *disk) beginCreation(key string) *creation {
	c := &creation{key: key}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.creations[c] = struct{}{}
	return c
}

func (d *disk) endCreation(c *creation) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.creations, c)
}

// refusalOf returns why c may not be published, or nil. The caller holds the key's lock.
func (d *disk) refusalOf(c *creation) error {
	if c == nil {
		return nil
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, exists := d.index.Get(c.key); exists {
		return errExists
	}
	if c.overtaken {
		return errConflict
	}
	return nil
}

func openDisk(dir string, id Identity, capacity int64) (_ *disk, err error) {
	if err := checkIdentity(dir, id); err != nil {
		return nil, err
	}
	d := &disk{dir: dir, capacity: capacity, sync: syncPath, witness: newWitness(dir, id), creations: map[*creation]struct{}{}}
	if d.lock, err = os.Open(filepath.Join(dir, identityFile)); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			d.close()
		}
	}()
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, fmt.Errorf("%s is in use by another store node: %w", dir, err)
	}
	for shard := range shards {
		if err := d.load(shardPath(dir, shard)); err != nil {
			return nil, fmt.Errorf("cannot read the objects in %s; refusing to serve: %w", dir, err)
		}
	}
	if err := d.witness.open(dir); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *disk) close() {
	d.witness.close()
	_ = d.lock.Close()
}

// load indexes a shard's objects, and removes the drafts that a crash left.
func (d *disk) load(root string) error {
	unmark := strings.NewReplacer("+/", "", "@", "")
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.HasPrefix(entry.Name(), tallyPrefix) {
			d.witness.load(root, path)
			return nil
		}
		if strings.HasPrefix(entry.Name(), draftPrefix) {
			return os.Remove(path)
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		key, err := url.PathUnescape(unmark.Replace(path[len(root)+1:]))
		if err != nil {
			return err
		}
		d.index.Set(key, object{Key: key, Size: info.Size(), Modified: info.ModTime()})
		d.stored.Add(info.Size())
		return nil
	})
}

// path is the file of a key. Escaping leaves no "+" or "@", so the first can mark
// folders and the second can keep a name from being "." or "..".
func (d *disk) path(key string) string {
	name, folders := escape(key), ""
	for len(name) > maxNameBytes {
		folders, name = folders+name[:maxNameBytes]+"+/", name[maxNameBytes:]
	}
	if name[0] == '.' {
		name = "@" + name
	}
	return filepath.Join(d.shard(key), folders+name)
}

func (d *disk) shard(key string) string {
	return shardPath(d.dir, int(crc32.ChecksumIEEE([]byte(key))%shards))
}

func (d *disk) lockKey(key string) (unlock func()) {
	mu := &d.keyLocks[byte(crc32.ChecksumIEEE([]byte(key)))]
	mu.Lock()
	return mu.Unlock
}

// receive makes a durable file of what write writes, which is not an object yet.
// The caller must either publish or remove it.
func (d *disk) receive(key string, write func(*os.File) (checksum uint32, size int64, err error)) (draft string, o object, err error) {
	f, err := os.CreateTemp(d.shard(key), draftPrefix)
	if err != nil {
		return "", object{}, err
	}
	checksum, size, err := write(f)
	if err == nil && !d.admits(key, size) {
		err = syscall.ENOSPC
	}
	o = object{Key: key, Size: size, Modified: time.Unix(time.Now().Unix(), int64(checksum%1e9))}
	if err = errors.Join(err, f.Close()); err == nil {
		err = os.Chtimes(f.Name(), o.Modified, o.Modified)
	}
	if err == nil {
		err = d.sync(f.Name())
	}
	if err != nil {
		_ = os.Remove(f.Name()) // at worst the next start removes it
		return "", object{}, err
	}
	return f.Name(), o, nil
}

// publish durably turns a received file into an object. c is nil unless the PUT is conditional.
func (d *disk) publish(draft string, o object, c *creation) error {
	root, path := d.shard(o.Key), d.path(o.Key)
	if folder := filepath.Dir(path); folder != root {
		if err := os.MkdirAll(folder, 0o755); err != nil {
			return err
		}
	}
	unlock := d.lockKey(o.Key)
	refusal := d.refusalOf(c)
	var err error
	if refusal == nil {
		err = os.Rename(draft, path)
	}
	if refusal == nil && err == nil {
		d.mu.Lock()
		old, _ := d.index.Set(o.Key, o)
		d.mu.Unlock()
		d.stored.Add(o.Size - old.Size)
	}
	unlock()
	if err != nil {
		return err
	}

	// A refusal waits too: the object in the way may be the client's own, which it will then count as durable.
	number, err := d.witness.tally(root)
	for err == nil && path != root {
		path = filepath.Dir(path)
		err = d.sync(path)
	}
	if err == nil {
		err = d.witness.confirm(number)
	}
	return cmp.Or(err, refusal)
}

func (d *disk) open(key string) (*os.File, object, error) {
	defer d.lockKey(key)()
	d.mu.Lock()
	o, ok := d.index.Get(key)
	d.mu.Unlock()
	if !ok {
		return nil, object{}, errNoSuchKey
	}
	f, err := os.Open(d.path(key))
	return f, o, err
}

// remove durably deletes those of keys that exist. It syncs for the others too:
// an earlier attempt may have removed a file and got no further.
func (d *disk) remove(keys []string) error {
	folders := make(map[string]bool)
	for _, key := range keys {
		path := d.path(key)
		unlock := d.lockKey(key)
		err := os.Remove(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		if err == nil {
			d.mu.Lock()
			old, existed := d.index.Delete(key)
			for c := range d.creations {
				c.overtaken = c.overtaken || existed && c.key == key
			}
			d.mu.Unlock()
			d.stored.Add(-old.Size)
		}
		unlock()
		if err != nil {
			return err
		}
		folders[filepath.Dir(path)] = true
	}
	for folder := range folders {
		if err := d.sync(folder); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// firstFrom returns the first object whose key is not below from.
func (d *disk) firstFrom(from string) (first object, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.index.Ascend(from, func(_ string, o object) bool {
		first, ok = o, true
		return false
	})
	return first, ok
}

func (d *disk) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.index.Len()
}
