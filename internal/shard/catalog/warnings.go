package catalog

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/setting"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A warning tells of a cluster that is whole, but serves badly. Unlike a problem it does not fail `status --check`,
// since the restart that waits for that check may be the cure.

const (
	// A symptom is shown once it has been seen in so many of the last 16 looks, which a failover is too short for.
	lookInterval, looksToWarn = time.Second, 8
	// Calls are slow at several times the limits of the main job, if over a hundredth of a node's take that long.
	slowReadMs, slowWriteMs = 25, 100
	badShare                = 0.01
	// invalidShare is far larger, since every application makes some mistakes.
	invalidShare = 0.2
	// leastBadPerSecond keeps the odd call of an idle cluster from counting.
	leastBadPerSecond = 2
	// A build gets its least share of the time under any load, so one that scans nothing for this long is stuck.
	buildStuckAfter = time.Minute
)

// symptoms say of one second's traffic whether it shows them.
var symptoms = [...]struct {
	shows func(*api.Traffic) bool
	text  string
}{
	{
		func(t *api.Traffic) bool {
			return tooMany(slowerThan(t.Reads, slowReadMs), slowerThan(t.Reads, 0), badShare)
		},
		fmt.Sprintf("Over 1%%%% of the reads on %%s take more than %d ms. `ledgerline top` shows what takes the time.", slowReadMs),
	},
	{
		func(t *api.Traffic) bool {
			return tooMany(slowerThan(t.Writes, slowWriteMs), slowerThan(t.Writes, 0), badShare)
		},
		fmt.Sprintf("Over 1%%%% of the writes on %%s take more than %d ms. The slow calls in the log say where they wait.", slowWriteMs),
	},
	{
		func(t *api.Traffic) bool {
			return tooMany(t.FailuresPerSecond, slowerThan(t.Reads, 0)+slowerThan(t.Writes, 0), badShare)
		},
		"Over 1%% of the calls on %s are refused or fail. See \"Slow or refused requests\" in docs/troubleshooting.md.",
	},
	{
		func(t *api.Traffic) bool {
			return tooMany(t.InvalidWritesPerSecond, slowerThan(t.Writes, 0), invalidShare)
		},
		"Over a fifth of the writes on %s are refused as invalid. If an index is new, check its types.",
	},
}

func tooMany(bad, all, share float32) bool { return bad >= leastBadPerSecond && bad > share*all }

func slowerThan(buckets []*api.Latency, ms float32) (perSecond float32) {
	for _, b := range buckets {
		if b.FromMs >= ms {
			perSecond += b.PerSecond
		}
	}
	return perSecond
}

// warnings is what a leader has lately seen of the nodes' traffic, and of builds.
type warnings struct {
	lookedAt time.Duration
	// seen has a bit for each of the last looks at which a node showed a symptom.
	seen  map[api.NodeID][len(symptoms)]uint16
	scans map[api.BuildID]scanMark
}

// scanMark is a build's count of rows, and when that last changed.
type scanMark struct {
	rows  uint64
	since time.Duration
}

func (w *warnings) look(now time.Duration, view *topology.View, heard census) {
	if now-w.lookedAt < lookInterval {
		return
	}
	last := *w
	*w = warnings{now, map[api.NodeID][len(symptoms)]uint16{}, map[api.BuildID]scanMark{}}
	for node, h := range heard {
		seen := last.seen[node]
		for i, symptom := range symptoms {
			seen[i] <<= 1
			if h.Traffic != nil && symptom.shows(h.Traffic) {
				seen[i] |= 1
			}
		}
		w.seen[node] = seen
	}
	for _, t := range view.Tables() {
		for _, x := range t.Indexes {
			if x.State != api.Index_BUILDING || x.Paused {
				continue
			}
			mark, known := last.scans[x.Build]
			if rows, _, _ := heard.buildProgress(view, t, x); !known || rows != mark.rows {
				mark = scanMark{rows, now}
			}
			w.scans[x.Build] = mark
		}
	}
}

func (w *warnings) all(view *topology.View, heard census) (all []string) {
	for i, symptom := range symptoms {
		var names []string
		for _, n := range view.Nodes() {
			if bits.OnesCount16(w.seen[n.Id][i]) >= looksToWarn {
				names = append(names, n.Name)
			}
		}
		all = note(all, symptom.text, "node", names)
	}
	for _, t := range view.Tables() {
		for _, x := range t.Indexes {
			if mark, scanning := w.scans[x.Build]; scanning && w.lookedAt-mark.since >= buildStuckAfter {
				const text = "The build of %s/%s has not advanced for %v. Look for a shard without a leader, a full disk or a slow node."
				all = append(all, fmt.Sprintf(text, t.Name, x.Name, (w.lookedAt-mark.since).Round(time.Second)))
			}
		}
	}
	return append(all, heard.differingSettings(view)...)
}

// differingSettings names, for each setting that nodes should share, the nodes that have each of its values.
func (c census) differingSettings(view *topology.View) (all []string) {
	holders := map[string]map[string][]string{}
	for _, n := range view.Nodes() {
		for flag := range strings.FieldsSeq(c[n.Id].Settings) {
			name, value, _ := strings.Cut(flag, "=")
			if holders[name] == nil {
				holders[name] = map[string][]string{}
			}
			holders[name][value] = append(holders[name][value], n.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(holders)) {
		var parts []string
		for _, value := range slices.Sorted(maps.Keys(holders[name])) {
			parts = append(parts, value+" on "+listOf("node", holders[name][value]))
		}
		if len(parts) > 1 && setting.Find(view.Settings, name) == nil {
			all = append(all, fmt.Sprintf("Every node should have the same --%s, but it is %s.", name, strings.Join(parts, ", and ")))
		}
	}
	return all
}
