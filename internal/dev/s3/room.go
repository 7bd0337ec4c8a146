package s3

import (
	"strings"
	"syscall"

	"github.com/tarnhq/tarn/internal/format/segment"
)

// Tarn must write before it can delete: a fold before a segment goes, and a commit and
// a recovery root before a table file does. So a disk that producers had filled to its
// last byte would stay full. Segments therefore leave two reserves free, and table files one.
const (
	reserveShare    = 10
	maxReserveBytes = 128 << 20
)

func reservesLeftBy(key string) int64 {
	switch {
	case strings.HasPrefix(key, segment.Folder):
		return 2
	case strings.HasSuffix(key, ".parquet"):
		return 1
	}
	return 0
}

// admits reports whether an object may stay. Its draft has been written.
func (d *disk) admits(key string, size int64) bool {
	reserves := reservesLeftBy(key)
	enough := func(free, total int64) bool { return free >= reserves*min(total/reserveShare, maxReserveBytes) }
	if d.capacity > 0 && !enough(d.capacity-d.stored.Load()-size, d.capacity) {
		return false
	}
	var fs syscall.Statfs_t
	if reserves == 0 || syscall.Statfs(d.dir, &fs) != nil {
		return true // the disk itself refuses what does not fit
	}
	return enough(int64(fs.Bavail)*int64(fs.Bsize), int64(fs.Blocks)*int64(fs.Bsize))
}
