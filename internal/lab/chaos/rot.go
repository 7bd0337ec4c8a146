package chaos

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tarnhq/tarn/internal/dev/up"
)

const (
	rotDisk     Kind = "rot-disk"
	damagedDisk Kind = "damaged-disk"

	// maxFlips is how many bits one fault may flip. Many pages of a database are free.
	maxFlips = 16
)

// rotDisk damages a member's disk under it, and leaves it to find out.
func (n *nemesis) rotDisk(f running) error {
	return n.loseDisk(f, func() error {
		// The member must be whole before the next is damaged, whether it has noticed or not.
		from := f.node.LogSize()
		err := spoilDisk(f)
		f.wait()
		return errors.Join(err, n.whileDown(f, func() error {
			// It may crash on the damage, since bbolt reads mapped memory. Its next start must not.
			n.excuse(f.node, up.LogSpan{From: from, To: f.node.LogSize()})
			return nil
		}))
	})
}

// damagedDisk damages it while the member is down. Every other time the rest are
// killed too, so that the disk is weighed as evidence and not just replaced.
func (n *nemesis) damagedDisk(f running) error {
	return n.loseDisk(f, func() error {
		return n.whileDown(f, func() error {
			err := spoilDisk(f)
			if f.length%2 == 0 {
				f.wait()
				return err
			}
			for _, other := range n.cluster.Info().Role(up.Catalog) {
				err = errors.Join(err, ignoreDead(n.cluster.Signal(other.Name, syscall.SIGKILL)))
			}
			return err
		})
	})
}

// spoilDisk flips bits in, truncates or removes a member's database or a file of its log.
func spoilDisk(f running) error {
	// A fault's length is drawn from the run's seed, to the nanosecond.
	random := rand.New(rand.NewPCG(uint64(f.length), 0))
	path := filepath.Join(f.node.Dir, "member", "snap", "db")
	if logs, _ := filepath.Glob(filepath.Join(f.node.Dir, "member", "wal", "*.wal")); len(logs) > 0 && random.IntN(3) == 0 {
		path = logs[random.IntN(len(logs))]
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Both files are mostly room for what is to come.
	for len(data) > 0 && data[len(data)-1] == 0 {
		data = data[:len(data)-1]
	}
	if len(data) == 0 {
		return errors.New("the file is empty")
	}

	switch random.IntN(6) {
	case 0:
		return os.Remove(path)
	case 1:
		return os.Truncate(path, random.Int64N(int64(len(data))))
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for range 1 + random.IntN(maxFlips) {
		at, one := random.Int64N(int64(len(data))), []byte{0}
		if _, err := file.ReadAt(one, at); err != nil {
			return err
		}
		one[0] ^= 1 << random.IntN(8)
		if _, err := file.WriteAt(one, at); err != nil {
			return err
		}
	}
	return nil
}
