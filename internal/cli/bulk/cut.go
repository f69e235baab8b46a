package bulk

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A cut chooses which of a table's last changes an export has, so that it has no transaction in part and no unique value
// twice. It leans on no clock, and the shards go on writing.
//
// The changes are read in rounds. Each asks every shard for all that had committed before the round began. So whatever
// a change of one round rests on is there by the end of the next: the rest of its transaction, and the change that let
// go of a value which it takes. The cut begins after one whole round. It takes all of its own first round, and from the
// later ones only what those changes rest on. It is complete once it has taken nothing from the last round.
type cut struct {
	rounds int
	// lastTaken is the latest round of which a change is taken.
	lastTaken int
	all       []*cutChange
	// latest has each key's last change.
	latest map[string]*cutChange
	// These have the changes in the order in which they were read.
	byTransaction map[string][]*cutChange
	byValue       map[string][]valueUse
}

type cutChange struct {
	*api.FollowedChange
	segment, round int
	// before is the same key's change before this one, or nil.
	before *cutChange
	taken  bool
}

// valueUse says that a change takes a unique value, or else lets go of it.
type valueUse struct {
	*cutChange
	gains bool
}

func newCut() *cut {
	return &cut{latest: map[string]*cutChange{}, byTransaction: map[string][]*cutChange{}, byValue: map[string][]valueUse{}}
}

// addRound takes each segment's changes since the last round, and reports whether the cut is complete.
func (c *cut) addRound(bySegment [][]*api.FollowedChange) (complete bool) {
	c.rounds++
	for segment, changes := range bySegment {
		for _, change := range changes {
			c.add(&cutChange{FollowedChange: change, segment: segment, round: c.rounds})
		}
	}
	var needed []*cutChange
	for _, change := range c.all {
		if others := c.byTransaction[string(change.Transaction)]; change.round == 1 || len(others) > 0 && others[0].taken {
			needed = append(needed, change)
		}
	}
	for ; len(needed) > 0; needed = c.missingReleases() {
		c.take(needed)
	}
	return c.lastTaken < c.rounds
}

func (c *cut) add(change *cutChange) {
	c.all = append(c.all, change)
	change.before, c.latest[string(change.Key)] = c.latest[string(change.Key)], change
	if id := string(change.Transaction); id != "" {
		c.byTransaction[id] = append(c.byTransaction[id], change)
	}
	for _, value := range change.Releases {
		c.byValue[string(value)] = append(c.byValue[string(value)], valueUse{change, false})
	}
	for _, value := range change.Gains {
		c.byValue[string(value)] = append(c.byValue[string(value)], valueUse{change, true})
	}
}

// take adds some changes to the export, with the earlier ones of their keys and the rest of their transactions.
func (c *cut) take(needed []*cutChange) {
	for ; len(needed) > 0; needed = needed[1:] {
		if change := needed[0]; change != nil && !change.taken {
			change.taken, c.lastTaken = true, max(c.lastTaken, change.round)
			needed = append(append(needed, change.before), c.byTransaction[string(change.Transaction)]...)
		}
	}
}

// missingReleases returns, for each value that the export would have twice, the change by which one owner lets go of it.
// Any owner's would do. The clocks suggest the earliest, which rests on nothing later and so needs no further round.
func (c *cut) missingReleases() (missing []*cutChange) {
	for _, uses := range c.byValue {
		if owners, releases := ownersOf(uses); owners > 1 && len(releases) > 0 {
			missing = append(missing, slices.MinFunc(releases, func(a, b *cutChange) int { return cmp.Compare(a.TimeUs, b.TimeUs) }))
		}
	}
	return missing
}

// ownersOf counts the records that have a value after the changes that are taken. It also returns their next releases.
func ownersOf(uses []valueUse) (owners int, releases []*cutChange) {
	// A record's first use that is not taken tells whether it has the value, or else its last use does.
	telling := map[string]valueUse{}
	for _, use := range uses {
		if earlier, seen := telling[string(use.Key)]; !seen || earlier.taken {
			telling[string(use.Key)] = use
		}
	}
	for _, use := range uses {
		switch {
		case use != telling[string(use.Key)]:
		case use.taken && use.gains:
			owners++
		case !use.taken && !use.gains:
			owners, releases = owners+1, append(releases, use.cutChange)
		}
	}
	return owners, releases
}
