// Package affinity keeps a process or a thread to some of the machine's CPUs.
//
// It is for nodes, and a benchmark's generator, that share a machine, and for the loops of one node. Their threads
// wake thousands of times a second, and Linux may queue them behind each other while other CPUs idle.
// journal/speed/wake-ups.md has the measurements.
package affinity

import (
	"fmt"
	"strings"
)

// List writes CPUs as a command line takes them, such as 0,1,2.
func List(cpus []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")
}
