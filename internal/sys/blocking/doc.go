// Package blocking has system calls that give up the goroutine's processor before they wait.
//
// The Go runtime leaves a goroutine its processor during a system call, until a monitor thread notices, which can
// take 10 ms. A node's loops keep a processor each, and it has only three or so more. A few reads from the disk, or
// a few compactions that rest, would take all of those, and the syncer of the Raft log would wait behind them.
// journal/storage/cold-reads.md has the measurements.
package blocking
