package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// sqlCmd hands over to tarn-sql, which has the flags and the help.
type sqlCmd struct {
	Args []string `arg:"" optional:""`
}

func (c *sqlCmd) Run() error {
	path, err := findSQL()
	if err != nil {
		return err
	}
	return syscall.Exec(path, append([]string{path}, c.Args...), os.Environ())
}

func findSQL() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	for _, candidate := range []string{filepath.Join(filepath.Dir(self), "tarn-sql"), "tarn-sql"} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", errors.New("SQL needs the program tarn-sql, beside tarn or on the PATH; `make build` builds both")
}
