# Example Prometheus rules for what needs a person. They assume a scrape job named "ringkeep".
# The ring repairs itself when a node comes or goes, so neither raises an alert.
groups:
  - name: ringkeep
    rules:
      - alert: RingkeepRangeHasNoQuorum
        expr: sum(ringkeep_ranges{phase="no_quorum"}) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Some keys can't be read or written.
          action: Run `ringkeep check`, and bring back the nodes that it names. Recover only if they are gone for good.

      - alert: RingkeepRequestsFail
        expr: sum(rate(ringkeep_requests_total{outcome!="ok"}[5m])) / sum(rate(ringkeep_requests_total[5m])) > 0.01
        for: 10m
        labels: { severity: page }
        annotations:
          summary: More than 1% of requests are refused or end unknown.
          action: Run `ringkeep check`, and look for overload or a network cut.

      - alert: RingkeepManyNodesDown
        expr: avg(up{job="ringkeep"}) < 0.8
        for: 10m
        labels: { severity: page }
        annotations:
          summary: A fifth of the watched nodes don't answer.
          action: Look for a common cause before more ranges lose their quorum.

      - alert: RingkeepNodeNeedsAttention
        expr: ringkeep_problems > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reports a problem."
          action: "`ringkeep status` names it, and the cure."

      - alert: RingkeepHandoffIsStuck
        expr: >
          ringkeep_ranges{phase="copying"} > 0
          and on (instance) rate(ringkeep_copy_received_bytes_total[10m]) == 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} waits for a range, and receives nothing."
          action: See that peers can reach its --listen port over both TCP and UDP.

      - alert: RingkeepDiskIsFilling
        expr: ringkeep_disk_used_bytes > 0.8 * ringkeep_disk_cap_bytes or ringkeep_disk_free_bytes < 1e9
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} will soon decline ranges."
          action: Free some space, raise --max-disk, or add nodes.
