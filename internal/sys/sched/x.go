package sched

import (
	"fmt"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"
)

var X [8]float64

func init() {
	if f := os.Getenv("X_FILE"); f != "" {
		go func() {
			for ; ; time.Sleep(100 * time.Millisecond) {
				b, _ := os.ReadFile(f)
				var s, l int
				if n, _ := fmt.Sscan(string(b), &spreadLoad, &gatherLoad, &s, &l, &X[0], &X[1]); n >= 4 {
					shortCycle, longCycle = time.Duration(s)*1000, time.Duration(l)*1000
				}
			}
		}()
	}
}

var Flip bool

func init() {
	what := os.Getenv("X_FLIP")
	if what == "" || len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	f, _ := os.OpenFile(os.Getenv("X_OUT"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	go func() {
		const period = 150e6
		var last int64
		runtime.LockOSThread()
		for {
			now := time.Now().UnixNano()
			time.Sleep(time.Duration(period - now%period))
			n := now/period + 1
			var ts unix.Timespec
			unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &ts)
			var own unix.Timespec
			unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &own)
			ts = unix.NsecToTimespec(ts.Nano() - own.Nano())
			fmt.Fprintln(f, n-1, ts.Nano()-last, Ops.Swap(0))
			last = ts.Nano()
			on := n%2 == 1
			switch what {
			case "warm":
				warm.Off = !on
			case "huge":
				remap(on)
			case "cycle":
				if shortCycle, longCycle = 100000, 250000; on {
					shortCycle, longCycle = 450000, 450000
				}
			case "gap400", "gap800":
				if X[0] = 0; on {
					fmt.Sscan(what[3:], &X[0])
				}
			default:
				Flip = on
			}
		}
	}()
}

var maps, _ = os.ReadFile("/proc/self/maps")

func remap(on bool) {
	for _, line := range strings.Split(string(maps), "\n")[:1] {
		var lo, hi uintptr
		fmt.Sscanf(line, "%x-%x", &lo, &hi)
		const hugePage = 2 << 20
		lo, hi = (lo+hugePage-1)&^(hugePage-1), hi&^(hugePage-1)
		b, _ := unix.Mmap(-1, 0, int(hi-lo), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if on {
			unix.Madvise(b, unix.MADV_HUGEPAGE)
		}
		copy(b, unsafe.Slice((*byte)(unsafe.Pointer(lo)), hi-lo))
		unix.Mprotect(b, unix.PROT_READ|unix.PROT_EXEC)
		unix.Syscall6(unix.SYS_MREMAP, uintptr(unsafe.Pointer(&b[0])), hi-lo, hi-lo, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, lo, 0)
	}
}

var Ops atomic.Int64
