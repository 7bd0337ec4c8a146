package up

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/node/admin"
)

func TestASlowStartSaysWhatTheNodeWaitsFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := Node{Name: "broker-0", Admin: "http://broker-0", Log: filepath.Join(t.TempDir(), "broker-0.log")}
		if err := os.WriteFile(node.Log, []byte("starting\nNoSuchBucket\n"), 0o644); err != nil {
			t.Fatal(err)
		}
		silent := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("refused") }}
		var said strings.Builder
		p := &process{node: node, admin: admin.Client{HTTP: &http.Client{Transport: silent}}, log: slog.New(slog.NewTextHandler(&said, nil))}

		ctx, cancel := context.WithTimeout(t.Context(), slowStart*5/2)
		defer cancel()
		if awaitReady(ctx, []*process{p}, true) == nil {
			t.Error("a node that never answered counts as ready")
		}
		if n := strings.Count(said.String(), "NoSuchBucket"); n != 2 {
			t.Errorf("the node's last line was shown %d times, want 2:\n%s", n, &said)
		}
	})
}
