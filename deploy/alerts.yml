# Prometheus alert rules for the nodes of one operator, scraped as job="cuvane". See docs/monitoring.md.
groups:
  - name: cuvane
    rules:
      - alert: CuvaneNodeDown
        expr: up{job="cuvane"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The node does not answer."
      - alert: CuvaneNodeNotReady
        expr: cuvane_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The node has not been a caught-up voter for 15 minutes."
      - alert: CuvaneNodeRestarting
        expr: changes(process_start_time_seconds{job="cuvane"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The node keeps restarting. Its log names the error."
      - alert: CuvaneShardWithoutLeader
        expr: count without (shard) (cuvane_shard_has_leader == 0) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas know no leader."
      - alert: CuvaneNoRedundancy
        expr: min without (shard) (cuvane_shard_caught_up_operators) <= 3
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failure stops a shard. Restart no node."
      - alert: CuvaneOperatorDown
        expr: cuvane_operator_responsive == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No node of operator {{ $labels.operator }} answers."
      - alert: CuvaneReplicaLagging
        expr: max without (shard) (cuvane_shard_lag_entries) > 1000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A replica is {{ $value }} entries behind."
      - alert: CuvaneIntegrityAlarm
        expr: cuvane_alarms_total{kind!="replica_rebuilt"} > 0
        labels: {severity: critical}
        annotations:
          summary: "Alarm {{ $labels.kind }} was raised. Run cuvane status, and keep the node's log."
      - alert: CuvaneReplicaRebuilt
        expr: >-
          cuvane_alarms_total{kind="replica_rebuilt"} > 0 unless on (instance) time() - process_start_time_seconds > 3600
          or increase(cuvane_alarms_total{kind="replica_rebuilt"}[1h]) > 0
        labels: {severity: info}
        annotations:
          summary: "A replica was replaced by a checkpoint, and its data was set aside."
      - alert: CuvaneDamageFound
        expr: >-
          cuvane_replica_damage_total > 0 unless on (instance) time() - process_start_time_seconds > 3600
          or increase(cuvane_replica_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A replica's stored data was damaged. Check the disk."
      - alert: CuvaneDamageNotRepaired
        expr: cuvane_damaged_replicas + cuvane_damaged_archives > 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas or archive files stay damaged. The node's log says what they need."
      - alert: CuvaneHistoryNotCopied
        expr: cuvane_history_missing_bytes > 0 and delta(cuvane_history_missing_bytes[15m]) >= 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The node lacks history segments and makes no progress. Check its history_url and those of the other operators."
      - alert: CuvaneHistoryUnknown
        expr: cuvane_history_incomplete_replicas > 0 and cuvane_history_missing_bytes == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The node cannot list its history_url, so it may lack history segments. No other operator should rebuild."
      - alert: CuvaneScrubOverdue
        expr: >-
          time() - cuvane_scrub_completed_timestamp_seconds > 7 * 86400
          and on (instance) time() - process_start_time_seconds > 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The stored data has not been checked for a week. Raise scrub_mib_per_second."
      - alert: CuvaneBackupOverdue
        expr: time() - cuvane_backup_timestamp_seconds > 86400
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "The node has no recent backup. Run cuvane operator backup --verify daily."
      - alert: CuvaneOperatorBanned
        expr: cuvane_operator_banned == 1
        labels: {severity: critical}
        annotations:
          summary: "The node no longer signs with operator {{ $labels.operator }}."
      - alert: CuvaneOperatorObjects
        expr: increase(cuvane_objections_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Operator {{ $labels.operator }} refuses payments that their policies allow. Ask it for the deny rule."
      - alert: CuvaneClockOffset
        expr: abs(cuvane_clock_offset_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock is {{ $value }} s off. At 300 s the node stops signing."
      - alert: CuvaneNoClockQuorum
        expr: cuvane_clock_quorum == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The node does not hear three operators whose clocks agree."
      - alert: CuvaneUnavailableResponses
        expr: >-
          sum without (route, status) (rate(cuvane_http_responses_total{route=~"PUT .*", status="503"}[5m]))
          / sum without (route, status) (rate(cuvane_http_responses_total{route=~"PUT .*"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of payments and edits get 503."
      - alert: CuvaneOverloaded
        expr: avg_over_time(cuvane_overloaded[5m]) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node sheds payments with 429. Add a node."
      - alert: CuvaneSlowPayments
        expr: histogram_quantile(0.99, rate(cuvane_payment_duration_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of payment latency is {{ $value }} s."
      - alert: CuvaneBaseStockLow
        expr: cuvane_base_stock_cover_seconds < 3600 and cuvane_base_stock_stalled == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The stock for Base payments lasts {{ $value | humanizeDuration }} at the peak rate, and is replenished quickly only while all five operators are up."
      - alert: CuvaneBaseStockLimited
        expr: cuvane_base_stock_max_cover_seconds < 2 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The stock for Base payments can cover only {{ $value | humanizeDuration }} at the peak rate. Add space to data_dir, or nodes."
      - alert: CuvaneBaseStockDamaged
        expr: increase(cuvane_base_stock_lost_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A file of the stock for Base payments was missing or damaged. Check the disk."
      - alert: CuvaneBaseStockExhausted
        expr: cuvane_base_stock_exhausted == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The stock for Base payments has ended, so the cluster signs them slowly."
      - alert: CuvaneDiskLow
        expr: cuvane_filesystem_available_bytes / cuvane_filesystem_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Less than 10% of the file system of {{ $labels.directory }} is free."
      - alert: CuvaneDiskFillingWithinAWeek
        expr: cuvane_disk_full_seconds < 7 * 24 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "data_dir will be full in {{ $value | humanizeDuration }}. Add space, or move its archives or segments elsewhere."
      - alert: CuvaneDiskFilling
        expr: predict_linear(cuvane_filesystem_available_bytes{directory="data_dir"}[6h], 24 * 3600) < 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "data_dir will be full within a day, and the node will then stop."
      - alert: CuvaneDuplicateNode
        expr: cuvane_duplicate_nodes > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Two processes use one node_number. `cuvane status` names the node."
      - alert: CuvaneTaskFailing
        expr: cuvane_task_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The task {{ $labels.task }} fails. The node's log names the error."
      - alert: CuvaneCertificateExpiring
        expr: cuvane_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The API's certificate expires within a week."
      - alert: CuvaneIntermediateExpired
        expr: cuvane_certificate_intermediate_expired == 1
        labels: {severity: warning}
        annotations:
          summary: "An intermediate in tls_cert_file has expired. Renew it, or replace a cross-signed root with the root itself."
