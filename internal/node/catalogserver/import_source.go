package catalogserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// importedKey is written in the outside etcd together with the seal. It tells
	// that seal from one that stands for lost writes, so that an import can be repeated.
	importedKey = "~imported"

	importPageKeys = 1000
	// importTimeout bounds each request to the outside etcd.
	importTimeout = 10 * time.Second
)

// An Import names the cluster in an outside etcd that a new catalog starts with.
type Import struct {
	Endpoints      []string
	Prefix         string
	User, Password string
	TLS            func() *tls.Config `json:"-"` // nil for plain text, or for https with the system's roots
}

// A source is the cluster's part of an outside etcd.
type source struct {
	etcd   *clientv3.Client
	prefix string
}

// take seals the cluster in the outside etcd, and returns its keys as of one revision after that.
// No node can commit to a sealed catalog, so the keys have all that was ever confirmed.
func (i Import) take(ctx context.Context) (records []*mvccpb.KeyValue, revision int64, _ error) {
	cfg := clientv3.Config{
		Context: ctx, Endpoints: i.Endpoints, Username: i.User, Password: i.Password, DialTimeout: importTimeout, Logger: zap.NewNop(),
	}
	if i.TLS != nil {
		cfg.TLS = i.TLS()
	}
	etcd, err := clientv3.New(cfg)
	if err != nil {
		return nil, 0, err
	}
	defer etcd.Close()
	s := source{etcd: etcd, prefix: i.Prefix}

	// Nodes announce themselves under leases. This check only spares a cluster that was
	// named by mistake: the seal also stops a node that is paused or cut off.
	records, _, err = s.read(ctx)
	if err != nil {
		return nil, 0, err
	}
	for _, record := range records {
		if record.Lease != 0 {
			return nil, 0, fmt.Errorf("a node still uses it, as the key %q shows; stop all brokers and compactors", record.Key)
		}
	}
	if err := s.seal(ctx); err != nil {
		return nil, 0, err
	}

	sealed, revision, err := s.read(ctx)
	records = nil
	for _, record := range sealed {
		// A key with a lease would never expire in the new catalog.
		if record.Lease == 0 && string(record.Key) != s.prefix+tarn.SealKey {
			records = append(records, record)
		}
	}
	return records, revision, err
}

// seal makes the cluster's nodes stop, as if its catalog had lost writes.
func (s source) seal(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	identity, seal, imported := s.prefix+tarn.IdentityKey, s.prefix+tarn.SealKey, s.prefix+importedKey
	reply, err := s.etcd.Txn(ctx).
		If(clientv3.Compare(clientv3.ModRevision(identity), ">", 0), clientv3.Compare(clientv3.ModRevision(seal), "=", 0)).
		Then(clientv3.OpPut(seal, tarn.SealLost), clientv3.OpPut(imported, "")).
		Else(clientv3.OpGet(identity), clientv3.OpGet(seal), clientv3.OpGet(imported)).
		Commit()
	if err != nil {
		return fmt.Errorf("sealing it: %w", err)
	}
	if reply.Succeeded {
		return nil
	}

	found := func(i int) []*mvccpb.KeyValue { return reply.Responses[i].GetResponseRange().GetKvs() }
	identities, seals, marks := found(0), found(1), found(2)
	if len(identities) == 0 {
		return fmt.Errorf("it has no cluster under %q; check --import-prefix", s.prefix)
	}
	// A node that has met the seal may have written it again, so its revision proves nothing.
	if len(marks) == 0 || string(seals[0].Value) != tarn.SealLost {
		return errors.New("its cluster needs a restore, or waits for one to be accepted; finish that with the earlier release, or restore into an empty `tarn catalog`")
	}
	return nil
}

// read returns the cluster's keys, and none of a neighbour's.
func (s source) read(ctx context.Context) (records []*mvccpb.KeyValue, revision int64, _ error) {
	for _, family := range cataloglog.OwnKeys() {
		start, end := s.bounds(family)
		for more := true; more; {
			asking, cancel := context.WithTimeout(ctx, importTimeout)
			page, err := s.etcd.Get(asking, start, clientv3.WithRange(end), clientv3.WithRev(revision), clientv3.WithLimit(importPageKeys))
			cancel()
			if err != nil {
				return nil, 0, fmt.Errorf("reading %s: %w", strings.Join(s.etcd.Endpoints(), ","), err)
			}
			if revision == 0 {
				revision = page.Header.Revision
			}
			records = append(records, page.Kvs...)
			more = page.More
			if more {
				start = string(records[len(records)-1].Key) + "\x00"
			}
		}
	}
	return records, revision, nil
}

func (s source) bounds(r store.Range) (start, end string) {
	if r.End == "" {
		return s.prefix + r.Start, s.prefix + r.Start + "\x00"
	}
	return s.prefix + r.Start, s.prefix + r.End
}
