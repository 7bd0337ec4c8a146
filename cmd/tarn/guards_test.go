package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// parse reads no variables, so that the developer's own cannot name a store.
func parse(t *testing.T, args ...string) (*cli, *kong.Context) {
	t.Helper()
	for _, variable := range []string{"TARN_S3_BUCKET", "TARN_S3_ENDPOINT", "TARN_TLS_CERT", "TARN_STS_ENDPOINT"} {
		t.Setenv(variable, "") // so that it is put back
		if err := os.Unsetenv(variable); err != nil {
			t.Fatal(err)
		}
	}
	flags := new(cli)
	parsed, err := kong.Must(flags).Parse(args)
	if err != nil {
		t.Fatal(err)
	}
	return flags, parsed
}

// run gives a command a context that has ended, so that it could dial nothing even without its guards.
func run(t *testing.T, args ...string) error {
	t.Helper()
	_, parsed := parse(t, args...)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	parsed.BindTo(ended, (*context.Context)(nil))
	return parsed.Run(slog.New(slog.DiscardHandler))
}

// This only parses flags.
func TestOnlyAStoreOfOnesOwnHasADefaultBucket(t *testing.T) {
	for flags, want := range map[string]string{
		"": "",
		"--s3-endpoint=https://s3.eu-west-1.amazonaws.com":           "",
		"--s3-endpoint=https://S3.cn-north-1.amazonaws.com.cn.:443/": "",
		"--s3-bucket=mine":                    "mine",
		"--s3-endpoint=http://127.0.0.1:9000": "tarn",
	} {
		broker, _ := parse(t, append([]string{"broker", "--id=0"}, strings.Fields(flags)...)...)
		restore, _ := parse(t, append([]string{"restore"}, strings.Fields(flags)...)...)
		if broker.Broker.S3Bucket != want || restore.Restore.S3Bucket != want {
			t.Errorf("with %q, a broker has the bucket %q and a restore %q", flags, broker.Broker.S3Bucket, restore.Restore.S3Bucket)
		}
	}
}

// Each command also names a file that is absent. Without the guard it would fail on that, and still dial nothing.
func TestNothingStartsWithoutABucket(t *testing.T) {
	absent := t.TempDir() + "/absent"
	for _, command := range []string{"broker --id=0 --admin=127.0.0.1:0", "compactor --admin=127.0.0.1:0", "restore", "upgrade", "check --depth=files"} {
		err := run(t, append(strings.Fields(command), "--s3-ca", absent, "--catalog", "127.0.0.1:1", "--catalog-ca", absent)...)
		if !errors.Is(err, errNoBucket) {
			t.Errorf("%s ends with %v", command, err)
		}
	}
}

// The certificate is absent, so a node that passes the guard fails on that, before it opens a socket.
func TestASecuredNodeRefusesPlainHTTPBeyondLoopback(t *testing.T) {
	absent := t.TempDir() + "/absent"
	for flags, refused := range map[string]bool{
		"broker --id=0 --s3-endpoint=http://store.invalid:9000":                                  true,
		"broker --id=0 --s3-endpoint=https://store.invalid --sts-endpoint=http://sts.invalid":    true,
		"compactor --s3-endpoint=https://a.invalid,HTTP://192.0.2.1":                             true,
		"compactor --s3-endpoint=http://127.0.0.1.invalid":                                       true,
		"compactor --s3-endpoint=https://store.invalid --catalog=http://catalog.invalid:2379":    true,
		"catalog --dir=unused --import-etcd=http://etcd.invalid:2379":                            true,
		"compactor --s3-endpoint=http://store.invalid --insecure":                                false,
		"compactor --s3-endpoint=https://store.invalid --catalog=catalog.invalid:2379":           false,
		"compactor --s3-endpoint=http://127.0.0.1:1,http://[::1]:1 --catalog=http://localhost:1": false,
	} {
		err := run(t, append(strings.Fields(flags), "--tls-cert", absent, "--tls-key", absent, "--tls-ca", absent)...)
		want := absent
		if refused {
			want = "without TLS from a secured node"
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s ends with %v", flags, err)
		}
	}
}
