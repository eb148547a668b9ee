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
      - series: >-
          petal_cluster_problem_info{instance="leader",severity="critical",
          kind="gateway_down",disk="vm",affected_node="gateway-0",remedy="Start it."}
        values: _x10 1+0x30
    alert_rule_test:
      - {alertname: PetalCriticalProblem, eval_time: 9m}
      - alertname: PetalCriticalProblem
        eval_time: 12m
        exp_alerts:
          - exp_labels:
              severity: critical
              kind: gateway_down
              disk: vm
              affected_node: gateway-0
              remedy: Start it.
            exp_annotations:
              summary: gateway_down, disk vm, node gateway-0. Start it.
  - interval: 1m
    input_series:
      - series: >-
          petal_cluster_problem_info{instance="leader",severity="warning",
          kind="device_down",device="/dev/sdb",affected_node="storage-0",remedy="Replace it."}
        values: _x10 1+0x30
    alert_rule_test:
      - {alertname: PetalWarningProblem, eval_time: 9m}
      - alertname: PetalWarningProblem
        eval_time: 30m
        exp_alerts:
          - exp_labels:
              severity: warning
              kind: device_down
              device: /dev/sdb
              affected_node: storage-0
              remedy: Replace it.
            exp_annotations:
              summary: device_down, device /dev/sdb, node storage-0. Replace it.
  - interval: 1m
    input_series:
      - series: >-
          petal_cluster_problem_info{instance="leader",severity="notice",
          kind="upgrade_unfinished",affected_node="storage-0",remedy="Upgrade it."}
        values: _x10 1+0x800
    alert_rule_test:
      - {alertname: PetalNoticeProblem, eval_time: 9m}
      - alertname: PetalNoticeProblem
        eval_time: 13h
        exp_alerts:
          - exp_labels:
              severity: notice
              kind: upgrade_unfinished
              affected_node: storage-0
              remedy: Upgrade it.
            exp_annotations:
              summary: upgrade_unfinished, node storage-0. Upgrade it.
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
