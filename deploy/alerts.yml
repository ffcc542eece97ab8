# Alerts for a Stratus cluster. A forecast is any simulation with a priority above 0.
# The times suit a cycle that starts every 5 minutes and has to end within 2. Change them to yours.
groups:
  - name: stratus
    rules:
      # Each node reports its own replica of the ledger, and a node that is cut off lags behind.
      - record: stratus:forecast_until
        expr: max by (simulation) (stratus_simulation_until and stratus_simulation_priority > 0)
      - record: stratus:forecast_committed
        expr: max by (simulation) (stratus_simulation_committed and stratus_simulation_priority > 0)

      - alert: StratusCycleLate
        expr: >
          stratus:forecast_committed < stratus:forecast_until offset 2m
          and stratus:forecast_committed < stratus:forecast_until
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.simulation }} has not finished its cycle in time."
          action: "`stratus status` names what it is waiting for."

      - alert: StratusCyclesStopped
        expr: stratus:forecast_until == stratus:forecast_until offset 15m
        labels: { severity: critical }
        annotations:
          summary: "No cycle of {{ $labels.simulation }} has been started lately."
          action: "Read the log of the program that runs the forecast."

      - alert: StratusForecastFailed
        expr: max by (simulation) (stratus_simulation_failed and stratus_simulation_priority > 0) > 0
        labels: { severity: critical }
        annotations:
          summary: "The model of {{ $labels.simulation }} has failed."
          action: "`stratus status` names the batch. Fork the simulation without it."

      - alert: StratusForecastUnwatched
        expr: max(stratus_simulation_unreadable) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus's token may not read a forecast, so no rule above covers it."
          action: "Add the token's user to the forecast's readers."

      - alert: StratusNoLeader
        # A node that does not respond counts as one with no leader.
        expr: max(stratus_leader_reachable or 0 * up{job="stratus"}) == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No node reaches a leader, so nothing can commit."
          action: "Start the voters. Their /v1/health says what they wait for."

      - alert: StratusNodeOutOfService
        expr: max(sum by (instance) (stratus_nodes{status=~"late|down"})) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes are late or down."
          action: "`stratus status` says why. Start, mend or remove them."

      - alert: StratusCopiesMissing
        expr: min(stratus_lacking_copies) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} copies have not been made again, so another failure may lose data."
          action: "Start the nodes that are down, or free some disk space."

      - alert: StratusDiskSpaceLow
        expr: max(stratus_disk_reserved_bytes / stratus_disk_usable_bytes) > 0.85
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the disk space is reserved."
          action: "Shorten a retention, delete a tag or a simulation, or add a machine."

      - alert: StratusCertificateExpiring
        expr: stratus_certificate_expiry_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} expires within two weeks."
          action: "Replace the files of --tls-cert and --tls-key. The node needs no restart."
