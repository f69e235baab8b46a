package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

var (
	costLabels = []string{"cause", "resource", "class"}

	refusalsDesc = prometheus.NewDesc("ledgerline_refusals_total", "Tries that were turned away.", costLabels, nil)
	waitsDesc    = prometheus.NewDesc("ledgerline_waits_total", "Times that work had to wait.", costLabels, nil)
	waitedDesc   = prometheus.NewDesc("ledgerline_wait_seconds_total", "How long work has waited.", costLabels, nil)
	changesDesc  = prometheus.NewDesc("ledgerline_leader_changes_total",
		"Hand-overs begun, terms given up, elections won, and spells of sickness.", []string{"cause", "event"}, nil)
)

// causes takes the lanes' counts, and adds those of the rest of the process.
func (s scrape) causes(counts *cause.Counts) {
	counts.Add(&cause.Process)
	for key, cost := range counts.Costs() {
		labels := []string{key.Why.String(), string(key.Why.Resource()), key.Class.String()}
		if cost.Refusals > 0 {
			s <- prometheus.MustNewConstMetric(refusalsDesc, prometheus.CounterValue, float64(cost.Refusals), labels...)
		}
		if cost.Waits > 0 {
			s <- prometheus.MustNewConstMetric(waitsDesc, prometheus.CounterValue, float64(cost.Waits), labels...)
			s <- prometheus.MustNewConstMetric(waitedDesc, prometheus.CounterValue, cost.Waited.Seconds(), labels...)
		}
	}
	for why, n := range counts.Changes() {
		s <- prometheus.MustNewConstMetric(changesDesc, prometheus.CounterValue, float64(n), why.String(), string(why.Event()))
	}
}
