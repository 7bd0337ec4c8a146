package etcddisk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// DatabasePath returns where a member's folder has etcd's database.
func DatabasePath(member string) string { return filepath.Join(member, "snap", "db") }

// A Database is etcd's applied state, opened while etcd is not running.
type Database struct{ backend.Backend }

// WithDatabase opens the database in a member's folder for one call. It turns etcd's panics into errors.
func WithDatabase(member string, fn func(Database) error) (err error) {
	if _, err := os.Stat(DatabasePath(member)); err != nil {
		return err
	}
	// etcd's storage reports every failure by panicking, but for a failed commit.
	// Then it exits, which must not happen without a word.
	lastWords := NewLogger(slog.Default(), new(atomic.Bool), zap.IncreaseLevel(zap.FatalLevel))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("database %s: %v", DatabasePath(member), cause)
		}
	}()
	db := Database{backend.NewDefaultBackend(lastWords, DatabasePath(member))}
	// A crash at the very first start leaves a database without them.
	schema.CreateMetaBucket(db.BatchTx())
	schema.NewMembershipBackend(zap.NewNop(), db).MustCreateBackendBuckets()
	db.ForceCommit()
	return errors.Join(fn(db), db.Close())
}

// Applied returns the last entry whose effect is in the database.
func (db Database) Applied() Position {
	index, term := schema.ReadConsistentIndex(db.ReadTx())
	return Position{Term: term, Index: index}
}

// SetApplied changes the position, so etcd goes on with the entry after it.
func (db Database) SetApplied(at Position) {
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	schema.UnsafeUpdateConsistentIndexForce(tx, at.Index, at.Term)
}

// Members returns them by name.
func (db Database) Members() map[string]*membership.Member {
	byID, _ := schema.NewMembershipBackend(zap.NewNop(), db).MustReadMembersFromBackend()
	byName := map[string]*membership.Member{}
	for _, m := range byID {
		byName[m.Name] = m
	}
	return byName
}

// Readdress lets a stopped catalog move: etcd itself goes by the addresses
// that it was founded with, and can change them only with a quorum.
func (db Database) Readdress(peerURLs map[string]string) {
	for name, m := range db.Members() {
		if urls := []string{peerURLs[name]}; !slices.Equal(m.PeerURLs, urls) {
			m.PeerURLs = urls
			schema.NewMembershipBackend(zap.NewNop(), db).MustSaveMemberToBackend(m)
		}
	}
}

// ClusterPrefixes returns the key prefix of each cluster in the database, and the
// default one, whose cluster may be so new that it is only in the log.
func (db Database) ClusterPrefixes() ([]string, error) {
	prefixes := map[string]bool{store.DefaultPrefix: true}
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafeCreateBucket(schema.Key)
	err := tx.UnsafeForEach(schema.Key, func(id, value []byte) error {
		r, err := parseRecord(id, value)
		if prefix, ok := bytes.CutSuffix(r.key, []byte(tarn.IdentityKey)); ok {
			prefixes[string(prefix)] = true
		}
		return err
	})
	return slices.Sorted(maps.Keys(prefixes)), err
}

// Found writes into an empty database what the first entries of a log would.
func (db Database) Found(members []*membership.Member, voters []uint64, at Position) {
	roll := schema.NewMembershipBackend(zap.NewNop(), db)
	for _, member := range members {
		roll.MustSaveMemberToBackend(member)
	}
	roll.MustSaveClusterVersionToBackend(&version.V3_7)
	db.SetApplied(at)

	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), tx, &raftpb.ConfState{Voters: voters})
	schema.UnsafeSetStorageVersion(tx, &version.V3_7)
}

// Fill stores each record under its own revision, as a compaction up to the newest would have left them.
func (db Database) Fill(records []*mvccpb.KeyValue) error {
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

// WriteDigest gives a database that etcd has never opened the digest and the bookmark that a guard would.
func (db Database) WriteDigest(found *Contents, at Position, members string) {
	db.RenewBookmark(found.State.Revision)
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	tx.UnsafePut(schema.Meta, []byte(DigestKey), Digest{Totals: found.Totals, Applied: at.Index, members: members}.Encode())
}
