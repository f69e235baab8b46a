package illness

import (
	"context"
	"errors"
	"iter"
	"net/netip"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// pollMillis is how soon a trap notices that its context has ended.
const pollMillis = 100

// trap is a seccomp listener. It holds chosen system calls until they are
// resumed, and needs no privilege. The other calls cost what they did.
type trap int

// call is the kernel's struct seccomp_notif.
type call struct {
	id     uint64
	thread uint32
	_      uint32
	number int32
	_      uint32
	_      uint64
	args   [6]uint64
}

// answer is the kernel's struct seccomp_notif_resp.
type answer struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// setTrap covers this thread for good, and every process that it starts.
func setTrap(calls []uint32) (trap, error) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // loads the call's number
	for _, number := range calls {
		filter = append(filter,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	// Without SPEC_ALLOW some kernels would slow the node with defences meant for sandboxes.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return trap(fd), nil
}

// calls yields each call that is held, until the context or the node ends.
func (t trap) calls(ctx context.Context) iter.Seq[call] {
	return func(yield func(call) bool) {
		for ctx.Err() == nil {
			fds := []unix.PollFd{{Fd: int32(t), Events: unix.POLLIN}}
			ready, err := unix.Poll(fds, pollMillis)
			if ready == 0 || errors.Is(err, unix.EINTR) {
				continue
			}
			if fds[0].Revents&unix.POLLIN == 0 {
				return
			}
			var c call
			// This fails if a signal took the caller away meanwhile. The call then comes again.
			_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(t), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&c)))
			if errno == 0 && !yield(c) {
				return
			}
		}
	}
}

// resume lets the kernel carry out a call. It fails only if the caller has died.
func (t trap) resume(c call) {
	a := answer{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(t), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&a)))
	}
}

func (t trap) close() { _ = unix.Close(int(t)) }

// bindSocket gives the socket of a held connect its source address, unless the
// caller has died or the socket is not for IPv4.
func (c call) bindSocket(source netip.Addr) {
	thread, err := procfs.NewProc(int(c.thread))
	if err != nil {
		return
	}
	status, err := thread.NewStatus()
	if err != nil {
		return
	}
	process, err := unix.PidfdOpen(status.TGID, 0)
	if err != nil {
		return
	}
	defer unix.Close(process)
	socket, err := unix.PidfdGetfd(process, int(c.args[0]), 0)
	if err != nil {
		return
	}
	defer unix.Close(socket)
	_ = unix.Bind(socket, &unix.SockaddrInet4{Addr: source.As4()})
}
