package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// source is what a table is restored from. As text it is the table's Origin.From.
type source struct {
	backup uint64
	atUs   int64
	table  api.TableID
	// command is a hash of the options that chose the moment and the tables.
	command uint64
}

const sourceFormat = "backup %016x at %s table %d command %016x"

func (s source) String() string {
	return fmt.Sprintf(sourceFormat, s.backup, archive.Moment(s.atUs), s.table, s.command)
}

// sourceOf returns the zero source for a table that no restore of this release has made.
func sourceOf(t *api.Table) (s source) {
	var moment string
	if _, err := fmt.Sscanf(t.GetOrigin().GetFrom(), sourceFormat, &s.backup, &moment, &s.table, &s.command); err != nil {
		return source{}
	}
	at, _ := time.Parse(time.RFC3339Nano, moment)
	s.atUs = at.UnixMicro()
	return s
}

// sameRecords reports whether two sources give the same records, whichever commands chose them.
func (s source) sameRecords(other source) bool {
	other.command = s.command
	return s == other
}

// target is one table to be restored.
type target struct {
	name string
	// from is the table's Origin.From.
	from       string
	definition *api.Table
	replay     *replay
	// backup is the manifest's id, and copy the table's place in it.
	backup uint64
	copy   uint32
	// creation is nil if an earlier run has made the table.
	creation *api.AlterRequest
	// positioned, unless nil, is the copy of the table whose positions it has, which is restored too and at the same moment.
	positioned *archive.Copy
	// noRoom is why the table was made with fewer replicas than it had.
	noRoom error
	// records counts those of the replay.
	records int64
}

// isIn returns the target's table, unless that has been dropped or another has its name.
func (t *target) isIn(view *topology.View) (*api.Table, error) {
	if made := view.TableNamed(t.name); made.GetOrigin().GetFrom() == t.from && !made.Dropping {
		return made, nil
	}
	return nil, fmt.Errorf("table %q has been dropped or replaced meanwhile", t.name)
}

// plan returns the tables that do not serve yet.
func (r *restore) plan(ctx context.Context, m *archive.Manifest) (targets []*target, _ error) {
	if r.As != "" && len(r.Tables) != 1 {
		return nil, errors.New("a new name is for a single table; choose that with --table")
	}
	view, err := readCatalog(ctx, r.client)
	if err != nil {
		return nil, err
	}
	command := schema.Hash(fmt.Appendf(nil, "%d %q %q", r.At.UnixMicro(), slices.Sorted(slices.Values(r.Tables)), r.As))
	var copies []*archive.Copy
	if r.atUs, copies, err = r.choose(m, cmp.Or(r.atUs, r.moment(view, m.ID, command))); err != nil {
		return nil, err
	}
	r.result = Restored{At: time.UnixMicro(r.atUs).UTC()}
	unmatched, resuming, served := slices.Clone(r.WithoutIndexes), false, ""
	for _, c := range copies {
		from := source{m.ID, r.atUs, c.TableID, command}
		t := &target{name: cmp.Or(r.As, c.Table), from: from.String(), backup: m.ID, copy: uint32(slices.Index(m.Copies, c))}
		if t.definition, err = r.definitionOf(c, t.name); err != nil {
			return nil, err
		}
		if err := cmp.Or(m.CheckAhead(r.atUs), c.CheckDoubts(r.atUs)); err != nil && !r.At.IsZero() && !r.AcceptLostWrites {
			return nil, err
		}
		unmatched = leaveOutIndexes(t.definition, unmatched)
		r.warnOfLastWrites(c, m, view)
		r.result.Tables = append(r.result.Tables, t.name)
		existing := view.TableNamed(t.name)
		switch {
		case existing == nil:
		case existing.Dropping || !from.sameRecords(sourceOf(existing)) || (existing.Standby != nil) != (r.follower != 0):
			return nil, taken(existing)
		case !existing.Restoring:
			served = t.name
			continue
		case existing.CreatedShards != r.shardsOf(t) && r.follower == 0: // A follower may have taken over from one with other options.
			return nil, fmt.Errorf("an earlier restore has begun table %q with %d shards; ask for as many, or drop it first",
				t.name, existing.CreatedShards)
		default:
			t.from, resuming = existing.Origin.From, true
		}
		if t.replay, err = newReplay(ctx, r.store, c, r.atUs); err != nil {
			return nil, err
		}
		if existing == nil {
			origin := originOf(t, c, m.Cluster == view.Cluster)
			if r.follower != 0 {
				origin.Follower, origin.FollowedTable, origin.LastStampMs = r.follower, c.TableID, c.LastStampMs
				if version.Has(view.Format, version.EarlierCalls) {
					origin.WithoutReceipts = withoutReceipts(c, r.atUs)
				}
			}
			t.creation = r.creation(t, origin)
			if name, id := schema.Positioned(t.definition); c.Has(r.atUs) {
				if at := slices.IndexFunc(copies, func(o *archive.Copy) bool { return o.Table == name && o.TableID == id && o.Has(r.atUs) }); at >= 0 {
					t.positioned = copies[at]
				}
			}
		}
		targets = append(targets, t)
	}
	if served != "" && !resuming {
		return nil, fmt.Errorf("the cluster already has a table %q, which was restored from this moment and serves; "+
			"drop it only if you want to undo what has been written to it since", served)
	}
	if len(unmatched) > 0 {
		return nil, fmt.Errorf("--without-index: these tables had no index %q at that moment; name one as TABLE/INDEX", unmatched[0])
	}
	return targets, nil
}

