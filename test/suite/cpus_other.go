//go:build !linux

package main

import "errors"

func allowedCPUs() ([]int, error) {
	return nil, errors.New("only Linux can give a test CPUs of its own; run `make test-crowded`")
}
