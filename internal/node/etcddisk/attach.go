package etcddisk

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// compactionWait bounds one wait for a compaction that runs without a guard.
const compactionWait = time.Second

// A GuardPost keeps a guard on etcd's database. etcd
// drops it when it takes in a leader's snapshot.
type GuardPost struct {
	mu       sync.Mutex
	guard    *Guard
	verified Checksums // the records of the database that etcd opens next
}

// Expect keeps the records of a database that etcd is about to open.
func (p *GuardPost) Expect(verified Checksums) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.verified = verified
}

// Current returns the last guard, or nil.
func (p *GuardPost) Current() *Guard {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.guard
}

// GuardConfig is what a guard needs of its member.
type GuardConfig struct {
	Members string             // their names in order, joined by ", "
	Halt    func(damage error) // never returns
	Wrote   func()             // is called after each record, by the goroutine that applies entries
}

// Attach puts a guard on etcd's database if that has none. If a compaction is in
// the way it does nothing, and must be called again.
func (p *GuardPost) Attach(ctx context.Context, etcd *etcdserver.EtcdServer, cfg GuardConfig) error {
	database := etcd.Backend()
	if g := p.Current(); g != nil && g.Backend == database {
		return nil
	}
	store, err := fieldsOf(etcd.KV())
	// Unlike AppliedIndex, this includes the entry that is being applied.
	var index *cindex.ConsistentIndexer
	var hooks *backend.Hooks
	err = errors.Join(err,
		findField(reflect.ValueOf(etcd).Elem(), "consistIndex", &index),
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

	p.mu.Lock()
	defer p.mu.Unlock()
	store.mu.Lock()
	defer store.mu.Unlock()
	if *store.database != database || *store.compacted != compacted {
		return nil
	}
	g := newGuard(database, p.verified, cfg.Members, (*index).ConsistentIndex, cfg.Halt)
	g.wrote = cfg.Wrote
	g.keepBookmark(hooks)
	p.guard, p.verified = g, nil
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

// SetCertificate has etcd take its certificate from a function. At each handshake etcd
// reads two files and hands them to a private function, which this replaces.
func SetCertificate(info *transport.TLSInfo, get func() (tls.Certificate, error)) error {
	var parse *func(cert, key []byte) (tls.Certificate, error)
	if err := findField(reflect.ValueOf(info).Elem(), "parseFunc", &parse); err != nil {
		return fmt.Errorf("this build cannot give etcd its certificate: %w", err)
	}
	*parse = func(_, _ []byte) (tls.Certificate, error) { return get() }
	return nil
}
