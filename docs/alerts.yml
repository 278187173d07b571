# Example Prometheus rules for what needs a person. They assume a scrape job named "ringkeep", of /metrics?ring=true on
# one or two of the archive's own nodes. The ring repairs itself when a node comes or goes, so neither raises an alert.
groups:
  - name: ringkeep
    rules:
      # The scraped nodes that see most of the ring. One that is cut off knows nothing of the rest.
      - record: ringkeep:widest_view
        expr: >
          (ringkeep_ring_nodes and ringkeep_ring_age_seconds < 900)
          == scalar(max(ringkeep_ring_nodes and ringkeep_ring_age_seconds < 900))

      - alert: RingkeepRangeHasNoQuorum
        expr: min(ringkeep_ring_ranges_without_quorum and ringkeep:widest_view) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: Some keys can't be read or written.
          action: Run `ringkeep check`, and bring back the nodes that it names. Recover only if they are gone for good.

      - alert: RingkeepRangesAreAtRisk
        expr: min(ringkeep_ring_ranges_at_risk and ringkeep:widest_view) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: Some ranges would stop if one more node were lost.
          action: Run `ringkeep ring`. Look for a region or a provider that is down, or a ring with no room.

      - alert: RingkeepRequestsFail
        expr: ringkeep_ring_failures_per_second > 0.01 * (ringkeep_ring_gets_per_second + ringkeep_ring_writes_per_second)
        for: 10m
        labels: { severity: page }
        annotations:
          summary: More than 1% of requests are refused or end unknown.
          action: Run `ringkeep ring`, and look for overload or a network cut.

      - alert: RingkeepManyNodesDown
        expr: max(ringkeep:widest_view) < 0.8 * max(max_over_time(ringkeep_ring_nodes[1h]))
        for: 10m
        labels: { severity: page }
        annotations:
          summary: A fifth of the ring has gone within an hour.
          action: Look for a common cause before ranges lose their quorum.

      - alert: RingkeepMassDeletion
        expr: ringkeep_ring_top_deleter_deletes > 10000
        for: 0m
        labels: { severity: page }
        annotations:
          summary: One node or gateway is deleting many records.
          action: "`ringkeep ring` names it. If it is not yours, revoke it, and restore from a backup."

      - alert: RingkeepIsUnwatched
        expr: absent(ringkeep_ring_age_seconds < 900)
        for: 5m
        labels: { severity: page }
        annotations:
          summary: No recent figures of the whole ring.
          action: See that the scraped nodes run and reach the ring.

      - alert: RingkeepRecordsWereAltered
        expr: max(ringkeep_ring_altered_nodes) > 0
        for: 0m
        labels: { severity: ticket }
        annotations:
          summary: A node's disk or memory has changed records. The ring has replaced them.
          action: "`ringkeep check` names it. Have its keeper test the machine, or revoke it."

      - alert: RingkeepRingIsFilling
        expr: ringkeep_ring_disk_room_bytes < 0.25 * ringkeep_ring_disk_used_bytes or ringkeep_ring_full_nodes > 0.2 * ringkeep_ring_nodes
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: The ring will soon have no room to replace lost copies.
          action: Add nodes, or ask volunteers to raise --max-disk.

      - alert: RingkeepManyNodesNeedAttention
        expr: ringkeep_ring_nodes_needing_attention > 0.05 * ringkeep_ring_nodes
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: Over 5% of nodes report a problem.
          action: "`ringkeep ring --json` lists them, with the cures."

      - alert: RingkeepOwnNodeNeedsAttention
        expr: ringkeep_problems > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} reports a problem."
          action: "`ringkeep status` names it, and the cure."
