package traffic

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// alarm puts one goroutine to sleep. An idle Go program's timers are good to a millisecond, which is longer than a lookup.
// This is a timer of the kernel's, which the runtime watches as it does a socket. So it is good to some microseconds.
// And unlike one in nanosleep, the sleeper leaves its thread free for the workers that it has just woken.
type alarm struct {
	file *os.File
	raw  syscall.RawConn
	// due is when the sleep ends.
	due time.Time
	// step is rung, made into a function once.
	step func(fd uintptr) bool
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "alarm")}
	a.raw, _ = a.file.SyscallConn() // It fails only for a nil file.
	a.step = a.rung
	return a, nil
}

func (a *alarm) sleep(d time.Duration) {
	a.due = time.Now().Add(d)
	_ = a.raw.Read(a.step) // It fails only after close.
}

// rung reports whether the time has come, and otherwise sets the timer. That also clears it, so it is never read.
func (a *alarm) rung(fd uintptr) bool {
	left := time.Until(a.due)
	if left > 0 {
		// The runtime is not told of a call that cannot block, or it would wake its monitor thread.
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(left.Nanoseconds())}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	}
	return left <= 0
}

func (a *alarm) close() { _ = a.file.Close() }
