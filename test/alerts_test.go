package test

import (
	"cmp"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/ledgerline/ledgerline/internal/sys/needs"
)

// series gives each metric's first value and its step a minute, as promtool reads them.
type series map[string]string

const (
	lag, ready       = `ledgerline_index_lag_seconds{table="t",index="i"}`, `ledgerline_index_state{table="t",index="i",state="ready"}`
	building, failed = `ledgerline_index_state{table="t",index="i",state="building"}`, `ledgerline_index_state{table="t",index="i",state="failed"}`
	expiry, backedUp = `ledgerline_certificate_expiry_timestamp_seconds{certificate="node"}`, `ledgerline_backup_timestamp_seconds{to="here"}`
	scanned, free    = `ledgerline_build_scanned_rows{table="t",index="i"}`, `ledgerline_disk_free_bytes`
	invalid          = `ledgerline_request_errors_total{op="write",code="invalid"}`
)

func bucket(op, le string) string {
	return fmt.Sprintf(`ledgerline_request_duration_seconds_bucket{op=%q,le=%q}`, op, le)
}

// A healthy cluster has a little of everything that is normal: failures, refusals, elections, and a build that advances.
var healthyCluster = series{
	`up{job="ledgerline"}`: "1+0", "ledgerline_cluster_shards": "9+0", "ledgerline_shards_led": "9+0", "ledgerline_cluster_moves": "0+0",
	`ledgerline_request_duration_seconds_count{op="write"}`: "0+1000", "ledgerline_request_failures_total": "0+5", invalid: "0+100",
	bucket("query", "0.01"): "0+1000", bucket("query", "1"): "0+1000", bucket("query", "+Inf"): "0+1000",
	bucket("write", "0.05"): "0+1000", bucket("write", "1"): "0+1000", bucket("write", "+Inf"): "0+1000",
	lag: "0.4+0", ready: "1+0", building: "1+0", scanned: "0+1", free: "2000+0", "ledgerline_disk_size_bytes": "10000+0",
	"ledgerline_disk_full": "0+0", "ledgerline_shards_inconsistent": "0+0", "ledgerline_checksum_differences_total": "0+0",
	"ledgerline_disk_damage_total": "0+0", "ledgerline_sick": "0+0", "ledgerline_oldest_check_timestamp_seconds": "0+60",
	"ledgerline_shards_unchecked": "0+0", "ledgerline_shards_weak": "0+0", "ledgerline_replicas_waiting": "0+0",
	"ledgerline_engine_write_stalls_total": "0+0", "ledgerline_elections_total": "0+1", "ledgerline_access_refusals_total": "0+30",
	"ledgerline_audit_unwritten_total": "0+0", `ledgerline_table_rows{table="t"}`: "5+0", expiry: "3000000+60", backedUp: "0+60",
	"ledgerline_standby": "0+0", "ledgerline_standby_lag_seconds": "2+0", `ledgerline_consumer_lag_seconds{table="t",consumer="c"}`: "9+0",
}

