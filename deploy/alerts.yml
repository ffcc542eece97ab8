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
        # The second part is for a forecast that was deleted, unless it was a trial of `stratus cycle`.
        expr: >
          stratus:forecast_until == stratus:forecast_until offset 15m
          or (max_over_time(stratus:forecast_until{simulation!~".*:trial-[0-9]+"}[60m])
          unless max_over_time(stratus:forecast_until[15m]))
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

      # With no leader the nodes are not reported, and the last count stands.
      - record: stratus:nodes_out_of_service
        expr: max(sum by (instance) (stratus_nodes{status=~"late|down"})) or stratus:nodes_out_of_service

      - alert: StratusNodeOutOfService
        expr: stratus:nodes_out_of_service > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes are late or down."
          action: "`stratus status` says why. Start, mend or remove them."

      - alert: StratusWitnessAbsent
        expr: max(stratus_absent_witnesses) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A witness does not vote, so the loss of a room would need an operator."
          action: "Start the witness, or read its /v1/health."

      - alert: StratusMachineFaulty
        expr: max by (machine) (stratus_faulty_nodes) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.machine }} has computed wrongly, and gets no work."
          action: "`stratus status` says if commits are in doubt. Mend it, and use `stratus clear-fault`."

      - alert: StratusBitsFlipped
        expr: >
          increase(stratus_flipped_values_total[60m]) > 0
          or max by (simulation) (stratus_simulation_failed_replays) > 0
        labels: { severity: warning }
        annotations:
          summary: "A bit has flipped in a node's memory, or a commit could not be repeated."
          action: "`stratus status` says which. Test the machines' memory."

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
          action: "Shorten a retention, delete a tag or a simulation, or add a machine. If a room is out, bring it back or `stratus remove` its machines."

      - alert: StratusCertificateExpiring
        expr: stratus_certificate_expiry_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The HTTPS certificate of {{ $labels.instance }} expires within two weeks."
          action: "Replace the files of --tls-cert and --tls-key. The node needs no restart."

      - alert: StratusArchiveLagging
        expr: max(avg_over_time(stratus_archive_lag_seconds[10m])) > 20
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The archive is not being written, so nothing expires and the disks fill."
          action: "`stratus archive status` gives the error."

      - alert: StratusArchiveLost
        expr: max(stratus_archive_lost) > 0
        labels: { severity: critical }
        annotations:
          summary: "Another cluster, or a later history of this one, has this cluster's archive."
          action: "Stop this cluster if it was replaced. Otherwise see `stratus archive status`."

      - alert: StratusBatchSetAside
        expr: max by (simulation) (delta(stratus_simulation_set_aside[15m]) and stratus_simulation_priority > 0) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.simulation }} goes on without a batch that made its model fail."
          action: "The watched folder's rejected/ has the reason."

      - alert: StratusNoObservations
        # The first part needs only the nodes. The second sees through an outside forecast's batches.
        expr: >
          (stratus:forecast_committed > stratus:forecast_committed offset 15m
          and max by (simulation) (changes(stratus_simulation_batches[20m])) == 0)
          or increase(stratus_cycle_empty_cycles_total[15m]) > 1.5
        labels: { severity: critical }
        annotations:
          summary: "Cycles are running with no new observations."
          action: "Look at the feed, and at the watched folder's rejected/."

      # The rest need the metrics of `stratus cycle`.
      - alert: StratusFilesRejected
        expr: increase(stratus_cycle_rejected_files_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The cycling service has rejected files, or set some aside."
          action: "The watched folder's rejected/ has each file and its reason."

      - alert: StratusFilesWaiting
        expr: increase(stratus_cycle_failed_uploads_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Files stay in the watched folder, since the cycling service cannot take them."
          action: "The service's log says what each is waiting for."

      - alert: StratusServiceWaiting
        expr: increase(stratus_cycle_interruptions_total[15m]) > 5
        labels: { severity: critical }
        annotations:
          summary: "The cycling service keeps having to wait, as for a disk or a wrong clock."
          action: "The service's log says what it is waiting for."

      - alert: StratusExportsFailing
        expr: increase(stratus_cycle_failed_exports_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The cycling service cannot write its analyses."
          action: "Read its log, and look at the disk of --export."

      - alert: StratusCommandFailing
        expr: increase(stratus_cycle_failed_commands_total[15m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The cycling service's --forecast or --notify command has failed."
          action: "The service's log has the command's output."

      - alert: StratusDeadlineMissed
        expr: increase(stratus_cycle_missed_deadlines_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Analyses are committed after their deadline."
          action: "The dashboard shows where the slowest iteration's time went."
