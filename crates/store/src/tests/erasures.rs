//! Searches the files' bytes for values that were replaced or removed.

use std::collections::BTreeSet;

use super::*;
use crate::journal::PAGE;

const KEYS: u64 = 600;

/// It can be told from every other value, by any 16 bytes at a multiple of that.
fn value(number: u64, round: u64) -> Vec<u8> {
    format!("<{number:06} of {round:04}>").repeat([3, 20, 40, 400][(number % 7 % 4) as usize]).into_bytes()
}

/// Every such piece that any file has.
fn pieces_on(disk: &Disk) -> BTreeSet<Vec<u8>> {
    let files = disk.list().unwrap().into_iter().map(|name| disk.state().file(&name).cached.clone());
    let is_piece = |it: &&[u8]| it[0] == b'<' && &it[7..11] == b" of " && it[15] == b'>';
    files.flat_map(|bytes| Vec::from_iter(bytes.windows(16).filter(is_piece).map(<[u8]>::to_vec))).collect()
}

fn pieces_of(rows: &Rows) -> BTreeSet<Vec<u8>> {
    rows.values().map(|value| value[..16].to_vec()).collect()
}

fn run(store: &mut Store, mut erasure: Erasure) -> Result<()> {
    for _ in 0..100_000 {
        match erasure.step(&mut store.keeper, 20_000)? {
            Progress::Done => return Ok(()),
            _ => store.keeper.merge_if_due(false)?,
        };
    }
    panic!("the erasure never ends")
}

fn clean(store: &mut Store) -> Result<()> {
    run(store, Erasure::new([ALL], true).cleaning())
}

fn filled(disk: &Disk) -> (Store, Rows) {
    let (mut store, all) = (reopen(disk).unwrap(), (0..KEYS).map(|n| (key(n), Some(value(n, 0)))).collect());
    commit(&mut store, &all).unwrap();
    store.keeper.flush().unwrap();
    (store, changed(Rows::new(), &all))
}

fn some_changes(random: &mut Rng, count: usize, round: u64) -> Changes {
    let change = |_| {
        let number = random.u64(..KEYS);
        (key(number), random.bool().then(|| value(number, round)))
    };
    (0..count).map(change).collect()
}

fn table_names(disk: &Disk) -> BTreeSet<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(".table")).collect()
}

#[test]
fn a_cleaning_leaves_just_the_live_values_whatever_the_store_was_doing() {
    for seed in 0..24 {
        let (mut random, disk) = (Rng::with_seed(seed), new_disk());
        (disk.state().is_cramped, disk.state().is_slow) = (seed % 2 == 1, seed % 3 == 1);
        let (mut store, mut rows) = filled(&disk);
        for round in 1..60 {
            let count = if random.u8(..20) == 0 { 200 } else { 3 };
            let changes = some_changes(&mut random, count, round);
            commit(&mut store, &changes).unwrap();
            rows = changed(rows, &changes);
            store.keeper.flush_if_due().unwrap();
            for _ in 0..random.usize(..4) {
                store.keeper.merge_if_due(random.bool()).unwrap();
            }
            if random.u8(..12) == 0 {
                store = reopen(&disk).unwrap();
            }
            if random.u8(..6) == 0 {
                store.keeper.set_time(round);
                clean(&mut store).unwrap();
                assert!(pieces_on(&disk) == pieces_of(&rows), "seed {seed}, round {round}");
                assert_eq!(store.keeper.clean_as_of(), round);
                assert_eq!(Scrub::default().step(&store.keeper, u64::MAX), Ok(true));
                assert!(scan(&store.reader, ALL).unwrap() == rows && damage::salvaged(&disk) == rows);
            }
        }
    }
}

#[test]
fn a_few_values_are_wiped_in_place_and_many_are_merged_away() {
    for (count, may_wipe, is_merged) in
        [(5, true, false), (300, true, true), (5, false, true), (0, false, false)]
    {
        let disk = new_disk();
        let ((mut store, rows), before) = (filled(&disk), table_names(&disk));
        let changes = some_changes(&mut Rng::with_seed(1), count, 1);
        commit(&mut store, &changes).unwrap();
        run(&mut store, Erasure::new([ALL], may_wipe)).unwrap();
        assert!(pieces_on(&disk) == pieces_of(&changed(rows, &changes)));
        assert_eq!(table_names(&disk).is_disjoint(&before), is_merged, "{count} changes");
    }
}

