package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// A system call that may block wakes the runtime's monitor thread. On a node
// that sleeps between frames, that thread took over a quarter of all CPU. Calls
// on these sockets never block, so they are made without telling the runtime.

func quietCall(call, fd uintptr, data []byte) (int, syscall.Errno) {
	for {
		n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
		if errno == 0 {
			return int(n), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// writeSome returns how much the kernel took.
func writeSome(fd uintptr, data []byte) int {
	n, _ := quietCall(syscall.SYS_WRITE, fd, data)
	return n
}

// quietReader is a connection for one reader at a time.
type quietReader struct {
	net.Conn
	raw syscall.RawConn
	// tryRead is made once, for a closure would be allocated on each Read.
	tryRead func(fd uintptr) bool

	into  []byte
	n     int
	errno syscall.Errno
}

func readQuietly(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	r := &quietReader{Conn: conn, raw: raw}
	r.tryRead = func(fd uintptr) bool {
		r.n, r.errno = quietCall(syscall.SYS_READ, fd, r.into)
		return r.errno != syscall.EAGAIN
	}
	return r
}

func (r *quietReader) Read(into []byte) (int, error) {
	r.into = into
	err := r.raw.Read(r.tryRead)
	r.into = nil
	switch {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, os.NewSyscallError("read", r.errno)
	case r.n == 0 && len(into) > 0:
		return 0, io.EOF
	}
	return r.n, nil
}
