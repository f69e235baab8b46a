package backup_test

import "syscall"

func init() { serverAttributes = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
