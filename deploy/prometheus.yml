# The alerts and the dashboard expect this job name, and one cluster in it.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ledgerline
    scheme: https
    tls_config: {ca_file: ca.crt}
    # The secret that `ledgerline api-key create monitoring '*:metrics'` printed.
    authorization: {credentials_file: ledgerline.key}
    static_configs:
      - targets: ["db1:7101", "db2:7101", "db3:7101"]
