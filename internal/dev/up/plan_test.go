package up

import (
	"slices"
	"strings"
	"testing"
)

func TestUsualPorts(t *testing.T) {
	info := newPlan(Config{Brokers: 2, Compactors: 1}, settings{Stores: 1, Catalogs: 1}).info
	got := strings.Join(append(info.Kafka, info.Iceberg, info.Registry, info.Console, info.S3.Endpoint, info.Nodes[0].Admin), " ")
	if want := ":9092 :9093 http://:8181 http://:8081 http://:8080 http://:9000 http://:9640"; strings.ReplaceAll(got, "127.0.0.1", "") != want {
		t.Errorf("got %s", got)
	}
}

func TestPortsCountUpFromTheBase(t *testing.T) {
	p := newPlan(Config{Brokers: 8, Compactors: 2, PortBase: 20000}, settings{Stores: 3, Catalogs: 5})
	for i, port := range p.ports.taken {
		if port != 20000+i {
			t.Fatalf("the ports are %v", p.ports.taken)
		}
	}
}

func TestKeysAreNeverArguments(t *testing.T) {
	for name, args := range newPlan(Config{Brokers: 1, Compactors: 1}, settings{Stores: 1, Catalogs: 1, SecretKey: "hush"}).args {
		if slices.ContainsFunc(args, func(arg string) bool { return strings.Contains(arg, "hush") }) {
			t.Errorf("%s runs as %v", name, args)
		}
	}
}
