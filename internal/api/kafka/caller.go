package kafka

import (
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/quota"
)

// A caller is who sent a request. It never changes once it is shared.
type caller struct {
	clientID string
	host     string
	groups   *groupLink
	login    *access.Session
	rights   *access.Rights  // its login's, for what outlives a request: see noted
	warrant  *access.Warrant // of one request, or nil
	quotas   *quota.Set      // from which limits were found
	limits   *limits         // nil if no quota applies
	// isUser says that the caller has logged in. Nodes do not, and nor does anybody in an open cluster.
	isUser bool

	// A client id is the only setting that every client passes to the broker, so
	// it carries the client's wishes: "billing,zone=eu-1a,connections=64".
	zone        string
	connections int32 // to each broker
	// replaysOnSpares vouches for a client that is not known to outlive its replica.
	replaysOnSpares bool
}

// named returns the caller with another client id.
func (who caller) named(clientID string) *caller {
	who.clientID = clientID
	who.zone = ""
	who.connections = 0
	who.replaysOnSpares = false
	who.quotas, who.limits = nil, nil
	for word := range strings.FieldsFuncSeq(clientID, func(r rune) bool { return r == ',' || r == ';' || r == ' ' }) {
		name, value, _ := strings.Cut(word, "=")
		// A framework may have appended to the id, after a hyphen. For zones, see route.Table.ZoneOf.
		bare, _, _ := strings.Cut(value, "-")
		switch name {
		case "zone", "zone_id", "ws_az", "diskless_az", "diskless_rack_id": // ours, and other systems' words for it
			who.zone = value
		case "replay":
			who.replaysOnSpares = bare == "spares"
		case "connections":
			if n, err := strconv.Atoi(bare); err == nil && n > 1 {
				who.connections = int32(min(n, maxConnectionsPerBroker))
			}
		}
	}
	return &who
}
