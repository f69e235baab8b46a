package checker

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// owners is the model of one unique value (P2). Several records may share it
// only while the index is being built, or has been dropped.
type owners struct {
	keys     []string // sorted
	enforced bool
}

func (o owners) equal(p owners) bool { return o.enforced == p.enforced && slices.Equal(o.keys, p.keys) }

func (o owners) has(key string) bool { return slices.Contains(o.keys, key) }

func (o owners) set(key string, holds bool) (owners, bool) {
	switch at, has := slices.BinarySearch(o.keys, key); {
	case holds && !has:
		o.keys = slices.Insert(slices.Clone(o.keys), at, key)
	case !holds && has:
		o.keys = slices.Delete(slices.Clone(o.keys), at, at+1)
	}
	return o, !o.enforced || len(o.keys) <= 1
}

// unique is all that the history says about one value of a unique index.
type unique struct {
	index *index
	value string
	name  string
	// holders may have had the value at some time.
	holders []*life
	answers []step[owners]
}

// uniques finds the values of unique indexes, and keeps them in order of discovery.
type uniques struct {
	all []*unique
	by  map[*index]map[string]*unique
}

func (us *uniques) of(x *index, r history.Record) *unique {
	value := x.value(r)
	if us.by[x] == nil {
		us.by[x] = map[string]*unique{}
	}
	if us.by[x][value] == nil {
		u := &unique{index: x, value: value, name: fmt.Sprintf("ownership of %s in %s", r.Project(x.Partition...), x.Name)}
		us.by[x][value] = u
		us.all = append(us.all, u)
	}
	return us.by[x][value]
}

func (u *unique) heldBy(r history.Record) bool {
	_, ok := u.index.entry(r, u.value)
	return ok
}

func (c *checker) checkOwners() {
	us := &uniques{by: map[*index]map[string]*unique{}}
	for _, x := range c.indexes {
		if x.Unique && x.table != nil {
			findHolders(us, x)
			c.addLookups(us, x)
		}
	}
	for _, t := range c.tables {
		for _, l := range t.lives {
			for _, w := range l.refused {
				if w.Failure == history.Duplicate {
					c.addDuplicate(us, t, l, w)
				}
			}
		}
	}
	for _, u := range us.all {
		c.Values++
		s := search[owners]{promise: u.index.blame(P2), subject: u.name, equal: owners.equal, seen: u.steps(false)}
		if slices.ContainsFunc(u.holders, func(l *life) bool { return len(l.open) > 0 }) {
			s.all = func() []step[owners] { return u.steps(true) }
		}
		s.run(c)
	}
}

func findHolders(us *uniques, x *index) {
	for _, l := range x.table.lives {
		l.may(dawn, never, func(r history.Record) bool {
			for _, variant := range x.held(r) {
				if u := us.of(x, variant); !slices.Contains(u.holders, l) {
					u.holders = append(u.holders, l)
				}
			}
			return false
		})
	}
}

func (c *checker) addLookups(us *uniques, x *index) {
	for _, q := range x.pages {
		var found []string
		for _, row := range q.Rows {
			found = append(found, x.table.life(row.Record).key)
			if _, ok := x.mayMatch(q, row.Record); !ok {
				c.violate(x.blame(P4), q, "the lookup returned a record that does not match")
			}
		}
		if len(found) == 0 && q.Search.Filter != nil {
			continue
		}
		u := us.of(x, q.Search.Match)
		u.answers = append(u.answers, observation(q, fmt.Sprint("is found with ", found), func(o owners) bool { return slices.Equal(o.keys, found) }))
	}
}

