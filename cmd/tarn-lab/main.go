// Command tarn-lab tests a cluster from outside. `tarn load` and `tarn chaos` hand
// over to it, so that none of its code is linked into the servers.
package main

import (
	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/internal/cli/command"
)

type cli struct {
	command.LogFlags

	Load  loadCmd  `cmd:"" help:"Send the traffic of Larkfield, a made-up courier, measure it, and check every promise."`
	Chaos chaosCmd `cmd:"" help:"Run a cluster under load and faults, and check every promise."`
}

func main() {
	var flags cli
	parsed := kong.Parse(&flags,
		kong.Name("tarn"),
		kong.Description("Tests a Tarn cluster from outside."),
		kong.DefaultEnvars("TARN"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)
	command.Run(parsed, flags.LogFlags)
}
