# Run with: promtool test rules alerts-test.yml
# Each fault starts at minute 10.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="petal"}'
        values: 1+0x9 0+0x30
    alert_rule_test:
      - {alertname: PetalNodeDown, eval_time: 9m}
      - alertname: PetalNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: petal, severity: warning}
            exp_annotations:
              summary: A petal daemon does not answer scrapes. Check its process and its log.
  - interval: 1m
    input_series:
      - series: 'petal_metadata_leader'
        values: 1+0x9 0+0x30
    alert_rule_test:
      - {alertname: PetalNoLeader, eval_time: 9m}
      - alertname: PetalNoLeader
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No metadata server leads, so failures are not handled. Start a majority of them.
  - interval: 1m
    input_series:
      - series: 'petal_cluster_metadata_servers{state="down"}'
        values: 0+0x9 1+0x30
    alert_rule_test:
      - {alertname: PetalMetadataServerDown, eval_time: 9m}
      - alertname: PetalMetadataServerDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A metadata server does not vote. Start it, or run petal metadata-server replace.
  - interval: 1m
    input_series:
      - series: 'petal_cluster_segments{health="unavailable"}'
        values: 0+0x9 1+0x30
    alert_rule_test:
      - {alertname: PetalSegmentsUnavailable, eval_time: 9m}
      - alertname: PetalSegmentsUnavailable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Requests wait for data with no usable copy. Start the servers that petal status names.
  - interval: 1m
    input_series:
      - series: 'petal_cluster_disks_at_risk'
        values: 0+0x9 1+0x30
    alert_rule_test:
      - {alertname: PetalDisksAtRisk, eval_time: 9m}
      - alertname: PetalDisksAtRisk
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Disks have data with only one copy. See petal status for the repair progress.
  - interval: 1m
    input_series:
      - series: 'petal_cluster_devices{state="down"}'
        values: 0+0x9 1+0x30
    alert_rule_test:
      - {alertname: PetalDeviceDown, eval_time: 9m}
      - alertname: PetalDeviceDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A device or its server is down. See petal status.
  - interval: 1m
    input_series:
      - series: 'petal_storage_used_bytes'
        values: 80+0x9 86+0x30
      - series: 'petal_storage_capacity_bytes'
        values: 100+0x40
    alert_rule_test:
      - {alertname: PetalDeviceNearlyFull, eval_time: 9m}
      - alertname: PetalDeviceNearlyFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A device refuses new data at 90% full. Add servers or delete data.
  - interval: 1m
    input_series:
      - series: 'petal_storage_checksum_errors_total'
        values: 0+0x9 1+0x30
    alert_rule_test:
      - {alertname: PetalChecksumErrors, eval_time: 9m}
      - alertname: PetalChecksumErrors
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A device returned damaged data. Replace it if this repeats.
  - interval: 1m
    input_series:
      - series: 'petal_scrub_mismatched_replicas'
        values: 0+0x9 1+0x30
    alert_rule_test:
      - {alertname: PetalCopiesDiffer, eval_time: 9m}
      - alertname: PetalCopiesDiffer
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Two intact copies of a block differ. See petal status and petal events.
  - interval: 1m
    input_series:
      - series: 'petal_disk_errors_total'
        values: 0+0x9 1+1x30
    alert_rule_test:
      - {alertname: PetalDiskErrors, eval_time: 9m}
      - alertname: PetalDiskErrors
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Requests to a disk fail. See petal status.
  - interval: 1m
    input_series:
      - series: 'petal_disk_request_duration_seconds_bucket{le="0.1"}'
        values: 0+100x9 900+0x30
      - series: 'petal_disk_request_duration_seconds_bucket{le="1"}'
        values: 0+100x40
      - series: 'petal_disk_request_duration_seconds_bucket{le="+Inf"}'
        values: 0+100x40
    alert_rule_test:
      - {alertname: PetalDiskSlow, eval_time: 9m}
      - alertname: PetalDiskSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A disk's p99 latency is above 100 ms. See petal top --sort latency.
