package checker

import (
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// An expiry is a delete that no client sent, and that may come at any time after its record's. As one more open write
// for each version it would double the search each time. So a search lets a record expire only when the next step is
// impossible otherwise. That loses no order: until then nothing has depended on it, and it is no less due for being later.

// due returns the earliest time at which a record may expire, which is after never if it may not.
func (t *table) due(r history.Record) time.Duration {
	const fiveYears = 5 * 365 * 24 * time.Hour
	if t.Expiry != nil {
		if seconds, ok := r[t.Expiry.Field].(int64); ok && seconds > 0 && seconds < int64(never/time.Second) {
			// A time that is further in the past is taken for something else.
			if at := time.Duration(seconds)*time.Second - t.Expiry.Epoch; at > t.began-fiveYears {
				return at - t.Expiry.Early
			}
		}
	}
	return never + 1
}

// mayExpire reports whether a state may have ended by expiry before some time.
func (l *life) mayExpire(s *state, to time.Duration) bool {
	to = min(to, s.until)
	due := func(r history.Record) bool { return l.table.due(r) <= to }
	return l.table.Expiry != nil && s.seen <= to && (due(s.Record) || slices.ContainsFunc(l.unseen(s, to), due))
}

// expired is the register once its record has expired.
func (t *table) expired(r register) register {
	return register{Row: history.Row{Version: r.Version}, unseen: true, turn: r.turn, notBefore: max(r.notBefore, t.due(r.Record)-t.began)}
}

// withExpiry lets a key's record expire just before any of its steps.
func (t *table) withExpiry(steps []step[register]) []step[register] {
	if t.Expiry == nil {
		return steps
	}
	for i, s := range steps {
		try := func(r register) (register, bool) {
			next, ok := s.apply(r)
			next.notBefore = max(next.notBefore, r.notBefore)
			return next, ok && s.to-t.began >= r.notBefore
		}
		steps[i].apply = func(r register) (register, bool) {
			if next, ok := try(r); ok || t.due(r.Record) > s.to {
				return next, ok
			}
			return try(t.expired(r))
		}
	}
	return steps
}

// expiryBefore returns an expiry that may precede an open write. That is never impossible, so withExpiry would not try one.
func (t *table) expiryBefore(w *history.Op) step[register] {
	return change(w.Sent, never, func(r register) (register, bool) {
		if t.due(r.Record) <= never {
			r = t.expired(r)
		}
		return r, true
	}, "may expire", nil)
}

// withExpiry lets the owners of a value expire just before a step. It is for an index that is as old as its table, and so has one owner at most.
func (u *unique) withExpiry(s step[owners]) step[owners] {
	if u.index.table.Expiry == nil {
		return s
	}
	apply := s.apply
	s.apply = func(o owners) (owners, bool) {
		if next, ok := apply(o); ok {
			return next, true
		}
		for _, l := range u.holders {
			if o.has(l.key) && slices.ContainsFunc(l.states, func(st *state) bool { return st.until >= s.from && l.mayExpire(st, s.to) }) {
				o, _ = o.set(l.key, false)
			}
		}
		return apply(o)
	}
	return s
}

// checkExpired demands that the final scan of a table has no record that should have gone long before.
func (c *checker) checkExpired(t *table, scan *history.Op) {
	if t.Expiry == nil || t.Expiry.Late == 0 {
		return
	}
	for _, row := range scan.Rows {
		l := t.life(row.Record)
		overdue := func(s *state) bool {
			return s.Version == row.Version && max(t.due(s.Record)+t.Expiry.Early, s.sure)+t.Expiry.Late < scan.Sent
		}
		if slices.ContainsFunc(l.states, overdue) {
			c.violate(Audit, scan, "%s has not expired: %s", l.key, row.Record)
		}
	}
}
