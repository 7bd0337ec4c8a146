package catalogserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// compactionWait bounds one wait for a compaction that runs without a guard.
const compactionWait = time.Second

// A guardPost keeps a guard on etcd's database. etcd
// drops it when it takes in a leader's snapshot.
type guardPost struct {
	mu       sync.Mutex
	guard    *guard
	verified checksums // the records of the database that etcd opens next
}

// expect keeps the records of a database that etcd is about to open.
func (p *guardPost) expect(verified checksums) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.verified = verified
}

// current returns the last guard, or nil.
func (p *guardPost) current() *guard {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard
}

// openGuarded is openServer with a guard, and with a bookmark on the disk. So no entry is applied without
// a bookmark, also on the disk of an earlier release, and however soon the process is killed.
func (m *Member) openGuarded(ctx context.Context, cluster string) (*server, error) {
	etcd, err := openServer(m.cfg, cluster, m.log)
	if err != nil {
		return nil, err
	}
	// This waits only for a compaction that the last process had left unfinished.
	for m.post.current() == nil {
		if err := cmp.Or(m.ensureGuard(ctx, etcd), context.Cause(ctx)); err != nil {
			etcd.Cleanup()
			return nil, err
		}
	}
	etcd.Backend().ForceCommit()
	return etcd, nil
}

// ensureGuard attaches a guard if etcd's database has none. If a compaction is in
// the way it does nothing, and must be called again.
func (m *Member) ensureGuard(ctx context.Context, etcd *server) error {
	database := etcd.Backend()
	if g := m.post.current(); g != nil && g.Backend == database {
		return nil
	}
	store, err := fieldsOf(etcd.KV())
	// Unlike AppliedIndex, this includes the entry that is being applied.
	var index *cindex.ConsistentIndexer
	var hooks *backend.Hooks
	err = errors.Join(err,
		findField(reflect.ValueOf(etcd.EtcdServer).Elem(), "consistIndex", &index),
		findField(reflect.ValueOf(database).Elem(), "hooks", &hooks))
	if err != nil {
		return fmt.Errorf("this build cannot guard etcd's database: %w", err)
	}

	// A compaction uses the database without the store's lock. Asking for one that
	// is long past only waits for those that have begun.
	compacted := etcd.KV().FirstRev()
	idle, _ := etcd.KV().Compact(traceutil.TODO(), -1)
	select {
	case <-idle:
	case <-time.After(compactionWait):
		return nil
	case <-ctx.Done():
		return nil
	}

	m.post.mu.Lock()
	defer m.post.mu.Unlock()
	store.mu.Lock()
	defer store.mu.Unlock()
	if *store.database != database || *store.compacted != compacted {
		return nil
	}
	g := newGuard(database, m.post.verified, list(m.names), (*index).ConsistentIndex, m.halt)
	g.wrote = etcd.snapshotIfDue
	g.keepBookmark(hooks)
	m.post.guard, m.post.verified = g, nil
	store.revMu.Lock()
	defer store.revMu.Unlock()
	*store.database = g
	return nil
}

// storeFields are private fields of etcd's key-value store.
//
// Its only public way to take another database is Restore, which deadlocks with any
// write or lease that is applied meanwhile.
type storeFields struct {
	mu        *sync.RWMutex // held, shared, by every transaction
	revMu     *sync.RWMutex // held, shared, by watches while they read the database
	database  *backend.Backend
	compacted *int64
}

func fieldsOf(kv mvcc.KV) (f storeFields, err error) {
	store := reflect.ValueOf(kv).Elem().FieldByName("store")
	if store.Kind() != reflect.Pointer {
		return f, errors.New("its store has changed")
	}
	store = store.Elem()
	err = errors.Join(
		findField(store, "mu", &f.mu), findField(store, "revMu", &f.revMu),
		findField(store, "b", &f.database), findField(store, "compactMainRev", &f.compacted))
	return f, err
}

func findField[T any](of reflect.Value, name string, into **T) error {
	field := of.FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return fmt.Errorf("it has no field %s of type %v", name, reflect.TypeFor[T]())
	}
	*into = (*T)(unsafe.Pointer(field.UnsafeAddr()))
	return nil
}
