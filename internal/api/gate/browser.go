package gate

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
)

var (
	crossOrigin  = http.NewCrossOriginProtection()
	errOtherSite = errors.New("a page of another site may not use this route")
)

// CheckBrowser refuses what a page of another site can make a browser send. The
// browser would add a password that it remembers, and it can reach loopback.
func CheckBrowser(r *http.Request, secured bool) error {
	// A GET can start a build too, so only following a link is let through.
	site := r.Header.Get("Sec-Fetch-Site")
	if (site == "cross-site" || site == "same-site") && r.Header.Get("Sec-Fetch-Dest") != "document" || crossOrigin.Check(r) != nil {
		return errOtherSite
	}
	// A site that points its own name at 127.0.0.1 becomes the same origin. It gets
	// no password that way, but an open cluster asks for none.
	local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if secured || local == nil || !local.IP.IsLoopback() {
		return nil
	}
	host := strings.ToLower((&url.URL{Host: r.Host}).Hostname())
	if host == "" || host == "localhost" || strings.HasSuffix(host, ".localhost") || net.ParseIP(host) != nil {
		return nil
	}
	return fmt.Errorf("an open cluster on loopback answers only to localhost or an IP address, not to %q", host)
}
