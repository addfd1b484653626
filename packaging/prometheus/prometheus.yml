# A complete configuration for a Prometheus server on the console's host.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The FlatwireConsoleDown rule depends on this job name.
  - job_name: flatwire
    static_configs:
      - targets: ["127.0.0.1:9470"]

  # List each gateway's monitor_address, or the local end of a [[tcp]] service that leads to it.
  - job_name: flatwire-gateway
    static_configs:
      - targets: []
