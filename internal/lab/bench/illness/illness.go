// Package illness makes one node of a local cluster slow without killing it.
//
// It works from outside on an ordinary binary, so every version meets the same
// faults. No proxy stands between healthy nodes or their clients: packets take
// a detour only while they are to be harmed. It needs Linux 5.19, and for the
// illnesses of the network the command ip and a network namespace; see Isolate.
package illness

import (
	"fmt"
	"slices"
	"time"
)

// The illnesses.
const (
	// Delay holds up all that the node sends, to peers and to clients.
	Delay = "delay"
	// Loss drops some of those packets.
	Loss = "loss"
	// Disk holds up each of its syncs.
	Disk = "disk"
	// CPU lets it run for only a part of the time.
	CPU = "cpu"
	// Cut drops every packet between it and its peers, and none of the clients'.
	Cut = "cut"
)

// All lists the illnesses.
var All = []string{Delay, Loss, Disk, CPU, Cut}

const (
	packetDelay = 40 * time.Millisecond
	lossShare   = 0.05
	syncDelay   = 50 * time.Millisecond
	// A node with a fifth of its CPU runs and is stopped in turn.
	runFor, stopFor = 4 * time.Millisecond, 16 * time.Millisecond
)

// Node is what it takes to make one ill.
type Node struct {
	// Number counts from 0.
	Number int
	PID    int
	// Addresses are those on which it listens.
	Addresses []string
}

// Check refuses a list with an unknown illness in it, or with none.
func Check(names []string) error {
	if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(All, name) }) {
		return fmt.Errorf("the illnesses are %v, not %v", All, names)
	}
	return nil
}

// Victim returns the node that gets an illness. It is the same whichever others are chosen.
func Victim(name string, nodes int) int { return slices.Index(All, name) % nodes }

// OfNetwork reports whether any of these illnesses harms packets.
func OfNetwork(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return name != Disk && name != CPU })
}
