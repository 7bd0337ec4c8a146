package main

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"os"

	member "github.com/tarnhq/tarn/internal/node/catalogserver"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/node/heap"
)

type catalogCmd struct {
	Name       string            `default:"catalog-0" help:"This member's name."`
	Dir        string            `required:"" type:"path" placeholder:"DIR" help:"Folder for this member's data."`
	Listen     string            `default:"127.0.0.1:2379" help:"Address for brokers and compactors."`
	Members    map[string]string `default:"catalog-0=127.0.0.1:2380" mapsep:"," placeholder:"NAME=HOST:PORT,..." help:"All 1, 3 or 5 members and their peer addresses, the same on each. Default: ${default}."`
	PeerListen string            `placeholder:"HOST:PORT" help:"Address for the other members, if not the one in --members."`
	Admin      string            `default:"127.0.0.1:9642" help:"Address for metrics, health, profiles and the recovery override."`
	QuotaMib   int64             `default:"8192" help:"Size of the database, in MiB, at which writes are refused."`
	// Lets a single member start on a disk of format level 1 or 2; there is no measured gain. Off because damage to such a
	// disk's position can skip a write unnoticed. Turn it on for that one start. See journal/member-bookmarks.md.
	TrustOldDisk bool `help:"Go on from a disk of format level 1 or 2 although no other member serves. Needed once, to upgrade a single member."`

	importFlags
	secureFlags
}

// importFlags move a cluster out of an outside etcd.
type importFlags struct {
	ImportEtcd   []string `group:"Import" placeholder:"HOST:PORT" help:"Start a new catalog with the cluster that this outside etcd holds, and seal it there. Give it to every member. A user and password come from TARN_CATALOG_USER and TARN_CATALOG_PASSWORD."`
	ImportPrefix string   `group:"Import" default:"/tarn/" help:"That cluster's --catalog-prefix, which it keeps."`
	ImportCert   string   `group:"Import" type:"path" placeholder:"FILE" help:"Certificate to show to that etcd. Default: --tls-cert."`
	ImportKey    string   `group:"Import" type:"path" placeholder:"FILE" help:"That certificate's key."`
	ImportCA     string   `name:"import-ca" group:"Import" type:"path" placeholder:"FILE" help:"That etcd's authorities. Default: --tls-ca."`
}

// outside returns nil if there is nothing to import.
func (f importFlags) outside(log *slog.Logger, node *certs.Source) (*member.Import, error) {
	if len(f.ImportEtcd) == 0 {
		return nil, nil
	}
	outside := &member.Import{
		Endpoints: f.ImportEtcd, Prefix: f.ImportPrefix, User: os.Getenv(etcdUserVariable), Password: os.Getenv(etcdPasswordVariable),
	}
	source, err := catalogFlags{CatalogCert: f.ImportCert, CatalogKey: f.ImportKey, CatalogCA: f.ImportCA}.tls(log, node)
	if source != nil {
		outside.TLS = source.Client
	}
	return outside, err
}

func (c *catalogCmd) Run(ctx context.Context, log *slog.Logger) error {
	if err := c.refusePlain(c.ImportEtcd...); err != nil {
		return err
	}
	defer heap.AllowGarbage(192 << 20)()
	heap.UseHugePages(1 << 30)
	go heap.MapProgramOnHugePages(ctx)
	adm, source, err := c.secure(log, "catalog", c.Admin, c.Listen, cmp.Or(c.PeerListen, c.Members[c.Name], c.Listen))
	if err != nil {
		return err
	}
	defer adm.Close()
	outside, err := c.outside(log, source)
	if err != nil {
		return err
	}
	m, err := member.New(member.Config{
		Name: c.Name, Dir: c.Dir, Listen: c.Listen, PeerListen: c.PeerListen, Members: c.Members, TLS: source,
		QuotaBytes: c.QuotaMib << 20, Import: outside, TrustOldDisk: c.TrustOldDisk, Logger: log, Registerer: adm.Registry,
	})
	if err != nil {
		return err
	}
	adm.Handle("POST /recovery/override", http.HandlerFunc(m.ServeOverride))
	adm.SetReady(m.Ready)
	return m.Run(ctx)
}
