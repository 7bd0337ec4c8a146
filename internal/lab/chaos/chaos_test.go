package chaos

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestASeedGivesOneScheduleWithEveryKindAndNoTwoFaultsOnANode(t *testing.T) {
	var info up.Info
	for _, role := range []up.Role{up.Broker, up.Compactor, up.Catalog, up.Store} {
		for i := range 3 {
			info.Nodes = append(info.Nodes, up.Node{Name: fmt.Sprintf("%s-%d", role, i), Role: role})
		}
	}
	schedule := func(seed uint64) []fault {
		return must(plan(Config{WrongClocks: true, Damage: &Damage{}, Cluster: up.Config{Secure: true}, Load: load.Config{Seed: seed, Duration: time.Hour}, MeanGap: 3 * time.Second}, info))
	}
	if first := fmt.Sprint(schedule(1)); first != fmt.Sprint(schedule(1)) || first == fmt.Sprint(schedule(2)) {
		t.Error("the schedule does not follow from the seed")
	}
	missing, busyUntil := Kinds(), map[string]time.Duration{}
	for _, f := range schedule(1) {
		missing = slices.DeleteFunc(missing, func(k Kind) bool { return k == f.kind.name })
		for _, node := range f.targets {
			if f.at < busyUntil[node.Name] {
				t.Errorf("%v starts during another fault", f)
			}
			busyUntil[node.Name] = f.at + f.length
		}
	}
	if len(missing) > 0 {
		t.Errorf("never drawn: %v", missing)
	}
}

func TestAMutedNodesRequestLandsAfterItHasGivenUp(t *testing.T) {
	s := newSwitchboard()
	defer s.close()
	server := must(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	const request = "PUT"

	lift := s.impose(muted("broker-0"))
	client := must(net.Dial("tcp", s.detour("broker-0", "store-0", server.Addr().String())))
	accepted := must(server.Accept())
	defer accepted.Close()
	must(accepted.Write([]byte("x")))
	must(client.Read(make([]byte, 1))) // the other direction is open
	must(client.Write([]byte(request)))
	client.Close()

	accepted.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if n, err := accepted.Read(make([]byte, 1)); !os.IsTimeout(err) {
		t.Fatalf("during the partition the server read %d bytes, with error %v", n, err)
	}
	lift()
	accepted.SetReadDeadline(time.Time{})
	if got := must(io.ReadAll(accepted)); string(got) != request {
		t.Errorf("afterwards the server read %q", got)
	}
}
