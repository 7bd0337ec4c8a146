//go:build !linux || !(amd64 || arm64)

package sqlbox

import (
	"errors"
	"syscall"
)

// Check says why queries cannot be confined here.
func Check() error { return errors.New("queries can be confined only on Linux, on amd64 or arm64") }

// Confine fails, as Check does.
func Confine(string, int64) error { return Check() }

func confineAndHide(string, int64) error { return Check() }

func processAttributes() *syscall.SysProcAttr { return nil }
