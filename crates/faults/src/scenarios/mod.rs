//! The scenarios. Each is a script of faults; [`Trial::conclude`] then holds its record to every promise.

mod ages;
mod altered;
mod bad_lines;
mod bare_majorities;
mod churn;
mod cuts;
mod disks;
mod erasing;
mod feed;
mod gateway;
mod handoff;
mod identity;
mod import;
mod input;
mod marathon;
mod membership;
mod orderers;
mod overload;
mod power;
mod recovery;
mod relays;
mod retries;
#[cfg(target_arch = "x86_64")]
mod reverted;
mod room;
mod time;
mod upgrade;

use anyhow::Result;

use self::feed::Upset;
use crate::system::Need;
use crate::trial::Trial;

pub struct Scenario {
    pub name: &'static str,
    pub story: &'static str,
    pub replicas: u8,
    /// Its nodes have the regions, loss and uplinks of `wan.json`.
    pub is_on_internet: bool,
    /// A busy gateway adds requests of every kind, over TLS.
    pub has_website: bool,
    /// Over twice what it uses on average, since a node that waits for a processor misses deadlines.
    pub cores: usize,
    pub in_short: bool,
    /// It takes about an hour, and runs only if its whole name is given.
    pub is_long: bool,
    /// It breaks promise 9 now and then.
    pub has_known_issue: bool,
    pub need: Option<Need>,
    pub script: fn(&mut Trial) -> Result<()>,
}

const fn full(
    name: &'static str,
    replicas: u8,
    script: fn(&mut Trial) -> Result<()>,
    story: &'static str,
) -> Scenario {
    Scenario {
        name,
        story,
        replicas,
        is_on_internet: false,
        has_website: false,
        cores: 1,
        in_short: false,
        is_long: false,
        has_known_issue: false,
        need: None,
        script,
    }
}

/// Another scenario's script, on a ring as volunteers run it.
const fn internet(name: &'static str, script: fn(&mut Trial) -> Result<()>) -> Scenario {
    Scenario {
        is_on_internet: true,
        cores: 3,
        ..full(name, 7, script, "as its namesake, at R = 7 across an internet")
    }
}

impl Scenario {
    const fn short(self) -> Scenario {
        Scenario { in_short: true, ..self }
    }

    const fn website(self) -> Scenario {
        Scenario { has_website: true, cores: 3, ..self }
    }

    const fn cores(self, cores: usize) -> Scenario {
        Scenario { cores, ..self }
    }

    const fn known_issue(self) -> Scenario {
        Scenario { has_known_issue: true, ..self.short() }
    }

    const fn needs(self, need: Need) -> Scenario {
        Scenario { need: Some(need), ..self }
    }
}

