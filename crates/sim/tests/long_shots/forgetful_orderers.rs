//! An orderer goes back to a snapshot of its memory, from before a key was created, replaced or deleted.

use ringkeep_core::{Boot, Version};
use ringkeep_sim::{Checked, Clocks, Cut, MS, Ring, SECOND, Settings, is};

/// Whether the key had a value before the forgotten write, and whether it has one after.
const FORGOTTEN: [(bool, bool); 3] = [(false, true), (true, true), (true, false)];
const OTHER_KEYS: usize = 40;

struct Story {
    ring: Ring,
    key: String,
    /// Of the same orderer, machine 0, and with values.
    other_keys: Vec<String>,
    /// The run through which puts if absent were sent, if any were. No other write of the key comes through it.
    creator: Option<Boot>,
}

fn story(seed: u64, hosts: usize, has_value: bool) -> Checked<Story> {
    let mut ring = Ring::formed(seed, Settings { replicas: 7, ..Settings::default() }, 0..hosts)?;
    let mut other_keys = Vec::from_iter(ring.keys_of(0).take(OTHER_KEYS + 1));
    let key = other_keys.remove(0);
    for key in other_keys.iter().chain(has_value.then_some(&key)) {
        assert!(ring.put(1, key)?.is_ok());
    }
    ring.run_for(40 * SECOND)?;
    Ok(Story { ring, key, other_keys, creator: None })
}

/// Also returns the version that the orderer has forgotten. No pulse gives it away.
fn put_back(
    seed: u64,
    hosts: usize,
    (before, after): (bool, bool),
    laggards: &[usize],
) -> Checked<(Story, Option<Version>)> {
    let (mut it, snapshot) =
        (story(seed, hosts, before)?, story(seed, hosts, before)?.ring.world.into_snapshot(0).heard());
    it.ring.world.screen(laggards.to_vec(), is!(Member(Accept(_))));
    let write = it.ring.begin_write(1, &it.key, after);
    assert!(it.ring.wait_for(&[write])?[0].is_ok());
    let version = it.ring.version(1, &it.key)?;
    it.ring.run_for(20 * MS)?;
    it.ring.world.lift_snares();
    it.ring.world.screen([0], is!(Pulse(_)));
    it.ring.world.revert(snapshot, Clocks::GoBack);
    Ok((it, version))
}

impl Story {
    fn create_key(&mut self) {
        self.creator = self.ring.world.machines[0].status().map(|status| status.me.boot);
        (0..OTHER_KEYS).for_each(|_| _ = self.ring.begin_put_if_absent(0, &self.key));
    }

    /// A pass follows.
    fn delete_other_keys(&mut self) {
        self.other_keys.iter().for_each(|key| _ = self.ring.begin_write(0, key, false));
    }

    fn restart_and_expect(mut self, machines: &[usize], version: Option<Version>) -> Checked {
        machines.iter().for_each(|m| self.ring.world.crash(*m));
        self.ring.run_for(50 * MS)?;
        self.ring.world.lift_snares();
        self.ring.world.cuts.clear();
        machines.iter().for_each(|m| self.ring.world.start(*m));
        self.ring.run_for(15 * SECOND)?;
        let found = self.ring.version(1, &self.key)?;
        // After a delete their condition truly holds, so the heir may apply one.
        let is_created = version.is_none() && found.is_some_and(|found| Some(found.boot) == self.creator);
        assert!(found == version || is_created, "the write is undone");
        self.ring.finish()
    }
}

#[test]
fn an_orderer_that_is_heard_undoes_nothing_by_its_writes_or_its_repairs() -> Checked {
    for (seed, forgotten) in (1..).zip(FORGOTTEN) {
        for act in [Story::create_key, Story::delete_other_keys] {
            let (mut story, version) = put_back(seed, 5, forgotten, &[])?;
            act(&mut story);
            story.ring.run_for(15 * SECOND)?;
            story.restart_and_expect(&[0], version)?;
        }
    }
    Ok(())
}

