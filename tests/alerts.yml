# For `promtool test rules`. Of two scraped nodes, one is cut off after ten minutes.
rule_files: [../docs/alerts.yml]
tests:
  - name: it hides no risk, and reports no loss of its own
    interval: 1m
    input_series:
      - { series: 'ringkeep_ring_age_seconds{instance="sound"}', values: 1x40 }
      - { series: 'ringkeep_ring_age_seconds{instance="cut"}', values: 1x40 }
      - { series: 'ringkeep_ring_nodes{instance="sound"}', values: 10x10 9x29 }
      - { series: 'ringkeep_ring_nodes{instance="cut"}', values: 10x10 0x29 }
      - { series: 'ringkeep_ring_ranges_at_risk{instance="sound"}', values: 0x10 3x29 }
      - { series: 'ringkeep_ring_ranges_at_risk{instance="cut"}', values: 0x40 }
      - { series: 'ringkeep_ring_ranges_without_quorum{instance="sound"}', values: 0x40 }
      - { series: 'ringkeep_ring_ranges_without_quorum{instance="cut"}', values: 0x10 1x29 }
    promql_expr_test:
      - expr: ALERTS
        eval_time: 35m
        exp_samples:
          - labels: ALERTS{alertname="RingkeepRangesAreAtRisk", alertstate="firing", severity="page"}
            value: 1
  - name: it reports altered records at once
    interval: 1m
    input_series:
      - { series: 'ringkeep_ring_altered_nodes{instance="sound"}', values: 0 1 }
    promql_expr_test:
      - expr: ALERTS{alertname="RingkeepRecordsWereAltered"}
        eval_time: 1m
        exp_samples:
          - labels: ALERTS{alertname="RingkeepRecordsWereAltered", alertstate="firing", severity="ticket"}
            value: 1