#[test]
fn a_cramped_store_gives_up_no_file_as_it_wipes() {
    let disk = new_disk();
    disk.state().is_cramped = true;
    let (mut store, _) = filled(&disk);
    commit(&mut store, &[1, 2, 3].map(|number| (key(number), None)).into()).unwrap();
    store.keeper.flush().unwrap();
    disk.list()
        .unwrap()
        .iter()
        .filter(|name| name.starts_with("spare"))
        .for_each(|it| disk.remove(it).unwrap());
    let tables = table_names(&disk);
    for number in [1, 2, 3] {
        run(&mut store, Erasure::new([key(number)..=key(number)], true)).unwrap();
        assert!(!pieces_on(&disk).contains(&value(number, 0)[..16]));
        assert_eq!(disk.list().unwrap().iter().filter(|name| name.starts_with("spare")).count(), 1);
    }
    assert_eq!(table_names(&disk), tables);
}

#[test]
fn an_erasure_of_some_keys_leaves_the_old_values_of_others() {
    let disk = new_disk();
    let (mut store, _) = filled(&disk);
    commit(&mut store, &[1, 2, 3].map(|number| (key(number), None)).into()).unwrap();
    store.keeper.set_time(9);
    run(&mut store, Erasure::new([3, 1].map(|number| key(number)..=key(number)), true)).unwrap();
    assert_eq!([1, 2, 3].map(|it| pieces_on(&disk).contains(&value(it, 0)[..16])), [false, true, false]);
    assert_eq!(store.keeper.clean_as_of(), 0);
}

#[test]
fn a_merge_of_all_runs_cleans_the_store_as_of_the_flush_before_it() {
    let disk = new_disk();
    let (mut store, _) = filled(&disk);
    commit(&mut store, &(0..KEYS / 2).map(|number| (key(number), None)).collect()).unwrap();
    store.keeper.set_time(5);
    store.keeper.flush().unwrap();
    store.keeper.set_time(6);
    while store.keeper.merge_if_due(true).unwrap() {}
    assert_eq!(reopen(&disk).unwrap().keeper.clean_as_of(), 5);
}

#[test]
fn a_value_stays_while_a_reader_may_be_about_to_read_it() {
    let disk = new_disk();
    let (mut store, rows) = filled(&disk);
    let (reader, last) = (store.reader.clone(), *rows.keys().next_back().unwrap());
    let (mut erasure, mut seen) = (Erasure::new([ALL], true), Rows::new());
    let mut visit = |key, value: &[u8]| {
        commit(&mut store, &[(last, None)].into()).unwrap();
        assert_ne!(erasure.step(&mut store.keeper, u64::MAX), Ok(Progress::Done));
        seen.insert(key, value.to_vec());
        ControlFlow::Continue(())
    };
    reader.scan(ALL, Patience::Full, &mut visit).unwrap();
    assert!(seen == rows);
}

#[test]
fn a_power_cut_at_any_call_of_an_erasure_and_of_the_next_opening_loses_no_other_row() {
    fastrand::seed(1);
    for (is_slow, is_cramped) in [(false, false), (true, false), (false, true)] {
        let (mut random, prepared) = (Rng::with_seed(2), new_disk());
        (prepared.state().is_slow, prepared.state().is_cramped) = (is_slow, is_cramped);
        let (mut store, rows) = filled(&prepared);
        // A cramped store would merge more away.
        let changes = some_changes(&mut random, if is_cramped { 3 } else { 12 }, 1);
        commit(&mut store, &changes).unwrap();
        let (rows, mut torn) = (changed(rows, &changes), 0);
        for call in 0.. {
            let disk = prepared.after_kill();
            let mut store = reopen(&disk).unwrap();
            commit(&mut store, &Changes::new()).unwrap();
            let calls = disk.state().calls;
            disk.state().fail_from = Some(calls + call);
            if clean(&mut store).is_ok() {
                break;
            }
            for nth in 0..6 {
                let mut after = if nth == 0 { disk.after_kill() } else { disk.after_power_cut(&mut random) };
                let without_copies = after.after_kill();
                without_copies.remove("wipes").unwrap();
                torn += usize::from(damage::salvaged(&without_copies) != rows);
                assert!(damage::salvaged(&after.after_kill()) == rows, "call {call}");
                after.state().fail_from = Some(random.usize(..30));
                drop(reopen(&after));
                after = after.after_power_cut(&mut random);
                let mut store = reopen(&after).unwrap();
                assert!(scan(&store.reader, ALL).unwrap() == rows, "call {call}");
                assert_eq!(Scrub::default().step(&store.keeper, u64::MAX), Ok(true));
                clean(&mut store).unwrap();
                assert!(pieces_on(&after) == pieces_of(&rows), "call {call}");
            }
        }
        assert!(torn > if is_cramped { 3 } else { 10 }, "only {torn} cuts tore a live row");
    }
}

