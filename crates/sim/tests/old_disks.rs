//! Old disks that could decide by themselves: several at once, or one whose roster has no other seat.

use std::ops::Range;

use ringkeep_core::{Boot, Failure, Id, RangeStatus, Response, Row, Span, Table, decode_set_aside};
use ringkeep_sim::{Checked, Cut, FaultKind, MS, Options, Plight, Ring, Rows, SECOND, Settings, is};

const SITE: Range<usize> = 0..5;
const FAR: Range<usize> = 5..7;

/// Seven members, a key, and backups of the site's five from before its last writes. The site is down.
fn site_with_backups() -> Checked<(Ring, String, Vec<Rows>)> {
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..7)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    let backups = SITE.map(|m| ring.world.machines[m].disk.copy()).collect();
    for _ in 0..100 {
        assert!(ring.put(0, &key)?.is_ok());
    }
    ring.run_for(20 * SECOND)?;
    SITE.for_each(|m| ring.world.crash(m));
    Ok((ring, key, backups))
}

fn restore(ring: &mut Ring, backups: &[Rows]) {
    SITE.for_each(|m| ring.world.replace_disk(m, backups[m].clone()));
}

/// The far members answer only after the site could have made a quorum, and a client asks meanwhile.
fn refuse_while_the_far_are_slow(mut ring: Ring, key: &str) -> Checked {
    FAR.for_each(|m| ring.world.pause(m));
    ring.world.cuts.clear();
    SITE.for_each(|m| ring.world.start(m));
    SITE.for_each(|m| _ = ring.begin_get(m, key));
    ring.run_for(900 * MS)?;
    FAR.for_each(|m| ring.world.resume(m));
    ring.refuse_until_recovered()?;
    ring.finish()
}

#[test]
fn old_disks_wait_for_the_members_that_remember_them() -> Checked {
    let (mut ring, key, backups) = site_with_backups()?;
    restore(&mut ring, &backups);
    refuse_while_the_far_are_slow(ring, &key)
}

/// One that the roster names answers at once, so nothing suggests a recovery. It has seen none of the later writes.
#[test]
fn old_disks_beside_a_laggard_wait_for_the_members_that_remember_them() -> Checked {
    const LAGGARD: usize = 4;
    let mut ring = Ring::formed(1, Settings { replicas: 7, ..Settings::default() }, 0..7)?;
    let key = ring.keys_of(0).next().unwrap();
    assert!(ring.put(0, &key)?.is_ok());
    let backups: Vec<Rows> = (0..LAGGARD).map(|m| ring.world.machines[m].disk.copy()).collect();
    ring.world.cuts = vec![Cut::Apart(vec![LAGGARD])];
    for _ in 0..100 {
        assert!(ring.put(0, &key)?.is_ok());
    }
    ring.run_for(12 * SECOND)?;
    FAR.for_each(|m| ring.world.pause(m));
    for (m, backup) in backups.into_iter().enumerate() {
        ring.world.crash(m);
        ring.world.replace_disk(m, backup);
        ring.world.start(m);
    }
    ring.world.cuts.clear();
    SITE.for_each(|m| _ = ring.begin_get(m, &key));
    ring.run_for(900 * MS)?;
    FAR.for_each(|m| ring.world.resume(m));
    ring.refuse_until_recovered()?;
    ring.finish()
}

#[test]
fn old_disks_that_started_with_no_network_ask_again() -> Checked {
    let (mut ring, key, backups) = site_with_backups()?;
    restore(&mut ring, &backups);
    ring.world.cuts = SITE.map(|m| Cut::Apart(vec![m])).collect();
    SITE.for_each(|m| ring.world.start(m));
    ring.run_for(3 * SECOND)?;
    refuse_while_the_far_are_slow(ring, &key)
}

#[test]
fn backups_that_are_restored_twice_are_found_old_twice() -> Checked {
    let (mut ring, key, backups) = site_with_backups()?;
    restore(&mut ring, &backups);
    SITE.for_each(|m| ring.world.start(m));
    ring.run_for(20 * SECOND)?;
    restore(&mut ring, &backups);
    refuse_while_the_far_are_slow(ring, &key)
}

