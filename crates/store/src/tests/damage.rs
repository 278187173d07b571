//! Harms each file of a store in each way. The store must be whole or say that it is not, and salvage must keep the rest.

use super::*;
use crate::journal::PAGE;

/// Several runs, a merge under way, and two journals with batches in them.
fn used_disk() -> (Disk, Rows) {
    fastrand::seed(2);
    let (disk, mut rows, mut random) = (new_disk(), Rows::new(), Rng::with_seed(2));
    let mut store = reopen(&disk).unwrap();
    for batch in 0..16 {
        let changes = draw_changes(&mut random, 60);
        commit(&mut store, &changes).unwrap();
        rows = changed(rows, &changes);
        match batch {
            ..=10 => drop((store.keeper.flush_if_due().unwrap(), store.keeper.merge_if_due(false).unwrap())),
            13 => store = reopen(&disk).unwrap(),
            _ => {}
        }
    }
    (disk, rows)
}

fn files_with_bytes(disk: &Disk) -> impl Iterator<Item = String> {
    disk.list().unwrap().into_iter().filter(|name| !name.ends_with(".void"))
}

/// As a power cut may leave that of an earlier release.
fn tear_witness_of_one_page(disk: &Disk) {
    disk.state().file("witness").cached = vec![0; 16];
}

/// Whether the harm was noticed, on opening or by the scrub. No read may be wrong meanwhile.
fn is_noticed(disk: &Disk, rows: &Rows) -> bool {
    let outcome = reopen(disk).and_then(|store| {
        for key in (0..60).map(key) {
            assert!(get(&store.reader, key).ok().is_none_or(|value| value.as_ref() == rows.get(&key)));
        }
        assert!(scan(&store.reader, ALL).ok().is_none_or(|found| found == *rows));
        Scrub::default().step(&store.keeper, u64::MAX)?;
        Ok(scan(&store.reader, ALL).expect("the scrub missed damage"))
    });
    assert!(!matches!(outcome, Err(Error::Failed(_))), "damage was taken for a passing fault: {outcome:?}");
    outcome.is_err()
}

#[test]
fn no_flipped_byte_gives_a_wrong_row() {
    let (disk, rows) = used_disk();
    let (mut flips, mut noticed) = (0, 0);
    for name in files_with_bytes(&disk) {
        let len = disk.state().file(&name).cached.iter().rposition(|byte| *byte != 0).unwrap() + 1;
        // Only salvage reads the manifest's spare copy.
        let len = if name == "manifest" { len % PAGE } else { len };
        // Every byte of a file's first header, and a sample of the rest.
        for offset in (0..len).filter(|offset| *offset < 30 || offset % 47 == 0) {
            let disk = disk.after_kill();
            disk.state().file(&name).cached[offset] ^= 1 << (offset % 8);
            (flips, noticed) = (flips + 1, noticed + usize::from(is_noticed(&disk, &rows)));
        }
    }
    // The others hit rows that were void, or had been committed again.
    assert!(noticed > flips * 3 / 4, "{noticed} of {flips}");
}

#[test]
fn a_file_that_is_missing_empty_cut_zeroed_or_unreadable_is_noticed() {
    let (disk, rows) = used_disk();
    let harms: [fn(&Disk, &str); 5] = [
        |disk, name| disk.remove(name).unwrap(),
        |disk, name| disk.state().file(name).cached.clear(),
        |disk, name| disk.state().file(name).cached.truncate(10),
        |disk, name| disk.state().file(name).cached.fill(0),
        |disk, name| disk.state().file(name).unreadable_page = Some(0),
    ];
    for name in files_with_bytes(&disk) {
        for (nth, harm) in harms.iter().enumerate() {
            let disk = disk.after_kill();
            harm(&disk, &name);
            // A power cut may leave the witness so, and the first page of a table may be void.
            let is_harmless = (name == "witness" || name.ends_with(".table")) && nth == 4;
            assert!(is_noticed(&disk, &rows) || is_harmless, "harm {nth} to {name}");
        }
    }
}

