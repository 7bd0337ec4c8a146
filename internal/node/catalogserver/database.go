package catalogserver

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
)

// A database is etcd's applied state, opened while etcd is not running.
type database struct{ backend.Backend }

func withDatabase(member string, fn func(database) error) (err error) {
	if _, err := os.Stat(databasePath(member)); err != nil {
		return err
	}
	// etcd's storage reports every failure by panicking, but for a failed commit.
	// Then it exits, which must not happen without a word.
	lastWords := zap.New(etcdLog{log: slog.Default(), stopping: new(atomic.Bool)}, zap.IncreaseLevel(zap.FatalLevel))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("database %s: %v", databasePath(member), cause)
		}
	}()
	db := database{backend.NewDefaultBackend(lastWords, databasePath(member))}
	// A crash at the very first start leaves a database without them.
	schema.CreateMetaBucket(db.BatchTx())
	schema.NewMembershipBackend(zap.NewNop(), db).MustCreateBackendBuckets()
	db.ForceCommit()
	return errors.Join(fn(db), db.Close())
}

// applied returns the last entry whose effect is in the database.
func (db database) applied() position {
	index, term := schema.ReadConsistentIndex(db.ReadTx())
	return position{Term: term, Index: index}
}

func (db database) setApplied(at position) {
	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	schema.UnsafeUpdateConsistentIndexForce(tx, at.Index, at.Term)
}

func (db database) members() map[string]*membership.Member {
	byID, _ := schema.NewMembershipBackend(zap.NewNop(), db).MustReadMembersFromBackend()
	byName := map[string]*membership.Member{}
	for _, m := range byID {
		byName[m.Name] = m
	}
	return byName
}

// readdress lets a stopped catalog move: etcd itself goes by the addresses
// that it was founded with, and can change them only with a quorum.
func (db database) readdress(peerURLs map[string]string) {
	for name, m := range db.members() {
		if urls := []string{peerURLs[name]}; !slices.Equal(m.PeerURLs, urls) {
			m.PeerURLs = urls
			schema.NewMembershipBackend(zap.NewNop(), db).MustSaveMemberToBackend(m)
		}
	}
}
