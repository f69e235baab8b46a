package catalog

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
)

// newTable returns a table that still lacks its ids and its shards. The indexes that it is
// born with are built like any other, which takes no time while it is empty.
func newTable(c *api.CreateTable, shards uint32) *api.Table {
	t := &api.Table{
		Name: c.Name, Key: c.Key, PartitionFields: c.PartitionFields, Types: c.Types, NarrowNumbers: c.NarrowNumbers,
		Labels: sortedLabels(slices.Clone(c.Labels)), Expires: c.Expires, Replicas: c.Replicas,
		Changes: c.Changes, Origin: c.Origin, Restoring: c.Origin != nil,
	}
	for _, first := range c.Indexes {
		x := &api.Index{Name: first.Name.Index, Definition: first.Definition.CloneVT(), State: api.Index_SAMPLING}
		if x.Definition.Local {
			x.State = api.Index_READY
			t.LocalIndexes = append(t.LocalIndexes, x)
		} else {
			x.Definition.Shards = cmp.Or(x.Definition.Shards, defaultIndexShards(int(shards)))
			x.CreatedShards, x.MinShards = x.Definition.Shards, first.Definition.Shards
			t.Indexes = append(t.Indexes, x)
		}
	}
	return t
}

func defaultIndexShards(baseShards int) uint32 {
	return uint32(max(baseShards/4, minDefaultIndexShards))
}

// checkSameSettings refuses to take an existing table for the one that a request would have made. Labels come and go, and do not count.
func checkSameSettings(t *api.Table, c *api.CreateTable) *api.Error {
	if c.IfAbsent {
		return api.Errorf(api.Error_CONDITION_FAILED, "table %q already exists", t.Name)
	}
	same := t.NarrowNumbers == c.NarrowNumbers && slices.EqualFunc(t.Types, c.Types, (*api.FieldType).EqualVT)
	for _, x := range c.Indexes {
		has, wanted := cmp.Or(topology.LocalIndexNamed(t, x.Name.Index), topology.IndexNamed(t, x.Name.Index)), x.Definition.CloneVT()
		if shards := has.GetDefinition().GetShards(); agreesOnShards(wanted.Shards, has, int(shards)) {
			wanted.Shards = shards
		}
		same = same && has != nil && schema.SameIndex(wanted, has.Definition)
	}
	if !same {
		return api.Errorf(api.Error_INVALID, "table %q already exists, with other types or indexes; drop it first, or choose another name", t.Name)
	}
	return nil
}

// hasFirstIndexes reports whether none of the indexes that a table was born with is still on its way.
func hasFirstIndexes(t *api.Table, c *api.CreateTable) bool {
	return t.Dropping || !slices.ContainsFunc(c.Indexes, func(first *api.CreateIndex) bool {
		x := topology.IndexNamed(t, first.Name.Index)
		return x != nil && (x.State == api.Index_SAMPLING || x.State == api.Index_BUILDING)
	})
}

func (l *leader) setLabels(e *edit, c *api.SetLabels) *api.Error {
	t, err := findTable(l.ahead, c.GetTable())
	if err != nil || t.Dropping {
		return err
	}
	if err := schema.CheckLabels(c.Set); err != nil {
		return shard.AsError(err)
	}
	labels := slices.DeleteFunc(slices.Clone(t.Labels), func(old *api.Label) bool {
		return slices.Contains(c.Remove, old.Name) || slices.ContainsFunc(c.Set, func(set *api.Label) bool { return set.Name == old.Name })
	})
	labels = sortedLabels(append(labels, c.Set...))
	if err := schema.CheckLabels(labels); err != nil {
		return shard.AsError(err)
	}
	labelled := t.CloneVT()
	if labelled.Labels = labels; labelled.SizeVT() > t.SizeVT() {
		if err := l.checkCapacity(t.Name, l.layoutOf(labelled)); err != nil {
			return err
		}
	}
	if !slices.EqualFunc(labels, t.Labels, (*api.Label).EqualVT) {
		e.table(t.Id).Labels = labels
	}
	return nil
}

func sortedLabels(labels []*api.Label) []*api.Label {
	slices.SortFunc(labels, func(a, b *api.Label) int { return cmp.Compare(a.Name, b.Name) })
	return labels
}

// chooseTextRule fixes how a new index compares text. Its rebuilds and shadows keep that, and so does its restore
// from a backup: under another rule, two records that it had accepted could be duplicates, and fail the build.
func (l *leader) chooseTextRule(def *api.IndexDefinition, restored bool) {
	def.Normalized = def.CaseInsensitive && l.hasFormat4() && (def.Normalized || !restored)
}
