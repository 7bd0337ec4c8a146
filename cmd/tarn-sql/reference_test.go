package main

import (
	"testing"

	"github.com/alecthomas/kong"

	"github.com/tarnhq/tarn/test/reference"
)

func TestPageOfFlagsIsCurrent(t *testing.T) {
	parser := kong.Must(&cli{}, kong.Name("tarn sql"), kong.DefaultEnvars("TARN"))
	const introduction = "`tarn sql` hands over to the program `tarn-sql`. See [SQL](../use/sql.md)."
	reference.Check(t, "reference/flags-sql.md", reference.Flags("Flags of tarn sql", introduction, parser.Model))
}
