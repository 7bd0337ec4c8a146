package main

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"

	member "github.com/tarnhq/tarn/internal/node/catalogserver"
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

	secureFlags
}

func (c *catalogCmd) Run(ctx context.Context, log *slog.Logger) error {
	defer heap.AllowGarbage(192 << 20)()
	heap.UseHugePages(1 << 30)
	adm, source, err := c.secure(log, "catalog", c.Admin, c.Listen, cmp.Or(c.PeerListen, c.Members[c.Name], c.Listen))
	if err != nil {
		return err
	}
	defer adm.Close()
	m, err := member.New(member.Config{
		Name: c.Name, Dir: c.Dir, Listen: c.Listen, PeerListen: c.PeerListen, Members: c.Members, TLS: source,
		QuotaBytes: c.QuotaMib << 20, Logger: log, Registerer: adm.Registry,
	})
	if err != nil {
		return err
	}
	adm.Handle("POST /recovery/override", http.HandlerFunc(m.ServeOverride))
	adm.SetReady(m.Ready)
	return m.Run(ctx)
}
