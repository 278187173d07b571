# Journal

An entry tells what was known when it was written, wrong guesses included.
[The docs](../README.md#documentation) describe today's product.
A superseded entry says so under its title, as `> Superseded by [title](path).`
`index.py` generates this page.

## Decisions

Each design: its problem, the options that were tried, and why one was chosen.

- 2027-01-10 [`require-version 0.5.0` is a barrier](decisions/the-switch-is-a-barrier.md) ([superseded in part](decisions/a-switch-stops-the-nodes-that-it-shuts-out.md))
- 2027-01-10 [`erase` knows who is away](decisions/erase-knows-who-is-away.md) ([superseded in part](decisions/erase-forgets-only-on-proof.md))
- 2027-01-10 [`erase` forgets a node only on proof](decisions/erase-forgets-only-on-proof.md) ([superseded](bugs/erase-forgot-a-holder-with-its-neighbours.md))
- 2027-01-10 [Word of a recovery has a mandate](decisions/word-of-a-recovery-has-a-mandate.md)
- 2027-01-10 [What one node can change](decisions/what-one-node-can-change.md)
- 2027-01-10 [What one liar, or one edited disk, is left with](decisions/what-one-liar-is-left-with.md)
- 2027-01-10 [What 20,000 processes asked for](decisions/what-20000-processes-asked-for.md)
- 2027-01-10 [Two equal pauses, measured](decisions/two-equal-pauses-measured.md) ([superseded](bugs/a-stop-hid-one-of-two-pauses.md))
- 2027-01-10 [The way of a request](decisions/the-way-of-a-request.md) ([superseded in part](decisions/the-protocols-thread-only-looks-packets-over.md))
- 2027-01-10 [The protocol's thread only looks a lane's packets over](decisions/the-protocols-thread-only-looks-packets-over.md)
- 2027-01-10 [The log can't judge between two keys](decisions/the-log-cannot-judge-its-own-keys.md)
- 2027-01-10 [The heir settles a write](decisions/the-heir-settles-a-write.md)
- 2027-01-10 [The disk's owner paces its background work](decisions/one-gate-for-background-work.md)
- 2027-01-10 [The core mixes only with 0.4.1, and writes only with trails](decisions/mixing-only-with-0.4.1.md)
- 2027-01-10 [Sums that fellows can check](decisions/sums-that-fellows-can-check.md) ([superseded](decisions/refusing-a-lone-state.md))
- 2027-01-10 [Silence clears no node that has lost time](decisions/silence-clears-no-lost-time.md)
- 2027-01-10 [Seats for far readers](decisions/seats-for-far-readers.md)
- 2027-01-10 [Scans take turns](decisions/scans-take-turns.md)
- 2027-01-10 [Replaced values go beside the changes](decisions/replaced-values-go-beside-the-changes.md)
- 2027-01-10 [Refusing a lone state](decisions/refusing-a-lone-state.md)
- 2027-01-10 [Reads wait for a full line, and reports don't](decisions/reads-wait-for-a-full-line.md)
- 2027-01-10 [Only the larger side recovers unasked](decisions/only-the-larger-side-recovers.md) ([superseded](decisions/a-recovery-needs-word-of-who-is-gone.md))
- 2027-01-10 [One member's answer proves nothing](decisions/one-members-answer-proves-nothing.md)
- 2027-01-10 [One disk's word is not enough](decisions/one-disks-word-is-not-enough.md)
- 2027-01-10 [Old values are wiped in place, unless a merge writes less](decisions/wiping-in-place.md)
- 2027-01-10 [No relay to a node that answers](decisions/no-relay-to-a-node-that-answers.md)
- 2027-01-10 [No lease keeps promise 9](decisions/no-lease-keeps-promise-9.md) ([superseded](decisions/a-recovery-needs-word-of-who-is-gone.md))
- 2027-01-10 [Missed orders are passed on](decisions/missed-orders-are-passed-on.md) ([superseded in part](bugs/orders-and-graves-removed-last-copies.md))
- 2027-01-10 [Hubs, keys and seeds stay trusted](decisions/hubs-keys-and-seeds-stay-trusted.md)
- 2027-01-10 [Gets that allow an age](decisions/gets-that-allow-an-age.md)
- 2027-01-10 [Every retirement is stored first](decisions/every-retirement-is-stored-first.md)
- 2027-01-10 [Every node hears of a recovery](decisions/every-node-hears-of-a-recovery.md) ([superseded](decisions/word-of-a-recovery-has-a-mandate.md))
- 2027-01-10 [Earlier runs count where they were offered a seat](decisions/earlier-runs-count-where-they-were-offered.md)
- 2027-01-10 [Cheaper rows: long imports, short exports and the cache](decisions/cheaper-rows.md)
- 2027-01-10 [CI upgrades from two releases](decisions/ci-upgrades-from-two-releases.md)
- 2027-01-10 [CI runs its tests side by side](decisions/ci-side-by-side.md)
- 2027-01-10 [Bundles add no rule](decisions/bundles.md)
- 2027-01-10 [An orderer knows its own writes](decisions/an-orderer-knows-its-own-writes.md) ([superseded](decisions/sums-that-fellows-can-check.md))
- 2027-01-10 [An old write replaces no newer one](decisions/an-old-write-replaces-no-newer-one.md)
- 2027-01-10 [An import sorts piles of its input](decisions/an-import-sorts-piles.md)
- 2027-01-10 [An erasure asks every node, and removes only what counts for nothing](decisions/an-erasure-asks-every-node.md) ([superseded in part](decisions/erase-knows-who-is-away.md))
- 2027-01-10 [An earlier damaged store goes once the ring has its records](decisions/an-earlier-damaged-store-goes-on-proof.md)
- 2027-01-10 [An archive's lines carry their own sums](decisions/archive-lines-carry-their-sums.md)
- 2027-01-10 [A write loses the time for which its node was unchecked](decisions/a-write-loses-its-unchecked-time.md) ([superseded](bugs/a-stop-hid-one-of-two-pauses.md))
- 2027-01-10 [A write is refused if most of its members were strangers](decisions/strangers-are-refused.md)
- 2027-01-10 [A switch stops the nodes that it shuts out](decisions/a-switch-stops-the-nodes-that-it-shuts-out.md)
- 2027-01-10 [A span moves before it is split](decisions/a-span-moves-before-it-is-split.md)
- 2027-01-10 [A seal that is found goes by digests](decisions/a-found-seal-goes-by-digests.md)
- 2027-01-10 [A run is first compared by hash](decisions/a-run-is-first-compared-by-hash.md)
- 2027-01-10 [A roster needs a second word](decisions/a-roster-needs-a-second-word.md) ([superseded in part](decisions/a-chosen-roster-is-attested.md))
- 2027-01-10 [A ring declares that it has grown](decisions/a-ring-declares-that-it-has-grown.md)
- 2027-01-10 [A revoked invitation has a roll](decisions/a-revoked-invitation-has-a-roll.md)
- 2027-01-10 [A restarted orderer goes last](decisions/a-restarted-orderer-goes-last.md)
- 2027-01-10 [A region's cut leaves more time for requests](decisions/a-cut-leaves-time-for-requests.md)
- 2027-01-10 [A recovery reads caches](decisions/a-recovery-reads-caches.md) ([superseded in part](decisions/only-the-larger-side-recovers.md))
- 2027-01-10 [A recovery needs word of who is gone](decisions/a-recovery-needs-word-of-who-is-gone.md) ([superseded](bugs/true-names-undid-a-live-ring.md))
- 2027-01-10 [A recovery doubts a discredited disk](decisions/a-recovery-doubts-a-discredited-disk.md)
- 2027-01-10 [A member's steps back count against writes](decisions/a-members-retreats-count.md) ([superseded](decisions/an-old-write-replaces-no-newer-one.md))
- 2027-01-10 [A manual for a newcomer](decisions/a-manual-for-a-newcomer.md)
- 2027-01-10 [A lease would stop old members](decisions/a-lease-would-stop-old-members.md) ([superseded](decisions/no-lease-keeps-promise-9.md))
- 2027-01-10 [A get watches its record arrive](decisions/a-get-watches-its-record-arrive.md) ([superseded in part](bugs/one-slow-member-failed-long-gets.md))
- 2027-01-10 [A flood is no slow line](decisions/a-flood-is-no-slow-line.md)
- 2027-01-10 [A far teller is asked about](decisions/a-far-teller-is-asked-about.md)
- 2027-01-10 [A chosen roster is attested](decisions/a-chosen-roster-is-attested.md)
- 2027-01-10 [A busy gateway is its own hub](decisions/a-busy-gateway-is-its-own-hub.md)
- 2027-01-10 [A bundle is admitted range by range](decisions/a-bundle-is-admitted-range-by-range.md)
- 2027-01-10 [A bare quorum is mended at once](decisions/a-bare-quorum-is-mended-at-once.md)
- 2027-01-10 [A backup through an outage](decisions/a-backup-through-an-outage.md)
- 2027-01-09 [Which rows a stray line break costs](decisions/which-rows-a-stray-line-break-costs.md)
- 2027-01-09 [The late writes that are left](decisions/late-writes-that-are-left.md) ([superseded](decisions/a-members-retreats-count.md))
- 2027-01-09 [The Python client](decisions/the-python-client.md)
- 2027-01-09 [Releases in stages](decisions/releases-in-stages.md)
- 2027-01-09 [Private addresses part no hosts](decisions/private-addresses-part-no-hosts.md)
- 2027-01-09 [One rule for late writes](decisions/one-rule-for-late-writes.md)
- 2027-01-09 [Four limits on old disks and clocks, looked at again](decisions/four-limits-on-old-disks-looked-at-again.md)
- 2027-01-09 [Collecting by the rules of puts](decisions/collecting-by-the-rules-of-puts.md)
- 2027-01-09 [An export has a mark at each end](decisions/an-export-has-a-mark-at-each-end.md)
- 2027-01-08 [`follow --once` ends at a mark](decisions/once-ends-at-a-mark.md)
- 2027-01-08 [Which old disks no rule can tell](decisions/old-disks-that-no-rule-can-tell.md)
- 2027-01-08 [What a recovery can't know](decisions/what-a-recovery-cannot-know.md) ([superseded](decisions/a-lease-would-stop-old-members.md))
- 2027-01-08 [Turning trails on](decisions/turning-trails-on.md) ([superseded in part](decisions/mixing-only-with-0.4.1.md))
- 2027-01-08 [Tokens that are confined to prefixes](decisions/confined-tokens.md)
- 2027-01-08 [Three limits that stand](decisions/three-limits-that-stand.md)
- 2027-01-08 [The horizon waits for a match](decisions/the-horizon-waits-for-a-match.md)
- 2027-01-08 [The change feed, and the archive that is kept of it](decisions/change-feed.md)
- 2027-01-08 [Testing what volunteers run](decisions/testing-what-volunteers-run.md)
- 2027-01-08 [Ten thousand HTTP requests in flight](decisions/ten-thousand-http-requests.md)
- 2027-01-08 [Steadier placement: weighed, and not built](decisions/steadier-placement.md)
- 2027-01-08 [Sets and counters](decisions/sets-and-counters.md)
- 2027-01-08 [Serials leap at each request](decisions/serials-leap-at-each-request.md)
- 2027-01-08 [Sending a write to the next orderer](decisions/resending-writes.md)
- 2027-01-08 [Revocations are stored in the ring](decisions/revocations-in-the-ring.md)
- 2027-01-08 [Recovery drafts first, and decides once](decisions/draft-then-decide.md)
- 2027-01-08 [Pedigrees: rule 22 without trails](decisions/pedigrees.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-08 [One record format for resends, the feed and sets](decisions/one-record-format.md)
- 2027-01-08 [Old tags need no dates](decisions/old-tags-need-no-dates.md)
- 2027-01-08 [Members behind NAT](decisions/relays.md)
- 2027-01-08 [Idempotency keys](decisions/idempotency-keys.md)
- 2027-01-08 [Gets while a range mends](decisions/gets-while-a-range-mends.md)
- 2027-01-08 [Founding takes a permit that no backup holds](decisions/a-permit-to-found.md)
- 2027-01-08 [First writes after a restart](decisions/first-writes-after-a-restart.md)
- 2027-01-08 [Bulk work from many owners at once](decisions/bulk-work.md)
- 2027-01-08 [Asking the router for a port](decisions/asking-the-router.md)
- 2027-01-08 [An owner remembers what it sent](decisions/an-owner-remembers-what-it-sent.md)
- 2027-01-08 [An import reads before it writes](decisions/an-import-reads-before-it-writes.md)
- 2027-01-08 [An absence has a date](decisions/an-absence-has-a-date.md)
- 2027-01-08 [A vote at once, and the copy later](decisions/a-vote-at-once-and-the-copy-later.md)
- 2027-01-08 [A table of 100,000](decisions/a-table-of-100000.md)
- 2027-01-08 [A state replaces only its ancestors](decisions/a-state-replaces-only-its-ancestors.md)
- 2027-01-08 [A salvaged copy proves its absences](decisions/a-salvaged-copy-proves-absences.md)
- 2027-01-08 [A ring of several members keeps three copies or more](decisions/three-copies-or-more.md)
- 2027-01-08 [A ring mixes with 0.3.0 only](decisions/mixing-with-one-release.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-08 [A recovery names its doubts](decisions/a-recovery-names-its-doubts.md)
- 2027-01-08 [A page from before a request is polled again](decisions/pages-from-before-a-request.md)
- 2027-01-08 [A new owner hears the rest before it believes a former owner](decisions/a-new-owner-hears-the-rest.md)
- 2027-01-08 [A gateway that sends a datagram for each message](decisions/a-datagram-for-each-message.md)
- 2027-01-08 [A gateway serves its keys in lanes](decisions/lanes.md)
- 2027-01-08 [A clock that most hosts agree on](decisions/ring-clock.md)
- 2027-01-08 [A central member orders a range's writes](decisions/a-central-orderer.md)
- 2027-01-08 [A cache that counts for nothing](decisions/a-cache-that-counts-for-nothing.md)
- 2027-01-07 [A stand-in keeps a range](decisions/stand-in-keeps-range.md)
- 2027-01-06 [Unattended upgrades](decisions/unattended-upgrades.md) ([superseded in part](decisions/releases-in-stages.md))
- 2027-01-06 [The strict quorum rule, and members that are long dead](decisions/strict-quorums.md)
- 2027-01-06 [The core's layout](decisions/core-layout.md)
- 2027-01-06 [Stopping a vandal](decisions/stopping-a-vandal.md)
- 2027-01-06 [Showing an outage on a node that it does not touch](decisions/showing-outages.md)
- 2027-01-06 [Rounds and threads](decisions/rounds-and-threads.md)
- 2027-01-06 [Placing replicas by zones and distances](decisions/placement.md)
- 2027-01-06 [One send budget, at a learned rate](decisions/send-budget.md)
- 2027-01-06 [Nonces, introductions and narrow paths](decisions/sessions.md)
- 2027-01-06 [No write begins after its deadline](decisions/deadlines.md)
- 2027-01-06 [Model-checking the rules](decisions/model-checker.md)
- 2027-01-06 [Many gets, one check with a quorum](decisions/shared-checks.md)
- 2027-01-06 [Making room for a far upload](decisions/making-room.md)
- 2027-01-06 [Making absence cheap](decisions/cheap-absence.md)
- 2027-01-06 [Long values, and a write's lost packet](decisions/long-values.md)
- 2027-01-06 [Listings: full pages, and compressed ones](decisions/listings.md)
- 2027-01-06 [Limits of the quorum rules, and why they stay](decisions/limits-that-stay.md)
- 2027-01-06 [Leaves, joins and reboots](decisions/absences.md)
- 2027-01-06 [Flows against QUIC](decisions/transport-trial.md)
- 2027-01-06 [Copying from every member](decisions/copying.md)
- 2027-01-06 [Changing members without weakening a range](decisions/changing-members.md)
- 2027-01-06 [Carrying copies and long values](decisions/bulk-transport.md)
- 2027-01-06 [Blank disks, and two runs of one member](decisions/blank-disks-and-two-runs.md)
- 2027-01-06 [Bad lines and cut paths](decisions/bad-lines.md)
- 2027-01-06 [Backups of changes](decisions/backups-of-changes.md)
- 2027-01-06 [Asking fewer members](decisions/whom-a-get-asks.md)
- 2027-01-06 [Admitting by deadline](decisions/admitting-by-deadline.md)
- 2027-01-06 [Addresses](decisions/addresses.md)
- 2027-01-06 [A profile-guided build for packages](decisions/profile-guided-build.md)
- 2027-01-06 [A pause is not a restart](decisions/a-pause-is-not-a-restart.md)
- 2027-01-06 [A busy key's writers](decisions/a-busy-keys-writers.md)
- 2027-01-05 [The transport](decisions/transport.md)
- 2027-01-05 [The storage engine](decisions/storage-engine.md)
- 2027-01-05 [The simulator](decisions/simulator.md)
- 2027-01-05 [The replication scheme](decisions/replication-scheme.md)
- 2027-01-05 [Seven replicas by default](decisions/replica-count.md)
- 2027-01-05 [Pipelined commands](decisions/pipelined-commands.md)
- 2027-01-05 [Overload](decisions/overload.md)
- 2027-01-05 [Leaving](decisions/leaving.md)
- 2027-01-05 [Keeping the ring](decisions/ring-maintenance.md)
- 2027-01-05 [Import and export](decisions/import-and-export.md)
- 2027-01-05 [Hot keys](decisions/hot-keys.md)
- 2027-01-05 [Gets in one round trip, writes in one and a half](decisions/one-round-trip.md)
- 2027-01-05 [Finishing a write that went to a dead owner](decisions/writes-to-a-dead-owner.md) ([superseded](decisions/resending-writes.md))
- 2027-01-05 [Fingers or a table of all peers](decisions/routing.md)
- 2027-01-05 [Faults on real processes](decisions/faults-on-real-processes.md)
- 2027-01-05 [Choosing a node's ID](decisions/choosing-ids.md)
- 2027-01-05 [Checking hot keys for linearizability](decisions/history-checker.md)
- 2027-01-05 [Checking a ring of 20,000](decisions/ring-check.md)

## Figures

Measurements and campaigns of tests, as they stood on their day.

- 2027-01-11 [A second reading of the changed tests and promises](figures/a-second-reading-of-the-later-mends.md)
- 2027-01-10 [Where the time goes at full size](figures/where-the-time-goes.md)
- 2027-01-10 [What the fixes of 0.5.1 cost each interface](figures/what-the-fixes-of-0.5.1-cost.md)
- 2027-01-10 [What stops a small ring, and a gateway](figures/what-stops-a-small-ring.md)
- 2027-01-10 [What is left on narrow lines in 0.5.1](figures/narrow-lines-in-0.5.1.md)
- 2027-01-10 [What is left for 0.5.1](figures/what-is-left-for-0.5.1.md)
- 2027-01-10 [What a wake-up costs](figures/what-a-wake-up-costs.md)
- 2027-01-10 [What 0.5.0 has left open](figures/what-0.5.0-has-left-open.md)
- 2027-01-10 [The tests of erasing and of the commands, without their fixes](figures/tests-of-erasing-without-their-fixes.md)
- 2027-01-10 [The rig's threads were not the gateway's trouble](figures/the-rigs-threads-were-not-the-gateways-trouble.md)
- 2027-01-10 [The judges of 0.5.0, tightened](figures/the-judges-of-0.5.0-tightened.md)
- 2027-01-10 [The independent cases, and upgrades to 0.5.0](figures/cases-and-upgrades-of-0.5.0.md)
- 2027-01-10 [The figures of 0.5.0](figures/figures-of-0.5.0.md)
- 2027-01-10 [Seeds that fail in 0.5.1](figures/seeds-that-fail-in-0.5.1.md)
- 2027-01-10 [Seeds that fail in 0.5.0](figures/seeds-that-fail-in-0.5.0.md) ([superseded in part](figures/seeds-that-fail-in-0.5.1.md))
- 2027-01-10 [Second readings of the tests that changed for 0.5.1](figures/second-readings-of-changed-tests.md)
- 2027-01-10 [Scenarios that fail CI by chance](figures/scenarios-that-fail-ci-by-chance.md)
- 2027-01-10 [Requests beside faults in 0.5.0](figures/steady-in-0.5.0.md)
- 2027-01-10 [Independent tests of the speed changes](figures/independent-tests-of-the-speed-changes.md)
- 2027-01-10 [Independent tests of 0.5.0 and of the first mends for 0.5.1](figures/independent-tests-of-the-first-mends.md)
- 2027-01-10 [Independent tests after the changes for speed](figures/independent-tests-of-the-second-mends.md)
- 2027-01-10 [An independent test of edited rosters, and of the limits](figures/an-independent-test-of-edited-rosters.md)
- 2027-01-10 [An independent test of 0.5.0](figures/an-independent-test-of-0.5.0.md)
- 2027-01-10 [An independent test of 0.5.0's first fixes](figures/an-independent-test-of-0.5.0s-first-fixes.md)
- 2027-01-10 [A second reading of 0.5.0's changed tests](figures/a-second-reading-of-0.5.0s-changed-tests.md)
- 2027-01-10 [A fork, a withdrawn seal and a rival: safe](figures/a-fork-a-withdrawn-seal-and-a-rival.md)
- 2027-01-10 [A fork's report in the model](figures/a-forks-report-in-the-model.md) ([superseded](bugs/a-forks-report-lost-the-write.md))
- 2027-01-10 [A flash crowd collapsed in CI](figures/a-flash-crowd-collapsed-in-ci.md) ([superseded](decisions/reads-wait-for-a-full-line.md))
- 2027-01-09 [What the fixes of 0.4.1 cost](figures/what-the-fixes-of-0.4.1-cost.md)
- 2027-01-09 [What seeds never drew](figures/what-seeds-never-drew.md)
- 2027-01-09 [What releases up to 0.4.1 changed](figures/what-releases-up-to-0.4.1-changed.md)
- 2027-01-09 [Suspicions from reading that did not show](figures/suspicions-about-shared-room.md)
- 2027-01-09 [Seeds that fail in 0.4.1](figures/seeds-that-fail-in-0.4.1.md)
- 2027-01-09 [Checking 0.4.1](figures/checking-0.4.1.md)
- 2027-01-09 [Bounds that had no recorded run](figures/bounds-that-had-no-run.md)
- 2027-01-09 [A flash crowd seldom meets its figures](figures/a-flash-crowd-seldom-meets-its-figures.md) ([superseded](decisions/reads-wait-for-a-full-line.md))
- 2027-01-08 [Why real medians at 20,000 nodes are above the simulator's](figures/real-medians-at-20000.md)
- 2027-01-08 [What trails cost](figures/what-trails-cost.md)
- 2027-01-08 [What 0.4.0 added to the core](figures/what-0.4.0-added-to-the-core.md)
- 2027-01-08 [The large runs of 0.4.0](figures/large-runs-of-0.4.0.md)
- 2027-01-08 [The figures of 0.4.0](figures/figures-of-0.4.0.md)
- 2027-01-08 [Sizing a busy entry node](figures/sizing-a-busy-entry-node.md)
- 2027-01-08 [Seeds that fail in 0.4.0](figures/seeds-that-fail-in-0.4.0.md) ([superseded](figures/seeds-that-fail-in-0.4.1.md))
- 2027-01-08 [Figures from before 0.4.0](figures/figures-before-0.4.0.md) ([superseded](figures/figures-of-0.4.0.md))
- 2027-01-08 [Checking the replaced tests](figures/checking-the-replaced-tests.md)
- 2027-01-08 [Checking the promises of 0.4.0](figures/checking-the-promises-of-0.4.0.md)
- 2027-01-08 [Bulk work, and what stops it](figures/bulk-work.md) ([superseded in part](decisions/cheaper-rows.md))
- 2027-01-07 [What the fixes of 0.3.0 cost](figures/what-the-fixes-cost.md)
- 2027-01-07 [Seeds that fail in 0.3.0](figures/seeds-that-fail-in-0.3.0.md) ([superseded](figures/seeds-that-fail-in-0.4.1.md))
- 2027-01-07 [Leads that were tried](figures/leads-that-were-tried.md)
- 2027-01-07 [Leads that were not followed](figures/leads-that-were-not-followed.md)
- 2027-01-07 [HTTP past its limit, and a region's return](figures/overloads-that-no-test-shows.md)
- 2027-01-07 [Flows miss their figures on other seeds](figures/flows-miss-their-figures-on-other-seeds.md)
- 2027-01-07 [Figures that some seeds miss](figures/figures-that-some-seeds-miss.md)
- 2027-01-06 [Where the figures since 0.2.0 come from](figures/figures-under-pressure.md)
- 2027-01-06 [Where the figures of 0.2.0 come from](figures/figures-of-the-second-release.md) ([superseded](figures/figures-of-0.4.0.md))
- 2027-01-06 [What the seeds missed](figures/what-the-seeds-missed.md)
- 2027-01-06 [What robustness costs a calm ring](figures/cost-of-a-calm-ring.md)
- 2027-01-06 [What an idle node sends](figures/upkeep.md)
- 2027-01-06 [Trying to lose a write](figures/trying-to-lose-a-write.md)
- 2027-01-06 [The matrix](figures/the-matrix.md)
- 2027-01-06 [The figures of release 0.1.0](figures/figures-of-the-first-release.md) ([superseded](figures/figures-of-0.4.0.md))
- 2027-01-06 [The cost of a request](figures/cost-of-a-request.md)
- 2027-01-06 [Measuring on real links](figures/measuring-on-real-links.md)
- 2027-01-06 [Following the guides](figures/following-the-guides.md)
- 2027-01-06 [A region's return on busy hosts](figures/a-region-on-busy-hosts.md)
- 2027-01-05 [Throughput](figures/throughput.md)
- 2027-01-05 [The cost of a quiet node](figures/cost-of-a-quiet-node.md)
- 2027-01-05 [The baseline](figures/baseline.md)
- 2027-01-05 [Release review](figures/release-review.md)

## Bugs

Each fault: how it showed, its cause, and what was done about it.

- 2027-01-11 [True names undid a live ring](bugs/true-names-undid-a-live-ring.md)
- 2027-01-11 [Trials of lines prolonged an overload](bugs/trials-of-lines-prolonged-an-overload.md)
- 2027-01-11 [An heir lacks a hot key's notes](bugs/an-heir-lacks-a-hot-keys-notes.md)
- 2027-01-11 [A write waited for notes that had no room](bugs/a-write-waited-for-notes-that-had-no-room.md)
- 2027-01-11 [A very slow copy outlasted the time that its judge allows](bugs/a-slow-copy-outlasted-its-judges-time.md)
- 2027-01-11 [A farther relay passed for a queue](bugs/a-farther-relay-passed-for-a-queue.md)
- 2027-01-11 [A busy ring never told of a holder](bugs/a-busy-ring-never-told-of-a-holder.md)
- 2027-01-10 [`verify` passed unnamed parts of two backups](bugs/verify-passed-two-backups.md)
- 2027-01-10 [`revert` covered only its archive's prefix, and did not say so](bugs/revert-hid-its-prefix.md)
- 2027-01-10 [`revert` counted an age by the operator's clock](bugs/revert-went-by-the-operators-clock.md)
- 2027-01-10 [`revert` could not put back an edit that was replaced at once](bugs/revert-lost-a-quickly-replaced-value.md)
- 2027-01-10 [`recover` replaced a range that was served behind a cut](bugs/recover-replaced-a-range-that-was-served.md)
- 2027-01-10 [`erase` spent the reserve](bugs/erase-spent-the-reserve.md)
- 2027-01-10 [`erase` guessed who may have a value](bugs/erase-guessed-who-may-have-a-value.md)
- 2027-01-10 [`erase` forgot three kinds of holder](bugs/erase-forgot-three-kinds-of-holder.md)
- 2027-01-10 [`erase` forgot a holder with its neighbours' disks](bugs/erase-forgot-a-holder-with-its-neighbours.md) ([superseded](bugs/erase-forgot-a-holder-until-the-recovery.md))
- 2027-01-10 [`erase` forgot a holder until the recovery](bugs/erase-forgot-a-holder-until-the-recovery.md)
- 2027-01-10 [`delete_many` deleted the key of a `Put`](bugs/delete-many-deleted-a-put.md)
- 2027-01-10 [`delete --from` used a cut export that had no marks](bugs/a-cut-list-with-no-marks-deleted-keys.md)
- 2027-01-10 [`delete --from` took a cut export for whole](bugs/delete-took-a-cut-export.md)
- 2027-01-10 [`check` blamed the disk for any closed node](bugs/check-blamed-the-disk-for-any-closed-node.md)
- 2027-01-10 [`--doubtful keep` did not serve the keys that it had named](bugs/keep-served-no-undated-cache.md) ([superseded in part](bugs/a-stale-cache-beat-a-newer-member.md))
- 2027-01-10 [Writes chased a range that was growing](bugs/writes-chased-a-growing-range.md)
- 2027-01-10 [What an odd node found](bugs/what-an-odd-node-found.md)
- 2027-01-10 [Valid files were doubted, and odd keys were not](bugs/valid-files-were-doubted-and-odd-keys-were-not.md)
- 2027-01-10 [Two slow members passed for a full line, and a lone one for none](bugs/two-slow-members-passed-for-a-full-line.md)
- 2027-01-10 [Two erasures at once emptied a file of the archive](bugs/two-erasures-emptied-an-archive.md)
- 2027-01-10 [Three suspected late writes, of which two were real](bugs/three-suspected-late-writes.md)
- 2027-01-10 [Three gaps in erasing an archive](bugs/three-gaps-in-erasing-an-archive.md)
- 2027-01-10 [The switch dropped a gateway unwarned](bugs/the-switch-dropped-a-gateway-unwarned.md)
- 2027-01-10 [The status page kept old findings, and hid dead members](bugs/the-page-kept-old-findings.md)
- 2027-01-10 [The ring forgot a pause that most members had run through](bugs/the-ring-forgot-a-pause.md)
- 2027-01-10 [The apt source blocked every package from its host](bugs/the-apt-source-blocked-its-hosts-packages.md)
- 2027-01-10 [The Python client timed out on a sound node's page](bugs/python-timed-out-a-sound-page.md)
- 2027-01-10 [The Python client gave up on a batch that was being worked through](bugs/python-gave-up-on-a-working-batch.md)
- 2027-01-10 [Swaps that failed took the room for old values](bugs/failed-swaps-took-the-room-for-old-values.md)
- 2027-01-10 [Slow clocks outvoted the right one, and a write began late](bugs/slow-clocks-let-a-write-begin-late.md)
- 2027-01-10 [Short replies waited unchecked for a slow client](bugs/short-replies-waited-unchecked.md)
- 2027-01-10 [Seven founders drowned in their own misgivings](bugs/seven-founders-drowned.md) ([superseded in part](bugs/a-burst-of-joins-flooded-the-founders.md))
- 2027-01-10 [Set-aside records outlived their deletion](bugs/set-aside-records-outlived-their-deletion.md) ([superseded](bugs/orders-and-graves-removed-last-copies.md))
- 2027-01-10 [Reports that misled after losses](bugs/reports-that-misled-after-losses.md)
- 2027-01-10 [Questions kept a starved host dead](bugs/questions-kept-a-starved-host-dead.md)
- 2027-01-10 [Python's calls returned to a frozen node](bugs/python-calls-returned-to-a-frozen-node.md)
- 2027-01-10 [Pages were paced by the upload cap, and not by the line](bugs/pages-were-paced-by-the-cap-alone.md)
- 2027-01-10 [Orders and graves removed last copies](bugs/orders-and-graves-removed-last-copies.md)
- 2027-01-10 [One row stopped the ring](bugs/one-row-stopped-the-ring.md)
- 2027-01-10 [One row blanked all its node's fellows](bugs/one-row-blanked-its-fellows.md)
- 2027-01-10 [One part replaced another's backup](bugs/one-part-replaced-another.md)
- 2027-01-10 [One member's slow uplink failed long gets, and the gateway's line was blamed](bugs/one-slow-member-failed-long-gets.md) ([superseded in part](bugs/two-slow-members-passed-for-a-full-line.md))
- 2027-01-10 [One member's numbers became its range's](bugs/one-members-numbers-became-its-ranges.md)
- 2027-01-10 [One lost range kept a disk old in all the others](bugs/one-lost-range-kept-a-disk-old-in-all.md)
- 2027-01-10 [One get had its long value sent up to six times](bugs/a-long-get-was-sent-six-times.md)
- 2027-01-10 [One empty set had its whole batch refused](bugs/an-empty-set-refused-its-batch.md)
- 2027-01-10 [One client's short timeout failed other clients' gets](bugs/a-short-timeout-failed-other-gets.md)
- 2027-01-10 [Older nodes that a roll left out served old records](bugs/off-roll-nodes-served-old-records.md)
- 2027-01-10 [Old heartbeats passed for new ones](bugs/old-beats-passed-for-new.md)
- 2027-01-10 [Nodes that were shut out served old records](bugs/shut-out-nodes-served-old-records.md)
- 2027-01-10 [Nodes of 0.5.0 missed a span that waited to be split](bugs/old-nodes-missed-a-span-that-waited.md)
- 2027-01-10 [Newcomers asked newcomers for notes](bugs/newcomers-asked-newcomers-for-notes.md)
- 2027-01-10 [Many connections' questions about one set took no turns](bugs/questions-about-a-set-took-no-turns.md)
- 2027-01-10 [Links were taken for the files that they lead to](bugs/links-were-taken-for-their-files.md)
- 2027-01-10 [Known issues that had no test](bugs/known-issues-that-had-no-test.md)
- 2027-01-10 [Hashing a range held requests up](bugs/hashing-a-range-held-requests-up.md) ([superseded](decisions/one-gate-for-background-work.md))
- 2027-01-10 [HTTP readers of one large set took no turns](bugs/http-readers-of-a-set-took-no-turns.md)
- 2027-01-10 [Growth was declared too soon](bugs/growth-was-declared-too-soon.md)
- 2027-01-10 [Graves kept a range a copy short](bugs/graves-kept-a-range-a-copy-short.md)
- 2027-01-10 [Five tests with real processes that failed by chance](bugs/five-tests-that-failed-by-chance.md)
- 2027-01-10 [Erasures beside leaves and reverts](bugs/erasures-beside-leaves-and-reverts.md) ([superseded in part](decisions/erase-forgets-only-on-proof.md))
- 2027-01-10 [Edited notes outlived their row](bugs/edited-notes-outlived-their-row.md)
- 2027-01-10 [Each new orderer prolonged `cannot_tell`](bugs/new-orderers-prolonged-cannot-tell.md)
- 2027-01-10 [Connections that moved were closed as hoarders](bugs/moving-connections-were-closed-as-hoarders.md)
- 2027-01-10 [Bundles skipped four gates of a lone write](bugs/bundles-skipped-four-gates.md)
- 2027-01-10 [Bulk work stuck in a large ring](bugs/bulk-work-stuck-in-a-large-ring.md)
- 2027-01-10 [Behind a balancer of many nodes, Python's writes failed](bugs/a-balancer-of-many-failed-python-writes.md)
- 2027-01-10 [Bad memory discredited a sound disk](bugs/bad-memory-discredited-a-sound-disk.md)
- 2027-01-10 [Any peer could order a recovery](bugs/any-peer-could-order-a-recovery.md)
- 2027-01-10 [An overtaken get stopped its connection](bugs/an-overtaken-get-stopped-its-connection.md)
- 2027-01-10 [An overloaded gateway kept too much](bugs/an-overloaded-gateway-kept-too-much.md)
- 2027-01-10 [An intact recovery undid one that it had never heard of](bugs/an-intact-recovery-undid-another.md)
- 2027-01-10 [An import kept feeding a node that was cut off](bugs/an-import-fed-a-cut-off-node.md)
- 2027-01-10 [An export with no manifest lost its middle unnoticed](bugs/an-export-lost-its-middle.md)
- 2027-01-10 [An export that differed among puppets](bugs/an-export-that-differed-among-puppets.md)
- 2027-01-10 [An erased value was still on its way](bugs/an-erased-value-was-still-on-its-way.md)
- 2027-01-10 [An empty repair waited for the upload cap](bugs/an-empty-repair-waited-for-the-cap.md)
- 2027-01-10 [An answer waited unchecked](bugs/an-answer-waited-unchecked.md) ([superseded](bugs/short-replies-waited-unchecked.md))
- 2027-01-10 [After a power cut, members passed for gateways](bugs/members-passed-for-gateways.md)
- 2027-01-10 [After a power cut, a clock that had stood still dated every write](bugs/a-stopped-clock-dated-writes.md)
- 2027-01-10 [After a cut, a node was asked the time a second late](bugs/a-node-was-asked-the-time-a-second-late.md)
- 2027-01-10 [Abandoned parcels filled a node](bugs/abandoned-parcels-filled-a-node.md)
- 2027-01-10 [A write met stop after stop while nodes restarted in turn](bugs/a-write-met-stop-after-stop.md)
- 2027-01-10 [A woken node gave a get more age than it allowed](bugs/a-woken-node-gave-too-old.md)
- 2027-01-10 [A withdrawn token spoke for both copies of a write](bugs/a-withdrawn-token-spoke-for-both-copies.md)
- 2027-01-10 [A withdrawn release was still installed](bugs/a-withdrawn-release-was-installed.md)
- 2027-01-10 [A value that no line could carry was told to try again](bugs/a-slow-line-was-told-to-try-again.md)
- 2027-01-10 [A stop hid one of two equal pauses](bugs/a-stop-hid-one-of-two-pauses.md)
- 2027-01-10 [A stale flow displaced a new one](bugs/a-stale-flow-displaced-a-new-one.md)
- 2027-01-10 [A stale cache beat a newer member](bugs/a-stale-cache-beat-a-newer-member.md)
- 2027-01-10 [A slow upload by the Python client never ended](bugs/a-slow-python-upload-never-ended.md)
- 2027-01-10 [A slow clock dated writes](bugs/a-slow-clock-dated-writes.md)
- 2027-01-10 [A second recovery had the last copies deleted](bugs/a-second-recovery-hid-the-first.md)
- 2027-01-10 [A second `revert` kept the spam that the first had put back](bugs/a-second-revert-kept-spam.md)
- 2027-01-10 [A search locked the example's new index](bugs/a-search-locked-a-new-index.md)
- 2027-01-10 [A seal outran a doubt](bugs/a-seal-outran-a-doubt.md)
- 2027-01-10 [A rewritten input, a cut archive file, and a clock that was set ahead](bugs/three-leads-in-files-and-clocks.md)
- 2027-01-10 [A resumed import undid an edit with a key's later line](bugs/a-later-line-undid-an-edit.md)
- 2027-01-10 [A restarted member's report lost the write that it had](bugs/a-forks-report-lost-the-write.md)
- 2027-01-10 [A restart waited for a sync for each span](bugs/a-restart-waited-for-a-sync-for-each-span.md)
- 2027-01-10 [A restart behind a full modem stopped the ring's writes](bugs/a-full-modem-broke-the-time.md)
- 2027-01-10 [A repeated delete had another version](bugs/a-repeated-delete-had-another-version.md)
- 2027-01-10 [A recovery's listing spun for ever on a cold disk](bugs/a-cold-listing-spun.md)
- 2027-01-10 [A recovery started a range empty beside its cached records](bugs/a-recovery-ignored-caches.md)
- 2027-01-10 [A range with five of seven members up waited for good](bugs/a-roster-waited-for-a-second-word.md)
- 2027-01-10 [A range that the ring had outgrown looked served](bugs/an-outgrown-range-looked-served.md)
- 2027-01-10 [A range moved onto paused nodes, and a write began late](bugs/a-range-moved-onto-paused-nodes.md)
- 2027-01-10 [A raised round undid a put](bugs/a-raised-round-undid-a-put.md)
- 2027-01-10 [A purge passed for a dead disk](bugs/a-purge-passed-for-a-dead-disk.md)
- 2027-01-10 [A proxy added an age past the checksum](bugs/a-proxy-added-an-age.md)
- 2027-01-10 [A node was ready before it had caught up](bugs/a-node-was-ready-before-it-had-caught-up.md)
- 2027-01-10 [A node that was off for long kept ended ranges](bugs/a-returning-node-kept-ended-ranges.md)
- 2027-01-10 [A node that started took a thawed member's time](bugs/a-starter-took-a-thawed-members-time.md)
- 2027-01-10 [A node behind a cut could recover the whole ring](bugs/a-sliver-could-recover-the-ring.md) ([superseded in part](decisions/only-the-larger-side-recovers.md))
- 2027-01-10 [A newcomer was ready too soon, and a first setting landed ahead](bugs/a-newcomer-was-ready-too-soon.md)
- 2027-01-10 [A newcomer waited so long for lost pulls that it went on with half a table](bugs/a-newcomer-gave-up-on-its-first-table.md)
- 2027-01-10 [A newcomer found its own port taken](bugs/a-newcomer-found-its-own-port-taken.md)
- 2027-01-10 [A newcomer forgot the run that a seal named](bugs/a-newcomer-forgot-its-seated-run.md)
- 2027-01-10 [A new replica could not answer in an outage](bugs/a-new-replica-could-not-answer-in-an-outage.md)
- 2027-01-10 [A new key hid a recovery from its old members](bugs/a-new-key-hid-a-recovery.md)
- 2027-01-10 [A mistimed suspend passed for lost time](bugs/a-mistimed-suspend-passed-for-lost-time.md)
- 2027-01-10 [A member read a whole range at once](bugs/a-member-read-a-whole-range-at-once.md)
- 2027-01-10 [A lost grave passed for no change](bugs/a-lost-grave-passed-for-no-change.md)
- 2027-01-10 [A long timeout stopped the Python client's writes](bugs/a-long-timeout-stopped-python-writes.md)
- 2027-01-10 [A long `SET` through a home uplink is sent twice, and then refused](bugs/a-long-set-is-sent-twice.md)
- 2027-01-10 [A long MGET was told to try again, for ever](bugs/a-long-mget-was-told-to-try-again.md) ([superseded](bugs/a-slow-line-was-told-to-try-again.md))
- 2027-01-10 [A line that turned slow passed for a cut](bugs/a-slow-line-passed-for-a-cut.md)
- 2027-01-10 [A liar had a write applied twice, and another lost](bugs/a-liar-had-a-write-applied-twice.md)
- 2027-01-10 [A leaver was slow to hear of a recovery](bugs/a-leaver-was-slow-to-hear-of-a-recovery.md)
- 2027-01-10 [A leaver took a far range's last copy](bugs/a-leaver-took-a-far-ranges-last-copy.md)
- 2027-01-10 [A leaver dropped its copy beside a silent newcomer](bugs/a-leaver-went-beside-a-silent-newcomer.md)
- 2027-01-10 [A later timeline passed for lost time](bugs/a-later-timeline-passed-for-lost-time.md)
- 2027-01-10 [A go-between cast any node's vote](bugs/a-go-between-cast-any-nodes-vote.md)
- 2027-01-10 [A get slept through its range's return](bugs/a-get-slept-through-its-ranges-return.md)
- 2027-01-10 [A gateway took its time from a clock that was not set](bugs/a-gateway-took-an-unset-time.md)
- 2027-01-10 [A gateway restarted at each step of its wall clock](bugs/a-gateway-had-nobody-to-vouch.md)
- 2027-01-10 [A full member never matched](bugs/a-full-member-never-matched.md)
- 2027-01-10 [A found seal waited for hashing](bugs/a-found-seal-waited-for-hashing.md)
- 2027-01-10 [A flipped bit in an archive passed for the value, and a blank line shut the archive](bugs/a-flipped-bit-in-an-archive.md)
- 2027-01-10 [A fast clock passed for a queue](bugs/a-fast-clock-passed-for-a-queue.md)
- 2027-01-10 [A failed spill shifted a pile's places](bugs/a-failed-spill-shifted-a-pile.md)
- 2027-01-10 [A detour outlasted its cut](bugs/a-detour-outlasted-its-cut.md)
- 2027-01-10 [A dead node's range never merged beside a full node](bugs/a-full-node-blocked-a-merge.md)
- 2027-01-10 [A cut-off third could recover, and so could an old node's walk](bugs/a-cut-off-third-could-recover.md) ([superseded](decisions/a-recovery-needs-word-of-who-is-gone.md))
- 2027-01-10 [A cursor with no era missed a restore](bugs/a-cursor-with-no-era-missed-a-restore.md)
- 2027-01-10 [A copy of a write left after the write had ended](bugs/a-copy-left-after-its-write-had-ended.md)
- 2027-01-10 [A cold start failed requests](bugs/a-cold-start-failed-requests.md)
- 2027-01-10 [A busy disk dropped the digest of a repair](bugs/a-busy-disk-dropped-a-repairs-digest.md)
- 2027-01-10 [A burst of joins flooded the founders](bugs/a-burst-of-joins-flooded-the-founders.md)
- 2027-01-10 [A broken retry spoke for the first try](bugs/a-broken-retry-spoke-for-the-first-try.md)
- 2027-01-10 [A break voided fresh writes](bugs/a-break-voided-fresh-writes.md)
- 2027-01-10 [A bid waited for a promise that it had dropped](bugs/a-bid-waited-for-a-promise-that-it-had-dropped.md)
- 2027-01-10 [A batch's write that was in doubt was called refused](bugs/a-batch-in-doubt-was-called-refused.md)
- 2027-01-09 [`set-aside` printed one key's oldest value last](bugs/set-aside-put-an-old-value-last.md)
- 2027-01-09 [`revert` undid edits that found their work done](bugs/revert-undid-edits-that-found-their-work-done.md)
- 2027-01-09 [`revert` undid another writer's delete](bugs/revert-took-a-second-deletion-for-the-first.md)
- 2027-01-09 [`revert` undid a delete of a forgotten key](bugs/revert-undid-a-delete-of-a-forgotten-key.md)
- 2027-01-09 [`revert` undid a `GETDEL`](bugs/revert-undid-a-getdel.md)
- 2027-01-09 [`revert` trusted a write that a restore had lost](bugs/revert-trusted-a-lost-revert.md)
- 2027-01-09 [`revert` said "0 in doubt" with the vandal's work standing](bugs/revert-reported-no-doubt.md)
- 2027-01-09 [`revert` said "0 in doubt" with a vandal's work left](bugs/revert-cleared-its-doubts-too-soon.md)
- 2027-01-09 [`revert` revived keys past a reread](bugs/revert-revived-keys-past-a-reread.md)
- 2027-01-09 [`revert` missed a set that the archive never saw](bugs/revert-missed-an-unseen-set.md)
- 2027-01-09 [`revert` invented a gap](bugs/revert-invented-a-gap.md)
- 2027-01-09 [`revert` can't restore a state that the archive missed](bugs/revert-cannot-restore-a-missed-state.md)
- 2027-01-09 [`recover` waited for a node that had left](bugs/recover-waited-for-a-leaver.md)
- 2027-01-09 [`recover` said that nothing had changed, after it had emptied a range](bugs/recover-exited-2-after-its-orders.md)
- 2027-01-09 [`leave` on a node that was shut out blamed the ring](bugs/leave-on-a-node-that-is-shut-out.md)
- 2027-01-09 [`leave` let a founder's folder be deleted with the only authority key](bugs/leave-and-the-only-authority-key.md)
- 2027-01-09 [`invite` with a retired key said that its invitation admits nodes](bugs/invite-with-a-retired-key.md)
- 2027-01-09 [`invite` and `recover` waited for each other](bugs/invite-and-recover-waited-for-each-other.md)
- 2027-01-09 [`import --no-header` refused an empty first value](bugs/an-empty-first-value-was-refused.md)
- 2027-01-09 [`host` would not start once a leaver's folder was deleted](bugs/host-needed-a-leavers-folder.md)
- 2027-01-09 [`follow` never turned to a far node](bugs/follow-never-turned-to-a-far-node.md)
- 2027-01-09 [`--map-port` let a short lease lapse](bugs/a-short-lease-lapsed.md)
- 2027-01-09 [`--ignore-manifest` skipped the test of a compressed backup](bugs/ignore-manifest-skipped-gzip-test.md)
- 2027-01-09 [Writers that read no replies held the ports' memory](bugs/unread-old-values-held-the-memory.md)
- 2027-01-09 [What tests of the fixes left open](bugs/what-tests-of-the-fixes-left-open.md)
- 2027-01-09 [What stays open in recovery](bugs/what-stays-open-in-recovery.md)
- 2027-01-09 [Waiting followers held all of the ports' memory](bugs/waiting-followers-held-the-memory.md)
- 2027-01-09 [Unfinished heads were outside the memory limits](bugs/long-heads-take-memory.md)
- 2027-01-09 [Two scripted tests raced](bugs/two-scripted-tests-raced.md)
- 2027-01-09 [Two rules against late writes refused sound ones](bugs/two-rules-refuse-writes-as-a-cut-heals.md)
- 2027-01-09 [Two queues of a busy gateway were too loosely bounded](bugs/a-gateways-queues-had-no-bound.md)
- 2027-01-09 [Two keys that retire each other by force](bugs/two-keys-retire-each-other.md) ([superseded](decisions/every-retirement-is-stored-first.md))
- 2027-01-09 [Two imports shared a checkpoint](bugs/two-imports-shared-a-checkpoint.md)
- 2027-01-09 [Twenty-eight places where the pages disagreed](bugs/pages-that-disagreed.md)
- 2027-01-09 [Three ways past a postmark](bugs/three-ways-past-a-postmark.md)
- 2027-01-09 [The upload cap counted bytes that were no records](bugs/the-upload-cap-counted-too-much.md)
- 2027-01-09 [The table vouched for a read-only writer](bugs/the-table-vouched-for-a-read-only-writer.md)
- 2027-01-09 [The table of sessions outgrew its six megabytes](bugs/sessions-outgrew-their-bound.md)
- 2027-01-09 [The simulator took a stale try for a new one](bugs/the-simulator-took-a-stale-try-for-new.md)
- 2027-01-09 [The simulator demanded fresh idempotency keys just after a recovery](bugs/a-judge-that-forgot-recoveries.md)
- 2027-01-09 [The ring's rates missed the ports' refusals](bugs/the-rings-rates-missed-the-ports-refusals.md)
- 2027-01-09 [The ports' own refusals were in no metric](bugs/port-refusals-not-counted.md)
- 2027-01-09 [The ports outlived a revert](bugs/ports-outlived-a-revert.md)
- 2027-01-09 [The last good member dropped its copy for a quorum of old disks](bugs/the-last-good-member-dropped-its-copy.md)
- 2027-01-09 [The fence recipe was too long](bugs/the-fence-recipe-was-too-long.md)
- 2027-01-09 [The feed missed the restore of a whole ring](bugs/the-feed-missed-a-restored-ring.md)
- 2027-01-09 [The example needed a second range](bugs/the-example-needed-a-second-range.md)
- 2027-01-09 [The example edited another key](bugs/the-example-edited-another-key.md)
- 2027-01-09 [The example counted a loan twice](bugs/the-example-counted-a-loan-twice.md)
- 2027-01-09 [The container had no temporary folder](bugs/the-container-had-no-temporary-folder.md)
- 2027-01-09 [The 1,025th excess stream ended its connection](bugs/http2-excess-ends-connection.md)
- 2027-01-09 [Tests that chance could fail](bugs/tests-that-chance-could-fail.md)
- 2027-01-09 [Taking Node's puts with no length lost data](bugs/nodes-puts-had-no-length.md)
- 2027-01-09 [TLS gave old writes new dates](bugs/tls-gave-old-writes-new-dates.md)
- 2027-01-09 [Stuck copies kept a node's others from beginning](bugs/stuck-copies-kept-others-from-beginning.md)
- 2027-01-09 [Strangers hid a cut](bugs/strangers-hid-a-cut.md) ([superseded](decisions/strangers-are-refused.md))
- 2027-01-09 [Strangers could keep all 128 places for long heads](bugs/strangers-took-the-places-for-long-heads.md)
- 2027-01-09 [Sound rows were called cut](bugs/sound-rows-were-called-cut.md)
- 2027-01-09 [Silent nodes slowed `revert`, and an old one ended `follow`](bugs/silent-nodes-slowed-revert.md)
- 2027-01-09 [Seed 77117562: a join left a tombstone with six copies of seven](bugs/seed-77117562.md)
- 2027-01-09 [Rewrites overfilled a full ring](bugs/rewrites-overfilled-a-full-ring.md)
- 2027-01-09 [Resumed changes undid records that were put back](bugs/resumed-changes-undid-put-back.md)
- 2027-01-09 [Renaming a token failed its follower](bugs/a-renamed-token-failed-its-follower.md)
- 2027-01-09 [Relays behind a router that rewrites sources passed no answers back](bugs/a-relay-that-rewrites-sources.md)
- 2027-01-09 [Refused writes flooded a gateway of 0.3.0, and stalled imports](bugs/refused-writes-flooded-an-old-gateway.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [Plain writes to other keys made a key refuse fresh idempotency keys](bugs/plain-writes-pushed-out-the-proof.md)
- 2027-01-09 [Piped changes lost their base](bugs/piped-changes-lost-their-base.md)
- 2027-01-09 [Overlapping digests hung a recovery](bugs/overlapping-digests-hung-a-recovery.md)
- 2027-01-09 [Orders through a node that was cut off skipped their guards](bugs/orders-through-a-node-that-is-cut-off.md)
- 2027-01-09 [One visit from outside made an office's machines one host](bugs/a-visitor-made-an-office-one-host.md)
- 2027-01-09 [One token could take every follower's place, or the table of write IDs](bugs/one-token-took-every-place.md)
- 2027-01-09 [One machine's guests stayed three hosts](bugs/guests-of-one-machine-stayed-apart.md) ([superseded](decisions/private-addresses-part-no-hosts.md))
- 2027-01-09 [One long write to a dead range stopped the rest of its batch](bugs/a-dead-range-stopped-other-writes.md)
- 2027-01-09 [Old members outlived a recovery](bugs/old-members-outlived-a-recovery.md)
- 2027-01-09 [Old disks that left no trace](bugs/old-disks-that-left-no-trace.md)
- 2027-01-09 [Nodes that left were counted as lost](bugs/leavers-were-counted-as-lost.md)
- 2027-01-09 [Nobody asked a reverted owner of 0.3.0](bugs/nobody-asked-an-owner-of-0.3.0.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [Merged puts left no gap in `revision`](bugs/merged-puts-left-no-gap.md)
- 2027-01-09 [Members whose wall clocks all leapt began their old writes](bugs/wall-clocks-leapt-together.md)
- 2027-01-09 [Later guards hid two clauses](bugs/later-guards-hid-two-clauses.md)
- 2027-01-09 [Late writes that are left](bugs/late-writes-that-are-left.md)
- 2027-01-09 [In a ring with no feed, an undo file revived later deletes](bugs/undo-in-a-ring-with-no-feed.md)
- 2027-01-09 [In a large ring, an undo file skipped fresh deletes](bugs/large-ring-undo-skipped-records.md)
- 2027-01-09 [Homes that came back behind one address were cut to three copies](bugs/moved-homes-lost-copies.md)
- 2027-01-09 [Held writes flooded the owner's uplink](bugs/held-writes-flooded-the-uplink.md)
- 2027-01-09 [Half an upload over HTTP/2](bugs/half-an-upload-over-http2.md)
- 2027-01-09 [Half a value from a pipe](bugs/half-a-value-from-a-pipe.md)
- 2027-01-09 [Gets needed room on a full member](bugs/gets-needed-room-on-a-full-member.md)
- 2027-01-09 [Full nodes that lacked nothing were not seated](bugs/full-nodes-that-lacked-nothing-were-not-seated.md)
- 2027-01-09 [Four faults of the status page](bugs/four-faults-of-the-status-page.md)
- 2027-01-09 [Followers were wrong or starved, and not told](bugs/followers-were-wrong-or-starved.md)
- 2027-01-09 [Followers that had gone kept their places](bugs/gone-followers.md)
- 2027-01-09 [Every node asked its router under one nonce](bugs/every-node-had-one-pcp-nonce.md)
- 2027-01-09 [Empty columns changed records](bugs/empty-columns-changed-records.md)
- 2027-01-09 [Deleting cold records freed no space](bugs/deleted-space-kept-when-cold.md)
- 2027-01-09 [Deletes of absent keys overfilled a full ring](bugs/graves-overfilled-a-full-ring.md)
- 2027-01-09 [Deletes behind a cut were lost unnamed](bugs/deletes-behind-a-cut-were-lost-unnamed.md)
- 2027-01-09 [Delete ignored key prefix](bugs/delete-ignored-key-prefix.md)
- 2027-01-09 [Damaged input replaced records](bugs/damaged-input-replaced-records.md)
- 2027-01-09 [Damage to the last batch passed for a torn write](bugs/damage-passed-for-a-torn-write.md)
- 2027-01-09 [Damage dropped set-aside records unseen](bugs/damage-dropped-set-aside-records-unseen.md)
- 2027-01-09 [Closing a busy connection lost the values that `GETDEL` had deleted](bugs/a-closing-reset-lost-old-values.md)
- 2027-01-09 [Changes that were joined to an export were not checked](bugs/joined-changes-were-not-checked.md)
- 2027-01-09 [Beside one member of 0.3.0, a reverted owner read without the writes that it forgot](bugs/one-old-member-let-an-owner-forget.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [Beside one member of 0.3.0, a reverted owner overwrote acknowledged writes](bugs/one-old-member-let-an-owner-undo.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [Beside a full disk, an undo file said that untouched keys had changed](bugs/undo-beside-a-full-disk.md)
- 2027-01-09 [Behind a NAT that rewrites ports, lookups of several hops got no answer](bugs/lookups-behind-a-rewriting-nat.md)
- 2027-01-09 [Batches of sets were refused short of their limits](bugs/batches-of-sets.md)
- 2027-01-09 [Batches for one hot key had other batches refused](bugs/a-hot-key-took-the-batches-room.md)
- 2027-01-09 [Backups that passed for whole](bugs/backups-that-pass-for-whole.md) ([superseded](decisions/an-export-has-a-mark-at-each-end.md))
- 2027-01-09 [An unprinted summary failed an import](bugs/an-unprinted-summary-failed-an-import.md)
- 2027-01-09 [An undo file undoes a write that its writer repeats](bugs/an-undo-file-undoes-a-repeated-write.md)
- 2027-01-09 [An undo file revived a later delete](bugs/an-undo-file-revived-a-later-delete.md)
- 2027-01-09 [An undo file outlived a recovery](bugs/an-undo-file-outlived-a-recovery.md)
- 2027-01-09 [An owner's own vote told nobody](bugs/an-owners-own-vote-told-nobody.md)
- 2027-01-09 [An owner whose clock all but stopped began a late write](bugs/an-owners-clock-all-but-stopped.md)
- 2027-01-09 [An orderer stayed on for a reboot that spared nothing](bugs/an-orderer-waited-for-no-copy.md)
- 2027-01-09 [An order outlived its command](bugs/an-order-outlived-its-command.md)
- 2027-01-09 [An older node's write had no way round through a read-only member](bugs/an-older-writer-had-no-way-round.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [An older index stopped the example](bugs/an-older-index-stopped-the-example.md)
- 2027-01-09 [An older import flattened sets](bugs/an-older-import-flattened-sets.md)
- 2027-01-09 [An older archive was always in doubt](bugs/an-older-archive-was-always-in-doubt.md)
- 2027-01-09 [An old tar archive and unmarked UTF-16 passed for text](bugs/old-tar-and-bare-utf-16.md)
- 2027-01-09 [An old gateway left an undo file undated](bugs/an-old-gateway-left-an-undo-undated.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [An old entry node drops keys](bugs/an-old-entry-node-drops-keys.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [An office returned to an address that still worked](bugs/an-office-returned-to-an-address-that-still-worked.md)
- 2027-01-09 [An import undid edits after a power cut](bugs/power-cut-import-undid-edits.md)
- 2027-01-09 [An idle delete made `revert` revive a key](bugs/an-idle-delete-made-revert-revive-a-key.md)
- 2027-01-09 [An https proxy's password was sent in the clear](bugs/proxy-password-in-clear.md)
- 2027-01-09 [An export that failed at once passed for an empty ring's](bugs/a-failed-export-passed-for-empty.md)
- 2027-01-09 [An export replaced a link or a larger part](bugs/an-export-replaced-a-link-or-a-larger-part.md)
- 2027-01-09 [An edit shielded a vandal's members](bugs/an-edit-shielded-a-vandals-members.md)
- 2027-01-09 [An earlier release's undo file revived later deletes](bugs/an-earlier-undo-file-revived-deletes.md)
- 2027-01-09 [An earlier damaged store keeps deleted values](bugs/an-earlier-damaged-store-keeps-deleted-values.md) ([superseded](decisions/an-earlier-damaged-store-goes-on-proof.md))
- 2027-01-09 [About 10,000 early refusals ended an HTTP/2 connection](bugs/refusals-ended-an-http2-connection.md)
- 2027-01-09 [A witness that was cut short passed for an earlier release's](bugs/a-cut-witness-passed-for-an-old-one.md)
- 2027-01-09 [A withdrawn token's waiting writes still began](bugs/a-withdrawn-tokens-writes-began-later.md)
- 2027-01-09 [A withdrawn token was sent later records](bugs/withdrawn-token-reads-on.md)
- 2027-01-09 [A waking gateway's refusal passed for a dropped request](bugs/a-goaway-passed-for-a-dropped-request.md)
- 2027-01-09 [A trimmed archive vouched for its deleted files](bugs/a-trimmed-archive-vouched-for-its-past.md)
- 2027-01-09 [A title passed for the header](bugs/a-title-passed-for-the-header.md)
- 2027-01-09 [A third `revert` doubted the first](bugs/a-third-revert-doubted-the-first.md)
- 2027-01-09 [A test of central orderers failed by chance](bugs/one-ring-gained-too-little-by-chance.md)
- 2027-01-09 [A suspended export passed for fresh](bugs/a-suspended-export-passed-for-fresh.md)
- 2027-01-09 [A stray carriage return cut a value](bugs/a-stray-return-cut-a-value.md) ([superseded](decisions/which-rows-a-stray-line-break-costs.md))
- 2027-01-09 [A store that had filled its disk never opened again](bugs/an-overfilled-store-never-opened.md)
- 2027-01-09 [A spare node ended the example index](bugs/a-spare-node-ended-the-example-index.md)
- 2027-01-09 [A slow disk passed for silence](bugs/a-slow-disk-passed-for-silence.md)
- 2027-01-09 [A side of a cut gained time, and then missed its pause](bugs/a-side-of-a-cut-gained-time.md)
- 2027-01-09 [A seed drew one number for several choices](bugs/tied-draws.md)
- 2027-01-09 [A seed admitted on its own notices and clock](bugs/a-seed-admitted-on-its-own-word.md)
- 2027-01-09 [A second `revert` doubted what the first had undone](bugs/a-second-revert-doubted-the-first.md)
- 2027-01-09 [A router's new address stopped an office](bugs/a-routers-new-address-stopped-an-office.md) ([superseded](decisions/private-addresses-part-no-hosts.md))
- 2027-01-09 [A rival finished a reverted owner's seal with other contents](bugs/a-rival-finished-a-forked-seal.md)
- 2027-01-09 [A ring with many notices admitted nobody over a slow line](bugs/a-long-welcome-outlasted-its-hello.md)
- 2027-01-09 [A ring on one LAN stopped when one node learned the router's new address](bugs/a-new-public-address-split-an-office.md)
- 2027-01-09 [A ring of hidden nodes on slow lines may not recover from a crush](bugs/a-crush-behind-relays.md)
- 2027-01-09 [A revoked invitation makes new nodes through a seed that is cut off](bugs/a-past-members-key-makes-new-nodes.md) ([superseded](decisions/a-revoked-invitation-has-a-roll.md))
- 2027-01-09 [A reverted owner's own client outran the postmarks](bugs/an-owners-own-client-outran-the-postmarks.md)
- 2027-01-09 [A reverted owner answers a batch](bugs/a-reverted-owner-answers-a-batch.md) ([superseded](decisions/silence-clears-no-lost-time.md))
- 2027-01-09 [A reverted member and a laggard served old values](bugs/a-reverted-member-proved-old-values.md)
- 2027-01-09 [A revert that only the peers' clocks show](bugs/a-revert-that-only-peers-clocks-show.md)
- 2027-01-09 [A retirement waited only 5 s for notices to spread](bugs/a-retirement-waited-only-five-seconds.md)
- 2027-01-09 [A resumed import undid an edit that matched a key's earlier line](bugs/resumed-repeated-key-undid-edit.md)
- 2027-01-09 [A resumed `--if-absent` called missing keys existing](bugs/resumed-if-absent-skipped-keys.md)
- 2027-01-09 [A restarted owner cleared a reverted member](bugs/a-restarted-owner-cleared-a-reverted-member.md)
- 2027-01-09 [A restart stopped a mixed roster's seal](bugs/a-restart-stopped-a-mixed-rosters-seal.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [A resent batch ran backwards](bugs/a-resent-batch-ran-backwards.md)
- 2027-01-09 [A remembered silence skipped the audit](bugs/a-remembered-silence-skipped-the-audit.md)
- 2027-01-09 [A remembered quiet hid a revert](bugs/a-remembered-quiet-hid-a-revert.md)
- 2027-01-09 [A relay served a node that was shut out](bugs/a-relay-served-a-node-that-was-shut-out.md)
- 2027-01-09 [A recovery went on without an emptied member](bugs/a-recovery-went-on-without-an-emptied-member.md)
- 2027-01-09 [A recovery went on after its listed copies had expired](bugs/a-listed-copy-expired.md) ([superseded in part](bugs/a-recovery-ignored-caches.md))
- 2027-01-09 [A recovery never heard members of 0.3.0](bugs/a-recovery-never-heard-members-of-0.3.0.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [A recovery never called full members](bugs/a-recovery-never-called-full-members.md)
- 2027-01-09 [A recovery guessed at undated records](bugs/a-recovery-guessed-at-undated-records.md)
- 2027-01-09 [A receipt is a vote with no number](bugs/a-receipt-is-a-vote-with-no-number.md) ([superseded](decisions/silence-clears-no-lost-time.md))
- 2027-01-09 [A read-only member could write by posing as a go-between](bugs/a-read-only-go-between-made-up-writes.md)
- 2027-01-09 [A read of a set ignored its conditions](bugs/set-read-ignores-conditions.md)
- 2027-01-09 [A quorum that needs a slow disk refused writes](bugs/a-quorum-that-needs-a-slow-disk.md)
- 2027-01-09 [A put of HTTP/2 with a blank length was stored](bugs/blank-content-length.md)
- 2027-01-09 [A paused clock began behind](bugs/a-paused-clock-began-behind.md)
- 2027-01-09 [A partial cut passed for a full router](bugs/a-partial-cut-passed-for-a-full-router.md)
- 2027-01-09 [A page of the ring's log could get into an export, which `import` then refused](bugs/a-page-of-the-log-in-an-export.md)
- 2027-01-09 [A padded title was stored as a record](bugs/padded-title-stored.md)
- 2027-01-09 [A node whose port had opened was called only through its old relays](bugs/an-opened-port-was-called-through-old-relays.md)
- 2027-01-09 [A new gateway's postmarks had no time](bugs/a-new-gateway-sent-no-time.md) ([superseded](decisions/silence-clears-no-lost-time.md))
- 2027-01-09 [A missed promise hid a later breach from the simulator's judge](bugs/a-miss-hid-a-later-breach.md)
- 2027-01-09 [A merge voided cursors and undo files](bugs/a-merge-voided-cursors.md)
- 2027-01-09 [A merge passed for a recovery](bugs/a-merge-passed-for-a-recovery.md)
- 2027-01-09 [A merge in place used up the last room](bugs/a-merge-in-place-used-up-the-room.md)
- 2027-01-09 [A merge hid a restore from the feed](bugs/a-merge-hid-a-restore-from-the-feed.md)
- 2027-01-09 [A member that was given a dead member's address stopped writes](bugs/a-dead-members-address.md)
- 2027-01-09 [A member confirmed a notice before it had saved it](bugs/a-notice-confirmed-before-it-was-saved.md)
- 2027-01-09 [A lost terminal left 10,000 lines in doubt](bugs/lost-terminal-left-lines-in-doubt.md)
- 2027-01-09 [A long put had no postmark](bugs/a-long-put-had-no-postmark.md)
- 2027-01-09 [A long deadline made every tag look old](bugs/a-long-deadline-aged-every-tag.md)
- 2027-01-09 [A lone node that ran 0.3.0 after its raise stopped for good](bugs/a-raised-lone-node-went-back.md)
- 2027-01-09 [A listing stuck to an owner that had gone deaf](bugs/a-listing-stuck-to-a-deaf-owner.md)
- 2027-01-09 [A listed copy came back older](bugs/a-listed-copy-came-back-older.md)
- 2027-01-09 [A line that was left out cancelled the sound line before it](bugs/conditional-line-dropped-sound-line.md)
- 2027-01-09 [A leave over HTTP ignored set-aside records](bugs/a-leave-over-http-ignored-set-aside-records.md)
- 2027-01-09 [A later part with no manifest passes for whole when it is cut](bugs/a-cut-later-part-passes-for-whole.md)
- 2027-01-09 [A later header with a renamed column passed for a row](bugs/joined-tables-misread.md)
- 2027-01-09 [A large ring that did not require 0.4.0 hid narrow outages](bugs/a-narrow-outage-before-the-switch.md)
- 2027-01-09 [A labelled node and an unlabelled one were two hosts on one machine](bugs/a-label-beside-no-label.md)
- 2027-01-09 [A killed import undid edits](bugs/a-killed-import-undid-edits.md)
- 2027-01-09 [A killed export of a part never resumed](bugs/a-killed-export-of-a-part-never-resumed.md)
- 2027-01-09 [A keyed batch was called unapplied](bugs/a-keyed-batch-was-called-unapplied.md)
- 2027-01-09 [A key that is its column's name passed for a header](bugs/a-key-passed-for-a-header.md)
- 2027-01-09 [A joined table passed for rows](bugs/a-joined-table-passed-for-rows.md)
- 2027-01-09 [A join made a hot key refuse fresh idempotency keys](bugs/an-heir-lacked-a-hot-keys-notes.md)
- 2027-01-09 [A half-healed cut hid a recovery](bugs/a-half-healed-cut-hid-a-recovery.md) ([superseded](decisions/every-node-hears-of-a-recovery.md))
- 2027-01-09 [A guest that moved away was no outsider](bugs/a-guest-that-moved-away-was-no-outsider.md) ([superseded](decisions/private-addresses-part-no-hosts.md))
- 2027-01-09 [A guarded put merged with a plain one](bugs/a-guarded-put-merged-with-a-plain-one.md)
- 2027-01-09 [A gateway of 0.3.0 applied a keyed write twice](bugs/old-entry-nodes-dropped-keys.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-09 [A gateway loses the far side of a cut](bugs/a-gateway-loses-the-far-side-of-a-cut.md)
- 2027-01-09 [A gateway did not save the open nodes' new addresses](bugs/a-gateway-forgot-the-open-nodes.md)
- 2027-01-09 [A full node dropped its copy at a reboot](bugs/a-full-node-dropped-its-copy.md)
- 2027-01-09 [A founder that lost its store early could never found its ring](bugs/an-emptied-founder-could-not-found.md)
- 2027-01-09 [A flood that did not show its bug](bugs/a-flood-that-did-not-show-its-bug.md)
- 2027-01-09 [A first try slept with its laptop](bugs/a-first-try-slept-with-its-laptop.md)
- 2027-01-09 [A few batch gets stopped both ports](bugs/batch-get-freezes-ports.md)
- 2027-01-09 [A fast clock let an earlier recovery win](bugs/a-fast-clock-let-an-earlier-recovery-win.md)
- 2027-01-09 [A fast clock forgot idempotency keys](bugs/a-fast-clock-forgot-keys.md)
- 2027-01-09 [A fast clock dated writes ahead](bugs/a-fast-clock-dated-writes-ahead.md)
- 2027-01-09 [A failed retirement waited in the log, and a later `revoke` set it off](bugs/a-failed-retirement-fired-later.md)
- 2027-01-09 [A disk's past stall put off repair](bugs/a-past-stall-put-off-repair.md)
- 2027-01-09 [A disk that was cloned during an export freed the changes' base](bugs/clone-during-an-export.md)
- 2027-01-09 [A deletion was lost with its digest](bugs/a-deletion-was-lost-with-its-digest.md)
- 2027-01-09 [A delayed pulse passed for lost time](bugs/a-delayed-pulse-passed-for-lost-time.md)
- 2027-01-09 [A damaged survivor never joined its newcomers](bugs/a-damaged-survivor-never-joined-its-newcomers.md)
- 2027-01-09 [A cut-off node silenced an alert](bugs/a-cut-off-node-silenced-an-alert.md)
- 2027-01-09 [A cut made one machine's guests three hosts again](bugs/a-cut-made-guests-three-hosts-again.md) ([superseded](decisions/private-addresses-part-no-hosts.md))
- 2027-01-09 [A crowd's TLS handshakes timed out together](bugs/a-crowds-handshakes-timed-out.md)
- 2027-01-09 [A copy of a folder that ran in the same home was never found out](bugs/a-twin-in-one-home.md)
- 2027-01-09 [A copy missed a key that was made again](bugs/a-copy-missed-a-key-that-was-made-again.md)
- 2027-01-09 [A contested get asked its owner only once](bugs/a-refused-get-never-asked-again.md)
- 2027-01-09 [A clock that was set 60 days forward stopped an import with a false error](bugs/set-clock-stopped-import.md)
- 2027-01-09 [A client with no token took the ports' memory](bugs/stranger-takes-the-memory.md)
- 2027-01-09 [A clean stop could lose the values that `GETDEL` had deleted](bugs/a-stop-lost-old-values.md)
- 2027-01-09 [A checkpoint of an earlier release was resumed blind](bugs/old-checkpoint-resumed-blind.md)
- 2027-01-09 [A challenge went to an owner's old address](bugs/a-challenge-went-to-an-old-address.md)
- 2027-01-09 [A capped table hid an outage, and lost nodes](bugs/a-capped-table-hid-an-outage.md)
- 2027-01-09 [A bystander held up a recovery](bugs/a-bystander-held-up-a-recovery.md)
- 2027-01-09 [A busy key's notes left with its members](bugs/notes-left-with-their-members.md)
- 2027-01-09 [A burst of short gets ended connections of HTTP/2](bugs/http2-gets-cut-off.md)
- 2027-01-09 [A broken pipe lost its checkpoint](bugs/broken-pipe-lost-checkpoint.md)
- 2027-01-09 [A break was dated by the broken clock](bugs/a-break-dated-by-the-broken-clock.md)
- 2027-01-09 [A body of tiny members held up every client](bugs/a-long-body-held-up-the-ports.md)
- 2027-01-09 [A balanced follower starved](bugs/a-balanced-follower-starved.md)
- 2027-01-09 [A `#` in a header ended a connection of HTTP/2](bugs/hash-in-a-header.md)
- 2027-01-08 [phpredis showed refusals as missing keys](bugs/redis-refusals-that-read-as-answers.md)
- 2027-01-08 [`check`'s second look made a moving range seem lost](bugs/a-second-look-made-a-range-seem-lost.md)
- 2027-01-08 [Writes are refused as a cut heals](bugs/writes-are-refused-as-a-cut-heals.md)
- 2027-01-08 [The fuzzer's ring ran up to sixteen times too slow](bugs/the-fuzzers-ring-ran-slow.md)
- 2027-01-08 [Tests that hung on their seeds](bugs/tests-that-hung-on-their-seeds.md)
- 2027-01-08 [Spare reads kept hosts overloaded](bugs/spare-reads-kept-hosts-overloaded.md)
- 2027-01-08 [Pauses that the ring clock missed](bugs/pauses-that-the-ring-clock-missed.md)
- 2027-01-08 [Copies ran past the disk's cap](bugs/copies-ran-past-the-cap.md)
- 2027-01-08 [Commands behind a proxy lost writes](bugs/commands-behind-proxies.md)
- 2027-01-08 [An emptied node forgot its peers](bugs/an-emptied-node-forgot-its-peers.md)
- 2027-01-08 [An accept that was passed on had no spare](bugs/a-passed-accept-had-no-spare.md)
- 2027-01-08 [A suspend gave the sentinel no second turn](bugs/a-suspend-gave-no-second-turn.md)
- 2027-01-08 [A shut-out node is told so](bugs/a-shut-out-node-is-told-so.md)
- 2027-01-08 [A repair that stalled](bugs/repair-that-stalled.md)
- 2027-01-08 [A large set held up its node, and passed for a plain value](bugs/a-large-set-held-up-its-node.md)
- 2027-01-08 [A hot range settles late](bugs/a-hot-range-settles-late.md)
- 2027-01-08 [A cut swamped three hosts](bugs/a-cut-swamped-three-hosts.md)
- 2027-01-08 [A busy key's tags went before the past had moved](bugs/tags-went-before-the-past-had-moved.md)
- 2027-01-07 [`ringkeep host` stopped all its nodes, on SIGHUP and after an upgrade](bugs/host-stopped-all-its-nodes.md)
- 2027-01-07 [`revoke` succeeds through a ring node that has been cut off](bugs/revoke-through-a-node-that-is-cut-off.md)
- 2027-01-07 [`revoke` succeeded through a node that could tell nobody](bugs/a-revocation-that-nobody-heard.md)
- 2027-01-07 [`revoke` shut out nodes that a range needed](bugs/revoke-shut-out-needed-nodes.md)
- 2027-01-07 [`revoke` removed a node and said nothing of its set-aside records](bugs/revoke-said-nothing-of-set-aside-records.md)
- 2027-01-07 [`revoke` did not say that it had stopped before the shut-out](bugs/revoke-hid-that-it-had-stopped.md)
- 2027-01-07 [`recover --intact` left a narrow range alone](bugs/an-intact-recovery-left-an-empty-range.md)
- 2027-01-07 [`recover --intact` finished a recovery that lost writes](bugs/an-intact-recovery-finished-a-lossy-one.md)
- 2027-01-07 [`leave` waited for ever beside a stopped range](bugs/leave-waited-for-ever-beside-a-stopped-range.md)
- 2027-01-07 [`leave` reported a leave that was not on disk](bugs/leave-reported-before-it-was-saved.md)
- 2027-01-07 [`invite` read the authority key up to three times](bugs/invite-read-its-key-three-times.md)
- 2027-01-07 [`invite --out` replaced a device](bugs/invite-replaced-a-device.md)
- 2027-01-07 [`import` refused sound cells that look like rows](bugs/sound-cells-refused-as-rows.md)
- 2027-01-07 [`import --if-absent` of an undo file counted missing keys as existing](bugs/an-undo-under-if-absent.md)
- 2027-01-07 [`delete --from` deleted other keys than it said](bugs/delete-read-files-its-own-way.md)
- 2027-01-07 [`delete --from FILE --prefix ""` deleted every key of the file](bugs/an-empty-prefix.md)
- 2027-01-07 [`check`, `ring` and `recover` passed while a range was down](bugs/health-meant-no-complaint.md)
- 2027-01-07 [`check` calls a busy range out of step](bugs/check-blames-a-busy-range.md)
- 2027-01-07 [`authority retire` waits for a node that is shut out](bugs/a-retirement-waits-for-a-shut-out-node.md)
- 2027-01-07 [`authority retire` undid a revocation that its node had yet to hear](bugs/a-retirement-dropped-a-revocation.md)
- 2027-01-07 [`authority retire` trusted two nodes that lagged alike](bugs/a-retirement-trusted-two-nodes-that-lagged.md)
- 2027-01-07 [`SCAN` was refused beside an export](bugs/scan-refused-beside-export.md)
- 2027-01-07 [`GETDEL` destroyed values that it could not return](bugs/a-write-destroyed-the-value-it-could-not-return.md)
- 2027-01-07 [`GETDEL` destroyed a long value that a rival had just put](bugs/a-swap-destroys-a-rivals-long-value.md)
- 2027-01-07 [`EXISTS` fetched whole values](bugs/exists-fetches-whole-values.md)
- 2027-01-07 [`/readyz` went by luck, and trusted a full queue](bugs/readyz-went-by-luck.md)
- 2027-01-07 [`--since` refused a part within the earlier export's](bugs/a-narrower-part-was-refused.md)
- 2027-01-07 [`--manifest` and `--checkpoint` overwrote backups](bugs/flags-that-overwrote-backups.md)
- 2027-01-07 [Withdrawing the last token stopped the next start](bugs/an-emptied-token-file-stopped-a-restart.md)
- 2027-01-07 [With two copies, a join on a member's host stops writes](bugs/a-join-on-a-members-host-stops-writes.md)
- 2027-01-07 [With no `schedstat`, a pause counts as a restart](bugs/a-pause-with-no-schedstat.md)
- 2027-01-07 [Where the docs disagreed](bugs/where-the-docs-disagreed.md)
- 2027-01-07 [What a repeated nonce let an outsider forge](bugs/repeated-nonces-of-version-1.md)
- 2027-01-07 [Two quiet nights broke a chain, or put changes on the wrong base](bugs/quiet-nights-share-a-name.md)
- 2027-01-07 [Two disks that went back one after the other revived an ended roster](bugs/two-old-disks-in-turn.md) ([superseded](bugs/one-lost-range-kept-a-disk-old-in-all.md))
- 2027-01-07 [Tombstones stopped a takeover](bugs/tombstones-stopped-a-takeover.md)
- 2027-01-07 [Tokens that were withdrawn from their file still worked](bugs/withdrawn-tokens-still-worked.md)
- 2027-01-07 [The wrong one of a host's two members was dropped](bugs/the-wrong-member-of-a-host-was-dropped.md)
- 2027-01-07 [The refusal of a second copy closed its connection unannounced](bugs/a-second-copy-closed-its-connection.md)
- 2027-01-07 [The ports guessed when bytes came](bugs/late-writes-at-the-ports.md)
- 2027-01-07 [The node closed a connection that held the only copies of values](bugs/old-values-were-shed-with-their-connection.md)
- 2027-01-07 [The fence refused a slow upload](bugs/the-fence-refuses-a-slow-upload.md)
- 2027-01-07 [The example catalog repeated an edit, and lost books](bugs/example-catalog.md)
- 2027-01-07 [The commands took their own giving up for the end of a write](bugs/writes-after-their-command.md)
- 2027-01-07 [The checker left a right history undecided](bugs/a-right-history-was-undecided.md)
- 2027-01-07 [The background pass checked the page cache, and not the disk](bugs/scrub-read-the-page-cache.md)
- 2027-01-07 [Tables stay wrong after a large loss or a restart of all](bugs/tables-stay-wrong.md)
- 2027-01-07 [Starved nodes answer and repair late](bugs/starved-nodes-are-late.md)
- 2027-01-07 [Set-aside records filled the disk, came out in no order, and were forgotten by `leave`](bugs/set-aside-records-mishandled.md)
- 2027-01-07 [Salvage in the middle of a merge brought deleted keys back](bugs/salvage-revived-deleted-keys.md)
- 2027-01-07 [Rows that span lines were misread](bugs/rows-that-span-lines.md)
- 2027-01-07 [Resumed changes undid an edit](bugs/resumed-changes-undid-an-edit.md)
- 2027-01-07 [Restoring the same backups twice hid that they were old](bugs/a-second-restore-went-unnoticed.md)
- 2027-01-07 [Redis clients send writes again](bugs/redis-clients-resend.md)
- 2027-01-07 [Ranges that still stop though a quorum is there](bugs/ranges-that-still-stop.md) ([superseded in part](decisions/earlier-runs-count-where-they-were-offered.md))
- 2027-01-07 [Parts of a request went unread, and changed its meaning](bugs/unread-parts-of-a-request.md)
- 2027-01-07 [Owners began writes in the last second of their time](bugs/begun-in-the-last-second.md)
- 2027-01-07 [One window of writes suited no line](bugs/pipeline-of-images-is-refused.md)
- 2027-01-07 [One start without `--gateway` locked a gateway out](bugs/gateway-lost-its-admission.md)
- 2027-01-07 [One restarted disk was a quorum](bugs/one-restarted-disk-was-a-quorum.md)
- 2027-01-07 [One of a ring's first members forgets the run that was seated](bugs/a-first-member-forgets-its-seated-run.md)
- 2027-01-07 [One host could acknowledge a write by itself](bugs/a-quorum-on-one-host.md)
- 2027-01-07 [One dead range or busy key took sound keys down](bugs/one-range-or-key-took-all-the-room.md)
- 2027-01-07 [One bad bit on one of three nodes stopped every put](bugs/damage-never-repaired.md)
- 2027-01-07 [One bad bit in the witness hid a cut journal](bugs/a-bad-witness-hid-a-cut-journal.md)
- 2027-01-07 [One bad bit in a store of format 1 aborted every start](bugs/format-1-aborted.md)
- 2027-01-07 [One `SCAN` pattern stopped both ports](bugs/pattern-stopped-both-ports.md)
- 2027-01-07 [On overlayfs a ring at rest was reported as unsettled](bugs/overlay-reports-unsettled.md)
- 2027-01-07 [On overlayfs a join never settled](bugs/overlay-never-settles.md)
- 2027-01-07 [Old disks cleared each other before the good ones answered](bugs/old-disks-cleared-each-other.md)
- 2027-01-07 [Notices were sent as a whole list](bugs/notices-are-sent-whole.md)
- 2027-01-07 [Nodes that shut down together forgot each other](bugs/nodes-that-stopped-together-forgot-each-other.md)
- 2027-01-07 [No seat is excused or renewed during a copy](bugs/no-seal-during-a-copy.md)
- 2027-01-07 [Members that were revoked while off came back, and served an old range for ever](bugs/revoked-members-served-an-old-range.md)
- 2027-01-07 [Members that returned together served what a recovery had passed over](bugs/members-that-return-after-a-recovery.md)
- 2027-01-07 [Long values waited in a queue that admission did not see](bugs/long-values-waited-where-nobody-looked.md)
- 2027-01-07 [Long puts fail when they meet on narrow lines](bugs/long-puts-that-meet.md)
- 2027-01-07 [Long previous values filled an owner's line](bugs/long-previous-values-filled-an-owners-line.md)
- 2027-01-07 [Listings were refused during a copy](bugs/listings-during-a-copy.md)
- 2027-01-07 [Listed keys could steer a terminal](bugs/listed-keys-steered-a-terminal.md)
- 2027-01-07 [Leaves that never ended](bugs/leaves-that-never-ended.md)
- 2027-01-07 [Invitations from an early key backup led into a second archive](bugs/key-backup-without-a-lineage.md)
- 2027-01-07 [In a small ring, a lost TCP forward is taken for both](bugs/half-a-forward-is-misnamed.md)
- 2027-01-07 [Half a line from a pipe deleted a key that nobody named](bugs/half-a-line-from-a-pipe.md)
- 2027-01-07 [Deleting the longer records of a mixed archive freed no space](bugs/deleted-space-kept.md)
- 2027-01-07 [Damage to an export's temporary files went into the backup](bugs/temporary-files-were-unchecked.md)
- 2027-01-07 [Copying a range again after deleting it was slow](bugs/range-comes-back.md)
- 2027-01-07 [Changes with no manifest were applied unchecked](bugs/changes-with-no-manifest.md)
- 2027-01-07 [Bytes that could not be decoded were stored as U+FFFD](bugs/undecodable-bytes.md)
- 2027-01-07 [Behind a proxy that tidies paths, the commands touched other keys](bugs/proxy-rewrites-keys.md)
- 2027-01-07 [Bases were replaced though changes built on them](bugs/a-base-was-not-protected.md)
- 2027-01-07 [Another disk answered for one that 0.2.0 had listed](bugs/another-disk-answered-for-a-listed-one.md)
- 2027-01-07 [An owner's slow wall clock hid that a write was late](bugs/slow-clock-hid-a-late-write.md)
- 2027-01-07 [An owner that was put back with its memory undid a write that had been read](bugs/a-reverted-owner-outranks-its-own-write.md)
- 2027-01-07 [An owner that takes its line for slow leaves a long write in doubt](bugs/a-slow-owner-drops-a-long-write.md)
- 2027-01-07 [An owner of 0.2.0 counted a blank vote](bugs/an-older-owner-counted-a-blank-vote.md) ([superseded](decisions/mixing-only-with-0.4.1.md))
- 2027-01-07 [An owner kept its host's second seat](bugs/an-owner-kept-its-hosts-second-seat.md)
- 2027-01-07 [An overlapping export emptied a finished backup](bugs/two-exports-of-one-file.md)
- 2027-01-07 [An outranked seal stops a range that looks served](bugs/an-outranked-seal-stops-a-range-unseen.md)
- 2027-01-07 [An outage is repaired at an eighth of the cap](bugs/an-outage-is-repaired-slowly.md)
- 2027-01-07 [An old disk discredited the right one](bugs/an-old-disk-outran-the-right-one.md)
- 2027-01-07 [An invitation's users included some that never existed](bugs/phantom-invitees.md)
- 2027-01-07 [An interrupted join carried one ring's lineage into another](bugs/interrupted-join-carried-a-lineage.md)
- 2027-01-07 [An import's checkpoint lagged its writes](bugs/an-imports-checkpoint-lagged-its-writes.md)
- 2027-01-07 [An import that was stopped in its last wait undid the next](bugs/an-import-stopped-in-its-last-wait.md)
- 2027-01-07 [An import that stopped twice undid an edit](bugs/an-import-that-stopped-twice-undid-an-edit.md)
- 2027-01-07 [An import that a release began can't be resumed](bugs/an-import-of-a-release-does-not-resume.md)
- 2027-01-07 [An import stored nothing while its checkpoint's disk was slow](bugs/a-slow-checkpoint-stopped-an-import.md)
- 2027-01-07 [An idle ring refuses a few of a pipeline's first images](bugs/a-pipeline-loses-its-first-images.md)
- 2027-01-07 [An export over a slow line never ended](bugs/an-export-flooded-a-slow-line.md)
- 2027-01-07 [An export of keys, changes or a prefix replaced a whole backup](bugs/a-worse-export-replaced-a-backup.md)
- 2027-01-07 [An export carried on past bytes that never reached the disk](bugs/an-export-saved-past-a-failed-sync.md)
- 2027-01-07 [An excused member and a second cut](bugs/an-excused-member-and-a-second-cut.md)
- 2027-01-07 [An emptied disk beside an excused seat](bugs/emptied-beside-excused.md)
- 2027-01-07 [An edited invitation shrank a range to one copy](bugs/unsigned-count-of-copies.md)
- 2027-01-07 [An earlier recovery undid a later one](bugs/an-earlier-recovery-undid-a-later.md)
- 2027-01-07 [An abandoned recovery stopped the members that returned](bugs/an-abandoned-seal-stopped-a-quorum.md)
- 2027-01-07 [After an upgrade through a link, `host` restarted no node](bugs/host-lost-its-program.md)
- 2027-01-07 [After a refused `SELECT`, clients wrote to the real records](bugs/refused-select.md)
- 2027-01-07 [After a leave, the systemd unit failed every 10 s](bugs/the-unit-failed-after-a-leave.md)
- 2027-01-07 [A write voided a recovery's seal, and left its floor](bugs/a-write-voided-a-recoverys-seal.md)
- 2027-01-07 [A write to an owner that dies can end unknown](bugs/a-write-to-a-dying-owner-ends-unknown.md)
- 2027-01-07 [A write that was sent as its node woke was refused](bugs/a-write-as-its-node-wakes.md)
- 2027-01-07 [A woken node refused a connection's new writes, for a backlog that had held nobody back](bugs/a-short-backlog-stopped-a-connection.md)
- 2027-01-07 [A withdrawn token finished its upload](bugs/removed-token-still-writes.md)
- 2027-01-07 [A waking owner excused a living member](bugs/a-waking-owner-excused-a-living-member.md)
- 2027-01-07 [A throttled line was called slow](bugs/a-throttled-line-was-called-slow.md)
- 2027-01-07 [A test raced the pause that it had asked for](bugs/a-test-raced-its-own-pause.md)
- 2027-01-07 [A takeover stopped the copy](bugs/a-takeover-stopped-the-copy.md)
- 2027-01-07 [A step of the wall clock beside a dead minority stopped a range](bugs/a-clock-step-ended-a-quorum.md)
- 2027-01-07 [A stall of the processors passed for a slow line](bugs/a-stall-passed-for-a-slow-line.md)
- 2027-01-07 [A sole copy that restarts stops its range](bugs/a-restarted-sole-copy-stops.md)
- 2027-01-07 [A slow reader was cut off](bugs/slow-reader-is-cut-off.md)
- 2027-01-07 [A short Redis pipeline is answered at twice its deadline](bugs/a-short-pipeline-is-answered-late.md)
- 2027-01-07 [A second import of one file erased the first one's progress](bugs/another-import-erased-a-checkpoint.md)
- 2027-01-07 [A second damage deleted the first damaged store](bugs/a-second-damage-deleted-the-first-store.md)
- 2027-01-07 [A second copy of a store asked for twice its size](bugs/no-room-to-salvage.md)
- 2027-01-07 [A seal could not be given up](bugs/a-seal-that-could-not-be-given-up.md)
- 2027-01-07 [A script's write is refused unseen if the node is held up](bugs/write-then-close.md)
- 2027-01-07 [A salvage during a read outage copied nothing, and was never tried again](bugs/salvage-during-a-read-outage.md)
- 2027-01-07 [A roster of two counted a blank member](bugs/a-pair-counted-a-blank-member.md)
- 2027-01-07 [A resumed import undid later writes](bugs/a-resumed-import-undoes-later-writes.md)
- 2027-01-07 [A restore that was run again lost changes](bugs/a-resumed-import-trusted-its-checkpoint.md)
- 2027-01-07 [A restore that was run again left out keys that had come back](bugs/a-restore-left-out-keys-that-came-back.md)
- 2027-01-07 [A restarted node forgot a run that a seal named](bugs/a-restarted-node-forgot-a-sealed-run.md)
- 2027-01-07 [A recruit's fence lifted an ended roster over the live one](bugs/an-ended-roster-leapt-a-fence.md)
- 2027-01-07 [A recovery's agent took orders, and carried out only one](bugs/taken-orders-were-dropped.md)
- 2027-01-07 [A recovery took the older of two salvaged copies](bugs/an-older-salvage-won.md)
- 2027-01-07 [A recovery that looked intact destroyed a last copy](bugs/an-intact-recovery-destroyed-a-last-copy.md)
- 2027-01-07 [A recovery that did not end had already undone writes](bugs/an-abandoned-recovery-undid-writes.md)
- 2027-01-07 [A recovery passed over copies that answered](bugs/a-recovery-passed-over-copies.md)
- 2027-01-07 [A recovery erased the records that it passed over](bugs/recovery-erased-what-it-passed-over.md)
- 2027-01-07 [A recovery did other than it showed, or did it twice](bugs/a-recovery-did-other-than-it-showed.md)
- 2027-01-07 [A recovery can bring back an attempt that was void](bugs/a-recovery-revives-a-void-attempt.md) ([superseded](decisions/the-heir-settles-a-write.md))
- 2027-01-07 [A read-only node wrote after one edited bit](bugs/read-only-mark-cleared.md)
- 2027-01-07 [A read-only node answered some writes, and did not refuse them](bugs/a-read-only-node-answered-a-swap.md)
- 2027-01-07 [A read waits for the file system's index](bugs/a-read-waits-for-the-file-systems-index.md)
- 2027-01-07 [A range that was half recovered looked served](bugs/a-half-recovered-range-looked-served.md)
- 2027-01-07 [A pause passed for a round trip](bugs/a-pause-passed-for-a-round-trip.md)
- 2027-01-07 [A passing read fault made a node erase synced batches](bugs/torn-pages-hid-synced-batches.md)
- 2027-01-07 [A one-way cut just before a seal stops a range](bugs/a-one-way-cut-beside-a-seal.md)
- 2027-01-07 [A notice stopped a node whose disk hung, and was forgotten if the disk was full](bugs/notices-saved-in-place.md)
- 2027-01-07 [A node stayed closed for hours after it had room](bugs/a-node-stays-closed-with-room.md)
- 2027-01-07 [A node of another ring was used if it was silent at the start](bugs/a-node-of-another-ring.md)
- 2027-01-07 [A node deleted the salvaged records that were a range's last copy](bugs/salvaged-last-copy-purged.md)
- 2027-01-07 [A node blamed its own link for another's narrow router](bugs/one-narrow-router-counted-twice.md)
- 2027-01-07 [A new authority key stranded the founder](bugs/new-key-strands-founder.md)
- 2027-01-07 [A narrow outage left other nodes' pages green](bugs/a-narrow-outage-stayed-green.md)
- 2027-01-07 [A long chain could not be restored](bugs/a-long-chain-ran-out-of-files.md)
- 2027-01-07 [A long `MGET` kept an owner on overlayfs reading](bugs/batch-get-spins.md)
- 2027-01-07 [A lone node forgot the run that its own seal named](bugs/a-lone-node-forgot-the-run-that-it-had-sealed.md)
- 2027-01-07 [A leaver took salvaged last copies along](bugs/a-leaver-took-salvaged-last-copies-along.md)
- 2027-01-07 [A leave missed a roster behind a cut](bugs/leave-misses-roster-behind-cut.md)
- 2027-01-07 [A late chunk was dated by a later copy](bugs/a-late-chunk-is-dated-by-a-later-copy.md)
- 2027-01-07 [A killed import's write undoes the run that resumes it from a pipe](bugs/a-resumed-pipe-is-undone-by-its-killed-run.md)
- 2027-01-07 [A killed import undid the one that followed it](bugs/a-killed-import-undid-its-successor.md)
- 2027-01-07 [A full port closed uploads before idle connections](bugs/full-port-cuts-uploads.md)
- 2027-01-07 [A full node that had missed a recovery never finished leaving](bugs/a-full-node-never-left.md)
- 2027-01-07 [A full disk stops puts during a copy](bugs/a-full-disk-stops-puts-during-a-copy.md)
- 2027-01-07 [A full disk stops a node that has no reserve](bugs/a-full-disk-with-no-reserve.md)
- 2027-01-07 [A founder of one or two copies founded a second archive, in full reach of the first](bugs/a-founder-of-few-copies-founded-again.md)
- 2027-01-07 [A flood across an internet leaves writes unknown](bugs/a-flood-leaves-writes-unknown.md)
- 2027-01-07 [A first day's `state.json` erased records on every replica](bugs/the-founder-founded-twice.md)
- 2027-01-07 [A few hung reads stopped puts of an owner's other keys](bugs/hung-sector-stops-other-keys.md)
- 2027-01-07 [A fault test that missed a figure read no key back](bugs/a-missed-figure-skipped-the-read-back.md)
- 2027-01-07 [A failed sync and a crash turned a sound folder of format 1 into a damaged one](bugs/conversion-failed-then-crashed.md)
- 2027-01-07 [A failed condition ended unknown beside a leave](bugs/a-failed-condition-ends-unknown-beside-a-leave.md)
- 2027-01-07 [A disk with no inode left stopped its node](bugs/inodes-run-out.md)
- 2027-01-07 [A data folder stayed open to all, and `sudo ringkeep invite` left root's files in it](bugs/modes-and-owners-in-a-data-folder.md)
- 2027-01-07 [A cut-off node refuses a range that was recovered on its side](bugs/a-cut-off-node-refuses-a-recovered-range.md)
- 2027-01-07 [A cloned backup disk answered for its original](bugs/a-cloned-disk-answered-for-its-original.md)
- 2027-01-07 [A clock that is ahead spoils void proofs](bugs/clock-ahead-spoils-proofs.md)
- 2027-01-07 [A batch get of zero bytes was always refused](bugs/batch-of-zeros-is-refused.md)
- 2027-01-07 [A balancer's retry left a write that outlived its command](bugs/a-balancers-retry-outlives-its-command.md)
- 2027-01-07 [A backup disk answered for another at the same mount point](bugs/a-rotated-disk-answered-for-another.md)
- 2027-01-07 [A `SCAN` skipped keys when its node was upgraded](bugs/scan-skipped-keys-after-an-upgrade.md)
- 2027-01-07 [A JSON field named `version` was dropped](bugs/a-field-named-version.md)
- 2027-01-06 [Seeds that did not heal](bugs/seeds-that-did-not-heal.md)
- 2027-01-06 [Full disks, and sectors that a power cut leaves unreadable](bugs/full-disks.md)
- 2027-01-06 [A one-way cut straight after a partition](bugs/two-cuts-in-a-row.md)
- 2027-01-05 [Wrong results at the edges](bugs/edges-of-the-node.md)
- 2027-01-05 [The ring collapsed when its machines ran out of processor time](bugs/collapse-at-scale.md)
- 2027-01-05 [Bugs that the simulator found](bugs/bugs-the-simulator-found.md)
