package up

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// DefaultDir is the folder of a cluster that was started without naming one.
const DefaultDir = ".tarn"

// Find returns the Info at path. With no path it returns the default cluster's:
// the one in ./DefaultDir, or else the one that SetDefault was last given.
func Find(path string) (Info, error) {
	if path != "" {
		info, err := ReadInfo(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("no cluster is running at %s; `tarn up` writes %s once it is ready", path, InfoFile)
		}
		return info, err
	}
	info, err := ReadInfo(DefaultDir)
	if link, linkErr := defaultLink(); errors.Is(err, fs.ErrNotExist) && linkErr == nil {
		info, err = ReadInfo(link)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.New("found no running cluster; start one with `tarn up`, or name one with --cluster")
	}
	return info, err
}

// SetDefault lets this user's commands find the cluster in dir from any folder.
func SetDefault(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	link, err := defaultLink()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(link), 0o755); err != nil {
		return err
	}
	_ = os.Remove(link) // if it stays, Symlink says so
	return os.Symlink(dir, link)
}

func defaultLink() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "tarn", "default"), err
}