#[test]
fn a_journal_that_has_lost_its_tail_or_its_middle_is_refused() {
    let (disk, _) = used_disk();
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".jnl")).unwrap();
    let pages = disk.state().file(&newest).cached.iter().rposition(|byte| *byte != 0).unwrap() / PAGE + 1;
    for page in 0..pages {
        let cut = disk.after_kill();
        cut.state().file(&newest).cached.truncate(page * PAGE);
        assert!(matches!(reopen(&cut), Err(Error::Damaged(_))), "page {page}");
    }
    // Later batches give a hole away even if a power cut has torn the witness.
    tear_witness_of_one_page(&disk);
    disk.state().file(&newest).cached[PAGE + 40] ^= 1;
    let older = disk.list().unwrap().into_iter().find(|name| name.ends_with(".jnl")).unwrap();
    assert!(matches!(reopen(&disk), Err(Error::Damaged(_))));
    disk.state().file(&newest).cached[PAGE + 40] ^= 1;
    disk.state().file(&older).cached.truncate(2 * PAGE);
    assert!(matches!(reopen(&disk), Err(Error::Damaged(_))));
}

#[test]
fn an_unreadable_page_is_damage_in_a_synced_batch_and_a_torn_write_after_the_last() {
    let (disk, rows) = used_disk();
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".jnl")).unwrap();
    let pages = disk.state().file(&newest).cached.iter().rposition(|byte| *byte != 0).unwrap() / PAGE + 1;
    let hastily = |disk: &Disk| open(Box::new(disk.clone()), None, SMALL).err();
    for page in 0..pages + 3 {
        let disk = disk.after_kill();
        disk.state().file(&newest).unreadable_page = Some(page);
        assert!(matches!(hastily(&disk), Some(Error::Unreadable(_))), "page {page}");
        if page < pages {
            assert!(matches!(reopen(&disk), Err(Error::Damaged(_) | Error::Unreadable(_))), "page {page}");
        } else {
            assert!(scan(&reopen(&disk).unwrap().reader, ALL).unwrap() == rows, "page {page}");
            assert_eq!(hastily(&disk), None, "page {page} was not mended");
        }
    }
}

pub(super) fn salvaged(disk: &Disk) -> Rows {
    salvaged_with_report(disk).0
}

fn salvaged_with_report(disk: &Disk) -> (Rows, Salvaged) {
    let mut changes = Changes::new();
    let keep = |key, value: Option<&[u8]>| {
        changes.insert(key, value.map(<[u8]>::to_vec));
        Ok(())
    };
    let report = salvage(disk, keep).unwrap();
    (changed(Rows::new(), &changes), report)
}

fn harm_at_random(disk: &Disk, random: &mut Rng) {
    let name = random.choice(Vec::from_iter(files_with_bytes(disk))).unwrap();
    if random.u8(..6) == 0 {
        return disk.remove(&name).unwrap();
    }
    let mut state = disk.state();
    let file = state.file(&name);
    let Some(last) = file.cached.iter().rposition(|byte| *byte != 0) else { return };
    let at = random.usize(..=last);
    match random.u8(..4) {
        0 => file.cached[at] ^= 1,
        1 => file.cached[at..=last.min(at + 900)].fill(0),
        2 => file.cached.truncate(at / PAGE * PAGE),
        _ => file.unreadable_page = Some(at / PAGE),
    }
}