/// Name, R, script and story. The longest come first, so that they don't run alone at the end.
#[rustfmt::skip]
pub const ALL: &[Scenario] = &[
    Scenario { is_long: true, story: "24 nodes with 100,000 keys a range die, join and return for 30 minutes", ..internet("full-size-churn", churn::at_full_size) },
    full("marathon-gentle", 7, marathon::gentle, "thousands of range moves by joins and leaves").short().cores(2),
    full("marathon-crowded", 3, marathon::crowded, "the same at R = 3, with several nodes on each host").cores(2),
    full("marathon-restarts", 7, marathon::restarts, "thousands of range moves by kills and restarts").cores(2),
    full("marathon-rough", 7, marathon::rough, "random faults of every kind, on a network with delay").cores(2),
    full("cut-long", 5, cuts::outlasting_the_seeds, "a cut of minutes, healed after the seed is gone"),
    full("upgrade", 7, upgrade::under_load, "an earlier release is replaced node by node, with crashes").short().needs(Need::Previous),
    full("upgrade-three-copies", 3, upgrade::under_load, "the same at R = 3").short().needs(Need::Previous),
    full("upgrade-no-trails", 3, upgrade::without_trails, "the same in a ring that has never required a version").short().needs(Need::Oldest),
    full("upgrade-revocations", 3, upgrade::with_revocations, "a key is retired that revoked before, during and after an upgrade").short().needs(Need::Oldest),
    full("upgrade-switch", 3, upgrade::with_the_switch, "an earlier release is shut out amid crashes, and its nodes and disks come back").short().needs(Need::Previous),
    full("upgrade-switch-seven-copies", 7, upgrade::with_the_switch, "the same at R = 7").needs(Need::Previous),
    full("upgrade-switch-unforced", 3, upgrade::with_an_unforced_switch, "the same at R = 3, with no gateway and no --now").short().needs(Need::Previous),
    full("upgrade-switch-unforced-seven-copies", 7, upgrade::with_an_unforced_switch, "the same at R = 7").needs(Need::Previous),
    full("upgrade-old-quorum", 3, upgrade::with_an_old_quorum, "all of a range's former members come back after the switch, on their old release and disks").short().needs(Need::Previous),
    internet("internet-marathon-gentle", marathon::gentle),
    internet("internet-marathon-restarts", marathon::restarts),
    internet("internet-marathon-rough", marathon::rough).short(),
    internet("internet-cut-long", cuts::outlasting_the_seeds),
    internet("internet-upgrade", upgrade::under_load).needs(Need::Previous),
    internet("internet-upgrade-switch", upgrade::with_the_switch).needs(Need::Previous),
    internet("internet-upgrade-switch-unforced", upgrade::with_an_unforced_switch).needs(Need::Previous),
    internet("internet-handoff-kill-sender", handoff::kill_sender),
    Scenario { story: "the same on the usual uplinks, at a third of the load", ..internet("internet-handoff-narrow", handoff::kill_sender_on_usual_lines).known_issue() },
    internet("internet-handoff-kill-receiver", handoff::kill_receiver),
    internet("internet-handoff-joiner-dies", handoff::joiner_and_replica_die),
    internet("internet-relays-die", relays::die),
    internet("internet-replace-all", membership::replace_all),
    internet("internet-reboot", membership::reboot),
    internet("internet-orderers-replaced", orderers::replaced).known_issue(),
    internet("internet-owner-paused", time::owner_paused).short(),
    internet("internet-clocks", time::clocks).needs(Need::Faketime),
    Scenario { story: "gets allow an age while an owner is paused, and while the ring is cut in two", ..internet("internet-ages", ages::through_outages).short() },
    Scenario { story: "marathon-rough, with gets that allow an age", ..internet("internet-ages-rough", |it| ages::during(it, marathon::rough)) },
    Scenario { story: "the same for clocks", ..internet("internet-ages-clocks", |it| ages::during(it, time::clocks)).needs(Need::Faketime) },
    internet("internet-cut-one-node", cuts::one_node),
    internet("internet-cut-half", cuts::half).known_issue(),
    Scenario { story: "three of a range's members are cut off, and a fourth has a slow line", in_short: false, ..internet("internet-bare-quorum", bad_lines::bare_quorum).known_issue().cores(3) },
    internet("internet-cut-one-way", cuts::one_way).short(),
    internet("internet-cut-neighbours", cuts::neighbours),
    internet("internet-disk-wiped", disks::wiped).short(),
    Scenario { story: "an orderer's records are altered, with every hash on its disk and without", ..internet("internet-disk-altered", altered::orderer).short() },
    internet("internet-disk-old", disks::old),
    internet("internet-address-new", identity::new_address),
    internet("internet-address-swap", identity::swapped_addresses),
    full("handoff-kill-sender", 3, handoff::kill_sender, "100,000 keys move; the sender dies at each stage").short().cores(2),
    full("handoff-kill-receiver", 3, handoff::kill_receiver, "the receiver dies at each stage"),
    full("handoff-freeze-sender", 3, handoff::freeze_sender, "the sender freezes at each stage"),
    full("handoff-freeze-receiver", 3, handoff::freeze_receiver, "the receiver freezes at each stage"),
    full("handoff-cut-link", 3, handoff::cut_link, "the link between them is cut at each stage"),
    full("handoff-joiner-dies", 3, handoff::joiner_and_replica_die, "a newcomer dies while it copies, and a replica too").short().cores(2),
    full("deletes-moved-back", 3, handoff::deletes_moved_back, "keys deleted in a slow handoff; the range moves back").short(),
    full("erase", 3, |it| feed::during(it, erasing::under_kills, Upset::SomeMembers), "holders die while keys are erased, beside followers"),
    internet("internet-erase", |it| feed::during(it, erasing::under_kills, Upset::SomeMembers)).short(),
    full("deletes-free-space", 3, disks::deletes_free_space, "deleted records give their room back"),
    full("relays-die", 7, relays::die, "most members are behind NAT; a relay and its tenant die, and a relay leaves"),
    full("relays-all-restart", 7, relays::all_restart, "every node of such a ring is killed and started again"),
    full("join-storm", 7, membership::join_storm, "500 joins a minute through one seed, which then dies").short().cores(2),
    internet("internet-join-storm", membership::join_storm).short().cores(4),
    full("host-destroyed", 3, membership::host_destroyed, "a host that runs most of the nodes is lost").short(),
    full("replace-all", 3, membership::replace_all, "every original node is replaced in turn"),
    full("leave-together", 3, membership::leave_together, "all of a range's replicas leave at once").short(),
    full("reboot", 7, membership::reboot, "a node shuts down for two minutes, and is sent only what it missed"),
    full("rolling-restart", 7, membership::rolling_restart, "every node is stopped and started in turn").short(),
    full("kill-all", 5, membership::kill_all, "every node is killed at once and started again").short(),
    full("orderers-replaced", 7, orderers::replaced, "a busy key's owner is killed, restarted, paused and leaves, and no write fails").short().cores(2),
    full("retries", 3, retries::through_faults, "writes are sent again with their keys, under kills, pauses, cuts and handoffs").short().cores(2),
    full("import", 3, import::through_faults, "an import meets kills, joins and rival edits, and must equal its input"),
    full("import-outages", 3, import::through_outages, "the same, with most nodes down for longer than a deadline"),
    internet("internet-import", import::through_faults).short(),
    internet("internet-retries", retries::on_wide_lines),
    Scenario { story: "the same on the usual uplinks", ..internet("internet-retries-narrow", retries::through_faults).known_issue() },
    full("owner-paused", 3, time::owner_paused, "an owner is replaced, then wakes to queued requests").short(),
    internet("internet-leave-together", membership::leave_together).short(),
    full("late-writes", 3, time::late_writes, "an entry node wakes to writes that their clients gave up on").short(),
    #[cfg(target_arch = "x86_64")]
    full("memory-snapshot", 3, reverted::with_its_memory, "a node is put back to a snapshot of its memory and disk").short(),
    full("clocks", 5, time::clocks, "wall clocks move by hours and years, both ways").short().needs(Need::Faketime),
    full("cut-one-node", 3, cuts::one_node, "one node is cut off").short(),
    full("cut-half", 5, cuts::half, "the ring is cut in two").short(),
    full("cut-shown-everywhere", 3, cuts::shown_everywhere, "a range loses its quorum, and every node says so").short(),
    full("cut-one-way", 5, cuts::one_way, "a node is deaf, then mute; then half the ring is").short(),
    full("cut-neighbours", 5, cuts::neighbours, "two neighbours lose each other, and nothing flaps").short(),
    full("line-bloated", 7, bad_lines::bloated, "an owner's line gets a queue of 2 s"),
    full("line-lossy", 7, bad_lines::lossy, "an owner's line loses a fifth, and delays the rest").short().cores(2),
    full("line-reordering", 7, bad_lines::reordering, "long values go through a line that delivers 30% of its packets late").short().cores(2),
    full("line-throttled", 7, bad_lines::throttled, "an owner's line is held to 128 kbit/s").known_issue().cores(2),
    full("line-throttled-three", 3, bad_lines::throttled, "the same at R = 3").known_issue(),
    full("disk-forgets-write", 3, disks::forgets_write, "an acknowledger's old disk returns; the other is cut off").short(),
    internet("internet-rolling-restart", membership::rolling_restart).short(),
    full("disk-many-blank", 7, power::many_blank_disks, "empty and damaged disks make a majority with laggards").short(),
    full("disk-old-beside-blank", 3, bare_majorities::old_beside_blank, "one acknowledger returns empty, and the other on an old disk").short(),
    full("disk-ended-roster", 3, bare_majorities::ended_roster, "a wipe erases fences, and a roster that has ended meets again").short(),
    full("dead-member-reboots", 3, bare_majorities::reboots_beside_the_dead, "one of three hosts is long dead, and the others reboot").short(),
    full("disk-torn-pages", 3, power::torn_pages, "power cuts lose some of the unsynced pages on every disk").short().needs(Need::Volume),
    full("disk-mounted-late", 3, disks::mounted_late, "a node starts before its disk is mounted").short(),
    full("disk-wiped", 3, disks::wiped, "a node loses its store, then its whole folder").short(),
    full("disk-old", 5, disks::old, "each node in turn comes back from an old copy").short(),
    internet("internet-kill-all", membership::kill_all).short(),
    full("disk-flip-table", 3, disks::flip_in_table, "a byte of a table is flipped").short(),
    full("disk-flip-log", 3, disks::flip_in_log, "a byte in the middle of the log is flipped").short(),
    full("disk-scrub", 3, disks::scrub, "a record that nobody reads rots under a running node").short(),
    full("disk-full", 3, disks::full, "a disk fills, and is freed").short().needs(Need::Volume),
    full("disks-filled-by-puts", 3, room::filled_by_puts, "every disk is smaller than --max-disk, and fills").short().needs(Need::Volume),
    full("disks-filled-by-others", 3, room::filled_by_others, "other programs keep every disk full, through a restart").short().needs(Need::Volume),
    full("disk-hung", 3, disks::hung, "a disk stops answering, and resumes").short().needs(Need::Volume),
    full("folder-copied", 3, identity::folder_copied, "two copies of a node run on opposite sides of a cut").short(),
    full("hosts-relabelled", 3, identity::relabelled, "three hosts come to share one label").short(),
    full("address-new", 3, identity::new_address, "nodes come back at new addresses"),
    full("address-swap", 5, identity::swapped_addresses, "two nodes swap addresses").short(),
    full("address-other-ring", 3, identity::other_ring, "another ring's node takes a dead member's address"),
    full("founder-wiped", 3, identity::founder_wiped, "the founder loses its folder").short(),
    full("founder-first-day", 3, identity::founder_first_day, "the founder is restored from its first day").short(),
    full("founder-second-archive", 3, identity::second_archive, "that old founder gathers nodes of its own").short(),
    full("recover", 3, recovery::recover, "a lost quorum is recovered; the missing nodes return").short(),
    Scenario { replicas: 3, story: "a gateway alone tells old members of their recovery", ..internet("internet-recover-gateway", recovery::told_by_a_gateway) },
    full("recover-revoked", 3, recovery::revoked_behind_a_cut, "the missing members are revoked while they serve behind a cut").short(),
    full("feed-rough", 7, |it| feed::during(it, marathon::rough, Upset::SomeMembers), "marathon-rough, with followers whose copies must equal an export").short().cores(2),
    full("feed-crowded", 3, |it| feed::during(it, marathon::crowded, Upset::SomeMembers), "the same for marathon-crowded"),
    full("feed-kill-all", 5, |it| feed::during(it, membership::kill_all, Upset::AllMembers), "the same for kill-all"),
    full("feed-clocks", 5, |it| feed::during(it, time::clocks, Upset::SomeMembers), "the same for clocks").needs(Need::Faketime),
    full("feed-recover", 3, |it| feed::during(it, recovery::recover, Upset::Recovery), "the same for recover").short(),
    internet("internet-feed-rough", |it| feed::during(it, marathon::rough, Upset::SomeMembers)),
    full("website-rough", 7, marathon::rough, "marathon-rough, beside a busy gateway with TLS, HTTP/2, counters, sets and commands").website().short(),
    full("website-gentle", 7, marathon::gentle, "the same for marathon-gentle").website(),
    full("website-retries", 3, retries::through_faults, "the same for retries").website(),
    full("website-torn-pages", 3, power::torn_pages, "the same for disk-torn-pages").website().short().needs(Need::Volume),
    full("website-stops", 7, gateway::stops, "that gateway is paused, cut off and killed").website().short(),
    internet("internet-website-rough", marathon::rough).website(),
    full("overload-cpu", 3, overload::of_the_processor, "five times what one core can serve").short().cores(2),
    full("overload-network", 3, overload::of_the_network, "five times what capped uplinks can carry"),
    full("hot-key", 5, overload::hot_key, "one key is hammered while a dead node is replaced").short().cores(4),
    full("slow-clients", 3, input::slow_clients, "clients that stall, trickle or never read").short(),
    full("bad-requests", 3, input::bad_requests, "oversized and malformed input on the client ports").short(),
    full("bad-peers", 3, input::bad_peers, "junk, replays and strangers on the peer port").short(),
];
