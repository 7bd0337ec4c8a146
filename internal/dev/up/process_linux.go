package up

import "syscall"

// childAttributes keep the terminal's Ctrl-C from the nodes, so that they can be
// stopped in order, and make them die with their parent, even by SIGKILL.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
