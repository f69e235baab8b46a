package pebblekv

import (
	"os"
	"strconv"
)

func knob(name string, usual int64) int64 {
	if n, err := strconv.ParseInt(os.Getenv("LL_"+name), 10, 64); err == nil {
		return n
	}
	return usual
}
