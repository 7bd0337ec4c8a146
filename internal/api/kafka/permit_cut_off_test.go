package kafka

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestBrokerThatIsCutOffDeniesNoRightThatWasGranted(t *testing.T) {
	ctx, cat := t.Context(), catalog.NewMemory()
	link, member := catalog.NewFaulty(cat, 1, catalog.Faults{}), must(cluster.Join(ctx, cat, objstore.NewMemory()))
	t.Cleanup(link.Close)
	healthy := must(access.Open(ctx, access.Config{Catalog: cat, Cluster: member}))
	expect(t, "adding bob", healthy.SetPassword(ctx, "bob", "pencil"), nil)
	s := newSecured(t)
	s.fixture = newFixture(t, func(cfg *Config) {
		cfg.Users = must(access.Open(ctx, access.Config{Catalog: link, Cluster: member}))
		cfg.TLS = s.cfg.TLS
	})
	c := s.bob()

	link.CutOff(true)
	expect(t, "granting", healthy.AddACLs(ctx, bobs(access.Allow, access.Write, access.Topic("t"))), nil)
	var verdict error
	if produced(ask[kmsg.Response](c, s.produce(batchOf("a"))))[0].ErrorCode == kerr.TopicAuthorizationFailed.Code {
		verdict = errors.New("the broker said denied")
	}
	knownbug.Shows(t, verdict)
}
