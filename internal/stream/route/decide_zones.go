package route

// Holding still after a zone has been lost, or has come back.
//
// Its clients wait for their timeouts, and then bring other seats all that they have held back. Too few seats
// are behind at once for a backlog. So they would pass for slow or overloaded, and each move would hand the burst on.

import "time"

// zoneHold is the longest of the clients' default timeouts, and half a minute to catch up.
const zoneHold = 90 * time.Second

// lostZones is stored, since the brokers that decide may be lost with their zone.
type lostZones struct {
	Count   int    `json:"Count,omitempty"`
	Changed moment `json:"ChangedMs,omitempty"`
}

// lostZones returns what should be stored of them.
func (d *draft) lostZones(now time.Time) lostZones {
	lost := d.LostZones
	if count := d.zones() - len(d.byZone); count != lost.Count {
		lost.Count = count
		// A cluster that has never had a real load has no burst to wait for.
		if d.Measured {
			lost.Changed = momentOf(now)
		}
	}
	return lost
}

// awaitsZonesClients reports whether the seats' loads and delays may be those of such a burst.
func (d *draft) awaitsZonesClients(now time.Time) bool {
	return d.lostZones(now).Changed.within(zoneHold, now)
}