#[test]
fn the_keys_that_salvage_calls_unharmed_are_all_as_one_batch_left_them() {
    let (mut vouched, mut current, mut wrong) = (0, 0, 0);
    for seed in 0..3 {
        let (mut random, disk, mut states) = (Rng::with_seed(seed), new_disk(), vec![Rows::new()]);
        disk.state().is_cramped = seed % 3 == 0;
        let (mut store, mut manifests) = (reopen(&disk).unwrap(), Vec::new());
        for batch in 0..60 {
            let changes = draw_changes(&mut random, 150);
            commit(&mut store, &changes).unwrap();
            states.push(changed(states[batch].clone(), &changes));
            store.keeper.flush_if_due().unwrap();
            store.keeper.merge_if_due(random.bool()).unwrap();
            if random.u8(..10) == 0 {
                store = reopen(&disk).unwrap();
            }
            manifests.push(disk.state().file("manifest").cached.clone());
            // The zeros at a journal's end take long to search.
            let stopped = disk.after_kill();
            for name in files_with_bytes(&disk).filter(|name| name.ends_with(".jnl")) {
                let pages = disk.state().file(&name).cached.chunks(PAGE).rposition(|it| it != [0; PAGE]);
                stopped.state().file(&name).cached.truncate((pages.unwrap() + 2) * PAGE);
            }
            for harms in [1, 1, 3] {
                let damaged = stopped.after_kill();
                if random.u8(..5) == 0 {
                    damaged.state().file("manifest").cached =
                        manifests[batch.saturating_sub(random.usize(1..4))].clone();
                }
                (0..harms).for_each(|_| harm_at_random(&damaged, &mut random));
                let (found, report) = salvaged_with_report(&damaged);
                let keys = Vec::from_iter((0..150).map(key).filter(|key| report.unharmed.contains(*key)));
                let agrees = |state: &Rows| keys.iter().all(|key| state.get(key) == found.get(key));
                assert!(states.iter().rev().any(agrees), "seed {seed}, batch {batch}");
                if found != states[batch + 1] {
                    for key in (0..150).map(key).filter(|key| report.current.contains(*key)) {
                        assert!(found.get(&key) == states[batch + 1].get(&key), "seed {seed}, batch {batch}");
                        current += 1;
                    }
                    (vouched, wrong) = (vouched + keys.len(), wrong + 1);
                }
            }
        }
    }
    assert!(wrong > 150 && vouched > wrong * 100, "{vouched} keys of {wrong} stores that lost rows");
    assert!(current > wrong * 50, "{current} keys of {wrong} stores that lost rows");
}

#[test]
fn damage_within_a_batch_costs_the_keys_between_its_neighbours_and_a_lost_batch_costs_all() {
    let disk = new_disk();
    let mut store = open(Box::new(disk.clone()), None, Limits::default()).unwrap();
    for kind in 0..3 {
        // Rows are 1,024 bytes long, so a batch takes a page.
        commit(&mut store, &(1..4).map(|n| (Key::new(kind, 10 * n), Some(vec![1; 995]))).collect()).unwrap();
    }
    let name = disk.list().unwrap().into_iter().find(|name| name.ends_with(".jnl")).unwrap();
    let current = |zeroed: std::ops::Range<usize>| {
        let disk = disk.after_kill();
        disk.state().file(&name).cached[2 * PAGE..][zeroed].fill(0);
        Vec::from_iter(salvaged_with_report(&disk).1.current.of_kind(1))
    };
    assert_eq!(current(0..8), [10..=u128::MAX], "its head");
    assert_eq!(current(1500..1501), [0..=19, 21..=u128::MAX], "a value");
    assert_eq!(current(1060..1500), [0..=10, 30..=u128::MAX], "a row");
    assert_eq!(current(3101..PAGE), [0..=30], "its padding");
    assert_eq!(current(0..PAGE), [], "all of it");
    assert_eq!(current(PAGE..2 * PAGE), [], "the last batch");
}

#[test]
fn damage_to_a_table_puts_only_the_keys_between_its_neighbours_in_doubt() {
    let disk = new_disk();
    let mut store = open(Box::new(disk.clone()), None, Limits::default()).unwrap();
    commit(&mut store, &(0..100).map(|n| (Key::new(1, 10 * n), Some(vec![1; 995]))).collect()).unwrap();
    store.keeper.flush().unwrap();
    let name = disk.list().unwrap().into_iter().find(|name| name.ends_with(".table")).unwrap();
    // Rows are 1,024 bytes long.
    disk.state().file(&name).cached[5000] ^= 1;
    disk.state().file(&name).unreadable_page = Some(10);
    let report = salvaged_with_report(&disk).1;
    assert_eq!(Vec::from_iter(report.unharmed.of_kind(1)), [0..=39, 41..=390, 440..=u128::MAX]);
    assert_eq!(Vec::from_iter(report.unharmed.of_kind(2)), [0..=u128::MAX]);
}

#[test]
fn salvage_needs_no_manifest_and_finds_each_keys_newest_row() {
    let (disk, rows) = used_disk();
    disk.remove("manifest").unwrap();
    let salvaged = salvaged(&disk);
    assert!(rows.iter().all(|(key, value)| salvaged.get(key) == Some(value)));
}

