package attack

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"

	"github.com/tarnhq/tarn/internal/node/login"
)

// SlowBodies sends the schema registry, on 2,000 connections, all but the end of
// a megabyte of JSON. It needs the right to read the topic.
func SlowBodies(ctx context.Context, t Target) error {
	body := `{"ruleSet":{"a":[` + strings.Repeat("{},", 333_000) + `{}]}}`
	return t.post(ctx, 2000, body, len(body)-1)
}

// NestedBodies sends the same JSON whole, which takes twenty times its size once it is decoded.
func NestedBodies(ctx context.Context, t Target) error {
	body := `{"ruleSet":{"a":[` + strings.Repeat("{},", 333_000) + `{}]}}`
	return t.post(ctx, 500, body, len(body))
}

// post sends the first bytes of a body on each of count connections.
func (t Target) post(ctx context.Context, count int, body string, bytes int) error {
	address, err := url.Parse(t.HTTP)
	if err != nil {
		return err
	}
	dial := dialWithSmallBuffer
	if address.Scheme == "https" {
		dial = login.DialTLS(t.Login.CA)
	}
	request := fmt.Appendf(nil, "POST /subjects/%s-value HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\n"+
		"Connection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		t.Topic, address.Host, t.Login.Authorization(), len(body), body[:bytes])
	connect := func(ctx context.Context) (net.Conn, error) { return dial(ctx, "tcp", address.Host) }
	return crowd(ctx, count, connect, func(conn net.Conn) error {
		if _, err := conn.Write(request); err != nil {
			return err
		}
		_, err := io.Copy(io.Discard, conn)
		return err
	})
}
