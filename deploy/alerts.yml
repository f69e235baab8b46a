# Each runbook is a section of docs/troubleshooting.md or docs/security.md.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineShardsWithoutLeader
        expr: max(ledgerline_cluster_shards) - sum(ledgerline_shards_led) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no leader, or one that cannot be scraped."
          runbook: Shards without a leader

      - alert: LedgerlineCatalogDown
        expr: absent(ledgerline_cluster_moves)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The catalog has no leader. Shards that have a leader go on, but nothing is repaired.
          runbook: Shards without a leader

      - alert: LedgerlineRequestsFailing
        expr: sum(rate(ledgerline_request_failures_total[2m])) / sum(rate(ledgerline_request_duration_seconds_count[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests fail."
          runbook: Slow or refused requests

      - alert: LedgerlineIndexLagging
        expr: max by (table, index) (ledgerline_index_lag_seconds) > 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Index {{ $labels.table }}/{{ $labels.index }} is {{ $value }} s behind."
          runbook: Growing lag

      - alert: LedgerlineIndexRebuilding
        expr: max by (table, index) (ledgerline_index_state{state="rebuilding"}) == 1
        labels: {severity: page}
        annotations:
          summary: "Index {{ $labels.table }}/{{ $labels.index }} fell off the change log, and refuses queries until it is rebuilt."
          runbook: Growing lag

      - alert: LedgerlineDiskFull
        expr: max_over_time(ledgerline_disk_full[2m]) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is out of disk space, so its shards refuse writes unless they have a majority without it."
          runbook: A full disk

      - alert: LedgerlineDiskFilling
        expr: >-
          ledgerline_disk_free_bytes / ledgerline_disk_size_bytes < 0.1
          or ledgerline_disk_free_bytes / ledgerline_disk_size_bytes < 0.3 and predict_linear(ledgerline_disk_free_bytes[1h], 6 * 3600) < 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left, and refuses writes when it is full."
          runbook: A full disk

      - alert: LedgerlineReplicasDisagree
        expr: sum(ledgerline_shards_inconsistent) > 0
        labels: {severity: page}
        annotations:
          summary: "The replicas of {{ $value }} shards differ, and no majority agrees. Answers may be wrong."
          runbook: Replicas that differ

      - alert: LedgerlineReplicaDiffered
        expr: sum(increase(ledgerline_checksum_differences_total[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: A consistency check found a replica that differed from the others.
          runbook: Replicas that differ

      - alert: LedgerlineDiskDamaged
        expr: ledgerline_disk_damage_total > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has found damage to its files. It repairs itself, but its disk may be failing."
          runbook: A damaged disk

      - alert: LedgerlineNodeSick
        expr: avg_over_time(ledgerline_sick[10m]) > 0.5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is far slower than its peers, and leads nothing."
          runbook: Slow or refused requests

      - alert: LedgerlineChecksOverdue
        expr: time() - min(ledgerline_oldest_check_timestamp_seconds) > 86400 or sum(ledgerline_shards_unchecked) > 0
        for: 2d
        labels: {severity: ticket}
        annotations:
          summary: Some shards have gone days without a consistency check. They wait until all their replicas are healthy.
          runbook: Replicas that differ

      - alert: LedgerlineNodeDown
        expr: up{job="ledgerline"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: A node is down

      - alert: LedgerlineShardsWeak
        expr: sum(ledgerline_shards_weak) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards have long had too few healthy replicas."
          runbook: A node is down

      - alert: LedgerlineReplicasWaiting
        expr: ledgerline_replicas_waiting > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} cannot tell whether their disk is current."
          runbook: Shards without a leader

      - alert: LedgerlineBuildFailed
        expr: max by (table, index) (ledgerline_index_state{state="failed"}) == 1
        labels: {severity: ticket}
        annotations:
          summary: "The build of {{ $labels.table }}/{{ $labels.index }} has failed."
          runbook: A failed build

      - alert: LedgerlineSlowQueries
        expr: histogram_quantile(0.99, sum by (le) (rate(ledgerline_request_duration_seconds_bucket{op="query"}[5m]))) > 0.025
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of queries is {{ $value | humanizeDuration }}."
          runbook: Slow or refused requests

      - alert: LedgerlineSlowWrites
        expr: histogram_quantile(0.99, sum by (le) (rate(ledgerline_request_duration_seconds_bucket{op="write"}[5m]))) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The p99 of writes is {{ $value | humanizeDuration }}."
          runbook: Slow or refused requests

      - alert: LedgerlineWritesInvalid
        expr: >-
          sum(rate(ledgerline_request_errors_total{op="write", code="invalid"}[2m]))
          / sum(rate(ledgerline_request_duration_seconds_count{op="write"}[2m])) > 0.2
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of writes are refused as invalid. If an index is new, check its types."
          runbook: Slow or refused requests

      - alert: LedgerlineBuildStuck
        expr: sum by (table, index) (changes(ledgerline_build_scanned_rows[10m])) == 0 and on (table, index) ledgerline_index_state{state="building"}
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The build of {{ $labels.table }}/{{ $labels.index }} is stuck, or has been left paused."
          runbook: A failed build

      - alert: LedgerlineWriteStalls
        expr: increase(ledgerline_engine_write_stalls_total[10m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not keep up with compaction."
          runbook: Slow or refused requests

      - alert: LedgerlineElectionsRepeating
        expr: sum(increase(ledgerline_elections_total[5m])) > max(ledgerline_cluster_shards)
        for: 20m
        labels: {severity: ticket}
        annotations:
          summary: Leaders keep changing. Look for a bad network or a starved machine.
          runbook: Slow or refused requests

      - alert: LedgerlineCertificateExpiring
        expr: ledgerline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.certificate }} certificate on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          runbook: A certificate is about to expire

      - alert: LedgerlineCertificateExpiringSoon
        expr: ledgerline_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "The {{ $labels.certificate }} certificate on {{ $labels.instance }} expires in {{ $value | humanizeDuration }}, and then nobody can connect."
          runbook: A certificate is about to expire

      - alert: LedgerlineCallersRefused
        expr: sum(rate(ledgerline_access_refusals_total[5m])) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanize }} calls a second lack credentials or a right."
          runbook: Many refused callers

      - alert: LedgerlineAuditLogFailing
        expr: increase(ledgerline_audit_unwritten_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log. The entries are in its own log."
          runbook: The audit log

      # Only the catalog's leader shows these. A cluster that has never been backed up has no such series. A standby cannot be backed up.
      - alert: LedgerlineBackupStale
        expr: (time() - max by (to) (ledgerline_backup_timestamp_seconds) > 26 * 3600 or (absent(ledgerline_backup_timestamp_seconds) and on() sum(ledgerline_table_rows) > 0)) unless on() ledgerline_standby == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ with $labels.to }}The backup {{ . }} has no{{ else }}No backup has a{{ end }} moment of the last 26 hours."
          runbook: The backup is stale

      - alert: LedgerlineStandbyBehind
        expr: max(ledgerline_standby_lag_seconds) > 30
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind, and a promotion would lose as much."
          runbook: The standby is behind

      - alert: LedgerlineConsumerBehind
        expr: max by (table, consumer) (ledgerline_consumer_lag_seconds) > 300
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.consumer }} is {{ $value | humanizeDuration }} behind the changes of {{ $labels.table }}."
          runbook: A consumer is behind
