package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
)

// witnessLag is how long a member gets to reach a revision that it is asked about.
const witnessLag = 2 * time.Second

// An offer is another member's database, before this member takes it.
type offer struct {
	path      string
	donor     string
	clusterID uint64
	// witnessed says that a majority without this member is up. So somebody
	// besides the donor can be asked.
	witnessed bool
	// own returns the records that this member has, or had before it restarted.
	own func() checksums
}

// vet decides whether an offer may be taken.
//
// A database with a digest speaks for itself. One from an earlier release has
// none, so a second member must have the same records. If the members disagree,
// one of them is damaged and this member's old disk is not, so that can tell which.
func (m *Member) vet(ctx context.Context, o offer) (*contents, error) {
	c, err := verifyFile(o.path)
	if err != nil {
		return nil, m.distrust(o.donor, err)
	}
	if c.vouched || c.totals.records == 0 {
		return c, nil
	}

	agree, differ, err := m.askWitnesses(ctx, o, c)
	switch {
	case err != nil:
		return nil, err
	case len(agree) > 0:
		return c, nil
	}
	if err := findFault(o.path, o.own(), len(differ) > 0); err != nil {
		return nil, m.distrust(o.donor, err)
	}
	for _, name := range differ {
		if _, distrusted := m.distrusted.Load(name); !distrusted {
			return nil, fmt.Errorf("it and %s hold different data, and it is not yet known whose disk is damaged. See docs/operate/catalog.md", name)
		}
	}
	if o.witnessed && len(differ) == 0 {
		return nil, errors.New("its database has no digest, and no other member could confirm it")
	}
	return c, nil
}

// distrust remembers that a donor is damaged, and returns the reason to refuse its offer.
func (m *Member) distrust(donor string, fault error) error {
	m.distrusted.Store(donor, true)
	m.metrics.copiesRefused.Inc()
	m.log.Error("refused a damaged database from another member; restart that member if it does not stop by itself", "from", donor, "error", fault)
	return fmt.Errorf("its database is damaged: %w", fault)
}

// askWitnesses names the members, other than the donor, that have the offer's
// records, and those that have other ones.
func (m *Member) askWitnesses(ctx context.Context, o offer, c *contents) (agree, differ []string, err error) {
	for _, name := range m.names {
		if name == m.cfg.Name || name == o.donor {
			continue
		}
		theirs, err := m.askHash(ctx, name, o.clusterID, c.revision)
		if err != nil || theirs.CompactRevision < c.scheduled && c.scheduled > 0 {
			continue
		}
		ours, err := hashLikeEtcd(o.path, theirs.CompactRevision)
		switch {
		case err != nil:
			return nil, nil, err
		case ours == theirs.Hash:
			agree = append(agree, name)
		default:
			differ = append(differ, name)
		}
	}
	return agree, differ, nil
}

// askHash returns another member's hash of its records up to a revision. etcd
// itself answers, so every release does.
func (m *Member) askHash(ctx context.Context, name string, clusterID uint64, revision int64) (*pb.HashKVResponse, error) {
	deadline := time.Now().Add(witnessLag)
	retry := backoff.Backoff{Min: 10 * time.Millisecond, Max: 200 * time.Millisecond}
	for {
		hash, err := etcdserver.HashByRev(ctx, types.ID(clusterID), m.peers, m.cfg.peerURLs()[name], revision)
		lagging := errors.Is(err, rpctypes.ErrFutureRev) && time.Now().Before(deadline)
		if !lagging || retry.Wait(ctx) != nil {
			return hash, err
		}
	}
}

// eachRecord visits the records of a database that has been verified.
func eachRecord(path string, visit func(r record, id, stored []byte) error) error {
	return withBoltFile(path, func(file boltFile) error {
		_, err := file.walk(func(bucket string, id, stored []byte) error {
			if bucket != "key" {
				return nil
			}
			r, err := parseRecord(id, stored)
			if err != nil {
				return err
			}
			return visit(r, id, stored)
		})
		return err
	})
}

// hashLikeEtcd gives the hash that a member, compacted up to some revision, has
// for this database's records: all later ones, and the earlier that are current.
func hashLikeEtcd(path string, compacted int64) (uint32, error) {
	current := map[string]mvcc.Revision{}
	err := eachRecord(path, func(r record, _, _ []byte) error {
		if r.deleted {
			delete(current, string(r.key))
		} else {
			current[string(r.key)] = r.Revision
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	hash := crc32.New(castagnoli)
	hash.Write(schema.Key.Name())
	err = eachRecord(path, func(r record, id, stored []byte) error {
		if r.Main > compacted || current[string(r.key)] == r.Revision {
			hash.Write(id)
			hash.Write(stored)
		}
		return nil
	})
	return hash.Sum32(), err
}

// findFault looks for a record that is not as this member knew it. In a dispute,
// a value that looks like an envelope and fails its checksum counts too. Outside
// one it does not, since all members may have been given it that way.
func findFault(path string, own checksums, disputed bool) error {
	return eachRecord(path, func(r record, id, stored []byte) error {
		known, seen := own[r.Revision]
		switch {
		case seen && known != recordChecksum(id, stored):
			return fmt.Errorf("the record of revision %d, key %q, is not what this member had", r.Main, r.key)
		case !seen && disputed && brokenEnvelope(r.value):
			return fmt.Errorf("the value of key %q fails its checksum", r.key)
		}
		return nil
	})
}

func brokenEnvelope(value []byte) bool {
	if len(value) < envelope.Overhead {
		return false
	}
	capital := func(c byte) bool { return 'A' <= c && c <= 'Z' }
	if !capital(value[0]) || !capital(value[1]) || value[2] >= ' ' {
		return false
	}
	_, err := envelope.Format{Tag: string(value[:2]), Version: value[2]}.Open(value)
	return errors.Is(err, envelope.ErrCorrupt)
}
