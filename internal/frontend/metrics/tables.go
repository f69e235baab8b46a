package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/ledgerline/internal/replication/usage"
	"github.com/ledgerline/ledgerline/internal/shard"
)

var (
	tableDurationDesc = prometheus.NewDesc("ledgerline_table_request_duration_seconds",
		"From the arrival of a request for a table, or one of its indexes, to its reply.", []string{"table", "op"}, nil)
	tableStageDesc = prometheus.NewDesc("ledgerline_table_request_stage_seconds_total",
		"What those requests have spent their time on.", []string{"table", "op", "stage"}, nil)
)

func (s scrape) tableWaits(all map[usage.Kind]usage.Waits) {
	for kind, waits := range all {
		var total time.Duration
		for stage := range shard.Stages {
			if spent := waits.Stages[stage]; spent > 0 {
				total += spent
				s <- prometheus.MustNewConstMetric(tableStageDesc, prometheus.CounterValue, spent.Seconds(), kind.Table, kind.Operation, stage.String())
			}
		}
		buckets, count := map[float64]uint64{}, uint64(0)
		for i, bound := range usage.Bounds {
			count += waits.Buckets[i]
			buckets[bound.Seconds()] = count
		}
		count += waits.Buckets[len(usage.Bounds)]
		s <- prometheus.MustNewConstHistogram(tableDurationDesc, count, total.Seconds(), buckets, kind.Table, kind.Operation)
	}
}
