package rules

import "github.com/ledgerline/ledgerline/test/outside/history"

// checkCommitTime demands that a feed names each change's transaction, and gives all its changes one time.
func (t table) checkCommitTime(c history.Call, change history.Change, by *event) {
	if t.commitTimes[by] == 0 {
		t.commitTimes[by] = change.Time
	}
	t.demand(change.Txn == by.txn && change.Time == t.commitTimes[by], "commit-time", c,
		"%+v is of the transaction %q, which had the time %v", change, by.txn, t.commitTimes[by])
}

// restored names a transaction in the restore with the given bounds.
type restored struct {
	bounds span
	txn    string
}

// checkWhole demands that a restore has all of a transaction or none, also across its tables.
func (t table) checkWhole(c history.Call) {
	bounds := span{c.Sent, c.Done}
	for key, l := range t.lives {
		row := rowOf(c.Read, key)
		first, last, found := l.shown(row, bounds)
		if !found || !row.Exists() && l.during(bounds).mayExpire() {
			continue
		}
		for place, s := range l {
			if s.by == nil || s.by.txn == "" || first < place && place <= last {
				continue
			}
			id, has := restored{bounds, s.by.txn}, place <= first
			if had, isKnown := t.isRestored[id]; isKnown {
				t.demand(has == had, "whole", c, "it has a part of the transaction %s, and %v as %+v", id.txn, key, row)
			}
			t.isRestored[id] = has
		}
	}
}

// finalEmails returns, for each transaction, the emails that it gives to its records. A delete gives an empty one.
func finalEmails(calls []history.Call) map[string]map[history.Key]string {
	emails := map[string]map[history.Key]string{}
	for _, c := range calls {
		w := c.Write
		if w == nil || w.Txn == "" || w.Op != history.Put && w.Op != history.Move && w.Op != history.Delete {
			continue
		}
		if emails[w.Txn] == nil {
			emails[w.Txn] = map[history.Key]string{}
		}
		emails[w.Txn][w.Args.Key] = apply(w, history.Record{}).Email
	}
	return emails
}

// checkSwaps demands that a login finds an owner while its email only passes from hand to hand within transactions.
func (t table) checkSwaps(calls []history.Call) {
	owned := t.timesOwned()
	for _, c := range calls {
		if c.Read == nil || c.Read.Kind != history.Login {
			continue
		}
		for _, s := range owned[c.Read.Scope.Email] {
			if s.from < c.Sent && c.Done < s.to {
				t.demand(len(c.Read.Rows) == 1, "swap", c,
					"%s has the owners %+v, but had one from %v to %v", c.Read.Scope.Email, c.Read.Rows, s.from, s.to)
			}
		}
	}
}

// timesOwned returns the spans throughout which each email certainly had an owner.
func (t table) timesOwned() map[string][]span {
	type handover struct {
		email string
		by    *event
	}
	// For each gain of an email, this has the event by which that record lost it again, or nil.
	lossAfter, isLoss := map[handover]*event{}, map[handover]bool{}
	for _, l := range t.lives {
		held := map[string]handover{}
		for _, s := range l {
			for email, gain := range held {
				if !history.Overlap(email, s.Email) {
					lossAfter[gain], isLoss[handover{email, s.by}] = s.by, true
					delete(held, email)
				}
			}
			for _, email := range history.Elements(s.Email) {
				if _, isHeld := held[email]; !isHeld {
					held[email] = handover{email, s.by}
					lossAfter[held[email]] = nil
				}
			}
		}
	}
	owned := map[string][]span{}
	for gain, loss := range lossAfter {
		if isLoss[gain] {
			continue
		}
		for range lossAfter { // This bounds the walk, since a wrong history may have a circle.
			next, isGain := lossAfter[handover{gain.email, loss}]
			if !isGain {
				break
			}
			loss = next
		}
		s := span{gain.by.to, never}
		if loss != nil {
			s.to = loss.from
		}
		owned[gain.email] = append(owned[gain.email], s)
	}
	return owned
}
