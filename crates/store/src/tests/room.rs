//! Room that is counted, and room that is lacking.

use super::*;

/// A store of which most is garbage, on a disk with no byte free.
fn overfilled() -> (Disk, Store, Rows) {
    let (disk, mut rows) = (new_disk(), Rows::new());
    let mut store = open_whole(&disk).unwrap();
    for round in 0..4 {
        let changes = (0..500).map(|n| (key(n), (n % 7 != round).then(|| vec![round as u8; 1500]))).collect();
        commit(&mut store, &changes).unwrap();
        store.keeper.flush().unwrap();
        rows = changed(rows, &changes);
    }
    commit(&mut store, &[(key(500), None)].into()).unwrap();
    let size = disk.state().bytes();
    disk.state().size = Some(size);
    (disk, store, rows)
}

fn open_whole(disk: &Disk) -> Result<Store> {
    open_past_torn_pages(Box::new(disk.clone()), None, Limits::default())
}

#[test]
fn a_store_that_has_filled_its_disk_merges_in_place_and_goes_on() {
    let (disk, _, mut rows) = overfilled();
    let (mut store, mut random) = (open_whole(&disk).unwrap(), Rng::with_seed(1));
    for _ in 0..100 {
        let changes = (0..10).flat_map(|_| draw_changes(&mut random, 500)).collect();
        commit(&mut store, &changes).unwrap();
        store.keeper.flush().unwrap();
        rows = changed(rows, &changes);
    }
    assert!(scan(&store.reader, ALL).unwrap() == rows);
}

#[test]
fn a_power_cut_at_any_call_of_a_merge_in_place_loses_nothing() {
    let ((full, _, rows), mut random) = (overfilled(), Rng::with_seed(1));
    for call in 0..1000 {
        let disk = full.after_kill();
        disk.state().fail_from = Some(call);
        if open_whole(&disk).is_ok() {
            return assert!(call > 50, "only {call} calls");
        }
        let unlisted = disk.after_power_cut(&mut random);
        unlisted.remove("manifest").unwrap();
        assert!(damage::salvaged(&unlisted) == rows, "call {call}");
        for disk in [disk.after_kill(), disk.after_power_cut(&mut random)] {
            let store = open_whole(&disk).unwrap();
            assert!(scan(&store.reader, ALL).unwrap() == rows, "call {call}");
            assert_eq!(Scrub::default().step(&store.keeper, u64::MAX), Ok(true));
        }
    }
    panic!("the store never opened");
}

#[test]
fn a_merge_in_place_makes_no_hole_under_a_reader() {
    let (disk, Store { reader, mut keeper, .. }, rows) = overfilled();
    disk.state().size.iter_mut().for_each(|size| *size += 300_000);
    let (mut found, mut merge) = (Rows::new(), Some(move || while keeper.merge_if_due(true).unwrap() {}));
    std::thread::scope(|threads| {
        let visit = |key, value: &[u8]| {
            if let Some(merge) = merge.take() {
                threads.spawn(merge);
                std::thread::sleep(std::time::Duration::from_millis(500));
            }
            found.insert(key, value.to_vec());
            ControlFlow::Continue(())
        };
        reader.scan(ALL, Patience::Full, visit).unwrap();
    });
    assert!(found == rows);
}

#[test]
fn long_rows_that_short_ones_replace_free_their_room_though_they_are_cold() {
    let disk = new_disk();
    let mut store = open_whole(&disk).unwrap();
    let value = |n: u64| vec![1; if n % 9 == 1 { 2000 } else { 60 }];
    commit(&mut store, &(0..9000).map(|n| (key(n), Some(value(n)))).collect()).unwrap();
    store.keeper.flush().unwrap();
    let before = store.reader.usage().table_bytes;
    disk.state().is_cold = true;
    let long = (1..9000u64).step_by(9).filter(|n| !n.is_multiple_of(5));
    commit(&mut store, &long.map(|n| (key(n), Some(vec![1; 60]))).collect()).unwrap();
    store.keeper.flush().unwrap();
    while store.keeper.merge_if_due(true).unwrap() {}
    assert!(store.reader.usage().table_bytes < before / 2);
}

/// `dead` are places in the order of the keys.
fn with_dead_rows(count: u64, dead: std::ops::Range<usize>) -> (Disk, Store) {
    let disk = new_disk();
    let mut store = open_whole(&disk).unwrap();
    let rows: Changes = (0..count).map(|n| (key(5 * n + 1), Some(vec![1; 1500]))).collect();
    for rows in [rows.clone(), rows.into_iter().take(dead.end).skip(dead.start).collect()] {
        commit(&mut store, &rows).unwrap();
        store.keeper.flush().unwrap();
    }
    (disk, store)
}

#[test]
fn no_merge_in_place_takes_more_room_than_it_frees() {
    let (disk, mut store) = with_dead_rows(3000, 2200..3000);
    let size = disk.state().bytes();
    disk.state().size = Some(size);
    store.keeper.squeezed_table_len().unwrap();
    let size = disk.state().bytes();
    disk.state().size = Some(size + 50_000);
    while store.keeper.merge_if_due(true).unwrap() {}
    assert!(disk.state().bytes() <= size);
}

fn open_with_little_room(dead_rows: std::ops::Range<usize>) -> Store {
    let (disk, store) = with_dead_rows(20_000, dead_rows);
    drop(store);
    let journals: usize = (disk.list().unwrap().iter().filter(|name| name.ends_with(".jnl")))
        .map(|name| disk.state().file(name).cached.len())
        .sum();
    let size = disk.state().bytes() - journals + 50_000;
    disk.state().size = Some(size);
    open_whole(&disk).expect("it stays shut")
}

#[test]
fn a_store_that_cannot_open_otherwise_merges_whatever_that_may_cost() {
    open_with_little_room(0..2500);
}

#[test]
#[should_panic(expected = "it stays shut")]
fn known_issue_a_merge_in_place_cannot_reach_dead_rows_behind_many_live_ones() {
    open_with_little_room(17_500..20_000);
}

#[test]
fn a_store_stops_merging_once_it_can_open() {
    assert!(open_with_little_room(0..2500).reader.usage().runs > 1, "it merged to the end");
}
