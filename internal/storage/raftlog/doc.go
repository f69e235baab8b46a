// Package raftlog keeps the Raft logs of all of a node's replicas in one
// write-ahead log, so that each write and sync serves them all.
//
// Each lane changes its Logs through its own Writer, and then submits. What is
// submitted while one sync is under way goes into the next frame. A frame
// survives a crash whole or not at all, and is written only once every earlier
// frame is durable. So a crash leaves a prefix of what was submitted, and that
// prefix includes everything whose callback has run.
//
// # Files
//
//	0000000007.log     a segment: a header, then frames, then stale bytes
//	0000000007.first   empty; says that the segments before this one are dropped
//	<deadline>.void    empty; says that a start has ended this deadline (deadline.go)
//	../log.end         the end of the last frame that may have been confirmed, and often a copy of it
//
//	header   magic and version (8) | number (4) | end of the previous segment (4) | salt (8) | CRC (4)
//	frame    salt (8) | CRC of the rest (4) | length of the records (4) | records
//	record   kind (1) | log id | three numbers | length of data | data   (all uvarints)
//
// A sync that overwrites is much cheaper than one that grows a file, so new
// segments are padded ahead with zeros and dropped ones are used again. Each
// use has a new random salt, which is how neither a stale frame nor a client's
// bytes can pass for a frame.
//
// # Damage
//
// A bad frame is a torn write if it is the last one, and is cut off. It is damage if the log
// was recorded to go further (end.go), or if the owner says that it may have (NoteLostEnd), as it
// must if that record is lost. Every frame is recorded before it is confirmed, so a torn one never was.
//
// If another frame or segment follows a bad frame, it was once durable. That is a
// gap, as is a missing segment, and Open goes on after it. Nothing in a gap says
// whose records it held, so the owner has each Log Summarize itself every so
// often. A summary after the gap tells exactly which entries the log has lost,
// and without one the log is Doubtful. The owner then calls Align, which forgets
// the lost entries that the state machine has applied, and can Mend the others
// from another replica's log. See replay.go and damage.go.
//
// # Reclaiming space
//
// When Excess names a segment, the owner makes its state machines durable, has
// every Log Evacuate, waits until that is synced, and calls DropThrough.
//
// The package starts no goroutine and has no clock of its own.
package raftlog
