global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: stratus
    scheme: https
    authorization:
      credentials_file: prometheus.token
    tls_config:
      ca_file: ca.pem
    static_configs:
      - targets: [10.0.0.1:7471, 10.0.0.2:7471, 10.0.0.3:7471]
  # On another machine than the service's, add `scheme: https`, and a `tls_config` for --metrics-tls.
  - job_name: stratus-cycle
    authorization:
      credentials_file: prometheus.token
    static_configs:
      - targets: [127.0.0.1:7472]