func (r *restore) choose(m *archive.Manifest, atUs int64) (int64, []*archive.Copy, error) {
	if r.At.IsZero() {
		return m.ChooseEnds(r.store, atUs, r.Tables)
	}
	return m.Choose(r.store, atUs, r.Tables)
}

func taken(t *api.Table) error {
	state := ""
	if t.Restoring {
		state = ", which a restore of another table, moment or backup has begun"
	}
	return fmt.Errorf("the cluster already has a table %q%s; drop it first, or restore under another name with --table and --as",
		t.Name, state)
}

// moment returns the one that was asked for. Otherwise it returns that of an interrupted run of the same command, since
// the backup may have gone on, or else 0.
func (r *restore) moment(view *topology.View, backup, command uint64) int64 {
	if !r.At.IsZero() {
		return max(r.At.UnixMicro(), 1)
	}
	for _, t := range view.Tables() {
		if from := sourceOf(t); t.Restoring && !t.Dropping && from.backup == backup && from.command == command {
			r.Resuming(time.UnixMicro(from.atUs))
			return from.atUs
		}
	}
	return 0
}

func (r *restore) warn(format string, args ...any) {
	r.result.Warnings = append(r.result.Warnings, fmt.Sprintf(format, args...))
}

// warnOfLastWrites is for whoever asks for the end of a dropped table, and gets less.
func (r *restore) warnOfLastWrites(c *archive.Copy, m *archive.Manifest, view *topology.View) {
	switch kept := view.Table(c.TableID); {
	case c.DroppedUs != 0 || !r.At.IsZero() && r.atUs < c.ThroughUs:
	case m.Cluster == view.Cluster && kept.GetDropping() && isHeld(kept, m.ID):
		r.warn("table %s was dropped after the backup's last cut, and the cluster still has any writes in between; "+
			"to get them, run `ledgerline backup` and then restore again", c.Table)
	case c.GoneUs != 0:
		r.warn("table %s was dropped while the backup did not hold it, so any writes after this moment are missing", c.Table)
		if len(r.Tables) > 1 && r.At.IsZero() {
			r.warn("the other tables end at that moment too; for their later writes, restore them without %s", c.Table)
		}
	}
}

