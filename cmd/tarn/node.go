package main

import (
	"context"
	"os"
	"strings"

	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/login"
)

type nodeCmd struct {
	command.ClusterFlags
	URL     string         `address:"" name:"url" placeholder:"URL" help:"Any broker's HTTP port, in place of --cluster."`
	List    nodeListCmd    `cmd:"" default:"1" aliases:"ls" help:"List the brokers and compactors, and say why any is avoided."`
	Drain   nodeDrainCmd   `cmd:"" help:"Move all work off a broker or compactor, and keep it off, also after a restart."`
	Undrain nodeUndrainCmd `cmd:"" help:"Let a drained node have work again."`
}

// ProvideNodes is how kong gives the subcommands their client.Nodes.
func (c *nodeCmd) ProvideNodes() (client.Nodes, error) {
	if c.URL == "" {
		info, err := c.Load()
		return client.Nodes{URL: info.Console, HTTP: info.HTTPClient()}, err
	}
	l, err := c.Over(login.Login{})
	url := strings.TrimSuffix(c.URL, "/")
	info := up.Info{Console: url, Security: up.Security{Login: l}}
	return client.Nodes{URL: url, HTTP: info.HTTPClient()}, err
}

type nodeListCmd struct{}

func (*nodeListCmd) Run(ctx context.Context, nodes client.Nodes) error {
	return nodes.List(ctx, os.Stdout)
}

type nodeDrainCmd struct {
	Name string `arg:"" help:"The node, as in: broker-3."`
}

func (c *nodeDrainCmd) Run(ctx context.Context, nodes client.Nodes) error {
	return nodes.Drain(ctx, os.Stdout, c.Name)
}

type nodeUndrainCmd struct {
	Name string `arg:"" help:"The node, as in: broker-3."`
}

func (c *nodeUndrainCmd) Run(ctx context.Context, nodes client.Nodes) error {
	return nodes.Undrain(ctx, os.Stdout, c.Name)
}
