package harness

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/tarnhq/tarn/internal/dev/up"
)

// An earlierRelease says which nodes still run the program of Options.Release.
type earlierRelease struct {
	program  string
	replaced sync.Map // the names of the nodes that run this release at their next start
}

func (r *earlierRelease) programOf(node string) string {
	if _, replaced := r.replaced.Load(node); replaced || strings.HasPrefix(node, string(up.Store)) {
		return ""
	}
	return r.program
}

// withoutBookmarks are the releases of format levels 1 and 2.
var withoutBookmarks = []string{"0abc5be", "ea5e78b"}

// trustOldDisk takes the manual's step for a single member of such a release, and for no other.
func (c *Cluster) trustOldDisk(o Options) {
	database, err := os.ReadFile(filepath.Join(c.Dir, "catalog-0", "member", "snap", "db"))
	isPreparedOld := err == nil && !bytes.Contains(database, []byte("tarnBookmark"))
	if o.Catalogs > 1 || !isPreparedOld && !slices.Contains(withoutBookmarks, o.Release) {
		return
	}
	// Those releases would refuse the flag, but pass over its variable.
	env := map[up.Role][]string{}
	maps.Copy(env, c.cfg.Env)
	env[up.Catalog] = append([]string{"TARN_TRUST_OLD_DISK=true"}, env[up.Catalog]...)
	c.cfg.Env = env
}

// Install has nodes run this release from their next start, in a cluster of Options.Release.
func (c *Cluster) Install(nodes ...string) {
	for _, node := range nodes {
		c.earlier.replaced.Store(node, true)
	}
}

// StartUpgraded is StartAgain with `tarn upgrade` before the brokers and compactors start.
func (c *Cluster) StartUpgraded() {
	c.t.Helper()
	c.cfg.Migrate = true
	c.StartAgain()
}

// Uninstall undoes Install.
func (c *Cluster) Uninstall(node string) { c.earlier.replaced.Delete(node) }

// UpgradeCatalog restarts the catalog's members on this release, one at a time. `tarn upgrade` demands that.
func (c *Cluster) UpgradeCatalog() {
	c.t.Helper()
	for _, node := range c.Info().Role(up.Catalog) {
		c.Install(node.Name)
		c.Restart(node.Name)
	}
}

// Upgrade takes a cluster of Options.Release to this release, as docs/operate/upgrading.md says.
// Brokers and compactors that were killed stay so.
func (c *Cluster) Upgrade() {
	c.t.Helper()
	for _, node := range c.Info().Nodes {
		c.Install(node.Name)
	}
	c.UpgradeCatalog()
	running := slices.DeleteFunc(slices.Concat(c.Info().Role(up.Broker), c.Info().Role(up.Compactor)), func(node up.Node) bool {
		return c.Up.Signal(node.Name, syscall.Signal(0)) != nil
	})
	c.Run("upgrade")
	// A node that is fenced goes on saying that it is ready until it has exited.
	for _, old := range running {
		Eventually(c.t, func() error {
			if c.Node(old.Name).PID == old.PID {
				return errors.New(old.Name + " has not exited")
			}
			return nil
		})
	}
	Must(c.t, c.Up.WaitReady(c.context()))
}