// Each trouble changes some series of that cluster. An empty one is absent.
var troubles = []struct {
	alert   string
	changed series
	minutes int
	// beside is an alert that rightly fires too.
	beside string
}{
	{alert: "", minutes: 50 * 60},
	{alert: "ShardsWithoutLeader", changed: series{"ledgerline_shards_led": "8+0"}},
	{alert: "CatalogDown", changed: series{"ledgerline_cluster_moves": ""}},
	{alert: "RequestsFailing", changed: series{"ledgerline_request_failures_total": "0+20"}},
	{alert: "IndexLagging", changed: series{lag: "3+0"}},
	{alert: "IndexRebuilding", changed: series{`ledgerline_index_state{table="t",index="i",state="rebuilding"}`: "1+0"}},
	{alert: "DiskFull", changed: series{"ledgerline_disk_full": "1+0"}},
	{alert: "DiskFilling", changed: series{free: "900+0"}},
	{alert: "DiskFilling", changed: series{free: "2000-10"}},
	{alert: "ReplicasDisagree", changed: series{"ledgerline_shards_inconsistent": "1+0"}},
	{alert: "ReplicaDiffered", changed: series{"ledgerline_checksum_differences_total": "0 0 1+0"}},
	{alert: "DiskDamaged", changed: series{"ledgerline_disk_damage_total": "1+0"}},
	{alert: "NodeSick", changed: series{"ledgerline_sick": "1+0"}},
	{alert: "ChecksOverdue", changed: series{"ledgerline_oldest_check_timestamp_seconds": "-90000+0"}, minutes: 50 * 60},
	{alert: "NodeDown", changed: series{`up{job="ledgerline"}`: "0+0"}},
	{alert: "ShardsWeak", changed: series{"ledgerline_shards_weak": "1+0"}},
	{alert: "ReplicasWaiting", changed: series{"ledgerline_replicas_waiting": "1+0"}},
	{alert: "BuildFailed", changed: series{failed: "1+0"}},
	{alert: "SlowQueries", changed: series{bucket("query", "0.01"): "0+950"}},
	{alert: "SlowWrites", changed: series{bucket("write", "0.05"): "0+950"}},
	{alert: "WritesInvalid", changed: series{invalid: "0+300"}},
	{alert: "BuildStuck", changed: series{scanned: "7+0"}},
	{alert: "WriteStalls", changed: series{"ledgerline_engine_write_stalls_total": "0+1"}},
	{alert: "ElectionsRepeating", changed: series{"ledgerline_elections_total": "0+3"}},
	{alert: "CertificateExpiring", changed: series{expiry: "2000000+0"}},
	{alert: "CertificateExpiringSoon", changed: series{expiry: "200000+0"}, beside: "CertificateExpiring"},
	{alert: "CallersRefused", changed: series{"ledgerline_access_refusals_total": "0+90"}},
	{alert: "AuditLogFailing", changed: series{"ledgerline_audit_unwritten_total": "0+1"}},
	{alert: "BackupStale", changed: series{`ledgerline_backup_timestamp_seconds{to="there"}`: "-100000+0"}, minutes: 70},
	{alert: "BackupStale", changed: series{backedUp: ""}, minutes: 70},
	{alert: "", changed: series{backedUp: "", "ledgerline_standby": "1+0"}, minutes: 70},
	{alert: "", changed: series{backedUp: "-100000+0", "ledgerline_standby": "1+0"}, minutes: 70},
	{alert: "StandbyBehind", changed: series{"ledgerline_standby_lag_seconds": "40+0"}},
	{alert: "ConsumerBehind", changed: series{`ledgerline_consumer_lag_seconds{table="t",consumer="c"}`: "400+0"}},
}

// The tests of the metrics show that nodes have the series which the alerts name.
func TestEachAlertFiresForItsTroubleAndNoOther(t *testing.T) {
	t.Parallel()
	promtool, err := exec.LookPath("promtool")
	needs.Met(t, "Prometheus's promtool", err)
	rules, err := fs.ReadFile(repository, "deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	type object = map[string]any
	var tests []object
	tested := map[string]bool{}
	for _, trouble := range troubles {
		tested[trouble.alert] = true
		minutes, all := cmp.Or(trouble.minutes, 40), maps.Clone(healthyCluster)
		maps.Copy(all, trouble.changed)
		var input, firing []object
		for name, values := range all {
			if values != "" {
				input = append(input, object{"series": name, "values": fmt.Sprintf("%sx%d", values, minutes)})
			}
		}
		for _, alert := range []string{trouble.alert, trouble.beside} {
			if alert != "" {
				firing = append(firing, object{"labels": `{alertname="Ledgerline` + alert + `"}`, "value": 1})
			}
		}
		everFired := fmt.Sprintf(`group by (alertname) (max_over_time(ALERTS{alertstate="firing"}[%dm]))`, minutes)
		tests = append(tests, object{
			"interval": "1m", "input_series": input,
			"promql_expr_test": []object{{"expr": everFired, "eval_time": fmt.Sprint(minutes, "m"), "exp_samples": firing}},
		})
	}
	for _, alert := range regexp.MustCompile(`alert: Ledgerline(\w+)`).FindAllStringSubmatch(string(rules), -1) {
		if !tested[alert[1]] {
			t.Errorf("no trouble makes %s fire", alert[1])
		}
	}
	text, err := yaml.Marshal(object{"rule_files": []string{"alerts.yml"}, "tests": tests})
	dir := t.TempDir()
	for name, content := range map[string][]byte{"alerts.yml": rules, "tests.yml": text} {
		err = cmp.Or(err, os.WriteFile(filepath.Join(dir, name), content, 0o644))
	}
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", filepath.Join(dir, "tests.yml")).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
