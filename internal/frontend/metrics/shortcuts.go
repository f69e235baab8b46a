package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
)

var shortcutsDesc = prometheus.NewDesc("ledgerline_shortcuts_total", "Uses of a shortcut. Only the builds for fault runs count them.", []string{"name"}, nil)

func (s scrape) shortcuts() {
	for name, n := range shortcut.Uses() {
		if n > 0 {
			s <- prometheus.MustNewConstMetric(shortcutsDesc, prometheus.CounterValue, float64(n), shortcut.Name(name).String())
		}
	}
}
