package metrics

import (
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/wire"
)

const maxAwaited = 16

// replicas counts those of this node, and returns the reports of the leaders.
func (s scrape) replicas(view *topology.View, reports []*wire.Report) map[api.ShardID]*wire.Report {
	led, awaited := map[api.ShardID]*wire.Report{}, map[string]bool{}
	var waiting, weak float64
	for _, r := range reports {
		switch shard := view.Shard(r.Shard); {
		case shard == nil:
		case r.Term == 0:
			waiting++
			for _, id := range r.WaitingFor {
				awaited[view.Node(id).GetName()] = true
			}
		default:
			if led[r.Shard] = r; int(r.HealthyReplicas) < min(len(shard.Members), shard.WantedReplicas()) {
				weak++
			}
		}
	}
	s.gauge("catalog_version", "The version of this node's copy of the catalog.", float64(view.Version), nil)
	s.gauge("cluster_shards", "Shards in the whole cluster, by this node's copy of the catalog.", float64(len(view.Shards())), nil)
	s.gauge("shards_led", "Shards that this node leads.", float64(len(led)), nil)
	s.gauge("shards_weak", "Led shards with too few healthy replicas.", weak, nil)
	s.gauge("replicas_waiting", "Replicas that wait to rejoin after a restart.", waiting, nil)
	// Just after a power cut the catalog awaits every node, so the series are bounded.
	names := slices.Sorted(maps.Keys(awaited))
	for _, name := range names[:min(len(names), maxAwaited)] {
		s.gauge("awaited_node", "1 for a node that replicas here wait for.", 1, prometheus.Labels{"name": name})
	}
	return led
}

// shards sums up the shards that this node leads.
func (s scrape) shards(view *topology.View, led map[api.ShardID]*wire.Report) {
	s.consistency(led)
	if catalog := led[api.CatalogShard]; catalog != nil {
		s.catalog(view)
		s.progress(changefeed.AsOf(view, catalog.Progress, time.Now()))
	}
	for _, t := range view.Tables() {
		if t.Dropping {
			continue
		}
		bases := among(led, t.Ranges)
		s.table(t, bases)
		for _, x := range t.Indexes {
			if topology.IndexNamed(t, x.Name) == x {
				s.index(t, x, among(led, x.Ranges))
				s.build(t, x, bases)
			}
		}
	}
}

func (s scrape) consistency(led map[api.ShardID]*wire.Report) {
	var undecided, unchecked float64
	oldest := math.Inf(1)
	for _, r := range led {
		if r.Consistency.GetNoMajority() {
			undecided++
		}
		if at := r.Consistency.GetCheckedAt(); at == 0 {
			unchecked++
		} else {
			oldest = min(oldest, float64(at))
		}
	}
	s.gauge("shards_inconsistent", "Led shards whose replicas differ, with no majority to rebuild from.", undecided, nil)
	s.gauge("shards_unchecked", "Led shards that have never finished a consistency check.", unchecked, nil)
	s.gauge("oldest_check_timestamp_seconds", "When the led shard that was checked longest ago was last found consistent; +Inf if none was.", oldest, nil)
}

func among(led map[api.ShardID]*wire.Report, ranges []*api.Range) (reports []*wire.Report) {
	for _, r := range ranges {
		if report := led[r.Shard]; report != nil {
			reports = append(reports, report)
		}
	}
	return reports
}

// catalog shows what is true of the whole cluster, so only one node shows it.
func (s scrape) catalog(view *topology.View) {
	nodes, moving := map[api.Node_State]float64{}, 0
	for _, n := range view.Nodes() {
		nodes[n.State]++
	}
	for state, name := range api.Node_State_name {
		s.gauge("cluster_nodes", "Nodes in each state. Only the catalog's leader shows it.", nodes[api.Node_State(state)], prometheus.Labels{"state": strings.ToLower(name)})
	}
	for _, shard := range view.Shards() {
		moving += len(shard.Joining)
	}
	following := 0.0
	if view.Role().GetFollowing() != nil {
		following = 1
	}
	s.gauge("standby", "1 if the cluster follows a backup, even during its first restore.", following, nil)
	if lag, known := topology.StandbyLag(view.Role(), time.Now(), 0); known {
		s.gauge("standby_lag_seconds", "How far a standby's tables are behind the cluster that takes the writes.", lag.Seconds(), nil)
	}
	s.gauge("cluster_moves", "Replicas being copied, for repair or balance.", float64(moving), nil)
	for _, t := range view.Tables() {
		if t.Dropping {
			continue
		}
		s.layout(t.Name, "", len(t.Ranges), t.WantedShards)
		for _, x := range t.Indexes {
			if topology.IndexNamed(t, x.Name) == x {
				s.layout(t.Name, x.Name, len(x.Ranges), x.WantedShards)
				s.gauge("index_state", "1 for the state that an index is in.", 1, prometheus.Labels{"table": t.Name, "index": x.Name, "state": stateName(x)})
			}
		}
	}
}

