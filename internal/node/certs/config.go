package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
)

// Server is for a port whose callers log in by other means. A certificate is not asked for.
func (s *Source) Server() *tls.Config { return s.server(tls.NoClientCert, nil) }

// Mutual is for a port that only nodes may use: the caller's certificate must
// come from the CA and carry the nodes' common name. protocols are for ALPN.
func (s *Source) Mutual(protocols ...string) *tls.Config {
	return s.server(tls.RequireAndVerifyClientCert, protocols)
}

// Shared is for a port that both users and nodes call. A caller that uses
// DialAsNode is treated as by Mutual, and no other has verified chains.
func (s *Source) Shared() *tls.Config { return s.shared(s.Mutual(nodeProtocol)) }

// SharedHTTP is Shared for net/http, which hangs up if a protocol is agreed that it does not know.
func (s *Source) SharedHTTP() *tls.Config { return s.shared(s.Mutual()) }

func (s *Source) shared(nodes *tls.Config) *tls.Config {
	if s == nil {
		return nil
	}
	users := s.Server()
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, nodeProtocol) {
			return nodes.GetConfigForClient(hello)
		}
		return users.GetConfigForClient(hello)
	}}
}

func (s *Source) server(auth tls.ClientAuthType, protocols []string) *tls.Config {
	if s == nil {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		c := s.latest()
		config := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: c.own, ClientAuth: auth, ClientCAs: c.roots, NextProtos: protocols}
		if auth != tls.NoClientCert {
			if c.roots == nil {
				return nil, errors.New("no CA to check nodes against") // the system's would admit anybody
			}
			// A resumed session could outlive the CA that authenticated it.
			config.VerifyConnection, config.SessionTicketsDisabled = s.verifyNode, true
		}
		return config, nil
	}}
}

func (s *Source) verifyNode(state tls.ConnectionState) error {
	if name := state.PeerCertificates[0].Subject.CommonName; name != s.cfg.NodeName {
		return fmt.Errorf("the certificate of %q is not a node's", name)
	}
	return nil
}

// Listen wraps a listener in config, unless that is nil.
func Listen(listener net.Listener, config *tls.Config) net.Listener {
	if config == nil {
		return listener
	}
	return tls.NewListener(listener, config)
}

// Client returns the settings for one dial. Call it again for the next.
func (s *Source) Client() *tls.Config {
	if s == nil {
		return nil
	}
	c := s.latest()
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: c.own, RootCAs: c.roots}
}

// Dial connects, and shakes hands.
func (s *Source) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return s.dial(ctx, network, addr)
}

// DialAsNode connects to a Shared port.
func (s *Source) DialAsNode(ctx context.Context, addr string) (net.Conn, error) {
	return s.dial(ctx, "tcp", addr, nodeProtocol)
}

func (s *Source) dial(ctx context.Context, network, addr string, protocols ...string) (net.Conn, error) {
	if s == nil {
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	config := s.Client()
	config.NextProtos = protocols
	return (&tls.Dialer{Config: config}).DialContext(ctx, network, addr)
}

// Scheme is "https", or "http" without TLS.
func (s *Source) Scheme() string {
	if s == nil {
		return "http"
	}
	return "https"
}