/// Nothing gives them away at first, so they seat each other.
#[test]
fn old_disks_stop_when_word_comes_late_and_the_good_copies_are_kept() -> Checked {
    let (mut ring, key, backups) = site_with_backups()?;
    restore(&mut ring, &backups);
    ring.world.cuts = vec![Cut::Apart(FAR.collect())];
    SITE.for_each(|m| ring.world.start(m));
    ring.run_for(5 * SECOND)?;
    ring.world.cuts.clear();
    ring.run_for(10 * SECOND)?;
    assert_eq!(ring.get(0, &key)?, Err(Failure::Unavailable));
    assert!(FAR.into_iter().all(|m| ring.world.machines[m].status().unwrap().has_set_aside));
    ring.allow_loss();
    ring.refuse_until_recovered()?;
    ring.finish()
}

/// Four restarted members hand a key's range on, while machine 0 and the fifth are cut off. Three are then gone.
fn range_handed_on(seed: u64, are_disks_old: bool) -> Checked<(Ring, String)> {
    range_handed_on_after(seed, are_disks_old, |ring, key| {
        let backups = back_up_the_four(ring);
        for _ in 0..1000 {
            assert!(ring.put(5, key)?.is_ok());
        }
        ring.run_for(20 * SECOND).map(|()| backups)
    })
}

fn back_up_the_four(ring: &Ring) -> Vec<(usize, Rows)> {
    (1..5).map(|m| (m, ring.world.machines[m].disk.copy())).collect()
}

fn range_handed_on_after(
    seed: u64,
    are_disks_old: bool,
    back_up_and_put: impl Fn(&mut Ring, &str) -> Checked<Vec<(usize, Rows)>>,
) -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(seed, Settings { replicas: 5, ..Settings::default() }, 0..6)?;
    let key = ring.keys_of(1).next().unwrap();
    let backups = back_up_and_put(&mut ring, &key)?;
    ring.allow_loss();
    ring.world.cuts = vec![Cut::Apart(vec![0, 5])];
    (1..5).for_each(|m| ring.world.crash(m));
    // A pulse that is still on its way would give an old disk away, and the range would never be handed on.
    ring.run_for(SECOND)?;
    for (m, backup) in backups {
        if are_disks_old { ring.start_on_backup(m, backup) } else { ring.world.start(m) }
    }
    let heirs = [6, 7, 8, 9].map(|host| ring.join_at(Id(ring.world.machines[1].id().0 + host as u128), host));
    heirs.into_iter().for_each(|m| ring.world.offer_seed(m, 1));
    ring.run_for(60 * SECOND)?;
    (2..5).for_each(|m| ring.world.destroy(m));
    Ok((ring, key))
}

#[test]
fn a_member_sets_nothing_aside_when_fellows_that_only_restarted_have_handed_its_range_on() -> Checked {
    let (mut ring, key) = range_handed_on(1, false)?;
    ring.world.cuts.clear();
    ring.run_for(60 * SECOND)?;
    assert!(matches!(ring.get(0, &key)?, Ok(Response::Value(Some(_)))));
    assert!(ring.range_at(5, &key).is_none() && !ring.world.machines[5].status().unwrap().has_set_aside);
    Ok(())
}

/// Whether the put is served or set aside once the cut has healed.
fn is_the_put_kept(
    (mut ring, key): (Ring, String),
    meanwhile: impl Fn(&mut Ring) -> Checked,
) -> Checked<bool> {
    let id = Id::of_key(key.as_bytes());
    let version = |ring: &Ring, table, id| {
        let row = ring.world.machines[5].disk.synced(Row { table, id });
        row.map(|row| decode_set_aside(&row).unwrap().1.version)
    };
    let put = version(&ring, Table::Records, id).unwrap();
    meanwhile(&mut ring)?;
    ring.world.cuts.clear();
    ring.run_for(60 * SECOND)?;
    let says_so = ring.world.machines[5].status().unwrap().has_set_aside;
    Ok(says_so && version(&ring, Table::SetAside, Id(id.0 ^ put.bits())) == Some(put)
        || matches!(ring.get(0, &key)?, Ok(Response::Value(Some(_)))))
}

fn assert_the_put_is_kept(meanwhile: impl Fn(&mut Ring) -> Checked) {
    assert_the_put_is_kept_in(|seed| range_handed_on(seed, true), meanwhile);
}

fn assert_the_put_is_kept_in(
    story: impl Fn(u64) -> Checked<(Ring, String)>,
    meanwhile: impl Fn(&mut Ring) -> Checked,
) {
    for seed in 1..=8 {
        assert!(is_the_put_kept(story(seed).unwrap(), &meanwhile).unwrap(), "a put is lost: seed {seed}");
    }
}

