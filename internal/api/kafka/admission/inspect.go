package admission

import "time"

// A TenantState is what can be seen of a tenant from outside. The server's tests wait for it to change.
type TenantState struct {
	Connections int
	LastShed    time.Time // when it last lost a connection, or the zero Time
	// ChangesUnderWay says that it has a ChangeTurn out, and ChangeWaits that a request is in AwaitChange.
	ChangesUnderWay, ChangeWaits bool
	// Meters is how many counts of quotas its user has started.
	Meters int
}

// Inspect returns a tenant's state. It takes locks, and may hold up a change for a moment, so it is not for each request.
func (a *Controller) Inspect(name Name) (state TenantState) {
	a.meters.mu.Lock()
	state.Meters = a.meters.byUser[name.User]
	a.meters.mu.Unlock()

	a.tenants.mu.Lock()
	defer a.tenants.mu.Unlock()
	t := a.tenants.byName[name]
	if t == nil {
		return state
	}
	state.Connections = t.conns
	if at := t.shedAt.Load(); at != 0 {
		state.LastShed = time.Unix(0, at)
	}
	state.ChangeWaits = !t.changing.TryAcquire(0) // a semaphore lets nobody pass a waiter
	state.ChangesUnderWay = !t.changing.TryAcquire(changingParts)
	if !state.ChangesUnderWay {
		t.changing.Release(changingParts)
	}
	return state
}
