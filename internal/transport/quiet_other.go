//go:build !linux

package transport

import (
	"net"
	"syscall"
)

func writeSome(fd uintptr, data []byte) int {
	n, _ := syscall.Write(int(fd), data)
	return max(n, 0)
}

func readQuietly(conn net.Conn) net.Conn { return conn }
