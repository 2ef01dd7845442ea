# A healthy node for 10 minutes, and then every fault. Run: promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: rootdiff_cluster_leaderless_shards, values: 0x9 2x120}
      - {series: rootdiff_cluster_nodes, values: 6x60 stale}
      - {series: rootdiff_cluster_live_nodes, values: 6x9 4x50 stale}
      - {series: rootdiff_replicas_without_quorum, values: 0x9 7x120}
      - {series: rootdiff_unhealthy, values: 0x9 1x120}
      - {series: rootdiff_metadata_sync_age_seconds, values: 1x9 90x120}
      - {series: rootdiff_cluster_under_replicated_shards, values: 0x9 2x120}
      - {series: rootdiff_standby_lag_seconds, values: 0.4x9 90x120}
      - {series: rootdiff_damaged_replicas_total, values: 0x99 1x30}
      - {series: rootdiff_damaged_stores_total, values: 0x130}
      - {series: rootdiff_incomplete_replicas, values: 0x9 2x120}
      - {series: rootdiff_scrub_age_seconds, values: 0+60x130}
      - {series: rootdiff_scrub_period_seconds, values: 3600x130}
      - {series: rootdiff_diverged_replicas_total, values: 0x130}
      - {series: rootdiff_expiry_suspended_shards, values: 0x9 3x120}
      - {series: rootdiff_erasure_overdue_seconds, values: 0x9 60+60x120}
      - {series: rootdiff_time_set_backs_total, values: 0x19 1x110}
      - {series: 'rootdiff_consumer_unheld_lag_seconds{consumer="billing", kind="group"}', values: 0x9 70000x120}
      - {series: 'rootdiff_consumer_hold_usage_ratio{consumer="billing", kind="group"}', values: 0.7x9 0.8x120}
      - {series: 'rootdiff_consumer_online_lag_seconds{consumer="billing", kind="group"}', values: 0x9 400x120}
      - {series: 'rootdiff_consumer_offline_instances{consumer="billing", kind="group"}', values: 0x9 3x120}
      - {series: 'rootdiff_consumer_blocked_instances{consumer="billing", kind="group"}', values: 0x9 2x120}
      - {series: rootdiff_retention_seconds, values: 86400x130}
      - {series: rootdiff_disk_free_bytes, values: 1000x9 1000-5x120}
      - {series: rootdiff_disk_reserve_bytes, values: 100x130}
      - {series: rootdiff_certificate_expiry_timestamp_seconds, values: 1818000x130}
    alert_rule_test:
      - {alertname: RootdiffQuorumLost, eval_time: 9m}
      - alertname: RootdiffQuorumLost
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2 shards have no leader. Run rootdiff status."}
      - {alertname: RootdiffReplicasWithoutQuorum, eval_time: 30m}
      - alertname: RootdiffReplicasWithoutQuorum
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "7 replicas on the node have no leader or are stalled. Run rootdiff status."}
      - {alertname: RootdiffNodeDown, eval_time: 9m}
      - alertname: RootdiffNodeDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "2 nodes are down. Restart or remove them."}
      - {alertname: RootdiffNodeUnhealthy, eval_time: 9m}
      - alertname: RootdiffNodeUnhealthy
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The node is much slower than its peers, and has given its work away. Its /readyz names the resource."}
      - {alertname: RootdiffMetadataUnreachable, eval_time: 9m}
      - alertname: RootdiffMetadataUnreachable
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The node cannot reach the metadata leader, so repairs and token revocations wait."}
      - {alertname: RootdiffUnderReplicated, eval_time: 9m}
      - alertname: RootdiffUnderReplicated
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "2 shards lack a replica."}
      - {alertname: RootdiffReplicaDamaged, eval_time: 9m}
      - alertname: RootdiffReplicaDamaged
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A replica was damaged, and is repaired or rebuilt. Check the node's disk and memory."}
      - {alertname: RootdiffRepairStuck, eval_time: 9m}
      - alertname: RootdiffRepairStuck
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "2 replicas have had damaged or missing history for an hour. Run rootdiff status."}
      - {alertname: RootdiffScrubLate, eval_time: 9m}
      - alertname: RootdiffScrubLate
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The scrub does not finish within its period, so damage can go unnoticed. See the node's log."}
      - {alertname: RootdiffConsumerLagging, eval_time: 9m}
      - alertname: RootdiffConsumerLagging
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket, consumer: billing, kind: group}
            exp_annotations: {summary: "The group billing is more than 5 minutes behind. Run rootdiff consumer list."}
      - {alertname: RootdiffConsumerOffline, eval_time: 9m}
      - alertname: RootdiffConsumerOffline
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket, consumer: billing, kind: group}
            exp_annotations: {summary: "The group billing stopped reporting. Restart it, or run rootdiff consumer remove."}
      - {alertname: RootdiffGroupBlocked, eval_time: 9m}
      - alertname: RootdiffGroupBlocked
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, consumer: billing, kind: group}
            exp_annotations: {summary: "The group billing waits for a stopped member. Run rootdiff status, which names it and the command that ends the wait."}
      - {alertname: RootdiffCursorExpiring, eval_time: 9m}
      - alertname: RootdiffCursorExpiring
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page, consumer: billing, kind: group}
            exp_annotations: {summary: "The group billing has used 75% of the retention period. Restart it, or run rootdiff consumer hold."}
      - {alertname: RootdiffHoldEnding, eval_time: 9m}
      - alertname: RootdiffHoldEnding
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page, consumer: billing, kind: group}
            exp_annotations: {summary: "The group billing has used 75% of its hold's limit. Restart it, or raise the limit."}
      - {alertname: RootdiffTimeSetBack, eval_time: 9m}
      - alertname: RootdiffTimeSetBack
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Most clocks of a shard went back, so earlier times are no longer readable."}
      - {alertname: RootdiffExpirySuspended, eval_time: 9m}
      - alertname: RootdiffExpirySuspended
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The time has jumped ahead, so records no longer expire. Check the clocks, and repeat rootdiff expiry add."}
      - {alertname: RootdiffErasureOverdue, eval_time: 9m}
      - alertname: RootdiffErasureOverdue
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The node keeps deleted values for longer than its erasure delay allows."}
      - {alertname: RootdiffDiskFilling, eval_time: 9m}
      - alertname: RootdiffDiskFilling
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "At this rate the node refuses writes within 6 hours."}
      - {alertname: RootdiffCertificateExpiring, eval_time: 9m}
      - alertname: RootdiffCertificateExpiring
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "The node's certificate or its CA expires within 21 days."}
      - {alertname: RootdiffStandbyLagging, eval_time: 9m}
      - alertname: RootdiffStandbyLagging
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The standby site is 1m 30s behind. The loss of the primary site would lose those writes."}