/// Its last pulses must meet the cut too.
fn destroy_the_last_old_disk(ring: &mut Ring) -> Checked {
    ring.world.destroy(1);
    ring.run_for(SECOND)
}

/// The heirs restart together until their roster has forgotten the old disks.
fn crowd_out_the_old_disks(ring: &mut Ring) -> Checked {
    (0..4).try_for_each(|_| {
        (6..10).for_each(|m| ring.world.crash(m));
        (6..10).for_each(|m| ring.world.start(m));
        ring.run_for(20 * SECOND)
    })
}

/// The heirs' roster dates from release 0.4.0, which listed no restarts.
fn drop_the_list(ring: &mut Ring) -> Checked {
    (6..10).for_each(|m| ring.store_without_restarts(m));
    // Or it would draw the next roster up.
    ring.world.pause(1);
    (6..10).for_each(|m| ring.world.start(m));
    ring.run_for(20 * SECOND)?;
    ring.world.resume(1);
    ring.run_for(20 * SECOND)
}

/// Also where only the old disk that is left can give itself away.
fn assert_pulses_keep_the_put(meanwhile: fn(&mut Ring) -> Checked) {
    assert_the_put_is_kept(meanwhile);
    assert_the_put_is_kept(|ring| crowd_out_the_old_disks(ring).and_then(|()| meanwhile(ring)));
    assert_the_put_is_kept(|ring| drop_the_list(ring).and_then(|()| meanwhile(ring)));
}

#[test]
fn the_last_good_member_keeps_what_old_disks_handed_on_without() {
    assert_pulses_keep_the_put(|_| Ok(()));
}

#[test]
fn the_last_good_member_hears_of_an_old_disk_that_another_found_out() {
    assert_pulses_keep_the_put(|ring| {
        ring.world.cuts = vec![Cut::Apart(vec![5])];
        ring.run_for(60 * SECOND)
    });
}

#[test]
fn the_last_good_member_hears_its_fellows_before_it_retires() {
    assert_pulses_keep_the_put(|ring| {
        ring.world.cuts.clear();
        let key = ring.keys_of(1).next().unwrap();
        let id = Id::of_key(key.as_bytes());
        let is_dismissal = is!(Member(Retire { span, .. }) if span.contains(id));
        for _ in 0..600 {
            ring.world.screen([5], is!(Pulse(_)));
            ring.world.screen([5], is_dismissal);
            ring.run_for(100 * MS)?;
            let dismissal = ring.world.lift_snares().into_iter().find(|it| is_dismissal(it.message()));
            if let Some(dismissal) = dismissal {
                ring.world.deliver(vec![dismissal]);
                return Ok(());
            }
        }
        panic!("it is never told to retire");
    });
}

#[test]
fn the_last_good_member_remembers_an_old_disk_through_a_restart() {
    assert_pulses_keep_the_put(|ring| {
        ring.world.cuts = vec![Cut::Apart(vec![1, 5])];
        ring.run_for(60 * SECOND)?;
        ring.world.destroy(1);
        ring.world.crash(5);
        ring.world.start(5);
        Ok(())
    });
}

#[test]
fn a_put_is_set_aside_though_the_old_disks_are_gone_and_forgotten() {
    assert_the_put_is_kept(|ring| {
        ring.world.destroy(1);
        crowd_out_the_old_disks(ring)
    });
}

#[test]
fn a_put_is_set_aside_though_all_the_old_disks_are_gone() {
    assert_the_put_is_kept(destroy_the_last_old_disk);
}

#[test]
fn a_put_is_set_aside_though_the_old_disks_are_forgotten_and_an_emptied_one_answers() {
    assert_the_put_is_kept(|ring| {
        crowd_out_the_old_disks(ring)?;
        ring.world.replace_disk(1, Rows::new());
        ring.world.start(1);
        ring.world.offer_seed(1, 6);
        ring.run_for(20 * SECOND)
    });
}

#[test]
fn a_put_is_set_aside_though_it_was_the_last_before_its_member_restarted() {
    let one_put = |ring: &mut Ring, key: &str| {
        ring.run_for(60 * SECOND)?;
        let backups = back_up_the_four(ring);
        assert!(ring.put(5, key)?.is_ok());
        ring.run_for(3 * SECOND)?;
        ring.world.cuts = vec![Cut::Apart(vec![0, 5])];
        [0, 5].into_iter().for_each(|m| ring.world.crash(m));
        [0, 5].into_iter().for_each(|m| ring.world.start(m));
        Ok(backups)
    };
    assert_the_put_is_kept_in(|seed| range_handed_on_after(seed, true, one_put), destroy_the_last_old_disk);
}

