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
  - job_name: stratus-cycle
    static_configs:
      - targets: [10.0.0.9:7472]