// definitionOf returns the table's definition at the moment. Records get no expiry unless the operator has asked for it,
// since it would at once delete all that have come due since.
func (r *restore) definitionOf(c *archive.Copy, name string) (*api.Table, error) {
	d := c.SchemaAt(r.atUs)
	if next := c.NextSchema(r.atUs); next != nil {
		switch change := r.difference(d, next); {
		case r.Definitions == Later:
			d = next.Table.Table
		case r.Definitions != Earlier && change != "":
			return nil, fmt.Errorf("the backup cannot tell when, between %s and %s, table %q had a change of %s; "+
				"choose one of those moments, or say which definition to take with --definitions earlier or --definitions later",
				archive.Moment(next.AfterUs), archive.Moment(next.FromUs), c.Table, change)
		}
	}
	if d = d.CloneVT(); d.Expires != "" && !r.ResumeExpiry {
		r.warn("no record of table %s expires until you run `ledgerline table expire %s %s`, which deletes those that are overdue",
			name, name, shellWord(d.Expires))
		d.Expires = ""
	}
	return d, nil
}

// difference names what may have changed from one definition to the next, or returns "" if no restored answer rests on it.
func (r *restore) difference(before *api.Table, next *archive.Schema) string {
	after := next.Table.Table
	for _, x := range slices.Concat(before.Indexes, after.Indexes) {
		if !sameIndex(topology.IndexNamed(before, x.Name), topology.IndexNamed(after, x.Name)) {
			return fmt.Sprintf("index %q", x.Name)
		}
	}
	switch {
	case r.ResumeExpiry && before.Expires != after.Expires:
		return "its expiry"
	case !before.Changes.EqualVT(after.Changes):
		return "its change feed"
	case !slices.EqualFunc(before.Labels, after.Labels, (*api.Label).EqualVT):
		return "its labels"
	case next.Missed:
		return "its indexes or settings"
	}
	return ""
}

// sameIndex reports whether two indexes exist, and differ at most in their shards.
func sameIndex(a, b *api.Index) bool {
	if a == nil || b == nil {
		return false
	}
	resharded := a.Definition.CloneVT()
	resharded.Shards = b.Definition.Shards
	return resharded.EqualVT(b.Definition)
}

// leaveOutIndexes takes the indexes that are named as TABLE/INDEX out of a definition, and returns the other names.
func leaveOutIndexes(d *api.Table, names []string) []string {
	d.Indexes = slices.DeleteFunc(d.Indexes, func(x *api.Index) bool {
		count := len(names)
		names = slices.DeleteFunc(names, func(name string) bool { return name == d.Name+"/"+x.Name })
		return len(names) < count
	})
	return names
}

func originOf(t *target, c *archive.Copy, sameCluster bool) *api.Origin {
	origin := &api.Origin{From: t.from}
	for _, f := range t.replay.files {
		origin.AfterVersion = max(origin.AfterVersion, f.MaxVersion)
	}
	if sameCluster && t.name == c.Table {
		origin.Replaces = append(slices.Clone(t.definition.Origin.GetReplaces()), c.TableID)
		origin.Replaces = origin.Replaces[max(len(origin.Replaces)-schema.MaxReplaced, 0):]
	}
	return origin
}

func (r *restore) shardsOf(t *target) uint32 {
	return cmp.Or(uint32(r.Shards), t.definition.WantedShards)
}

var plainWord = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.-]*$`)

// shellWord returns a field's name as part of a command that the operator may paste. A name that a shell or a terminal
// could take for anything but text is left for the operator to fill in.
func shellWord(field string) string {
	if plainWord.MatchString(field) {
		return field
	}
	return "FIELD"
}

func (r *restore) creation(t *target, origin *api.Origin) *api.AlterRequest {
	d := t.definition
	create := &api.CreateTable{
		Name: t.name, Key: d.Key, PartitionFields: d.PartitionFields, Types: d.Types, NarrowNumbers: d.NarrowNumbers,
		Labels: schema.RestoredLabels(d.Labels, time.Now().UnixMilli()),
		Shards: cmp.Or(uint32(r.Shards), d.WantedShards), Replicas: d.Replicas, Origin: origin,
	}
	for _, x := range d.LocalIndexes {
		create.Indexes = append(create.Indexes, &api.CreateIndex{Name: &api.IndexName{Table: t.name, Index: x.Name}, Definition: x.Definition})
	}
	return &api.AlterRequest{Change: &api.AlterRequest_CreateTable{CreateTable: create}}
}