#[test]
fn salvage_loses_only_the_rows_that_were_hit() {
    let disk = new_disk();
    let mut store = open(Box::new(disk.clone()), None, Limits::default()).unwrap();
    let changes =
        |numbers: std::ops::Range<u64>| numbers.map(|n| (key(n), Some(vec![n as u8; 995]))).collect();
    commit(&mut store, &changes(0..3000)).unwrap();
    store.keeper.flush().unwrap();
    commit(&mut store, &changes(3000..6000)).unwrap();
    for name in disk.list().unwrap().iter().filter(|name| name.contains('-')) {
        let mut state = disk.state();
        let file = state.file(name);
        // Rows are 1,024 bytes long, so this hits two, and then up to five.
        file.cached[5000] ^= 1;
        file.cached[2_000_000] ^= 1;
        file.unreadable_page = Some(300);
    }
    let (salvaged, all) = (salvaged(&disk), changed(Rows::new(), &changes(0..6000)));
    assert_eq!(salvaged.len(), 6000 - (2 + 4) - (2 + 5));
    assert!(salvaged.iter().all(|(key, value)| all[key] == *value));
}

#[test]
fn a_passing_fault_of_several_pages_erases_no_batch() {
    for is_witness_unreadable in [true, false] {
        let (disk, rows) = used_disk();
        let newest = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".jnl")).unwrap();
        // A power cut can leave the witness far behind.
        tear_witness_of_one_page(&disk);
        disk.state().file("witness").unreadable_page = is_witness_unreadable.then_some(0);
        disk.state().file(&newest).outage_from = Some(1);
        assert!(matches!(reopen(&disk), Err(Error::Unreadable(_))));
        assert!(salvage(&disk, |_, _| Ok(())).unwrap().failed_reads > 1);
        disk.state().file(&newest).outage_from = None;
        assert!(scan(&reopen(&disk).unwrap().reader, ALL).unwrap() == rows);
    }
}

#[test]
fn salvage_in_the_middle_of_a_merge_brings_no_removed_row_back() {
    salvage_during_merges(|disk| disk.state().file("manifest").cached[60] ^= 1);
}

fn salvage_during_merges(harm: fn(&Disk)) {
    for seed in 0..4 {
        let (mut random, disk, mut rows) = (Rng::with_seed(seed), new_disk(), Rows::new());
        let mut store = reopen(&disk).unwrap();
        for batch in 0..150 {
            let changes = draw_changes(&mut random, 200);
            commit(&mut store, &changes).unwrap();
            rows = changed(rows, &changes);
            store.keeper.flush_if_due().unwrap();
            store.keeper.merge_if_due(true).unwrap();
            let damaged = disk.after_kill();
            harm(&damaged);
            assert!(salvaged(&damaged) == rows, "a removed row is back: seed {seed}, batch {batch}");
        }
    }
}

#[test]
fn the_scrub_finds_damage_under_a_sound_page_cache() {
    let disk = new_disk();
    let mut store = reopen(&disk).unwrap();
    commit(&mut store, &(0..60).map(|n| (key(n), Some(vec![1; 300]))).collect()).unwrap();
    store.keeper.flush().unwrap();
    disk.state().rereads = true;
    let pass = || {
        let mut scrub = Scrub::default();
        std::iter::repeat_with(|| scrub.step(&store.keeper, 1000)).find(|step| *step != Ok(false)).unwrap()
    };
    for name in disk.list().unwrap().iter().filter(|name| name.ends_with(".table") || *name == "manifest") {
        assert_eq!(pass(), Ok(true));
        disk.state().file(name).stored[100] ^= 1;
        assert!(matches!(pass(), Err(Error::Damaged(_))), "{name}");
        disk.state().file(name).stored[100] ^= 1;
    }
}

