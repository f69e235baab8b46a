package sched

import (
	"os"
	"time"
)

var cycle, slice = knob("X_CYCLE", 100*time.Microsecond), knob("X_SLICE", 150*time.Microsecond)

func knob(name string, usual time.Duration) time.Duration {
	if d, err := time.ParseDuration(os.Getenv(name)); err == nil {
		return d
	}
	return usual
}
