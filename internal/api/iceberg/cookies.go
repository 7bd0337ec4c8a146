package iceberg

// A request for a plan names its table, and need not say which load of it the client holds.
// So a load leaves cookies, which the plans of that table bring back.

import (
	"net/http"
	"strconv"

	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// If the topic was made again, a client would read the new one's files by the old one's field ids.
	incarnationCookie = "tarn-topic-id"
	// Spark before 4.1 names no snapshot in its plans, and two scans of one statement must see the same rows.
	snapshotCookie = "tarn-snapshot-id"
	// See names.go.
	namesCookie = "tarn-names"
	// This one comes back with a refresh of the table. It has iceberg.History's AppendsFrom as of the last load.
	appendsCookie = "tarn-appends-from"
)

var errMadeAgain = &failure{http.StatusBadRequest, "BadRequestException",
	"this table's topic was deleted and made again since this client first loaded it; open the catalog anew, and load the table from that"}

// A loaded is the answer to a load.
type loaded struct {
	body    object
	cookies []*http.Cookie
}

func (l *loaded) setCookie(r *http.Request, name, value string) {
	l.cookies = append(l.cookies, &http.Cookie{Name: name, Value: value, Path: r.URL.EscapedPath(), HttpOnly: true})
}

// noteIncarnation leaves a cookie that the client has already as it is: the client may go on using
// the table that it loaded first.
func (l *loaded) noteIncarnation(r *http.Request, t *topic.Topic) {
	if _, err := r.Cookie(incarnationCookie); err != nil {
		l.setCookie(r, incarnationCookie, t.ID.String())
	}
}

// holdsAnother reports whether the client has loaded another topic's table under this name.
func holdsAnother(r *http.Request, t *topic.Topic) bool {
	cookie, err := r.Cookie(incarnationCookie)
	return err == nil && cookie.Value != t.ID.String()
}

// numberIn returns 0 if the client has no such cookie.
func numberIn(r *http.Request, name string) int64 {
	cookie, err := r.Cookie(name)
	if err != nil {
		return 0
	}
	number, _ := strconv.ParseInt(cookie.Value, 10, 64)
	return number
}
