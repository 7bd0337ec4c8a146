package query

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	folderPattern = "tarn-query-*"
	// lockTime is far longer than a new folder goes without its lock.
	lockTime = time.Minute
)

// A folder is an engine's own. It is locked while the process lives, so that the
// next engine can tell which folders killed processes have left, and remove them.
type folder struct {
	path string
	lock *os.File
}

func newFolder(parent string) (*folder, error) {
	parent, err := filepath.Abs(cmp.Or(parent, os.TempDir()))
	if err != nil {
		return nil, err
	}
	others, _ := filepath.Glob(filepath.Join(parent, folderPattern)) // tidying is no reason to fail
	for _, path := range others {
		if stat, err := os.Lstat(path); err == nil && stat.IsDir() && time.Since(stat.ModTime()) > lockTime {
			if abandoned, err := lockFolder(path); err == nil {
				_ = abandoned.remove()
			}
		}
	}
	path, err := os.MkdirTemp(parent, folderPattern)
	if err != nil {
		return nil, err
	}
	return lockFolder(path)
}

func lockFolder(path string) (*folder, error) {
	lock, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &folder{path, lock}, nil
}

func (f *folder) remove() error { return errors.Join(os.RemoveAll(f.path), f.lock.Close()) }
