package lane

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/test/golden"
)

var sampleSecret = &Secret{Key: bytes.Repeat([]byte{7}, secretBytes), MadeMs: 1_700_000_000_000}

func TestTheSecretsFormatHasNotChanged(t *testing.T) {
	golden.Equal(t, "secret.golden", secretFormat.Marshal(sampleSecret))
	if got := must(decodeSecret(secretFormat.Marshal(sampleSecret))); !reflect.DeepEqual(got, sampleSecret) {
		t.Errorf("got %+v, want %+v", got, sampleSecret)
	}
	masked := record.Digest(1).Fingerprint(sampleSecret.Mask(record.AuthorOf("ann")))
	golden.Equal(t, "masked-fingerprint.golden", appendFingerprint(nil, masked))
}

func TestTheSecretIsAmongTheKeysThatBackupsHave(t *testing.T) {
	if !cluster.Keys.Contains(SecretKey) {
		t.Errorf("%s is not in %v", SecretKey, cluster.Keys)
	}
}

func FuzzSecret(f *testing.F) {
	f.Add(must(secretFormat.Open(secretFormat.Marshal(sampleSecret))))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if s, err := decodeSecret(secretFormat.Seal(payload)); err == nil && len(s.Key) != secretBytes {
			t.Errorf("it took a secret of %d bytes", len(s.Key))
		}
	})
}
