# Reads `ringkeep ring --json`, and prints each reason not to promote $version, which $share percent of the
# subscribers were offered. $subscribers is their number, or null for every node.

# Three standard deviations of a count that is due to chance.
def chance: 3 * sqrt;

(.versions[$version] // 0) as $running
| (($subscribers // .nodes) * $share / 100) as $offered
| (.lost | map(select(.version == $version)) | length) as $lost
| ((.lost | length) * ($running + $lost) / (.nodes + (.lost | length))) as $usual
| if .ok | not then "some ranges take no reads or writes" else empty end,
  # A release that only crashes never tells the ring its version, so it shows as a shortfall alone.
  if $running < ([1, $offered - ([($offered | chance), $offered / 10] | max)] | max) then
    "\($running) nodes run \($version), and about \($offered | ceil) were offered it"
  else empty end,
  if $lost > $usual + ($usual | chance) then
    "\($lost) of the last \(.lost | length) lost nodes ran \($version), where \($usual | round) would be usual"
  else empty end