#[test]
fn filler_in_place_of_a_live_value_is_damage() {
    let disk = new_disk();
    let (mut store, _) = filled(&disk);
    let live = value(3, 0);
    for name in table_names(&disk) {
        let mut state = disk.state();
        let bytes = &mut state.file(&name).cached;
        if let Some(at) = bytes.windows(live.len()).position(|it| it == live) {
            bytes[at..][..live.len()].fill(0xE5);
        }
    }
    assert!(live.len() > PAGE && matches!(get(&store.reader, key(3)), Err(Error::Damaged(_))));
    assert!(matches!(Scrub::default().step(&store.keeper, u64::MAX), Err(Error::Damaged(_))));
    commit(&mut store, &[(key(1), None)].into()).unwrap();
    assert!(matches!(run(&mut store, Erasure::new([ALL], false)), Err(Error::Damaged(_))));
}

struct Numbered(Vec<std::ops::RangeInclusive<Key>>);

impl Choice for Numbered {
    fn keys(&self) -> &[std::ops::RangeInclusive<Key>] {
        &self.0
    }

    fn chooses(&self, key: Key, _: Option<&[u8]>) -> Option<bool> {
        Some(self.0.iter().any(|keys| keys.contains(&key)))
    }
}

/// With no manifest, and values of keys 3 and 5 in tables, in a journal and in the witness. Returns the other keys' rows.
fn damaged() -> (Disk, Numbered, Rows) {
    let disk = new_disk();
    disk.state().is_slow = true;
    let (mut store, mut rows) = filled(&disk);
    for round in 1..=3 {
        let changes = [3, 4, 5].map(|number| (key(number), Some(value(number, round)))).into();
        commit(&mut store, &changes).unwrap();
        rows = changed(rows, &changes);
    }
    disk.remove("manifest").unwrap();
    disk.sync().unwrap();
    rows.retain(|it, _| ![key(3), key(5)].contains(it));
    (disk, Numbered([3, 5].map(|number| key(number)..=key(number)).into()), rows)
}

fn has_chosen(disk: &Disk) -> bool {
    pieces_on(disk).iter().any(|piece| piece.starts_with(b"<000003") || piece.starts_with(b"<000005"))
}

#[test]
fn a_damaged_store_loses_the_chosen_keys_and_no_other_wherever_the_power_is_cut() {
    fastrand::seed(1);
    let ((prepared, chosen, others), mut random) = (damaged(), Rng::with_seed(3));
    for call in 0.. {
        let disk = prepared.after_kill();
        disk.state().fail_from = Some(call);
        if let Ok(remains) = wipe_remains(&disk, &chosen) {
            assert_eq!((remains, has_chosen(&disk)), (Remains { wiped_rows: 8, is_in_doubt: false }, false));
            assert_eq!(wipe_remains(&disk.after_kill(), &chosen), Ok(Remains::default()));
            return assert!(call > 20 && damage::salvaged(&disk) == others);
        }
        for _ in 0..4 {
            let after = disk.after_power_cut(&mut random);
            let salvaged = damage::salvaged(&after.after_kill());
            assert!(others.iter().all(|(key, value)| salvaged.get(key) == Some(value)), "call {call}");
            assert!(wipe_remains(&after, &chosen).unwrap().is_in_doubt || !has_chosen(&after), "call {call}");
        }
    }
}

#[test]
fn a_value_that_has_lost_its_header_is_reported_if_it_may_be_a_chosen_keys() {
    for (number, back, is_in_doubt) in [(3, 1, true), (3, 0, false), (100, 1, false)] {
        let ((disk, chosen, _), harmed) = (damaged(), value(number, 0));
        for name in table_names(&disk) {
            let mut state = disk.state();
            let bytes = &mut state.file(&name).cached;
            if let Some(at) = bytes.windows(16).position(|it| *it == harmed[..16]) {
                bytes[at - back] ^= 1;
            }
        }
        assert_eq!(wipe_remains(&disk, &chosen).unwrap().is_in_doubt, is_in_doubt, "{number}, {back}");
        assert_eq!(has_chosen(&disk), is_in_doubt);
    }
}