func (s scrape) progress(noted []*api.Progress) {
	for _, p := range changefeed.OnePerName(noted) {
		if p.Table == "" {
			s.gauge("backup_timestamp_seconds", "The latest moment that a backup can restore.", float64(p.ThroughMs)/1000, prometheus.Labels{"to": p.Name})
		} else {
			s.gauge("consumer_lag_seconds", "How far a named reader of a change feed is behind.", float64(p.LagMs)/1000, prometheus.Labels{"table": p.Table, "consumer": p.Name})
		}
	}
}

// layout takes a table's own shards by no index.
func (s scrape) layout(table, index string, shards int, wanted uint32) {
	labels := prometheus.Labels{"table": table, "index": index}
	s.gauge("layout_shards", "The shards of a table or an index.", float64(shards), labels)
	s.gauge("layout_wanted_shards", "The shards that it is to have, while it is being resharded; otherwise 0.", float64(wanted), labels)
}

func stateName(x *api.Index) string {
	if x.State == api.Index_BUILDING && x.Rebuild {
		return "rebuilding"
	}
	return strings.ToLower(x.State.String())
}

func (s scrape) table(t *api.Table, reports []*wire.Report) {
	if len(reports) == 0 {
		return
	}
	var rows, logBytes, results, captured uint64
	for _, r := range reports {
		rows += r.Base.GetRows()
		logBytes += r.Base.GetLogBytes()
		results += r.Base.GetIdempotencyRecords()
		captured += r.Base.GetCapturedBytes()
	}
	labels := prometheus.Labels{"table": t.Name}
	s.gauge("table_rows", "Records in led shards.", float64(rows), labels)
	s.gauge("request_ids", "Writes whose results led shards keep for retries.", float64(results), labels)
	s.gauge("change_feed_bytes", "Changes that led shards keep for a change feed or a backup.", float64(captured), labels)
	s.gauge("change_log_bytes", "Changes that led shards keep for indexes that have yet to take them.", float64(logBytes), labels)
}

func (s scrape) index(t *api.Table, x *api.Index, reports []*wire.Report) {
	if len(reports) == 0 {
		return
	}
	var lag, intents, spreads float64
	for _, r := range reports {
		if r.Index == nil || r.Index.LagMs == nil {
			lag = math.Inf(1)
		}
		lag = max(lag, float64(r.Index.GetLagMs())/1000)
		intents += float64(r.Index.GetIntents())
		spreads += float64(len(r.Index.GetSpreads()))
	}
	labels := prometheus.Labels{"table": t.Name, "index": x.Name}
	if x.State == api.Index_READY {
		s.gauge("index_lag_seconds", "The greatest lag among a ready index's led shards; +Inf if unknown.", lag, labels)
	}
	s.gauge("index_intents", "Claims and leave marks that are not yet decided.", intents, labels)
	s.gauge("index_spread_values", "Hot values that are spread.", spreads, labels)
}

func (s scrape) build(t *api.Table, x *api.Index, bases []*wire.Report) {
	if len(bases) == 0 || x.State != api.Index_BUILDING {
		return
	}
	var rows uint64
	for _, r := range bases {
		for _, scan := range r.Base.GetScans() {
			if scan.Build == x.Build {
				rows += scan.Rows
			}
		}
	}
	s.gauge("build_scanned_rows", "Records of led shards that a build has scanned.", float64(rows), prometheus.Labels{"table": t.Name, "index": x.Name})
}
