// Package trial switches ideas on and off every two seconds.
package trial

import (
	"os"
	"syscall"
	"time"
)

var Collect = os.Getenv("COLLECT") != ""

// On reports whether an idea is on.
func On(bit uint) bool { return time.Now().Unix()/2>>bit&1 == 1 }

// Nice raises the calling thread's priority.
func Nice(is *bool, want bool) {
	if *is != want {
		*is = want
		n := 0
		if want {
			n = -15
		}
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, syscall.Gettid(), n)
	}
}
