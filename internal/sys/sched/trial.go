package sched

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

// Env is a switch for trials.
func Env(name string, otherwise float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return otherwise
}

var trialFloor, trialEasy = Env("LL_FLOOR", 0), Env("LL_EASY", 1)
var traceFile, _ = os.OpenFile(os.Getenv("LL_TRACE"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)

// Trace notes a value.
func Trace(name string, v float64) {
	if traceFile != nil {
		fmt.Fprintf(traceFile, "%d %s %g\n", time.Now().UnixMilli(), name, v)
	}
}
