// Package affinity keeps a process to some of the machine's CPUs.
//
// It is for nodes that share a machine. Their threads wake thousands of times a
// second, and Linux may queue them behind each other while other CPUs idle.
// journal/wake-ups.md has the measurements.
package affinity
