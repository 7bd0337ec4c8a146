package up

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestACrashIsFoundInALog(t *testing.T) {
	const healthy = "level=INFO msg=ready\n"
	for _, line := range []string{
		"",
		"panic: boom",
		"fatal error: concurrent map writes",
		"WARNING: DATA RACE",
		`2027/01/04 12:00:00 ERROR http: panic serving 127.0.0.1:1234: boom`,
		`level=ERROR msg="a Kafka request panicked" cause=boom`,
	} {
		node := Node{Log: filepath.Join(t.TempDir(), "broker-0.log")}
		if err := os.WriteFile(node.Log, []byte(healthy+line+"\n"+healthy), 0o600); err != nil {
			t.Fatal(err)
		}
		crash, err := node.Crash()
		if first, _, _ := strings.Cut(crash, "\n"); first != line || err != nil {
			t.Errorf("after %q, found %q (%v)", line, crash, err)
		}
	}
}
