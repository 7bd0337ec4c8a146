//go:build !linux

package up

import "syscall"

// childAttributes keep the terminal's Ctrl-C from the nodes, so that they can be
// stopped in order. Only Linux can also make them die with a killed parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
