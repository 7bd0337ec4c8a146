package kafka

import (
	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/api/kafka/steering"
	"github.com/tarnhq/tarn/internal/state/access"
)

// A caller is who sent a request. It never changes once it is shared.
type caller struct {
	clientID    string
	host        string
	groups      *groupLink
	login       *access.Session
	rights      *access.Rights             // its login's, for what outlives a request: see noted
	permissions *access.CheckedPermissions // of one request, or nil
	quotas      admission.Quotas
	// isUser says that the caller has logged in. Nodes do not, and nor does anybody in an open cluster.
	isUser bool
	wishes steering.Wishes // those in clientID
}

// named returns the caller with another client id.
func (who caller) named(clientID string) *caller {
	who.clientID = clientID
	who.wishes = steering.ParseWishes(clientID)
	who.quotas = admission.Quotas{} // they may differ by client id
	return &who
}