#[test]
fn an_orderer_that_is_unheard_undoes_nothing_though_the_next_quorum_needs_it() -> Checked {
    for (seed, forgotten) in (1..).zip(FORGOTTEN) {
        let (mut story, version) = put_back(seed, 3, forgotten, &[2])?;
        story.ring.world.cuts = vec![Cut::Apart(vec![0])];
        story.create_key();
        story.ring.run_for(200 * MS)?;
        story.restart_and_expect(&[0, 1, 2], version)?;
    }
    Ok(())
}

/// Two of seven take its writes or its pass, under higher stamps, and the rest hear nothing more of it.
#[test]
fn laggards_that_follow_it_undo_nothing() -> Checked {
    for (seed, forgotten) in (1..).zip(FORGOTTEN) {
        for act in [Story::create_key, Story::delete_other_keys] {
            let (mut story, version) = put_back(seed, 7, forgotten, &[5, 6])?;
            let key = ringkeep_core::Id::of_key(story.key.as_bytes());
            story.ring.world.screen(1..5, is!(Member(Sweep(_))));
            story.ring.world.screen(1..5, is!(Member(Accept(accept)) if accept.id == key));
            act(&mut story);
            story.ring.run_for(6 * SECOND)?;
            story.restart_and_expect(&[0, 1, 2, 3, 4, 5, 6], version)?;
        }
    }
    Ok(())
}

/// Its record is later than the last whole pass, so a sweep's word is not enough.
#[test]
fn a_member_that_missed_deletions_is_repaired_and_no_run_ends() -> Checked {
    let Story { mut ring, other_keys, .. } = story(1, 3, false)?;
    for key in &other_keys {
        assert!(ring.put(1, key)?.is_ok());
    }
    let epoch = ring.range_at(0, &other_keys[0]).unwrap().epoch;
    ring.world.screen([2], is!(Member(Accept(_))));
    for key in &other_keys {
        assert!(ring.delete(1, key)?.is_ok());
    }
    ring.run_for(4 * SECOND)?;
    ring.world.lift_snares();
    ring.run_for(20 * SECOND)?;
    for m in 0..3 {
        let range = ring.range_at(m, &other_keys[0]).unwrap();
        assert_eq!((range.keys, range.tombstones, range.epoch), (0, 0, epoch));
    }
    Ok(())
}

/// Their digests match the orderer's, so only the other key's grave shows that they have missed anything.
#[test]
fn laggards_that_missed_a_put_and_its_delete_too_undo_no_creation() -> Checked {
    let before_the_creation = || {
        let mut it = story(1, 7, false)?;
        let passing_key = it.ring.keys_of(0).nth(OTHER_KEYS + 1).unwrap();
        it.ring.world.screen([5, 6], is!(Member(Accept(_))));
        assert!(it.ring.put(1, &passing_key)?.is_ok() && it.ring.delete(1, &passing_key)?.is_ok());
        // A pass follows a delete by 5 s.
        it.ring.run_for(4_800 * MS).map(|()| it)
    };
    let (mut it, snapshot) =
        (before_the_creation()?, before_the_creation()?.ring.world.into_snapshot(0).heard());
    assert!(it.ring.put(1, &it.key)?.is_ok());
    let version = it.ring.version(1, &it.key)?;
    it.ring.world.cuts = vec![Cut::Apart(vec![0, 5, 6])];
    it.ring.world.screen([0], is!(Pulse(_)));
    it.ring.world.revert(snapshot, Clocks::GoBack);
    // Its sequence numbers pass the forgotten one.
    it.other_keys.iter().for_each(|key| _ = it.ring.begin_put_if_absent(0, key));
    it.ring.run_for(600 * MS)?;
    it.restart_and_expect(&[0, 1, 2, 3, 4, 5, 6], version)
}
