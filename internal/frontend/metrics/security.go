package metrics

import "github.com/prometheus/client_golang/prometheus"

func (s scrape) security(from Sources) {
	if from.Audit != nil {
		refused, unwritten := from.Audit.Counts()
		s.counter("access_refusals", "Failed authentication, and calls that lacked a right.", refused)
		s.counter("audit_unwritten", "Audit entries that the disk refused, and that went to the process's log instead.", unwritten)
	}
	if from.Certs == nil {
		return
	}
	for role, end := range from.Certs.Expiries() {
		s.gauge("certificate_expiry_timestamp_seconds", "When the certificate that this node shows expires, and when its CA's does.",
			float64(end.Unix()), prometheus.Labels{"certificate": string(role)})
	}
}
