groups:
  - name: rootdiff
    rules:
      - alert: RootdiffQuorumLost
        expr: rootdiff_cluster_leaderless_shards > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards have no leader. Run rootdiff status."}
      # The rootdiff_cluster_ series come from the metadata leader. This rule also works without one.
      - alert: RootdiffReplicasWithoutQuorum
        expr: rootdiff_replicas_without_quorum > 0 unless on () rootdiff_cluster_nodes
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} replicas on the node have no leader or are stalled. Run rootdiff status."}
      - alert: RootdiffNodeDown
        expr: rootdiff_cluster_nodes - rootdiff_cluster_live_nodes > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are down. Restart or remove them."}
      - alert: RootdiffNodeUnhealthy
        expr: max_over_time(rootdiff_unhealthy[1m]) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The node is much slower than its peers, and has given its work away. Its /readyz names the resource."}
      - alert: RootdiffMetadataUnreachable
        expr: rootdiff_metadata_sync_age_seconds > 60
        labels: {severity: page}
        annotations: {summary: "The node cannot reach the metadata leader, so repairs and token revocations wait."}
      - alert: RootdiffUnderReplicated
        expr: rootdiff_cluster_under_replicated_shards > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} shards lack a replica."}
      - alert: RootdiffStandbyLagging
        expr: max(rootdiff_standby_lag_seconds) > 2
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The standby site is {{ $value | humanizeDuration }} behind. The loss of the primary site would lose those writes."}
      - alert: RootdiffReplicaDamaged
        expr: increase(rootdiff_damaged_stores_total[1h]) + increase(rootdiff_damaged_replicas_total[1h]) + increase(rootdiff_diverged_replicas_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A replica was damaged, and is repaired or rebuilt. Check the node's disk and memory."}
      - alert: RootdiffRepairStuck
        expr: rootdiff_incomplete_replicas > 0
        for: 1h
        labels: {severity: page}
        annotations: {summary: "{{ $value }} replicas have had damaged or missing history for an hour. Run rootdiff status."}
      - alert: RootdiffScrubLate
        expr: rootdiff_scrub_age_seconds > 1.1 * rootdiff_scrub_period_seconds
        labels: {severity: ticket}
        annotations: {summary: "The scrub does not finish within its period, so damage can go unnoticed. See the node's log."}
      - alert: RootdiffConsumerLagging
        expr: max without (instance) (rootdiff_consumer_online_lag_seconds) > 300
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.kind }} {{ $labels.consumer }} is more than 5 minutes behind. Run rootdiff consumer list."}
      - alert: RootdiffConsumerOffline
        expr: max without (instance) (rootdiff_consumer_offline_instances) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.kind }} {{ $labels.consumer }} stopped reporting. Restart it, or run rootdiff consumer remove."}
      - alert: RootdiffGroupBlocked
        expr: max without (instance) (rootdiff_consumer_blocked_instances) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The group {{ $labels.consumer }} waits for a stopped member. Run rootdiff status, which names it and the command that ends the wait."}
      - alert: RootdiffCursorExpiring
        expr: max without (instance) (rootdiff_consumer_unheld_lag_seconds / ignoring (consumer, kind) group_left rootdiff_retention_seconds) > 0.75
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.kind }} {{ $labels.consumer }} has used 75% of the retention period. Restart it, or run rootdiff consumer hold."}
      - alert: RootdiffHoldEnding
        expr: max without (instance) (rootdiff_consumer_hold_usage_ratio) > 0.75
        labels: {severity: page}
        annotations: {summary: "The {{ $labels.kind }} {{ $labels.consumer }} has used 75% of its hold's limit. Restart it, or raise the limit."}
      - alert: RootdiffTimeSetBack
        expr: increase(rootdiff_time_set_backs_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Most clocks of a shard went back, so earlier times are no longer readable."}
      - alert: RootdiffExpirySuspended
        expr: rootdiff_expiry_suspended_shards > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The time has jumped ahead, so records no longer expire. Check the clocks, and repeat rootdiff expiry add."}
      - alert: RootdiffErasureOverdue
        expr: rootdiff_erasure_overdue_seconds > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The node keeps deleted values for longer than its erasure delay allows."}
      - alert: RootdiffDiskFilling
        expr: predict_linear(rootdiff_disk_free_bytes[1h], 6 * 3600) < rootdiff_disk_reserve_bytes
        for: 15m
        labels: {severity: page}
        annotations: {summary: "At this rate the node refuses writes within 6 hours."}
      - alert: RootdiffCertificateExpiring
        expr: rootdiff_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The node's certificate or its CA expires within 21 days."}
