package iceberg

import (
	"errors"
	"net/http"
	"time"

	"github.com/tarnhq/tarn/internal/state/access"
)

const (
	tokenLife    = time.Hour
	maxFormBytes = 16 << 10

	// Java renews a token with this grant. It takes the password all the same, or
	// a stolen token could be kept alive for ever.
	exchangeGrant = "urn:ietf:params:oauth:grant-type:token-exchange"
)

// issueToken is OAuth 2's client-credentials grant. The client is a user, and
// its secret is their password.
func (h *handler) issueToken(w http.ResponseWriter, r *http.Request) {
	if !h.gate.Secured() {
		reply(w, http.StatusBadRequest, object{"error": failure{http.StatusBadRequest, "BadRequestException",
			"this catalog issues no tokens; connect without OAuth (in DuckDB: AUTHORIZATION_TYPE 'none')"}})
		return
	}
	fail := func(status int, code, description string) {
		reply(w, status, object{"error": code, "error_description": description})
	}
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	user, password, basic := r.BasicAuth()
	if !basic {
		user, password = r.PostFormValue("client_id"), r.PostFormValue("client_secret")
	}
	token, err := h.gate.Issue(r, user, password, tokenLife)
	switch grant := r.PostFormValue("grant_type"); {
	case errors.Is(err, access.ErrDenied):
		fail(http.StatusUnauthorized, "invalid_client", err.Error())
	case err != nil:
		fail(http.StatusServiceUnavailable, "temporarily_unavailable", access.ErrStale.Error())
	case grant != "client_credentials" && grant != exchangeGrant:
		fail(http.StatusBadRequest, "unsupported_grant_type", "use the grant client_credentials")
	default:
		reply(w, http.StatusOK, object{
			"access_token": token, "token_type": "bearer", "expires_in": int(tokenLife.Seconds()),
			"issued_token_type": "urn:ietf:params:oauth:token-type:access_token",
		})
	}
}
