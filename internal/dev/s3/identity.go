package s3

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A disk is a folder with these two entries.
const (
	identityFile = "identity.json"
	objectsDir   = "objects" // holds the shards
)

// An Identity says which keys a disk holds. A node with any other disk would
// answer "no such key" for objects that exist, so it refuses to start.
type Identity struct {
	Store string `json:"store"` // the same on all nodes of one store, and on no other
	Node  int    `json:"node"`  // from 0
	Nodes int    `json:"nodes"`
}

func (id Identity) String() string {
	return fmt.Sprintf("node %d of %d of store %q", id.Node, id.Nodes, id.Store)
}

// Format prepares dir for a node of a new store. It is a separate step from
// serving, because a node cannot tell a new disk from one that lost its data.
// A disk that already has this identity is left as it is.
func Format(dir string, id Identity) error {
	if _, err := os.Stat(filepath.Join(dir, identityFile)); !errors.Is(err, fs.ErrNotExist) {
		return checkIdentity(dir, id)
	}
	if objects, _ := fs.Glob(os.DirFS(dir), objectsDir+"/*/*"); len(objects) > 0 {
		return fmt.Errorf("%s holds objects of an unknown store; refusing to format it", dir)
	}
	for shard := range shards {
		if err := os.MkdirAll(shardPath(dir, shard), 0o700); err != nil { // or its keys would guard nothing on this machine
			return err
		}
	}
	if err := syncPath(filepath.Join(dir, objectsDir)); err != nil {
		return err
	}
	data, err := json.Marshal(id)
	if err != nil {
		return err
	}
	draft := filepath.Join(dir, draftPrefix+identityFile)
	if err := os.WriteFile(draft, append(data, '\n'), 0o644); err != nil {
		return err
	}
	if err := syncPath(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, filepath.Join(dir, identityFile)); err != nil {
		return err
	}
	return errors.Join(syncPath(dir), syncPath(filepath.Dir(dir)))
}

func checkIdentity(dir string, want Identity) error {
	data, err := os.ReadFile(filepath.Join(dir, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is empty, but should hold the objects of %v; refusing to serve. "+
			"Put its disk back or, only if the store is new, run this command once with --format", dir, want)
	} else if err != nil {
		return err
	}
	var found Identity
	if err := json.Unmarshal(data, &found); err != nil {
		return fmt.Errorf("%s in %s is damaged; refusing to serve: %w", identityFile, dir, err)
	}
	if found != want {
		return fmt.Errorf("%s belongs to %v, but this is %v; refusing to serve. Give this node its own disk", dir, found, want)
	}
	return nil
}

// syncPath makes a file's bytes, or a folder's names, durable.
func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
