package kafka

import (
	"context"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
)

func TestRotationThatIncludesTheCallerIsWholeAndAnswered(t *testing.T) {
	s := newSecured(t, func(cfg *Config) {
		cfg.AwaitCatalogLog = func(context.Context) error {
			time.Sleep(50 * time.Millisecond) // as a store takes
			return nil
		}
	})
	s.add(bobs(access.Allow, access.Alter, access.Cluster))
	req := new(kmsg.AlterUserSCRAMCredentialsRequest)
	for _, name := range []string{"ann", "bob", "cat"} {
		req.Upsertions = append(req.Upsertions, kmsg.AlterUserSCRAMCredentialsRequestUpsertion{
			Name: name, Mechanism: 1, Iterations: 4096, Salt: make([]byte, 16), SaltedPassword: make([]byte, 32),
		})
	}
	c := s.bob()
	results := ask[*kmsg.AlterUserSCRAMCredentialsResponse](c, req).Results
	expect(t, "results", len(results), 3)
	for _, result := range results {
		expect(t, result.User, result.ErrorCode, 0)
	}
	expect(t, "users", len(s.users.Current().Users()), 3)
	c.expectClosed()
}
