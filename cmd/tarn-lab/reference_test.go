package main

import (
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/test/reference"
)

func TestPageOfFlagsIsCurrent(t *testing.T) {
	parser := kong.Must(&cli{}, kong.Name("tarn"), kong.DefaultEnvars("TARN"))
	const introduction = "Both hand over to the program `tarn-lab`. See [How Tarn is checked](testing.md)."
	reference.Check(t, "internals/flags-lab.md", reference.Flags("Flags of tarn load and tarn chaos", introduction, parser.Model))
}
