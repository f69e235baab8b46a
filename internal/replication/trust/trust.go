// Package trust decides, as a node starts, how far its disk can be trusted. It is the only place that does.
//
// A disk may be an old copy, and a replica that took it for current could undo acknowledged writes. Three things bear on that:
//
//   - the directory's fingerprint, which shows a copy of its files (package fingerprint);
//   - the marker in the machine's memory, which knows how far the last run's log got (package marker);
//   - the log itself: its gaps, and the ticket that a planned stop has left in it (package escrow).
//
// Gather collects that Evidence, and Judge turns it into a Verdict by one table. Two findings must be stored before
// anything is written to the log, so the caller asks for them first: see ShowsCopy and ShowsLostEnd.
//
// What a replica does about the verdict is in package rejoin. What can show only while the node runs is in
// packages absence and rollback. docs/restarts.md explains each case.
package trust

import (
	"math"

	"github.com/ledgerline/ledgerline/api"
)

// Disk is what a start makes of its disk.
type Disk int

// In a new incarnation every replica asks the others before it takes part. The table says which disks begin one.
const (
	// PossiblyOld is a disk that nothing vouches for, as after a reboot.
	PossiblyOld Disk = iota
	// Current is the very disk that the last run wrote.
	Current
	// Escrowed is current if the nodes that hold its escrow say so. Its replicas hear nothing until they have.
	Escrowed
	// New has never had a log.
	New
	// Copied is a copy of a node's files. It decides nothing until it has caught up.
	Copied
	// Damaged may have lost all trace of some replica.
	Damaged
)

func (d Disk) String() string {
	return [...]string{"possibly old", "current", "escrowed", "new", "copied", "damaged"}[d]
}

// AnyReplica is beyond every replica's id.
const AnyReplica = math.MaxUint64

// Verdict is all that a node's replicas know of its start.
type Verdict struct {
	Disk   Disk
	Reason string
	// Incarnation is the last run's if this run resumes that, and otherwise the number of this run.
	Incarnation uint64
	// SameBoot says that the marker is that of this log. What the node knew of its absences, and held for others, is then still so.
	SameBoot bool
	// KeysConfirmed says that the node need not ask which credentials have been revoked.
	KeysConfirmed bool
	// FirstRun says that no earlier run of this store can have held a replica.
	FirstRun bool
	// Copy says that the store is a copy which has yet to catch up. A damaged disk may be one too.
	Copy bool
	// SavedView is the version of the newest view by which an earlier run may have removed a replica.
	SavedView uint64
	// MissingThrough says that damage, in this run or an earlier one, may have taken every record of a replica with an id up to this.
	MissingThrough api.ReplicaID
	// NotMissing holds those of them that were whole when the catalog dropped them.
	NotMissing []api.ReplicaID
}

type rule struct {
	holds bool
	disk  Disk
	// resumes keeps the last run's incarnation, so that no replica has to recover.
	resumes bool
	reason  string
}

// rules is the table. The first row that holds decides.
func (e Evidence) rules() []rule {
	isCopy, hasTicket := e.isCopy(), e.Last.GetTicket() != nil
	return []rule{
		// A gap that summaries account for does not count: each replica knows what that took from it.
		{e.MayLackLogs, Damaged, false, "a gap in the log may have held all of a replica"},
		// The marker alone does not vouch beside a ticket, since the escrow may go to another disk.
		{hasTicket && isCopy, Copied, false, "the directory is a copy, and so is its ticket"},
		{hasTicket, Escrowed, true, "the last run stopped in good order, and left its proof with other nodes"},
		{isCopy && e.MarkerReached, Copied, true, "the directory is a copy that the last run had begun to bring up to date"},
		{isCopy, Copied, false, "the directory is a copy"},
		{e.MarkerReached, Current, true, "the marker in the machine's memory fits the log"},
		{e.isNew(), New, false, "the store has only just joined"},
		{true, PossiblyOld, false, "the machine's memory has no marker that fits the log"},
	}
}

// Judge returns the verdict for a run. If the evidence ShowsLostEnd, that must have been noted, and the evidence gathered again.
func Judge(e Evidence, run uint64) Verdict {
	v := Verdict{
		Incarnation: run, SameBoot: e.MarkerReached && !e.MayLackLogs, Copy: e.isCopy(),
		SavedView: e.Last.GetSavedView(), MissingThrough: e.Last.GetMissingThrough(), NotMissing: e.Last.GetNotMissing(),
	}
	for _, r := range e.rules() {
		if r.holds {
			v.Disk, v.Reason = r.disk, r.reason
			if r.resumes {
				v.Incarnation = e.Last.GetIncarnation()
			}
			break
		}
	}
	v.FirstRun = !v.SameBoot && e.isNew()
	// The view has a file of its own, which may have been rolled back alone.
	v.KeysConfirmed = v.SameBoot && e.Last.GetKeysConfirmed() && e.ViewVersion >= v.SavedView && !e.RevocationsLost
	if e.MayLackLogs {
		v.MissingThrough, v.NotMissing = AnyReplica, nil
	}
	return v
}
