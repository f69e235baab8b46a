//go:build !linux

package lane

import "time"

func nap(d time.Duration) { time.Sleep(d) }
