//go:build !linux

package chaos

import (
	"errors"
	"syscall"
)

func forbidWrites(int) (allow func() error, err error) { return nil, errors.ErrUnsupported }

func dieWithParent() *syscall.SysProcAttr { return nil }
