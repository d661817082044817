# Prometheus alert rules. Each alert has a section of the same name in docs/runbook.md.
groups:
  - name: silt
    rules:
      - alert: SiltQuorumLost
        # One acceptor down is survivable. A second can leave some timelines without a majority.
        # The first part needs no controller, but forgets an acceptor that has been away for an hour.
        # The last is for acceptors that are back on other disks.
        expr: >
          count(max_over_time(silt_node_serving{role="acceptor"}[1h]))
          - (sum(silt_node_serving{role="acceptor"}) or vector(0)) >= 2
          or max(silt_controller_acceptors_down) >= 2
          or max(silt_controller_timelines_stranded) > 0
        for: 15s
        labels: { severity: page }
        annotations: { summary: "Two or more acceptors are not serving their disks, so commits may be refused" }

      - alert: SiltNoController
        expr: absent(silt_node_serving{role="controller"} == 1)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No controller serves, so no branch can be woken or forked" }

      - alert: SiltNodeDown
        expr: max(silt_controller_nodes_down) > 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $value }} nodes are silent" }

      - alert: SiltNodeUnhealthy
        # A node that is taken out and let in again and again counts too.
        expr: max(avg_over_time(silt_controller_nodes_unhealthy[5m])) > 0.2
        labels: { severity: ticket }
        annotations: { summary: "A node sends heartbeats but cannot do its work; see `silt status`" }

      - alert: SiltDiskFailing
        expr: silt_node_disk_failing > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The disk of {{ $labels.node }} hangs, is full or fails" }

      - alert: SiltObjectStorageFailing
        expr: silt_node_object_storage_failing > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} cannot use the cluster's object storage" }

      - alert: SiltCatalogUnreachable
        expr: silt_node_catalog_failing > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} cannot read or write the catalog" }

      - alert: SiltCatalogFilling
        expr: max(silt_controller_catalog_bytes / (silt_controller_catalog_quota_bytes > 0)) > 0.6
        for: 10m
        labels: { severity: page }
        annotations: { summary: "etcd is at {{ $value | humanizePercentage }} of its quota" }

      - alert: SiltCatalogBackupOld
        expr: max(silt_controller_catalog_snapshot_age_seconds) > 30 * 60
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The catalog has had no backup for {{ $value | humanizeDuration }}" }

      - alert: SiltDeletionsHeld
        expr: max(silt_controller_deletions_held) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "An old catalog frees no space until `silt catalog release`" }

      - alert: SiltLinksLost
        # Everyone misses a node that is down, and SiltNodeDown covers that.
        expr: silt_node_peers_unreachable > scalar(min(silt_controller_nodes_down) or vector(0))
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} cannot reach {{ $value }} nodes" }

      - alert: SiltControllerCutOff
        expr: silt_controller_may_be_cut_off > 0 or silt_node_nodes_heard * 2 < scalar(max(silt_node_nodes_heard))
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} hears few nodes" }

      - alert: SiltComputesDiscarded
        expr: increase(silt_computes_discarded_total[10m]) > 5
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps throwing computes away" }

      - alert: SiltIngestLag
        expr: silt_node_ingest_lag_bytes > 128 * 1024 * 1024
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is {{ $value | humanize1024 }}B of log behind" }

      - alert: SiltTimelineFailed
        expr: silt_node_failed_timelines > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} cannot ingest a timeline" }

      - alert: SiltUploadLag
        expr: increase(silt_acceptor_offloaded_bytes_total[10m]) > 0 or silt_node_upload_lag_bytes{role="pageserver"} > 4 * 1024 * 1024 * 1024
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Page servers are not getting log into object storage" }

      - alert: SiltDiskFilling
        expr: silt_node_disk_bytes / silt_node_disk_limit_bytes > 0.6 and silt_node_serving{role="acceptor"}
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.node }} is at {{ $value | humanizePercentage }} of its disk limit" }
