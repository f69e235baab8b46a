// Package rejoin is the restart rule: how a replica whose disk may be an old copy gets back into its Raft group,
// and how its earlier incarnations are kept out. docs/restarts.md explains it with examples.
//
// Raft assumes that a disk remembers. A restored disk has forgotten votes and entries, and looks perfectly valid.
// So a replica that cannot prove its disk current goes through three phases.
//
//  1. Recovering. It takes no part in Raft. It numbers a new incarnation of itself, and asks the other voters to
//     record that and to say where they stand. It needs so many answers that every majority which it was ever part of
//     has a member among them: both of two, or three of four.
//  2. Catching up. It enters the highest term reported, as if it had voted in it. It takes entries, but does not
//     campaign or serve, and votes only for a log that reaches the recovery target, which is the latest entry reported.
//  3. Normal. Its own log has reached the target.
//
// Each replica keeps a crash vector, which has the latest incarnation of every replica. Two replicas heed each other
// only while their vectors are equal, and otherwise merge them. So once a replica has answered, it is in no majority
// with an earlier incarnation of the asker: neither with its delayed messages, nor with a process that was only hung.
//
// A store that seems lost may only be unmounted, so no timeout stands in for a missing answer. An operator can give
// the replica up, which enters an incarnation of it that can never be superseded.
//
// # Layout
//
// A Machine takes a replica's events. It does no I/O and reads no clock of its own: it asks a Node and a Log for facts,
// and has its replica carry out Actions. It is the only writer of the recovery fields that the replica stores.
//
//	machine.go      the Machine, and what it needs of its replica
//	record.go       what is stored, and every way in which that changes
//	meet.go         each message from another replica: observe, judge, carry out
//	judge.go        the ordered table of verdicts
//	ask.go          a recovering replica's questions, and its steps from phase to phase
//	answer.go       the answers
//	fence.go        exchanging crash vectors
//	giveup.go       going on without replicas that an operator has given up
//	tiebreak.go     allowing for a tie-break that version 0.1.0 may have granted
//	stranded.go     a group that can never elect a leader
//	informant.go    an empty replica that has its vector from a stale disk
//	listing.go      when a replica that the catalog has dropped may go
//	report.go       what a replica waits for
//
// The Machine decides by a State, which is pure: it is given Facts, and touches nothing else.
//
//	state.go        the phase and the crash vector
//	recovery.go     whose answers are enough
//	outdated.go     answers that a change of the group has overtaken
//	unwitnessed.go  what more is needed if most voters may be old copies
//	copied.go       the same, if some of them are known to be copies
//	lineage.go      telling a disk of an abandoned history
//
// model/restart.pml, moves.pml and drains.pml check the rule. The method is from Michael, Ports, Sharma and Szekeres,
// "Recovering Shared Objects Without Stable Storage", 2017.
package rejoin
