package chaos

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/wrongclock"
)

var errDiskBusy = errors.New("another member has not yet recovered from losing its disk")

// emptyDisk brings a catalog member back with nothing.
func (n *nemesis) emptyDisk(f running) error {
	return n.loseDisk(f, func() error {
		return n.whileDown(f, func() error {
			f.wait()
			return errors.Join(os.RemoveAll(f.node.Dir), os.MkdirAll(f.node.Dir, 0o700))
		})
	})
}

// oldDisk copies a member's disk, lets the member take part again, and then puts the copy back.
func (n *nemesis) oldDisk(f running) error {
	return n.loseDisk(f, func() error {
		backup := f.node.Dir + ".old"
		defer os.RemoveAll(backup)
		if err := n.whileDown(f, func() error { return os.CopyFS(backup, os.DirFS(f.node.Dir)) }); err != nil {
			return err
		}
		if err := n.cluster.WaitReady(f.ctx, f.node.Name); err != nil {
			return err
		}
		f.wait()
		return n.whileDown(f, func() error { return errors.Join(os.RemoveAll(f.node.Dir), os.Rename(backup, f.node.Dir)) })
	})
}

// fullDisk fails a node's writes to files. That includes its log, so a node
// that gives up and exits, which is a fair response, does not count as a crash.
func (n *nemesis) fullDisk(f running) error {
	nodes := n.cluster.Info().Nodes
	pid := nodes[slices.IndexFunc(nodes, func(node up.Node) bool { return node.Name == f.node.Name })].PID
	allow, err := forbidWrites(pid)
	if err != nil {
		return err
	}
	f.wait()
	if err := allow(); !errors.Is(err, syscall.ESRCH) {
		return err
	}
	return nil
}

// slowDisk is drawn only if the nodes run the build of package wrongclock.
const slowDisk Kind = "slow-disk"

// slowSync is what a sync takes on a disk that does twenty operations a second.
const slowSync = 400 * time.Millisecond

func (n *nemesis) slowDisk(f running) error {
	disks := wrongclock.Clocks(n.config.Cluster.Dir)
	if err := disks.SlowDisk(f.node.Name, slowSync); err != nil {
		return err
	}
	f.wait()
	return disks.SlowDisk(f.node.Name, 0)
}

// loseDisk keeps other disks safe until the member says that it is ready again.
func (n *nemesis) loseDisk(f running, lose func() error) error {
	select {
	case n.disk <- struct{}{}:
	default:
		return errDiskBusy
	}
	err := lose()
	if n.cluster.WaitReady(f.ctx, f.node.Name) == nil {
		<-n.disk
	}
	return err
}
