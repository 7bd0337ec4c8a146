package catalogserver

import (
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// startServer starts etcd without a guard, as its own command would.
func startServer(cfg Config, cluster string, log *slog.Logger) (*server, error) {
	s, err := openServer(cfg, cluster, log)
	if err != nil {
		return nil, err
	}
	return s, s.start(cfg)
}

func TestEtcdGetsTheSettingsThatItsOwnStartWouldGiveIt(t *testing.T) {
	member := must(New(Config{Name: "a", Dir: t.TempDir(), Listen: freeAddress(), Members: map[string]string{"a": freeAddress()}}))
	c := must(embedConfig(member.cfg, "test", zap.NewNop()))
	ours := reflect.ValueOf(must(serverConfig(c)))
	etcd := must(embed.StartEtcd(c))
	defer etcd.Close()

	theirs := reflect.ValueOf(etcd.Server.Cfg)
	for i := range ours.NumField() {
		name := ours.Type().Field(i).Name
		// The first two are made anew each time, and no member uses discovery.
		if slices.Contains([]string{"Logger", "PeerTLSInfo", "DiscoveryCfg"}, name) {
			continue
		}
		if got, want := ours.Field(i).Interface(), theirs.Field(i).Interface(); !reflect.DeepEqual(got, want) {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
}
