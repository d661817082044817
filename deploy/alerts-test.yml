# Has each alert fire, and stay quiet just short of that: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: one acceptor vanishes, then another stops serving
    interval: 1m
    input_series:
      - { series: 'silt_node_serving{role="acceptor",node="a"}', values: 1x5 stale }
      - { series: 'silt_node_serving{role="acceptor",node="b"}', values: 1x10 0x200 }
      - { series: 'silt_node_serving{role="acceptor",node="c"}', values: 1x210 }
      - { series: silt_controller_nodes_down, values: 0x5 1x200 }
      - { series: silt_controller_acceptors_down, values: 0x5 1x10 2x200 }
    alert_rule_test:
      - { eval_time: 10m, alertname: SiltQuorumLost }
      - eval_time: 12m
        alertname: SiltQuorumLost
        exp_alerts: &quorum
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Two or more acceptors are not serving their disks, so commits may be refused" }
      - { eval_time: 3h, alertname: SiltQuorumLost, exp_alerts: *quorum }
      - { eval_time: 7m, alertname: SiltNodeDown }
      - eval_time: 9m
        alertname: SiltNodeDown
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: 1 nodes are silent }

  - name: two acceptors return on empty disks, and then the only controller dies
    interval: 1m
    input_series:
      - { series: 'silt_node_serving{role="controller",node="a"}', values: 1x10 stale }
      - { series: silt_controller_acceptors_down, values: 0x10 stale }
      - { series: silt_controller_timelines_stranded, values: 0x4 3x5 stale }
    alert_rule_test:
      - { eval_time: 4m, alertname: SiltQuorumLost }
      - eval_time: 8m
        alertname: SiltQuorumLost
        exp_alerts: *quorum
      - { eval_time: 10m, alertname: SiltNoController }
      - eval_time: 13m
        alertname: SiltNoController
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "No controller serves, so no branch can be woken or forked" }

  - name: the leading controller takes no snapshot
    interval: 1m
    input_series:
      - { series: 'silt_controller_catalog_snapshot_age_seconds{instance="leader"}', values: 0+60x60 }
      - { series: 'silt_controller_catalog_snapshot_age_seconds{instance="other"}', values: 0x60 }
    alert_rule_test:
      - { eval_time: 30m, alertname: SiltCatalogBackupOld }
      - eval_time: 40m
        alertname: SiltCatalogBackupOld
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: The catalog has had no backup for 40m 0s }

  - name: etcd fills
    interval: 1m
    input_series:
      - { series: silt_controller_catalog_bytes, values: 59x20 70x20 }
      - { series: silt_controller_catalog_quota_bytes, values: 100x41 }
    alert_rule_test:
      - { eval_time: 25m, alertname: SiltCatalogFilling }
      - eval_time: 35m
        alertname: SiltCatalogFilling
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: etcd is at 70% of its quota }

  - name: nobody releases the deletions of an old catalog
    interval: 1m
    input_series:
      - { series: 'silt_controller_deletions_held{instance="leader"}', values: 0x5 1x10 }
    alert_rule_test:
      - { eval_time: 5m, alertname: SiltDeletionsHeld }
      - eval_time: 10m
        alertname: SiltDeletionsHeld
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "An old catalog frees no space until `silt catalog release`" }

  - name: all acceptors vanish
    interval: 1m
    input_series:
      - { series: 'silt_node_serving{role="acceptor",node="a"}', values: 1x5 stale }
      - { series: 'silt_node_serving{role="acceptor",node="b"}', values: 1x5 stale }
    alert_rule_test:
      - { eval_time: 7m, alertname: SiltQuorumLost, exp_alerts: *quorum }

  - name: one host discards a compute now and then, and another every minute
    interval: 1m
    input_series:
      - { series: 'silt_computes_discarded_total{instance="calm"}', values: 0x5 1x5 2x10 }
      - { series: 'silt_computes_discarded_total{instance="sick"}', values: 0+1x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: SiltComputesDiscarded
        exp_alerts:
          - exp_labels: { severity: ticket, instance: sick }
            exp_annotations: { summary: sick keeps throwing computes away }

  - name: a page server falls behind, and meets a bad record
    interval: 1m
    input_series:
      - { series: 'silt_node_ingest_lag_bytes{node="p"}', values: 1000x4 268435456x20 }
      - { series: 'silt_node_failed_timelines{node="p"}', values: 0x9 1x10 }
    alert_rule_test:
      - { eval_time: 9m, alertname: SiltIngestLag }
      - { eval_time: 9m, alertname: SiltTimelineFailed }
      - eval_time: 12m
        alertname: SiltIngestLag
        exp_alerts:
          - exp_labels: { severity: ticket, node: p }
            exp_annotations: { summary: p is 256MiB of log behind }
      - eval_time: 12m
        alertname: SiltTimelineFailed
        exp_alerts:
          - exp_labels: { severity: page, node: p }
            exp_annotations: { summary: p cannot ingest a timeline }

  - name: uploads stall, and an acceptor fills
    interval: 1m
    input_series:
      - { series: 'silt_acceptor_offloaded_bytes_total{instance="a"}', values: 0+1000x20 }
      - { series: 'silt_node_upload_lag_bytes{role="pageserver",node="p"}', values: 5000000000x20 }
      - { series: 'silt_node_serving{role="acceptor",node="a"}', values: 1x20 }
      - { series: 'silt_node_disk_bytes{role="acceptor",node="a"}', values: 50x9 70x10 }
      - { series: 'silt_node_disk_limit_bytes{role="acceptor",node="a"}', values: 100x20 }
      - { series: 'silt_node_serving{role="compute",node="h"}', values: 1x20 }
      - { series: 'silt_node_disk_bytes{role="compute",node="h"}', values: 70x20 }
      - { series: 'silt_node_disk_limit_bytes{role="compute",node="h"}', values: 100x20 }
    alert_rule_test:
      - { eval_time: 9m, alertname: SiltUploadLag }
      - { eval_time: 9m, alertname: SiltDiskFilling }
      - eval_time: 15m
        alertname: SiltUploadLag
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations: &uploads { summary: Page servers are not getting log into object storage }
          - exp_labels: { severity: ticket, role: pageserver, node: p }
            exp_annotations: *uploads
      - eval_time: 15m
        alertname: SiltDiskFilling
        exp_alerts:
          - exp_labels: { severity: page, role: acceptor, node: a }
            exp_annotations: { summary: a is at 70% of its disk limit }

  - name: a node is taken out for a moment, and later for good
    interval: 15s
    input_series:
      - { series: silt_controller_nodes_unhealthy, values: 0x20 1 0x39 1x40 }
    alert_rule_test:
      - { eval_time: 6m, alertname: SiltNodeUnhealthy }
      - eval_time: 17m
        alertname: SiltNodeUnhealthy
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "A node sends heartbeats but cannot do its work; see `silt status`" }

  - name: a disk, object storage and the catalog fail for a moment, and later for good
    interval: 15s
    input_series:
      - { series: 'silt_node_disk_failing{node="a"}', values: &twice 0x20 1 0x18 1x40 }
      - { series: 'silt_node_object_storage_failing{node="p"}', values: *twice }
      - { series: 'silt_node_catalog_failing{node="c"}', values: *twice }
    alert_rule_test:
      - { eval_time: 5m15s, alertname: SiltDiskFailing }
      - { eval_time: 5m15s, alertname: SiltObjectStorageFailing }
      - { eval_time: 5m15s, alertname: SiltCatalogUnreachable }
      - eval_time: 13m
        alertname: SiltDiskFailing
        exp_alerts:
          - exp_labels: { severity: page, node: a }
            exp_annotations: { summary: "The disk of a hangs, is full or fails" }
      - eval_time: 13m
        alertname: SiltObjectStorageFailing
        exp_alerts:
          - exp_labels: { severity: page, node: p }
            exp_annotations: { summary: "p cannot use the cluster's object storage" }
      - eval_time: 13m
        alertname: SiltCatalogUnreachable
        exp_alerts:
          - exp_labels: { severity: page, node: c }
            exp_annotations: { summary: c cannot read or write the catalog }

  - name: every host misses a dead node, one misses more, and a controller is cut off
    interval: 1m
    input_series:
      - { series: silt_controller_nodes_down, values: 1x20 }
      - { series: 'silt_node_peers_unreachable{node="well"}', values: 1x20 }
      - { series: 'silt_node_peers_unreachable{node="cut"}', values: 1x9 3x10 }
      - { series: 'silt_node_nodes_heard{instance="c1"}', values: 20x9 1x10 }
      - { series: 'silt_node_nodes_heard{instance="c2"}', values: 19x20 }
    alert_rule_test:
      - { eval_time: 9m, alertname: SiltLinksLost }
      - { eval_time: 9m, alertname: SiltControllerCutOff }
      - eval_time: 13m
        alertname: SiltLinksLost
        exp_alerts:
          - exp_labels: { severity: ticket, node: cut }
            exp_annotations: { summary: cut cannot reach 3 nodes }
      - eval_time: 13m
        alertname: SiltControllerCutOff
        exp_alerts:
          - exp_labels: { severity: ticket, instance: c1 }
            exp_annotations: { summary: c1 hears few nodes }
