package main

import (
	"os"

	"github.com/tarnhq/tarn/internal/cli/command"
)

// labCmd hands over to tarn-lab, which has the flags and the help.
type labCmd struct {
	Args []string `arg:"" optional:""`
}

// Run passes on the whole command line, since tarn-lab takes the flags for logs too.
func (c *labCmd) Run() error { return command.HandOver("tarn-lab", os.Args[1:]) }
