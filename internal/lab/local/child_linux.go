package local

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from a node, and has the kernel
// kill it when its parent dies.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
