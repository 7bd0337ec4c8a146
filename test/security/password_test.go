package security

import (
	"crypto/pbkdf2"
	"crypto/sha512"
	"errors"
	"net/http"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/api/gate/gatetest"
	"github.com/tarnhq/tarn/test/harness"
)

// A broker knows the credentials of `tarn user set` by their salt, which a library chooses.
func TestAPasswordThatTarnSetEndsWithEitherCredential(t *testing.T) {
	t.Parallel()
	w := startWeb(t, harness.Options{Brokers: 1})
	old := w.addUser("ana", secret)

	salt := []byte("1kafkaspellsitssaltinbase36")
	salted, err := pbkdf2.Key(sha512.New, "a new password", salt, 4096, sha512.Size)
	w.must(err)
	altered, err := kadm.NewClient(w.Client()).AlterUserSCRAMs(t.Context(), nil, []kadm.UpsertSCRAM{
		{User: "ana", Mechanism: kadm.ScramSha512, Iterations: 4096, Salt: salt, SaltedPassword: salted},
	})
	w.must(errors.Join(err, altered.Error()))

	url := w.Info().Iceberg + "/v1/config"
	harness.Eventually(t, func() error {
		return errors.Join(w.expect(http.StatusUnauthorized, old, "GET", url), w.expect(http.StatusOK, gatetest.Basic("ana", "a new password"), "GET", url))
	})
}
