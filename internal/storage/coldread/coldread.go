// Package coldread is the real file system, but a read that has to wait for the disk first gives up its processor.
//
// The Go runtime leaves a goroutine its processor during a system call, until a monitor thread notices, which can
// take 10 ms. A node's loops keep a processor each, and it has only three or so more. Without this package it would
// therefore have only that many reads at the disk at once, and the syncer of its Raft log would wait behind them.
// journal/cold-reads.md has the measurements.
package coldread

import "github.com/cockroachdb/pebble/v2/vfs"

// FS behaves as vfs.Default does.
var FS vfs.FS = fileSystem{vfs.Default}

type fileSystem struct{ vfs.FS }

// Unwrap lets Pebble see which file system it is on.
func (fs fileSystem) Unwrap() vfs.FS { return fs.FS }
