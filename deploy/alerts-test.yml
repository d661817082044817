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
            exp_annotations: { summary: "Two or more acceptors are not serving, so commits may be refused" }
      - { eval_time: 3h, alertname: SiltQuorumLost, exp_alerts: *quorum }
      - { eval_time: 7m, alertname: SiltNodeDown }
      - eval_time: 9m
        alertname: SiltNodeDown
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: 1 nodes are silent }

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
