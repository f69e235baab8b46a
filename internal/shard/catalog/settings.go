package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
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

// checkNewIndex passes any index that DynamoDB's protocol asks for, since that has only plain names.
// Before data format 5 the index cannot say so, and all that shows is whether that protocol has made the table.
func (l *leader) checkNewIndex(t *api.Table, def *api.IndexDefinition) *api.Error {
	plain := def.PlainNames || t.NarrowNumbers && version.Lacks(l.ahead.Format, version.PlainNames)
	restoring := t.Restoring && topology.Restored(t)
	if err := schema.CheckNewIndex(def); err != nil && !restoring && !plain {
		return shard.AsError(err)
	}
	return nil
}

// repeatFirstIndexes treats the indexes that a repeated creation of a table names as if their own creations were repeated.
func (l *leader) repeatFirstIndexes(e *edit, t *api.Table, c *api.CreateTable) *api.Error {
	for _, first := range c.Indexes {
		if x := topology.IndexNamed(t, first.Name.Index); x.GetFailure() != "" && !t.Dropping {
			again := first.CloneVT()
			again.Name.Table = t.Name
			if err := l.createIndex(e, again, false); err != nil {
				*e = *l.edit()
				return err
			}
		}
	}
	return nil
}

// failedFirstIndex refuses to report a table as created while an index that its creation names guards nothing.
func failedFirstIndex(t *api.Table, c *api.CreateTable) *api.Error {
	if t == nil {
		return nil
	}
	for _, first := range c.Indexes {
		if x := topology.IndexNamed(t, first.Name.Index); x.GetState() == api.Index_FAILED {
			return api.Errorf(api.Error_INDEX_NOT_READY, "table %q exists, but the build of its index %q failed: %s", t.Name, x.Name, x.Failure)
		}
	}
	return nil
}

func (l *leader) checkNewIndexes(c *api.CreateTable) (err *api.Error) {
	t := &api.Table{Origin: c.Origin, Restoring: c.Origin != nil, NarrowNumbers: c.NarrowNumbers}
	for _, first := range c.Indexes {
		err = cmp.Or(err, l.checkNewIndex(t, first.Definition))
	}
	return err
}

// maxTextRuleWait is how long the creation of an index waits while awaitsTextRule holds.
const maxTextRuleWait = 3 * time.Second

// awaitsTextRule reports whether an index serves, and is still to be given the new text rule, as just after an upgrade.
func (l *leader) awaitsTextRule(name *api.IndexName) bool {
	t, x, err := findIndex(l.machine.view, name)
	return err == nil && x.State == api.Index_READY && l.mustNormalize(t, x)
}

// untilEnforced returns an obstacle that lasts until every base shard has logged a new build, and so refuses the writes
// that would make it fail. A shard that is silent may still be taking writes, so no wait is long enough to pass it over.
func (l *leader) untilEnforced(name *api.IndexName) func() *api.Error {
	var untilLogged func() *api.Error
	return func() *api.Error {
		t, x, err := findIndex(l.machine.view, name)
		switch {
		case err == nil && x.State == api.Index_SAMPLING:
			return underWay("index %q still waits for a sample of table %q; see `ledgerline status`", x.Name, t.Name)
		case err != nil || x.State != api.Index_BUILDING:
			return nil
		case untilLogged == nil:
			untilLogged = l.untilLogged(t.Id)
		}
		return untilLogged()
	}
}
