package main

import (
	"github.com/tarnhq/tarn/internal/cli/command"
)

// sqlCmd hands over to tarn-sql, which has the flags and the help.
type sqlCmd struct {
	Args []string `arg:"" optional:""`
}

func (c *sqlCmd) Run() error {
	return command.HandOver("tarn-sql", c.Args)
}