/// A power cut that came before the four had synced the put would leave every disk the same.
#[test]
#[should_panic(expected = "a put is lost")]
fn stated_limit_old_disks_that_lack_only_what_the_last_good_member_never_saw_them_sync() {
    let one_put = |ring: &mut Ring, key: &str| {
        ring.run_for(60 * SECOND)?;
        let backups = back_up_the_four(ring);
        assert!(ring.put(1, key)?.is_ok());
        ring.world.cuts = vec![Cut::Apart(vec![0, 5])];
        ring.run_for(SECOND).map(|()| backups)
    };
    assert_the_put_is_kept_in(|seed| range_handed_on_after(seed, true, one_put), destroy_the_last_old_disk);
}

/// The last of the four goes. Every node then restarts, twice, and the heirs give way to heirs of their own.
fn pass_a_generation(ring: &mut Ring) -> Checked {
    ring.world.destroy(1);
    for _ in 0..2 {
        ring.run_for(40 * SECOND)?;
        (5..10).for_each(|m| ring.world.crash(m));
        (5..10).for_each(|m| ring.world.start(m));
    }
    for heir in 6..10 {
        let next = ring.join_at(Id(ring.world.machines[heir].id().0 + 4), heir + 4);
        ring.world.offer_seed(next, heir);
        ring.run_for(40 * SECOND)?;
        ring.world.destroy(heir);
    }
    ring.run_for(40 * SECOND)?;
    ring.world.cuts.clear();
    ring.world.offer_seed(5, 13);
    Ok(())
}

#[test]
fn a_put_is_set_aside_though_the_heirs_of_the_old_disks_are_gone_too() {
    assert_the_put_is_kept(pass_a_generation);
}

#[test]
fn a_member_sets_nothing_aside_when_fellows_that_only_restarted_are_long_gone() -> Checked {
    for seed in 1..=8 {
        let (mut ring, key) = range_handed_on(seed, false)?;
        pass_a_generation(&mut ring)?;
        ring.run_for(60 * SECOND)?;
        let [own, live] = [5, 13].map(|m| ring.range_at(m, &key).unwrap().epoch);
        assert_eq!(own, live, "seed {seed}");
        assert!(!ring.world.machines[5].status().unwrap().has_set_aside, "seed {seed}");
    }
    Ok(())
}

#[test]
#[should_panic(expected = "a put is undone")]
fn stated_limit_a_quorum_of_old_disks_that_has_handed_its_range_on_undoes_a_put() {
    let (mut ring, key) = range_handed_on(1, true).unwrap();
    ring.world.cuts.clear();
    ring.run_for(60 * SECOND).unwrap();
    assert!(ring.get(0, &key).unwrap() != Ok(Response::Value(None)), "a put is undone");
}

#[test]
fn one_old_disk_that_is_found_late_costs_only_its_own_run() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..5)?;
    let key = ring.keys_of(0).next().unwrap();
    let backup = ring.world.machines[1].disk.copy();
    // Only machine 0 hears how far that disk goes on.
    ring.world.cuts = (2..5).map(|m| Cut::Pair(1, m)).collect();
    ring.world.screen(2..5, is!(Postmark(_) | Pulse(_)));
    for _ in 0..20 {
        assert!(ring.put(0, &key)?.is_ok());
        ring.run_for(200 * MS)?;
    }
    ring.world.lift_snares();
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    ring.world.replace_disk(1, backup);
    ring.world.start(1);
    ring.run_for(5 * SECOND)?;
    assert!(!ring.world.totals().plights.has(Plight::OldDiskFoundOut));
    ring.finish()?;
    assert!(ring.world.totals().plights.has(Plight::OldDiskFoundOut));
    Ok(())
}

/// It is given a seat in machine 1's range, and restarts before it hears so. So do the two members that stay.
#[test]
fn a_newcomer_that_hears_late_of_its_seat_still_has_its_vote() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..6)?;
    let (key, id) = (ring.keys_of(1).next().unwrap(), ring.world.machines[1].id());
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 6);
    ring.world.screen([newcomer], is!(Member(Installed { span, .. }) if span.contains(id)));
    ring.world.screen([newcomer], is!(Member(Prepare { order, .. }) if order.span.contains(id)));
    ring.world.screen([newcomer], is!(Election(Probe { order, .. }) if order.span.contains(id)));
    ring.world.screen([newcomer], is!(Election(Announce { route, .. }) if route.span.contains(id)));
    ring.run_for(5 * SECOND)?;
    assert!(ring.range_at(newcomer, &key).is_none());
    for m in [1, 2, newcomer] {
        ring.world.crash(m);
        ring.world.start(m);
    }
    ring.run_for(10 * SECOND)?;
    ring.finish()
}