#[test]
fn the_scrub_finds_damage_in_any_stretch_of_a_long_table() {
    let disk = new_disk();
    let mut store = crate::open(Box::new(disk.clone()), None, crate::Limits::default()).unwrap();
    commit(&mut store, &(0..50).map(|n| (key(n), Some(vec![1; 150_000]))).collect()).unwrap();
    store.keeper.flush().unwrap();
    disk.state().rereads = true;
    let table = disk.list().unwrap().into_iter().find(|name| name.ends_with(".table")).unwrap();
    let len = disk.state().file(&table).stored.len();
    for place in (0..len).step_by(len / 7).chain([len - 1]) {
        disk.state().file(&table).stored[place] ^= 1;
        let mut scrub = Scrub::default();
        let end =
            std::iter::repeat_with(|| scrub.step(&store.keeper, 200_000)).find(|step| *step != Ok(false));
        assert!(matches!(end, Some(Err(Error::Damaged(_)))), "{place}");
        disk.state().file(&table).stored[place] ^= 1;
        disk.state().file(&table).cached[place] ^= 1;
    }
}

#[test]
fn the_scrub_leaves_every_row_in_memory() {
    let folder = tempfile::tempdir_in(".").unwrap();
    let lock = || Box::new(crate::DiskFolder::lock(folder.path()).unwrap());
    crate::create(&*lock()).unwrap();
    let mut store = crate::open(lock(), None, crate::Limits::default()).unwrap();
    let rows = |numbers: std::ops::Range<_>| numbers.map(|n| (key(n), Some(vec![1; 50_000]))).collect();
    commit(&mut store, &rows(0..60)).unwrap();
    store.keeper.flush().unwrap();
    commit(&mut store, &rows(60..120)).unwrap();
    let warm =
        || (0..120).filter(|n| store.reader.get(key(*n), crate::Patience::None, |_| ()).is_ok()).count();
    let before = warm();
    assert_eq!(Scrub::default().step(&store.keeper, 1000), Ok(false));
    assert_eq!(warm(), before);
}

#[test]
fn salvage_in_the_middle_of_a_merge_with_no_manifest_brings_no_removed_row_back() {
    salvage_during_merges(|disk| disk.remove("manifest").unwrap());
}

#[test]
fn a_flipped_bit_in_the_witness_hides_no_cut_and_harms_no_whole_journal() {
    let (disk, rows) = used_disk();
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".jnl")).unwrap();
    for bit in 0..128 {
        let whole = disk.after_kill();
        whole.state().file("witness").cached[bit / 8] ^= 1 << (bit % 8);
        let cut = whole.after_kill();
        cut.state().file(&newest).cached.truncate(PAGE);
        assert!(matches!(reopen(&cut), Err(Error::Damaged(_))), "bit {bit}");
        assert!(scan(&reopen(&whole).unwrap().reader, ALL).unwrap() == rows, "bit {bit}");
    }
}

/// Puts keys 0 to `seed % 4` in a batch each, cuts the power, and spoils the journal's last batch.
pub fn spoil_the_last_batch(disk: Disk, seed: u64) -> Disk {
    let mut store = reopen(&disk).unwrap();
    (0..=seed % 4).for_each(|n| commit(&mut store, &[(key(n), Some(vec![1; 100]))].into()).unwrap());
    let disk = disk.after_power_cut(&mut Rng::with_seed(seed));
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".jnl")).unwrap();
    let last = disk.state().file(&newest).cached.windows(8).rposition(|it| it == [1; 8]).unwrap();
    disk.state().file(&newest).cached[last] ^= 2;
    disk
}

#[test]
fn the_loss_of_the_last_batch_in_a_power_cut_passes_for_no_torn_write() {
    for seed in 0..40 {
        let disk = spoil_the_last_batch(new_disk(), seed);
        assert!(matches!(reopen(&disk), Err(Error::Damaged(_))), "seed {seed}");
    }
}

#[test]
fn a_zeroed_witness_hides_no_cut() {
    let (disk, _) = used_disk();
    let newest = disk.list().unwrap().into_iter().rfind(|name| name.ends_with(".jnl")).unwrap();
    disk.state().file("witness").cached.fill(0);
    disk.state().file(&newest).cached.truncate(PAGE);
    assert!(matches!(reopen(&disk), Err(Error::Damaged(_))));
}

#[test]
fn a_witness_that_is_cut_to_one_page_does_not_pass_for_an_earlier_releases() {
    let (disk, _) = used_disk();
    disk.state().file("witness").cached.truncate(PAGE);
    assert!(matches!(reopen(&disk), Err(Error::Damaged(_))));
}
