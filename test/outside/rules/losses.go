package rules

import "github.com/ledgerline/ledgerline/test/outside/history"

// lost is the times that an operator has given up, and the writes that were made in them.
type lost struct {
	history.Losses
	stamps map[int64]bool
}

// setLossesAside returns the history as it would be had no write or read been made in the times that were lost.
// The load holds its writers at both ends of such a time, so each write is wholly inside or outside it.
func setLossesAside(calls []history.Call) (kept []history.Call, _ lost) {
	l := lost{stamps: map[int64]bool{}}
	for _, c := range calls {
		if c.Loss {
			l.Losses = append(l.Losses, c)
		}
	}
	for _, c := range calls {
		switch {
		case c.Write == nil && c.Read == nil || !l.Touch(c.Sent, c.Done):
			kept = append(kept, c)
		case c.Write != nil:
			l.stamps[c.Write.Args.Stamp] = true
		}
	}
	return kept, l
}
