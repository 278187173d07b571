//! Races that one clause of the protocol decides, and that random seeds all but never stage.
//! Each ends in a wrong answer or lost records without its clause, which `mutations/run.py` shows.

use ringkeep_core::{Id, Request, Span};
use ringkeep_sim::{Checked, Cut, MS, Ring, SECOND, Settings, Snared};

/// A ring, a key that is on machine 1 and the next two, and how a trace shows the start of that key's range.
fn ring_and_key(seed: u64, nodes: usize) -> Checked<(Ring, String, String)> {
    let mut ring = Ring::formed(seed, Settings::default(), 0..nodes)?;
    let key = ring.keys_of(1).next().unwrap();
    assert!(ring.put(1, &key)?.is_ok());
    ring.clear_away()?;
    let start = format!("{:?}", ring.world.machines[0].id().next());
    Ok((ring, key, start))
}

fn isolate(ring: &mut Ring, machines: &[usize]) {
    ring.world.cuts = vec![Cut::Apart(machines.to_vec())];
}

fn miss_writes(ring: &mut Ring, member: usize) {
    ring.world.snare(member, &["Accept("]);
    ring.world.snare(member, &["Sweep("]);
}

fn scan_of(key: &str) -> Request {
    Request::Scan { span: Span::point(Id::of_key(key.as_bytes())), limit: 1, keys_only: false }
}

#[test]
fn a_promise_to_an_earlier_bid_does_not_hide_a_seal() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    let promise = ["Promised", &format!("at: {start}")];
    isolate(&mut ring, &[1]);
    ring.world.snare(2, &promise);
    let earlier = ring.await_snared(2)?;

    // The range moves on without machine 2. Machine 3 is sealed, and hears no more.
    isolate(&mut ring, &[2]);
    ring.world
        .snare(3, &["Installed", &format!("span: {start}"), &format!("{:?}", ring.world.machines[0].id())]);
    ring.await_snared(3)?;
    isolate(&mut ring, &[2, 3]);
    assert!(ring.put(1, &key)?.is_ok());

    ring.world.snare(2, &promise);
    ring.await_snared(2)?;
    ring.world.deliver(earlier);
    let _unavailable = ring.get(2, &key)?;
    ring.finish()
}

#[test]
fn a_reply_to_an_earlier_fetch_does_not_undo_a_write() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 3)?;
    let mut write_past_machine_2 = || {
        isolate(&mut ring, &[2]);
        ring.run_for(10 * SECOND)?;
        assert!(ring.put(1, &key)?.is_ok());
        isolate(&mut ring, &[1]);
        // Machine 2 must be the one that claims.
        ring.world.snare(0, &["Opinion"]);
        ring.world.snare(2, &["Fetched"]);
        ring.await_snared(2)
    };
    let earlier = write_past_machine_2()?;
    write_past_machine_2()?;
    ring.world.deliver(earlier);
    ring.run_for(SECOND)?;
    ring.version(2, &key)?;
    ring.finish()
}

#[test]
fn two_runs_of_a_node_that_bid_for_one_round_share_no_ballot() -> Checked {
    for seed in 0..8 {
        let (mut ring, key, start) = ring_and_key(seed, 4)?;
        // A newcomer is handed the range. Its first run's promise to itself is lost with its disk.
        let heir = ring.join_at(ring.world.machines[1].id().previous(), 4);
        ring.world.snare(heir, &["Handover", &format!("span: {start}")]);
        let handover = ring.await_snared(heir)?;
        let backup = ring.world.machines[heir].disk.copy();
        (1..3).for_each(|member| ring.world.snare(member, &["Sweep("]));
        ring.world.deliver(handover.clone());
        assert!(ring.put(heir, &key)?.is_ok());

        ring.world.replace_disk(heir, backup);
        ring.world.start(heir);
        ring.world.deliver(handover);
        ring.run_for(200 * MS)?;
        assert!(ring.put(heir, &key)?.is_ok());
        ring.world.destroy(heir);
        ring.finish()?;
    }
    Ok(())
}

#[test]
fn a_page_does_not_show_a_write_that_only_its_owner_has() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 4)?;
    (2..4).for_each(|member| miss_writes(&mut ring, member));
    ring.begin_write(1, &key, true);
    ring.begin(1, scan_of(&key));
    ring.run_for(500 * MS)?;
    ring.world.destroy(1);
    assert!(!ring.world.lift_snares().is_empty());
    ring.finish()
}

