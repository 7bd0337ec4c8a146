package catalogserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	tarn "github.com/tarnhq/tarn/internal/state/cluster"
)

// An import founds a catalog with the keys of a cluster that lived in an outside etcd.
//
// Each key keeps its revision, since the bucket's marks, images and claims name revisions. So to the
// nodes the move is a restart of their catalog, with all the checks that one has, and no restore.
// etcd's API cannot set a revision, so the first member writes its folder by itself. The others
// then copy that, as from any member with the freshest log. See journal/outside-etcd.md.

// importedPrefix begins the name of such a catalog. Members agree on the name before any of them
// starts a log, so none can start an empty one beside the import.
const importedPrefix = "imported-"

// importedAt is where the log of an import begins. The first term is for founding by etcd itself.
var importedAt = position{Term: 2, Index: 1}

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
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(filepath.Dir(databasePath(dir)), 0o700)); err != nil {
		return err
	}
	if err := os.WriteFile(databasePath(dir), nil, 0o600); err != nil {
		return err
	}
	err = withDatabase(dir, func(db database) error {
		db.found(founders.Members(), voters)
		return db.fill(records)
	})
	if err != nil {
		return err
	}
	if err := m.vouchForImport(dir); err != nil {
		return err
	}

	self := uint64(founders.MemberByName(m.cfg.Name).ID)
	log := raftLog{
		ids:   &pb.Metadata{NodeID: &self, ClusterID: new(uint64(founders.ID()))},
		base:  importedAt,
		state: &raftpb.HardState{Term: new(importedAt.Term), Vote: &self, Commit: new(importedAt.Index)},
	}
	if err := createLog(dir, log, voters); err != nil {
		return err
	}
	if err := os.WriteFile(m.disk.marker(dir, stageFounded, cluster), nil, 0o600); err != nil {
		return err
	}
	m.log.Info("imported the cluster, and sealed it in the outside etcd", "keys", len(records)-1, "revision", revision-1)
	return errors.Join(syncPath(filepath.Dir(databasePath(dir))), syncPath(dir))
}

// found writes into an empty database what the first entries of a log would.
func (db database) found(members []*membership.Member, voters []uint64) {
	roll := schema.NewMembershipBackend(zap.NewNop(), db)
	for _, member := range members {
		roll.MustSaveMemberToBackend(member)
	}
	roll.MustSaveClusterVersionToBackend(&version.V3_7)
	db.setApplied(importedAt)

	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), tx, &raftpb.ConfState{Voters: voters})
	schema.UnsafeSetStorageVersion(tx, &version.V3_7)
}

// fill stores each record under its own revision, as a compaction up to the newest would have left them.
func (db database) fill(records []*mvccpb.KeyValue) error {
	slices.SortStableFunc(records, func(a, b *mvccpb.KeyValue) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafeCreateBucket(schema.Key)
	var at mvcc.Revision
	for _, record := range records {
		if record.ModRevision == at.Main {
			at.Sub++
		} else {
			at = mvcc.Revision{Main: record.ModRevision}
		}
		stored, err := proto.Marshal(record)
		if err != nil {
			return err
		}
		tx.UnsafeSeqPut(schema.Key, mvcc.RevToBytes(at, mvcc.NewRevBytes()), stored)
	}
	mvcc.UnsafeSetScheduledCompact(tx, at.Main)
	mvcc.UnsafeSetFinishedCompact(tx, at.Main)
	return nil
}

// vouchForImport verifies the new database, and gives it the digest and the bookmark that a guard would.
func (m *Member) vouchForImport(member string) error {
	found, err := verifyFile(databasePath(member))
	if err != nil {
		return fmt.Errorf("the imported database: %w", err)
	}
	return withDatabase(member, func(db database) error {
		db.renewBookmark(found.state.revision)
		tx := db.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		tx.UnsafePut(schema.Meta, []byte(digestKey), digest{totals: found.totals, applied: importedAt.Index, members: list(m.names)}.encode())
		return nil
	})
}
