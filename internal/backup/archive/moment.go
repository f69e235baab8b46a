package archive

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// Moment spells a commit time in full, as RFC 3339 does.
func Moment(us int64) string { return time.UnixMicro(us).UTC().Format("2006-01-02T15:04:05.000000Z") }

// Complete refuses a backup that has yet to reach its first cut.
func (m *Manifest) Complete(s store.Store) error {
	if m.ThroughUs == 0 {
		return fmt.Errorf("the backup is incomplete, as %v/%s says; run `ledgerline backup` again to finish it", s,
			manifestName)
	}
	return nil
}

// Choose returns the copies that restore a moment: of some tables, or of all that existed then. It never leaves one out
// in silence. With no moment it takes the last that has them all, which for a table that was dropped is its end.
func (m *Manifest) Choose(s store.Store, atUs int64, tables []string) (_ int64, chosen []*Copy, _ error) {
	if err := m.Complete(s); err != nil {
		return 0, nil, err
	}
	latest := m.ThroughUs
	for _, name := range tables {
		copies := m.usable(name)
		if len(copies) == 0 {
			return 0, nil, fmt.Errorf("the backup has no table %q; `ledgerline backup verify` lists those that it has", name)
		}
		latest = min(latest, lastOf(copies).ThroughUs)
	}
	if atUs = cmp.Or(atUs, latest); atUs > m.ThroughUs {
		return 0, nil, fmt.Errorf("the backup ends at %s, before %s", Moment(m.ThroughUs), Moment(atUs))
	}
	if atUs < m.PrunedUs {
		return 0, nil, fmt.Errorf("the backup has been pruned, and begins at %s, after %s", Moment(m.PrunedUs),
			Moment(atUs))
	}
	all := len(tables) == 0
	if all {
		for _, c := range m.Copies {
			if c.Has(atUs) || (c.SinceUs < atUs || c.SinceUs == 0) && (c.GoneUs == 0 || atUs < c.GoneUs) {
				tables = append(tables, c.Table)
			}
		}
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(tables))) {
		copies := m.usable(name)
		at := slices.IndexFunc(copies, func(c *Copy) bool { return c.Has(atUs) })
		if at < 0 {
			return 0, nil, fmt.Errorf("the backup does not have table %q at %s%s; choose another moment, or name other tables with --table", name, Moment(atUs), spans(copies))
		}
		chosen = append(chosen, copies[at])
	}
	for _, span := range m.Unseen {
		if all && span.AfterUs < atUs && atUs < span.BeforeUs {
			return 0, nil, fmt.Errorf("a table that the backup never saw may have existed at %s, and been dropped by %s; "+
				"choose another moment, or name the tables with --table", Moment(atUs), Moment(span.BeforeUs))
		}
	}
	return atUs, chosen, nil
}

// ChooseEnds is Choose for a caller who wants the last writes of some tables, and no certain moment. A table whose drop
// the backup has seen does not hold the moment back: its copy is chosen though it ends earlier, since nothing can have
// changed it since. A moment is given only to go on with an earlier choice.
func (m *Manifest) ChooseEnds(s store.Store, atUs int64, tables []string) (int64, []*Copy, error) {
	var ended []*Copy
	var others []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(tables))) {
		copies := slices.DeleteFunc(m.usable(name), func(c *Copy) bool { return atUs != 0 && c.FromUs > atUs })
		if len(copies) > 0 && lastOf(copies).DroppedUs != 0 && (atUs == 0 || lastOf(copies).ThroughUs <= atUs) {
			ended = append(ended, lastOf(copies))
		} else {
			others = append(others, name)
		}
	}
	switch {
	case len(ended) == 0:
		return m.Choose(s, atUs, others)
	case len(others) == 0:
		return cmp.Or(atUs, lastOf(ended).ThroughUs), ended, nil
	}
	atUs, _, err := m.Choose(s, atUs, others)
	if err != nil {
		return 0, nil, err
	}
	var earlier []*Copy
	for _, c := range ended {
		if c.ThroughUs <= atUs {
			earlier = append(earlier, c)
		} else { // A table that lacks its last writes has put the moment before this one's drop.
			others = append(others, c.Table)
		}
	}
	_, chosen, err := m.Choose(s, atUs, others)
	return atUs, append(chosen, earlier...), err
}

// lastOf goes by the copies' ends, since a dropped table that is copied again comes after its successor in the list.
func lastOf(copies []*Copy) *Copy {
	return slices.MaxFunc(copies, func(a, b *Copy) int { return cmp.Compare(a.ThroughUs, b.ThroughUs) })
}

// Has reports whether the copy can restore a moment.
func (c *Copy) Has(atUs int64) bool { return c.FromUs <= atUs && atUs <= c.ThroughUs }

func (m *Manifest) usable(table string) []*Copy {
	return slices.DeleteFunc(slices.Clone(m.Copies), func(c *Copy) bool { return c.Table != table || c.ThroughUs == 0 })
}

func spans(copies []*Copy) string {
	const most = 5
	var text strings.Builder
	for i, c := range copies[max(len(copies)-most, 0):] {
		text.WriteString([]string{", but", ", and"}[min(i, 1)])
		if c.FromUs == c.ThroughUs {
			fmt.Fprintf(&text, " at %s", Moment(c.FromUs))
		} else {
			fmt.Fprintf(&text, " from %s to %s", Moment(c.FromUs), Moment(c.ThroughUs))
		}
	}
	return text.String()
}
