package steering

import (
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/state/fanout"
)

// A Client is who sent a request.
type Client struct {
	User, Host, ID string
	Wishes         // those in its ID
}

func (c Client) inFanout() fanout.Client { return fanout.Client{User: c.User, Host: c.Host, ID: c.ID} }

// Wishes are what a client asks for in its client id, as in "billing,zone=eu-1a,connections=64".
// That is the only setting which every client passes to the broker.
type Wishes struct {
	Zone        string
	Connections int32 // to each broker; zero unless it asks for more than one
	// ReplaysOnSpares says that it may be sent to a spare, though it is not known to outlive its replica.
	ReplaysOnSpares bool
}

// ParseWishes returns those in a client id. It ignores what it does not understand.
func ParseWishes(clientID string) (w Wishes) {
	for word := range strings.FieldsFuncSeq(clientID, func(r rune) bool { return r == ',' || r == ';' || r == ' ' }) {
		name, value, _ := strings.Cut(word, "=")
		// A framework may have appended to the id, after a hyphen. For zones, see route.Table.ZoneOf.
		bare, _, _ := strings.Cut(value, "-")
		switch name {
		case "zone", "zone_id", "ws_az", "diskless_az", "diskless_rack_id": // ours, and other systems' words for it
			w.Zone = value
		case "replay":
			w.ReplaysOnSpares = bare == "spares"
		case "connections":
			if n, err := strconv.Atoi(bare); err == nil && n > 1 {
				w.Connections = int32(min(n, MaxConnectionsPerBroker))
			}
		}
	}
	return w
}
