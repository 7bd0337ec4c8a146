package iceberg

// A request for a plan names its table, and nothing else need tell which topic of that name it
// means. If the topic was made again, a client would read the new one's files by the old one's
// field ids. So a client's first load of a table leaves a cookie, which its plans bring back.

import (
	"net/http"

	"github.com/tarnhq/tarn/internal/state/topic"
)

const incarnationCookie = "tarn-topic-id"

var errMadeAgain = &failure{http.StatusBadRequest, "BadRequestException",
	"this table's topic was deleted and made again since this client first loaded it; open the catalog anew, and load the table from that"}

// A firstLoad is an answer that comes with a cookie.
type firstLoad struct {
	body   any
	cookie *http.Cookie
}

// noteIncarnation adds the cookie to the answer to a load. One that the client has already
// stays as it is: the client may go on using the table that it loaded first.
func noteIncarnation(r *http.Request, t *topic.Topic, body any) any {
	if _, err := r.Cookie(incarnationCookie); err == nil {
		return body
	}
	return firstLoad{body, &http.Cookie{Name: incarnationCookie, Value: t.ID.String(), Path: r.URL.EscapedPath(), HttpOnly: true}}
}

// holdsAnother reports whether the client has loaded another topic's table under this name.
func holdsAnother(r *http.Request, t *topic.Topic) bool {
	cookie, err := r.Cookie(incarnationCookie)
	return err == nil && cookie.Value != t.ID.String()
}
