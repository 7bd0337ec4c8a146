package catalogserver

// An import founds a catalog with the keys of a cluster that lived in an outside etcd.
//
// Each key keeps its revision, since the bucket's marks, log objects and claims name revisions. So to the
// nodes the move is a restart of their catalog, with all the checks that one has, and no restore.
// etcd's API cannot set a revision, so the first member writes its folder by itself. The others
// then copy that, as from any member with the freshest log. See journal/outside-etcd.md.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
)

// importedPrefix begins the name of such a catalog. Members agree on the name before any of them
// starts a log, so none can start an empty one beside the import.
const importedPrefix = "imported-"

// importedAt is where the log of an import begins. The first term is for founding by etcd itself.
var importedAt = etcddisk.Position{Term: 2, Index: 1}

func isImported(cluster string) bool { return strings.HasPrefix(cluster, importedPrefix) }

// drawName returns the name of a new catalog.
func (m *Member) drawName() string {
	name := strings.ToLower(rand.Text()[:12])
	if m.cfg.Import != nil {
		return importedPrefix + name
	}
	return name
}

// checkImport refuses to join a catalog that would silently lack the import.
func (m *Member) checkImport(next step) error {
	switch {
	case m.cfg.Import != nil && next.cluster != "" && !isImported(next.cluster):
		return errors.New("this catalog was begun without --import-etcd, so nothing was imported; start every member with that flag, on an empty folder")
	case m.cfg.Import == nil && next.action == actImport:
		return errors.New("this catalog was begun with --import-etcd, and has yet to import; give that flag again")
	}
	return nil
}

// importCluster builds a complete member folder in incoming/ from the outside etcd.
func (m *Member) importCluster(ctx context.Context, cluster string) error {
	records, revision, err := m.cfg.Import.take(ctx)
	if err != nil {
		return err
	}
	// The newest record carries a database's revision.
	revision++
	records = append(records, &mvccpb.KeyValue{
		Key: []byte(m.cfg.Import.Prefix + tarn.IncarnationKey), Value: []byte(rand.Text()),
		CreateRevision: revision, ModRevision: revision, Version: 1,
	})

	peers := types.URLsMap{}
	for name, url := range m.cfg.peerURLs() {
		if peers[name], err = types.NewURLs([]string{url}); err != nil {
			return err
		}
	}
	founders, err := membership.NewClusterFromURLsMap(zap.NewNop(), cluster, peers)
	if err != nil {
		return err
	}
	var voters []uint64
	for _, id := range founders.MemberIDs() {
		voters = append(voters, uint64(id))
	}

	dir := m.disk.incoming()
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(filepath.Dir(etcddisk.DatabasePath(dir)), 0o700)); err != nil {
		return err
	}
	if err := os.WriteFile(etcddisk.DatabasePath(dir), nil, 0o600); err != nil {
		return err
	}
	err = etcddisk.WithDatabase(dir, func(db etcddisk.Database) error {
		db.Found(founders.Members(), voters, importedAt)
		return db.Fill(records)
	})
	if err != nil {
		return err
	}
	if err := m.verifyImport(dir); err != nil {
		return err
	}

	self := uint64(founders.MemberByName(m.cfg.Name).ID)
	log := etcddisk.RaftLog{
		IDs:   &pb.Metadata{NodeID: &self, ClusterID: new(uint64(founders.ID()))},
		Base:  importedAt,
		State: &raftpb.HardState{Term: new(importedAt.Term), Vote: &self, Commit: new(importedAt.Index)},
	}
	if err := etcddisk.CreateLog(dir, log, voters); err != nil {
		return err
	}
	if err := os.WriteFile(m.disk.marker(dir, stageFounded, cluster), nil, 0o600); err != nil {
		return err
	}
	m.log.Info("imported the cluster, and sealed it in the outside etcd", "keys", len(records)-1, "revision", revision-1)
	return errors.Join(syncPath(filepath.Dir(etcddisk.DatabasePath(dir))), syncPath(dir))
}

// verifyImport verifies the new database, and gives it the digest and the bookmark that a guard would.
func (m *Member) verifyImport(member string) error {
	found, err := etcddisk.VerifyFile(etcddisk.DatabasePath(member))
	if err != nil {
		return fmt.Errorf("the imported database: %w", err)
	}
	return etcddisk.WithDatabase(member, func(db etcddisk.Database) error {
		db.WriteDigest(found, importedAt, list(m.names))
		return nil
	})
}