#[test]
fn a_former_member_that_missed_the_seal_does_not_vouch_for_a_lagging_one() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 4)?;
    for role in ["Member(", "Steward(", "Owner("] {
        ring.world.snare(3, &[role]);
    }
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 4);
    ring.run_for(10 * SECOND)?;
    assert!(ring.range_at(newcomer, &key).is_some() && ring.range_at(3, &key).is_some());
    ring.world.snare(2, &["Accept("]);
    assert!(ring.put(1, &key)?.is_ok());
    ring.version(3, &key)?;
    ring.finish()
}

#[test]
fn a_deposed_owner_shows_no_page() -> Checked {
    for seed in 0..4 {
        let (mut ring, key, _) = ring_and_key(seed, 4)?;
        isolate(&mut ring, &[1]);
        assert!(ring.put(2, &key)?.is_ok());
        let _unavailable = ring.ask(1, scan_of(&key))?;
        ring.finish()?;
    }
    Ok(())
}

/// Machine 2 gets a sweep after a newer write that machine 3 missed, and then the owner is lost.
fn lose_the_owner_after_a_late_sweep(mut ring: Ring, sweep: Vec<Snared>, key: &str, puts: bool) -> Checked {
    ring.world.snare(2, &["Sweep("]);
    miss_writes(&mut ring, 3);
    let write = ring.begin_write(1, key, puts);
    assert!(ring.wait_for(&[write])?[0].is_ok());
    ring.world.deliver(sweep);
    ring.world.destroy(1);
    ring.run_for(100 * MS)?;
    ring.finish()
}

#[test]
fn a_late_sweep_does_not_undo_a_put() -> Checked {
    let (mut ring, key, _) = ring_and_key(1, 4)?;
    isolate(&mut ring, &[2]);
    assert!(ring.put(1, &key)?.is_ok());
    ring.run_for(SECOND)?;
    ring.world.cuts.clear();
    ring.world.snare(2, &["Sweep(", "full: [Record"]);
    let sweep = ring.await_snared(2)?;
    lose_the_owner_after_a_late_sweep(ring, sweep, &key, true)
}

#[test]
fn a_late_sweep_does_not_undo_a_delete() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    assert!(ring.delete(1, &key)?.is_ok());
    ring.world.snare(2, &["Sweep(", &format!("span: {start}")]);
    let sweep = ring.await_snared(2)?;
    miss_writes(&mut ring, 2);
    assert!(ring.put(1, &key)?.is_ok());
    ring.world.lift_snares();
    lose_the_owner_after_a_late_sweep(ring, sweep, &key, false)
}

#[test]
fn a_higher_ballot_does_not_vouch_for_a_write_that_it_passed_over() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    isolate(&mut ring, &[1]);
    ring.begin_write(1, &key, true);
    ring.world.snare(3, &["Sweep(", &format!("span: {start}")]);
    ring.await_snared(3)?;
    // Machine 1 has the write, machine 2 has swept it away, and machine 3 has seen neither.
    ring.world.cuts.clear();
    [1, 3].into_iter().for_each(|m| ring.world.snare(m, &["Sweep("]));
    ring.version(0, &key)?;
    ring.finish()
}

#[test]
fn sealed_members_that_hear_no_more_give_no_stale_answer() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    ring.join_at(ring.world.machines[3].id().previous(), 4);
    (2..4).for_each(|m| ring.world.snare(m, &["Installed", &format!("span: {start}")]));
    ring.await_snared(3)?;
    isolate(&mut ring, &[2, 3]);
    assert!(ring.put(1, &key)?.is_ok());
    let _unavailable = ring.get(3, &key)?;
    ring.finish()
}

#[test]
fn a_former_member_keeps_its_copy_while_only_the_owner_has_another() -> Checked {
    let (mut ring, key, start) = ring_and_key(1, 4)?;
    let newcomer = ring.join_at(ring.world.machines[3].id().previous(), 4);
    [2, newcomer].into_iter().for_each(|m| ring.world.snare(m, &["Sweep(", &format!("span: {start}")]));
    ring.run_for(5 * SECOND)?;
    assert!(ring.range_at(newcomer, &key).is_some());
    ring.world.destroy(1);
    ring.finish()
}
