//go:build !linux

package local

import "syscall"

// childAttributes keeps the terminal's Ctrl-C from a node. Only Linux can also
// tie its life to that of a parent that is killed.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// Only on Linux does a node get CPUs of its own.
func usableCPUs() []int { return nil }

func runOn([]int) error { return nil }
