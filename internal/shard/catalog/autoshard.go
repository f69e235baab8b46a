package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/sizing"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The catalog reshards tables and indexes by itself, as package sizing advises, and in the same way as at an operator's request.
// It looks only while all is well: a failure makes the shards that are left busy, and a repair needs all the room there is.

// watches is what a leader has seen of its tables and indexes. The next leader begins again, which only delays a change.
type watches struct {
	due time.Duration
	all map[watched]*sizing.Watch
}

// watched is a build, or with none a table, for as long as it has so many shards.
type watched struct {
	table  api.TableID
	build  api.BuildID
	shards int
}

// autoshard begins at most one change at a time, so that the next is judged with this one's shards counted.
func (l *leader) autoshard(e *edit) {
	if l.noAutoReshard() || l.term.Now() < l.watches.due {
		return
	}
	l.watches.due = l.term.Now() + l.sizingLimits().LookInterval()
	lanes, well := l.lanesIfWell()
	if !well {
		return
	}
	earlier := l.watches.all
	l.watches.all = map[watched]*sizing.Watch{}
	for _, t := range l.ahead.Tables() {
		still := atRest(t)
		for _, x := range append([]*api.Index{nil}, t.Indexes...) {
			key := watched{t.Id, x.GetBuild(), len(rangesOf(t, x))}
			watch := cmp.Or(earlier[key], &sizing.Watch{})
			l.watches.all[key] = watch
			if !still || !e.empty() {
				continue
			}
			if subject, known := l.subject(t, x, lanes[kindOf(x)]); known {
				if advice, due := watch.Look(l.sizingLimits(), subject); due {
					l.follow(e, t, x, advice)
					delete(l.watches.all, key)
				}
			}
		}
	}
}

// lanesIfWell counts the lanes that each kind of shard can use. It reports whether
// every node is up and has room, and no replica is on the move.
func (l *leader) lanesIfWell() (lanes map[api.Shard_Kind]int, well bool) {
	lanes = map[api.Shard_Kind]int{}
	pools := pools(l.ahead)
	for _, n := range l.ahead.Nodes() {
		if n.State != api.Node_ACTIVE {
			continue
		}
		h, up := l.roll.heard[n.Id]
		if !up || h.Disk.GetState() != api.Disk_OK {
			return nil, false
		}
		for _, p := range pools {
			for _, kind := range p.kinds {
				if p.nodes[n.Id] {
					lanes[kind] += max(h.Lanes, 1)
				}
			}
		}
	}
	return lanes, every(l.ahead.Shards(), func(s *api.Shard) bool { return len(s.Joining) == 0 })
}

// atRest reports whether nothing of a table is being built, resharded or dropped. Its shards' load is then their clients'.
func atRest(t *api.Table) bool {
	return !t.Dropping && t.WantedShards == 0 && every(t.Indexes, func(x *api.Index) bool {
		return x.State == api.Index_FAILED || x.State == api.Index_READY && x.WantedShards == 0 && x.Replaces == 0
	})
}

// rangesOf takes the table itself by no build.
func rangesOf(t *api.Table, x *api.Index) []*api.Range {
	if x == nil {
		return t.Ranges
	}
	return x.Ranges
}

// kindOf returns the kind of those ranges' shards.
func kindOf(x *api.Index) api.Shard_Kind {
	if x == nil {
		return api.Shard_BASE
	}
	return api.Shard_INDEX
}

// subject is not known while some shard lacks a replica, or has a leader that is too new to tell its load and size.
func (l *leader) subject(t *api.Table, x *api.Index, lanes int) (s sizing.Subject, known bool) {
	var given resharded = t
	if x != nil {
		if x.State != api.Index_READY || x.Failure != "" {
			return s, false
		}
		given = x
	}
	ranges := rangesOf(t, x)
	s = sizing.Subject{Least: int(cmp.Or(given.GetMinShards(), given.GetCreatedShards())), Most: schema.MaxShards, Chosen: given.GetMinShards() != 0, Lanes: lanes}
	if s.Least == 0 { // It is from data format 3: see wantTableShards.
		s.Least, s.Chosen = len(ranges), true
	}
	reports := l.roll.heard.reports(l.ahead, ranges)
	for i, r := range reports {
		if r.GetBytes() == 0 || r.Load == nil || int(r.HealthyReplicas) < len(l.ahead.Shard(ranges[i].Shard).Members) {
			return s, false
		}
		s.Shards = append(s.Shards, sizing.Shard{Bytes: int64(r.Bytes), Load: int(*r.Load), Busiest: string(r.Index.GetBusiest()), Share: float64(r.Index.GetBusiestShare())})
		s.Cool = append(s.Cool, narrowable(x, r.Index)...)
	}
	for _, value := range x.GetIsolated() {
		if at, hash := topology.Locate(ranges, schema.Hash(value)), schema.Hash(value); ranges[at].Start == hash && topology.LastHash(ranges, at) == hash {
			s.Shards[at].Isolated = string(value)
		}
	}
	return s, true
}

// narrowable returns a shard's cool values that a new build would make narrower. It would keep what was declared, and what it samples.
func narrowable(x *api.Index, r *wire.IndexReport) (values []string) {
	if x.GetCreatedShards() == 0 { // It is from data format 3, so any of them may have been declared.
		return nil
	}
	for _, s := range r.GetCool() {
		kept := func(k *api.Spread) bool { return string(k.Value) == string(s.Value) && k.Width >= s.Width }
		if !slices.ContainsFunc(x.Declared, kept) && !slices.ContainsFunc(x.Sampled, kept) {
			values = append(values, string(s.Value))
		}
	}
	return values
}

// follow begins a change. If the cluster cannot carry that many shards, it settles for fewer doublings.
func (l *leader) follow(e *edit, t *api.Table, x *api.Index, advice sizing.Advice) {
	have, shards := uint32(len(rangesOf(t, x))), uint32(advice.Shards)
	log := l.term.Log().With("table", t.Name, "index", x.GetName(), "reason", advice.Reason, "from", have)
	for refusal := l.checkShards(t, x, shards); refusal != nil; refusal = l.checkShards(t, x, shards) {
		if shards /= 2; shards < 2*have {
			log.Warn("cannot reshard", "error", refusal.Message)
			return
		}
	}
	log.Info("resharding automatically", "to", shards)
	if x == nil {
		wantTableShards(e, t, shards)
		return
	}
	frozen := slices.DeleteFunc(spreads(x, l.roll.heard.reports(l.ahead, x.Ranges)), func(s *api.Spread) bool { return slices.Contains(advice.Narrow, string(s.Value)) })
	var isolated [][]byte
	for _, value := range advice.Isolated {
		isolated = append(isolated, []byte(value))
	}
	l.addShadow(e, t, x, shards, frozen, isolated)
}