#[test]
fn a_backup_of_a_lone_survivor_does_not_outrank_the_ring_that_grew_from_it() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..3)?;
    ring.fill(20)?;
    (1..3).for_each(|m| ring.world.destroy(m));
    ring.run_for(20 * SECOND)?;
    ring.allow_loss();
    let newcomers: Vec<usize> = (0..3).map(|_| ring.join()).collect();
    assert!(ring.recover(0, Span::ALL)?);
    ring.run_for(5 * SECOND)?;
    let backup = ring.disk_of_lone_survivor(0);
    ring.settle()?;
    let keys: Vec<String> = (0..20).map(|n| format!("later{n}")).collect();
    for key in &keys {
        assert!(ring.put(newcomers[0], key)?.is_ok());
    }
    ring.world.replace_disk(0, backup);
    ring.world.cuts = vec![Cut::Apart(vec![0])];
    for _ in 0..20 {
        ring.world.crash(0);
        ring.world.start(0);
        ring.run_for(2 * SECOND)?;
    }
    ring.world.offer_seed(0, newcomers[0]);
    ring.finish()
}

/// Machines 2 and 3 miss a recovery, and keep a quorum of the roster that it ended. Machine 6 serves in the recovered
/// range and gives way to machine 4, so it has a fence at the live epoch when it meets them.
#[test]
fn a_roster_that_has_ended_does_not_leap_over_a_recruits_fence() -> Checked {
    let mut ring = Ring::formed(1, Settings::default(), 0..7)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.crash(4);
    ring.world.cuts = vec![Cut::Apart(vec![2, 3])];
    ring.run_for(20 * SECOND)?;
    let span = Span::new(ring.world.machines[0].id().next(), ring.world.machines[1].id());
    assert!(ring.recover(1, span)?);
    ring.wait(|ring| ring.range_at(6, &key).is_some())?;
    ring.world.start(4);
    ring.wait(|ring| ring.range_at(6, &key).is_none())?;
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.cuts = vec![Cut::Apart(vec![2, 3, 6])];
    ring.run_for(60 * SECOND)?;
    ring.finish()
}

/// The range of machines 1 to 3 moves on without them, and machine 7 is left with a fence at the live epoch. The three
/// return on old or emptied disks, reach only machine 7, and recruit it. Returns whether their ended roster overtakes the live one.
fn old_disks_recruit_a_former_member(seed: u64, is_upgraded_since: bool, old_disks: usize) -> Checked<bool> {
    let mut ring = Ring::formed(seed, Settings::default(), 0..8)?;
    let key = ring.keys_of(1).next().unwrap();
    let backups =
        [1, 2, 3].map(|m| (m, if m <= old_disks { ring.world.machines[m].disk.copy() } else { Rows::new() }));
    for m in [4, 1, 2, 3] {
        ring.world.crash(m);
        ring.run_for(20 * SECOND)?;
    }
    ring.world.start(4);
    ring.wait(|ring| ring.range_at(7, &key).is_none())?;
    assert!(ring.put(4, &key)?.is_ok());
    let mut rows = ring.world.machines[7].disk.copy();
    // 0.2.0 kept no word of former fellows, and no note of which fences it had.
    let [life, former_fellows] = [3, 6].map(|id| Row { table: Table::Meta, id: Id(id) });
    rows.remove(&former_fellows);
    if is_upgraded_since {
        let (id, boots, _): (u32, Vec<Boot>, u64) = minicbor::decode(&rows[&life]).unwrap();
        rows.insert(life, minicbor::to_vec((id, boots)).unwrap().into());
    }
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    for (m, rows) in backups.into_iter().chain([(7, rows)]) {
        ring.world.replace_disk(m, rows);
        ring.world.start(m);
    }
    ring.run_for(10 * SECOND)?;
    ring.world.crash(3);
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 7])];
    ring.world.offer_seed(7, 1);
    ring.run_for(60 * SECOND)?;
    ring.stop_faults();
    ring.run_for(60 * SECOND)?;
    Ok(ring.get(4, &key)? == Ok(Response::Value(None)))
}

