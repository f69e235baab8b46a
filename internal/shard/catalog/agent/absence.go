package agent

// While a node is long absent it may be given up, and keys may be revoked without it (package absence).
// So the agent then doubts its view and its keys, and counts only the answers to questions that it asks afterwards.

// absence is what the agent has done about the node's latest absence.
type absence struct {
	number uint64
	// confirmed is the version of a view that the catalog's leader has confirmed since, or 0.
	confirmed uint64
	ended     bool
}

// noteAbsence must be called before any use of a confirmation, since the process may have been paused just before.
func (a *agent) noteAbsence() {
	if number, _ := a.env.Absence(); number != a.absence.number {
		a.env.Log().Info("this node may have been away for long enough to be given up, and asks the catalog")
		a.absence, a.keys = absence{number: number}, keyConfirmation{saving: a.keys.saving}
		a.ledUntil = 0 // That clock stands still while a machine is suspended.
		a.doubt()
	}
}

// endAbsence waits until the confirmed view is saved, so that a restart cannot forget what it says of this node.
func (a *agent) endAbsence() {
	if b := &a.absence; b.number != 0 && !b.ended && b.confirmed != 0 && a.saved >= b.confirmed {
		b.ended = true
		a.env.EndAbsence(b.number)
	}
}
