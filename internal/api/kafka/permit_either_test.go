package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/access"
)

func TestCreationGoesOnWhileEitherOfItsRightsLasts(t *testing.T) {
	for _, order := range [][2]access.Resource{{access.Cluster, access.Topic("new")}, {access.Topic("new"), access.Cluster}} {
		s, _ := newTrusting(t)
		session := must(s.users.Login(t.Context(), "bob", "pencil", "127.0.0.1:1"))
		who := &caller{warrant: must(session.Warrant())}
		expect(t, "with both", who.toCreate("new"), nil)
		s.deny(order[0])
		expect(t, "with one", who.warrant.Check(), nil)
		s.deny(order[1])
		expect(t, "with neither", errorCode(who.warrant.Check()), kerr.TopicAuthorizationFailed.Code)
	}
}
