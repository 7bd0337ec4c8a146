package main

import (
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/test/reference"
)

func TestPageOfFlagsIsCurrent(t *testing.T) {
	parser := kong.Must(&cli{}, kong.Name("tarn"), kong.DefaultEnvars("TARN"))
	const introduction = "`tarn sql` has [a page of its own](flags-sql.md), and so have [`tarn load` and `tarn chaos`](../internals/flags-lab.md)."
	reference.Check(t, "reference/flags.md", reference.Flags("Commands and flags", introduction, parser.Model))
}
