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
      - alert: PetalMetadataServerDown
        expr: max(petal_cluster_metadata_servers{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A metadata server does not vote. Start it, or run petal metadata-server replace.
      - alert: PetalSegmentsUnavailable
        expr: max(petal_cluster_segments{health="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Requests wait for data with no usable copy. Start the servers that petal status names.
      - alert: PetalDisksAtRisk
        expr: max(petal_cluster_disks_at_risk) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Disks have data with only one copy. See petal status for the repair progress.
      - alert: PetalDeviceDown
        expr: max(petal_cluster_devices{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A device or its server is down. See petal status.
      - alert: PetalDeviceNearlyFull
        expr: petal_storage_used_bytes / petal_storage_capacity_bytes > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A device refuses new data at 90% full. Add servers or delete data.
      - alert: PetalChecksumErrors
        expr: increase(petal_storage_checksum_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A device returned damaged data. Replace it if this repeats.
      - alert: PetalCopiesDiffer
        expr: petal_scrub_mismatched_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: Two intact copies of a block differ. See petal status and petal events.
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
