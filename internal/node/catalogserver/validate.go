package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/node/etcddisk"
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
	own func() etcddisk.Checksums
}

// validate decides whether an offer may be taken.
//
// A database with a digest speaks for itself. One from an earlier release has
// none, so a second member must have the same records. If the members disagree,
// one of them is damaged and this member's old disk is not, so that can tell which.
func (m *Member) validate(ctx context.Context, o offer) (*etcddisk.Contents, error) {
	c, err := etcddisk.VerifyFile(o.path)
	if err != nil {
		return nil, m.distrust(o.donor, err)
	}
	if c.Verified || c.Totals.Records == 0 {
		return c, nil
	}

	agree, differ, err := m.askWitnesses(ctx, o, c)
	switch {
	case err != nil:
		return nil, err
	case len(agree) > 0:
		return c, nil
	}
	if err := etcddisk.FindFault(o.path, o.own(), len(differ) > 0); err != nil {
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
func (m *Member) askWitnesses(ctx context.Context, o offer, c *etcddisk.Contents) (agree, differ []string, err error) {
	for _, name := range m.names {
		if name == m.cfg.Name || name == o.donor {
			continue
		}
		theirs, err := m.askHash(ctx, name, o.clusterID, c.Revision)
		if err != nil || theirs.CompactRevision < c.Scheduled && c.Scheduled > 0 {
			continue
		}
		ours, err := etcddisk.HashLikeEtcd(o.path, theirs.CompactRevision)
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
