package main

import (
	"errors"
	"log/slog"
	"os"

	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/internal/node/certs"
)

// secureFlags are the flags that secure a node of any role.
type secureFlags struct {
	// Turns on TLS, logins and ACLs, which cost about 15% of the events a core-second (33,800 for 39,900). The gain is
	// not a figure. Off because it needs the operator's certificates. Set it for any cluster beyond loopback. See
	// journal/tls.md.
	TLSCert     string `name:"tls-cert" env:"TARN_TLS_CERT" group:"Security" type:"path" placeholder:"FILE" help:"This node's certificate, in PEM. With one, every port speaks TLS and demands credentials. The files are read again when they change."`
	TLSKey      string `name:"tls-key" env:"TARN_TLS_KEY" group:"Security" type:"path" placeholder:"FILE" help:"The certificate's key."`
	TLSCA       string `name:"tls-ca" env:"TARN_TLS_CA" group:"Security" type:"path" placeholder:"FILE" help:"The authorities that sign the nodes' certificates."`
	TLSNodeName string `name:"tls-node-name" env:"TARN_TLS_NODE_NAME" group:"Security" default:"tarn-node" help:"The common name of the nodes' certificates. No other opens the catalog."`
	// Lets a cluster span machines without certificates, and saves what TLS costs: 39,900 events a core-second for
	// 33,800. Off because whoever reaches a port can destroy everything. Turn it on only in a network that nobody else
	// is in, as for a benchmark. See journal/tls.md.
	Insecure bool `group:"Security" help:"Let ports beyond loopback go without TLS and credentials, and a secured node use http:// there. Whoever is in that network can then read and destroy everything."`
}

// secure comes before a node listens anywhere. It refuses ports that would be
// open to the network, and then returns the admin port and the node's TLS, which may be nil.
func (f secureFlags) secure(log *slog.Logger, role, adminAddress string, others ...string) (adm *admin.Server, source *certs.Source, err error) {
	switch {
	case f.TLSCert != "" && f.TLSKey != "" && f.TLSCA != "":
		source, err = certs.Load(certs.Config{Cert: f.TLSCert, Key: f.TLSKey, CA: f.TLSCA, NodeName: f.TLSNodeName, Logger: log})
	case f.TLSCert != "" || f.TLSKey != "" || f.TLSCA != "":
		err = errors.New("give --tls-cert, --tls-key and --tls-ca together")
	default:
		err = command.Confine(f.Insecure, "give --tls-cert, --tls-key and --tls-ca", append(others, adminAddress)...)
	}
	if err == nil && os.Getenv(admin.TokenVariable) == "" && os.Getenv(admin.MonitorTokenVariable) == "" {
		err = command.Confine(f.Insecure, "set "+admin.TokenVariable, adminAddress)
	}
	if err == nil {
		adm, err = admin.Listen(adminAddress, source.Server())
	}
	if err != nil {
		return nil, nil, err
	}
	adm.SetRole(role)
	source.Register(adm.Registry)
	return adm, source, nil
}