fn count_leaps(is_upgraded_since: bool, old_disks: usize) -> Checked<usize> {
    let leaps = |seed| match old_disks_recruit_a_former_member(seed, is_upgraded_since, old_disks) {
        // The judge of rosters sees a leap before a get can.
        Err(violation) if violation.kind.ends_with("lowers their bounds") => Ok(1),
        outcome => outcome.map(usize::from),
    };
    (0..8).map(leaps).sum()
}

#[test]
fn old_disks_do_not_leap_a_fence_of_this_release() -> Checked {
    assert_eq!(count_leaps(false, 3)?, 0);
    Ok(())
}

/// The fence may be one that the first release joined, and so shows nothing. Three old disks are past the promised limit,
/// and show that the story reaches the fence.
#[test]
fn it_takes_a_quorum_of_old_disks_to_leap_a_fence_of_an_earlier_release() -> Checked {
    assert_eq!(count_leaps(true, 1)?, 0);
    assert_ne!(count_leaps(true, 3)?, 0);
    Ok(())
}

#[test]
fn members_that_come_to_share_a_host_acknowledge_no_write_by_themselves() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..7)?;
    ring.fill(50)?;
    let key = ring.keys_of(1).next().unwrap();
    // Nobody can replace them, and too few copies are in reach to drop them both.
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3, 4])];
    ring.run_for(3 * SECOND)?;
    for m in [2, 3] {
        ring.world.crash(m);
        ring.world.machines[m].host = 1;
        ring.world.start(m);
    }
    let beside = |range: RangeStatus| range.members.iter().filter(|member| member.host == "h1").count();
    ring.wait(|ring| ring.range_at(1, &key).map(beside) > Some(1))?;
    assert!(ring.version(1, &key)?.is_some());
    assert!(ring.put(1, &key)?.is_err());
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    assert!(ring.put(1, &key)?.is_err());
    ring.finish()
}

/// Machine 2 moves to machine 1's host. The node that is due to take its seat gets no copy.
fn two_of_five_on_one_host() -> Checked<(Ring, String)> {
    let mut ring = Ring::formed(1, Settings { replicas: 5, ..Settings::default() }, 0..7)?;
    ring.fill(50)?;
    ring.world.screen([6, 0], is!(Transfer(_)));
    let key = ring.keys_of(1).next().unwrap();
    ring.world.crash(2);
    ring.world.machines[2].host = 1;
    ring.world.start(2);
    ring.run_for(5 * SECOND)?;
    Ok((ring, key))
}

#[test]
fn two_hosts_of_four_acknowledge_no_write() -> Checked {
    let (mut ring, key) = two_of_five_on_one_host()?;
    ring.world.cuts = vec![Cut::Apart(vec![1, 2, 3])];
    assert!(ring.put(1, &key)?.is_err());
    ring.finish()
}

#[test]
fn writes_wait_for_no_copy_when_two_members_come_to_share_a_host() -> Checked {
    let (mut ring, key) = two_of_five_on_one_host()?;
    assert!(ring.put(1, &key)?.is_ok());
    ring.finish()
}

/// The orderer needs its host's other member for a quorum, so that one is swept, and it comes first on the ring.
#[test]
fn an_orderer_that_is_one_too_many_on_its_host_makes_way_though_members_are_missing() -> Checked {
    let mut ring = Ring::formed(1, Settings { replicas: 6, ..Settings::default() }, 0..8)?;
    ring.fill(50)?;
    let key = ring.keys_of(0).next().unwrap();
    ring.world.crash(0);
    ring.wait(|ring| ring.range_at(1, &key).is_some_and(|range| range.ordering))?;
    ring.run_for(SECOND)?;
    // They answer the ring, and so are never replaced.
    ring.world.snare([4, 5], is!(Member(_) | Election(_)));
    ring.run_for(3 * SECOND)?;
    ring.world.machines[0].host = 1;
    ring.world.start(0);
    ring.run_for(15 * SECOND)?;
    assert!(ring.put(1, &key)?.is_ok());
    ring.finish()
}

/// In this seed a key's holders come back as two blank members and an old disk that nobody can tell from a good one.
#[test]
fn a_recovery_that_looks_intact_sets_a_blank_members_last_copy_aside() -> Checked {
    use FaultKind::*;
    let mix = [OldDisk, Revert, Crash, Cut, Wipe, Blackout, Join, Relabel, Raise, Twin, FirstDay];
    let mut options = Options::default();
    options.faults.retain(|kind| mix.contains(kind));
    ringkeep_sim::run(6845, &options).verdict
}
