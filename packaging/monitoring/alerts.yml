# Prometheus alert rules for one petal cluster, scraped under the job name "petal".
groups:
  - name: petal
    rules:
      - alert: PetalNodeDown
        expr: up{job="petal"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A petal daemon does not answer scrapes. Check its process and its log.
      - alert: PetalNoLeader
        expr: absent(petal_metadata_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata server leads, so failures are not handled. Start a majority of them.
      # One alert for each problem in `petal status`; docs/problems.md lists the kinds. The
      # leader's own labels are dropped, so that an alert survives a change of leader.
      - alert: PetalCriticalProblem
        expr: max without (instance, node, role) (petal_cluster_problem_info{severity="critical"})
        for: 30s
        annotations: &problem_annotations
          summary: >-
            {{ $labels.kind }}
            {{- with $labels.disk }}, disk {{ . }}{{ end }}
            {{- with $labels.device }}, device {{ . }}{{ end }}
            {{- with $labels.affected_node }}, node {{ . }}{{ end }}.
            {{ $labels.remedy }}
      - alert: PetalWarningProblem
        expr: max without (instance, node, role) (petal_cluster_problem_info{severity="warning"})
        for: 5m
        annotations: *problem_annotations
      - alert: PetalNoticeProblem
        expr: max without (instance, node, role) (petal_cluster_problem_info{severity="notice"})
        for: 12h
        annotations: *problem_annotations
      # The gateways' metrics are available without a leader.
      - alert: PetalDiskErrors
        expr: increase(petal_disk_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Requests to a disk fail. See petal status.
      - alert: PetalDiskSlow
        expr: >-
          histogram_quantile(0.99,
          rate(petal_disk_request_duration_seconds_bucket{operation!="zero"}[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A disk's p99 latency is above 100 ms. See petal top --sort latency.