// addDuplicate finds the value that a refusal was about. The refusal does not
// name it, so where several may have been taken, that is enough.
func (c *checker) addDuplicate(us *uniques, t *table, l *life, w *history.Op) {
	var wanted, taken []*unique
	want := func(record history.Record) {
		for _, x := range c.indexes {
			exists := x.table == t && x.created <= w.Done && w.Sent <= x.gone
			for _, variant := range x.held(record) {
				if x.Unique && exists && !slices.Contains(wanted, us.of(x, variant)) {
					wanted = append(wanted, us.of(x, variant))
				}
			}
		}
	}
	l.may(w.Sent, w.Done, func(old history.Record) bool {
		records := outcomes(w, old)
		if w.Kind == history.KindPut {
			records = []history.Record{w.Fields} // A duplicate may be found before a condition fails.
		}
		for _, record := range records {
			want(record)
		}
		return false
	})
	for _, u := range wanted {
		if c.wantedTwice(w, u) {
			return
		}
		for _, other := range u.holders {
			if other != l && other.may(w.Sent, w.Done, u.heldBy) {
				taken = append(taken, u)
				break
			}
		}
	}
	switch len(taken) {
	case 0:
		c.violate(P2, w, "refused as a duplicate, but no other record had any of its values during the call, in a unique index that existed then")
	case 1:
		other := func(o owners) bool { return len(o.keys) > 1 || (len(o.keys) == 1 && !o.has(l.key)) }
		taken[0].answers = append(taken[0].answers, observation(w, "is refused to "+l.key, other))
	}
}

func (u *unique) steps(withOpen bool) []step[owners] {
	steps := slices.Clone(u.answers)
	if x := u.index; x.ready < x.dropped {
		enforce := func(o owners) (owners, bool) { return owners{o.keys, true}, len(o.keys) <= 1 }
		steps = append(steps, change(x.ready, x.ready, enforce, "must be unique from now on", nil))
	}
	if at := u.index.dropped; at != never {
		relax := func(o owners) (owners, bool) { return owners{o.keys, false}, true }
		steps = append(steps, change(at, at, relax, "need not be unique any more", nil))
	}
	var changes []ownerChange
	for _, l := range u.holders {
		blurred := never
		if withOpen && len(l.open) > 0 {
			blurred = l.open[0].Sent
			steps = append(steps, u.openSteps(l)...)
		}
		changes = append(changes, u.changes(l, blurred)...)
	}
	steps = append(steps, joinTransfers(changes)...)
	for i, s := range steps {
		steps[i] = u.withExpiry(s)
	}
	return steps
}

// changes returns the steps at which a record gained or lost the value. From
// the time `blurred` on, an open write may lie between any two of its states,
// so each state says anew whether it has the value. So does one that may follow an expiry.
func (u *unique) changes(l *life, blurred time.Duration) []ownerChange {
	var steps []ownerChange
	held, expired := false, false
	for _, s := range l.states {
		holds, exact := u.heldBy(s.Record), s.sure < blurred && !expired
		if holds != held || !exact {
			apply := func(o owners) (owners, bool) {
				next, ok := o.set(l.key, holds)
				return next, ok && (!exact || o.has(l.key) != holds)
			}
			steps = append(steps, ownerChange{change(s.from, s.sure, apply, verb(holds)+l.key, s.write), holds})
		}
		held, expired = holds, holds && l.mayExpire(s, never)
	}
	return steps
}

// openSteps returns what each open write may do to the value. Such a step never
// fails: if the value was taken, the write was refused.
func (u *unique) openSteps(l *life) []step[owners] {
	var steps []step[owners]
	for _, w := range l.open {
		for _, holds := range []bool{true, false} {
			possible := l.may(w.Sent, never, func(old history.Record) bool {
				does := func(record history.Record) bool { return u.heldBy(record) == holds }
				return !does(old) && slices.ContainsFunc(outcomes(w, old), does)
			})
			take := u.withExpiry(change(w.Sent, never, func(o owners) (owners, bool) { return o.set(l.key, holds) }, "", w))
			apply := func(o owners) (owners, bool) {
				if next, ok := take.apply(o); ok {
					return next, true
				}
				return o, true
			}
			if possible {
				steps = append(steps, change(w.Sent, never, apply, "perhaps "+verb(holds)+l.key, w))
			}
		}
	}
	return steps
}

func verb(holds bool) string {
	if holds {
		return "is held by "
	}
	return "is not held by "
}
