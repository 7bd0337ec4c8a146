package catalogserver

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.uber.org/zap"

	"github.com/tarnhq/tarn/internal/node/certs"
)

func TestRaftCallsWithTheLastGoodCertificate(t *testing.T) {
	t.Parallel()
	dir, ca := t.TempDir(), must(certs.NewAuthority())
	write := func(name string, data []byte) string {
		path := filepath.Join(dir, name)
		check(os.WriteFile(path, data, 0o600))
		return path
	}
	old, renewed := must(ca.Issue(certs.NodeName, "127.0.0.1", "old")), must(ca.Issue(certs.NodeName, "127.0.0.1", "renewed"))
	source := must(certs.Load(certs.Config{Cert: write("cert", old.Cert), Key: write("key", old.Key), CA: write("ca", ca.Cert)}))

	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close") // so that each call shakes hands
		_, _ = io.WriteString(w, r.TLS.PeerCertificates[0].DNSNames[0])
	}))
	peer.TLS = source.Mutual()
	peer.StartTLS()
	defer peer.Close()

	cfg := Config{Name: "a", Dir: dir, Listen: freeAddress(), Members: map[string]string{"a": freeAddress()}, TLS: source}
	settings := must(serverConfig(must(embedConfig(cfg, "cluster", zap.NewNop()))))
	raft := &http.Client{Transport: must(rafthttp.NewRoundTripper(settings.PeerTLSInfo, testTimeout))}
	shown := func() string {
		resp, err := raft.Get(peer.URL)
		if err != nil {
			return err.Error()
		}
		defer resp.Body.Close()
		return string(must(io.ReadAll(resp.Body)))
	}

	write("cert", renewed.Cert)
	if got := shown(); got != "old" {
		t.Errorf("with a new certificate and the old key: %s", got)
	}
	check(os.Remove(source.Config().Key))
	if got := shown(); got != "old" {
		t.Errorf("without a key: %s", got)
	}
	write("key", renewed.Key)
	(&cluster{TB: t}).await("the renewed certificate", func() bool { return shown() == "renewed" })
}
