package report

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/internal/lab/bench/usage"
)

// Machines has what each whole machine did in one second. A machine has the same place in every second.
type Machines struct {
	Servers    []usage.Machine `json:"server_machines,omitempty"`
	Generators []usage.Machine `json:"generator_machines,omitempty"`
}

// Load describes how busy some machines were, the kernel and all other programs included.
type Load struct {
	// The share of a machine's time that was not idle.
	Median  float64 `json:"median_busy_percent"`
	Busiest float64 `json:"highest_busy_percent"`
	// Stolen is the share of all their time that their hosts withheld.
	Stolen  float64 `json:"stolen_percent"`
	CPU     float64 `json:"cpu_us_per_op"`
	Packets float64 `json:"packets_per_op"`
}

func (l *Load) String() string {
	return fmt.Sprintf("%.0f%% busy (at most %.0f%%, %.1f%% stolen), %.0f us and %.1f packets/op",
		l.Median, l.Busiest, l.Stolen, l.CPU, l.Packets)
}

// load returns nil if none of the machines was metered.
func (s Series) load(of func(Second) []usage.Machine) *Load {
	each := map[int]usage.Machine{}
	for _, second := range s {
		for i, m := range of(second) {
			each[i] = each[i].Plus(m)
		}
	}
	var all usage.Machine
	var busy []float64
	for _, m := range each {
		if all = all.Plus(m); m.Busy > 0 {
			busy = append(busy, 100*(m.Busy+m.Stolen)/(m.Busy+m.Stolen+m.Idle))
		}
	}
	if len(busy) == 0 {
		return nil
	}
	slices.Sort(busy)
	answers := max(s.Rate()*float64(len(s)), 1)
	return &Load{
		Median: busy[len(busy)/2], Busiest: busy[len(busy)-1], Stolen: 100 * all.Stolen / (all.Busy + all.Stolen + all.Idle),
		CPU: 1e6 * all.Busy / answers, Packets: all.Packets / answers,
	}
}
