package up

import (
	"slices"
	"testing"
)

func TestPortsThatOutgoingConnectionsCouldTakeAreALastResort(t *testing.T) {
	got := blocks(16384, 32767)
	const safe = (16384 - firstFreePort) / blockPorts
	if highest := slices.Max(got[:safe]) + blockPorts - 1; highest >= 16384 {
		t.Errorf("port %d is among the first to be offered", highest)
	}
	if want := (lastFreePort - firstFreePort) / blockPorts; len(got) != want {
		t.Errorf("%d of %d blocks are offered", len(got), want)
	}
}
