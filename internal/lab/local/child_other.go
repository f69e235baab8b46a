//go:build !linux

package local

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from a node. Only Linux can also
// tie its life to that of a parent that is killed.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
