package topology

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// History says where a copy of the catalog comes from. A version alone does not, since a catalog
// that has lost its latest changes goes on from an earlier version, on a new timeline.
type History struct {
	// Timelines are the latest that the catalog has begun, oldest first.
	Timelines []*api.Timeline
	Version   uint64
}

// History returns the view's.
func (v *View) History() History {
	return History{v.shards[api.CatalogShard].GetTimelines(), v.Version}
}

// Timeline returns the id of the present timeline. A cluster's first has 0.
func (h History) Timeline() uint64 {
	if len(h.Timelines) == 0 {
		return 0
	}
	return h.Timelines[len(h.Timelines)-1].Id
}

// after returns the timeline that branches off another, or nil.
func (h History) after(timeline uint64) *api.Timeline {
	for _, t := range h.Timelines {
		if t.Parent == timeline {
			return t
		}
	}
	return nil
}

// Has reports whether the catalog was once at a version of a timeline, or is now.
func (h History) Has(timeline, version uint64) bool {
	if timeline == h.Timeline() {
		return version <= h.Version
	}
	next := h.after(timeline)
	return version == 0 || next != nil && version <= next.After
}

// Includes reports whether another history is this one, or an earlier part of it.
func (h History) Includes(other History) bool { return h.Has(other.Timeline(), other.Version) }

// Forked reports whether each of two histories has something that the other lacks.
func (h History) Forked(other History) bool { return !h.Includes(other) && !other.Includes(h) }

// Left reports whether this history has branched off a timeline.
func (h History) Left(timeline uint64) bool { return h.after(timeline) != nil }

// Skipped reports whether this history has passed over a version, so that only a lost branch can have had it.
func (h History) Skipped(version uint64) bool {
	return slices.ContainsFunc(h.Timelines, func(t *api.Timeline) bool { return t.After < version && version < t.First })
}

// Outranks decides between two forked histories whose catalogs both work. It goes by how they parted, so it never changes its mind.
// An operator's word comes first, and of two such the one that gave up fewer replicas. Otherwise the one that forgot less wins.
func (h History) Outranks(other History) bool {
	shared := h.Timeline()
	for i := len(h.Timelines) - 1; i >= 0 && shared != other.Timeline() && !other.Left(shared); i-- {
		shared = h.Timelines[i].Parent
	}
	mine, theirs := h.after(shared), other.after(shared)
	switch {
	case shared != other.Timeline() && theirs == nil: // They parted longer ago than either remembers.
		return h.Version > other.Version
	case mine.GetGivenUp() != theirs.GetGivenUp():
		return theirs.GetGivenUp() == 0 || mine.GetGivenUp() != 0 && mine.GivenUp < theirs.GivenUp
	case mine == nil || theirs == nil:
		return mine == nil
	}
	return cmp.Or(cmp.Compare(mine.After, theirs.After), cmp.Compare(theirs.Id, mine.Id)) > 0
}

// Holders returns the nodes that have a replica which has not been given up.
func (v *View) Holders() map[api.NodeID]bool {
	holders := map[api.NodeID]bool{}
	for _, s := range v.shards {
		for _, m := range s.Members {
			if !m.GivenUp && !v.nodes[m.Node].GetGivenUp() {
				holders[m.Node] = true
			}
		}
	}
	return holders
}

// Witnesses returns the nodes that may know of a later history: the holders, and any other that the catalog could
// have given replicas since. That is every node but those that an operator has given up or drained.
func (v *View) Witnesses() map[api.NodeID]bool {
	witnesses := v.Holders()
	for _, n := range v.nodes {
		if !n.GivenUp && n.State != api.Node_DRAINING {
			witnesses[n.Id] = true
		}
	}
	return witnesses
}

// Reset is Apply for a delta that the catalog's leader has confirmed. A whole one replaces a view of another history, whatever its version.
func (v *View) Reset(d *api.Delta) *View {
	if d.Since == 0 {
		if whole := new(View).Apply(d); whole.History().Forked(v.History()) {
			return whole
		}
	}
	return v.Apply(d)
}
