use super::*;
use crate::types::{
    Boot, Condition, Edit, Era, Members, RESTING_TRAIL_LEN_MAX, RecordKind, Since, TAG_LIFE, Tag,
    WRITER_LEN_MAX, codec,
};

const TODAY: u64 = 1_800_000_000_000_000;

fn id(serial: u64) -> Version {
    Version { boot: Boot(u64::MAX), serial: 1 << 61 | serial }
}

fn write(change: Change, conditions: &[Condition]) -> Write {
    Write::new("k".into(), change, conditions.to_vec())
}

fn put() -> Write {
    write(Change::Put("v".into()), &[])
}

fn origin(serial: u64) -> Origin {
    Origin {
        birth: Some(Birth { at: Tick(TODAY + serial - 1), recovered_at: 0 }),
        ..Origin::sent_once(id(serial))
    }
}

fn turn(step: u64) -> Turn {
    Turn {
        births_until: Tick(u64::MAX),
        timeline: TickHistory::default(),
        tick: Tick(TODAY + step),
        time: Tick(TODAY + step),
        time_doubt: None,
        horizon: Tick(TODAY),
        notes_from: Tick(0),
        notes_max: 16,
        past: Tick(0),
        is_tag_fresh: false,
        tags_from: Some(Tick(TODAY)),
    }
}

/// The state after each of these in turn, as it comes back from a disk, and their answers.
fn history(writes: &[Write]) -> (Record, Vec<Written>) {
    let (mut tip, mut answers) = (None, Vec::new());
    for (step, write) in (1..).zip(writes) {
        let (next, written) = apply(write, origin(step), tip, turn(step)).unwrap();
        tip = codec::decode(&codec::encode(&next)).unwrap();
        assert_eq!(tip, next);
        answers.push(written);
    }
    (tip.unwrap(), answers)
}

fn growth(record: &Record) -> usize {
    codec::encoded_len(record) - codec::encoded_len(&record.clone().for_readers())
}

#[test]
fn each_kind_of_write_gets_its_first_answer_again_after_later_ones() {
    let (create, delete) = (write(Change::Put("w".into()), &[Condition::Absent]), write(Change::Delete, &[]));
    let replace = write(Change::Put("x".into()), &[Condition::Present]);
    let writes = [delete.clone(), replace.clone(), create.clone(), create, replace, delete, put()];
    let (tip, answers) = history(&writes);
    assert_eq!(
        Vec::from_iter(answers.iter().map(|it| it.applied)),
        [true, false, true, false, true, true, true]
    );
    for ((step, write), first) in (1..).zip(&writes).zip(answers) {
        assert_eq!(apply(write, origin(step), Some(tip.clone()), turn(99)), Ok((Some(tip.clone()), first)));
    }
}

#[test]
fn a_swap_whose_old_value_is_gone_is_not_told_that_there_was_none() {
    let swap = Write { wants_previous: true, ..put() };
    let (tip, _) = history(&[put(), swap.clone()]);
    assert_eq!(apply(&swap, origin(2), Some(tip), turn(3)), Err(Declined::Misborn(Tick(TODAY + 2))));
}

#[test]
fn a_write_that_changes_nothing_changes_the_name_alone() {
    let (before, _) = history(&[put()]);
    let (after, _) = history(&[put(), write(Change::Delete, &[Condition::Absent])]);
    assert_ne!(before.name(), after.name());
    let shown = |record: Record| (record.trail.as_ref().unwrap().tick, record.for_readers());
    assert_eq!(shown(before), shown(after));
}

#[test]
fn an_absence_is_dated_by_its_deletion_or_else_by_the_horizon() {
    let delete = || write(Change::Delete, &[]);
    let stories = [
        (vec![], TODAY),
        (vec![delete()], TODAY),
        (vec![put(), delete(), delete()], TODAY + 2),
        (vec![put(), delete(), put(), delete()], TODAY + 4),
    ];
    for (story, absent_since) in stories {
        for since in [absent_since - 1, absent_since] {
            let restore = write(Change::Put("w".into()), &[Condition::AbsentSince(Tick(since))]);
            let (_, answers) = history(&[&story[..], &[restore.clone(), restore]].concat());
            let applied = Vec::from_iter(answers[story.len()..].iter().map(|it| it.applied));
            assert_eq!(applied, [since == absent_since, false], "{story:?}");
        }
    }
}

#[test]
fn a_key_with_no_grave_is_not_known_to_have_been_absent_before_a_recovery() {
    let timeline = TickHistory { recovered_at: 40_000_000 << 32, ..TickHistory::default() };
    let Tick(recovery) = timeline.lost_until();
    assert!(recovery > TODAY + 2);
    let (grave, _) = history(&[put(), write(Change::Delete, &[])]);
    for (tip, since, applies) in
        [(None, recovery - 1, false), (None, recovery, true), (Some(grave), TODAY + 2, true)]
    {
        let restore = write(Change::Put("w".into()), &[Condition::AbsentSince(Tick(since))]);
        let (_, written) = next_state(&restore, id(9), tip, Tick(TODAY), timeline);
        assert_eq!(written.applied, applies, "{since}");
    }
}

fn put_unless_written(tick: u64, recovered_at: u64, era: Option<Era>) -> Write {
    Write { unwritten_since: Some(Since::Tick { tick: Tick(tick), recovered_at, era }.into()), ..put() }
}

#[test]
fn a_write_that_finds_its_work_done_counts_as_written_even_once_its_note_is_gone() {
    let (add, remove) = (Members::new(vec![&b"a"[..]]), Members::new(vec![]));
    for repeated in [write(Change::Delete, &[]), write(Change::Edit(Edit::Members { add, remove }), &[])] {
        let (tip, _) = history(&[repeated.clone(), repeated]);
        for tip in [tip.clone(), tip.without_notes()] {
            let applies = |since| {
                let undo = put_unless_written(TODAY + since, 0, None);
                apply(&undo, origin(3), Some(tip.clone()), turn(3)).unwrap().1.applied
            };
            assert_eq!([applies(1), applies(2)], [false, true]);
        }
    }
}

#[test]
fn no_key_is_unwritten_since_a_tick_of_another_history() {
    let applies = |era, timeline| {
        let undo = put_unless_written(u64::MAX, 0, era);
        apply(&undo, Origin::sent_once(id(1)), None, Turn { timeline, ..turn(1) }).unwrap().1.applied
    };
    let same = TickHistory::default();
    for (timeline, expected) in [
        (same, [true, true]),
        (TickHistory { recovered_at: 9, ..same }, [false, false]),
        (TickHistory { era: same.era.next(Tick(TODAY), Boot(9)), ..same }, [false, true]),
    ] {
        assert_eq!([Some(same.era), None].map(|era| applies(era, timeline)), expected, "{timeline:?}");
    }
}

#[test]
fn stale_notes_go_at_the_next_write() {
    let (tip, _) = history(&[put(), put(), put()]);
    let late = Turn { notes_from: Tick(TODAY + 3), ..turn(4) };
    let tip = apply(&put(), origin(4), Some(tip), late).unwrap().0.unwrap();
    assert_eq!(Vec::from_iter(tip.notes().map(|note| note.id)), [id(3), id(4)]);
    assert_eq!(apply(&put(), origin(2), Some(tip), turn(5)), Err(Declined::Misborn(Tick(TODAY + 2))));
}

#[test]
fn ticks_that_have_leapt_bar_no_new_write_and_no_wrong_clock_does() {
    let at = |second: u64| Tick(TODAY) + crate::types::secs(second);
    let attempt = |serial, born, tip| {
        let origin = Origin { birth: Some(Birth { at: at(born), recovered_at: 0 }), ..origin(serial) };
        let turn = Turn { tick: at(600 + serial), notes_max: 1, births_until: at(10), ..turn(0) };
        apply(&put(), origin, tip, turn).map(|(next, _)| codec::decode(&codec::encode(&next)).unwrap())
    };
    let tip = (1..=3).fold(None, |tip, serial| attempt(serial, serial, tip).unwrap());
    let floor = Err(Declined::Misborn(at(2) + crate::types::ms(125)));
    assert_eq!(attempt(2, 2, tip.clone()), floor);
    assert_eq!(attempt(4, 11, tip.clone()), floor);
    assert!(attempt(4, 3, tip).is_ok());
}

#[test]
fn a_write_crosses_no_recovery_that_may_have_lost_its_note() {
    let (today, long_ago) = ((TODAY / 1_000_000 - 1_767_225_600) << 32, 5 << 32);
    let is_applied = |named, recovered_at| {
        let birth = Some(Birth { at: Tick(TODAY), recovered_at: named });
        apply(
            &put(),
            Origin { birth, ..origin(1) },
            None,
            Turn { timeline: TickHistory { recovered_at, ..TickHistory::default() }, ..turn(1) },
        )
        .is_ok()
    };
    assert!(is_applied(today, today) && is_applied(0, long_ago));
    assert!(!is_applied(0, today) && !is_applied(long_ago, today) && !is_applied(today, long_ago));
}

#[test]
fn a_record_at_rest_grows_by_at_most_fifty_bytes() {
    let written_by = |tag, writer| apply(&Write { tag, writer, ..put() }, origin(1), None, turn(1));
    let (tag, name) = (Some(Tag::new(b"a", &put(), TAG_LIFE)), Some("n".repeat(WRITER_LEN_MAX).into()));
    let [plain, tagged, named] = [written_by(None, None), written_by(tag, None), written_by(tag, name)]
        .map(|it| it.unwrap().0.unwrap());
    let (busy, _) = history(&vec![put(); 20]);
    let records = [plain, tagged, named, busy];
    assert_eq!(records.each_ref().map(growth), [31, 44, 65, 498]);
    let at_rest = records
        .each_ref()
        .map(|record| if record.needs_trimming() { record.without_notes() } else { record.clone() });
    assert_eq!(at_rest.each_ref().map(growth), [31, 44, 42, 23]);
    assert_eq!(at_rest.each_ref().map(Record::name), records.each_ref().map(Record::name));

    let mut busiest = records[2].trail.as_deref().unwrap().clone();
    busiest.earlier_changes = 1 << 31;
    busiest.note_change(Tick(TODAY + 600_000_000), Tick(TODAY), busiest.writer.clone(), true);
    let note = Note { tick: busiest.tick, ..records[2].notes().next().unwrap() };
    // A failed condition, even years on, leaves a floor above the tick.
    for years in [0, 10] {
        let note = Note { tick: note.tick + crate::types::secs(years * 365 * 86_400), ..note.clone() };
        let resting = records[2].clone().with_trail(busiest.clone(), vec![note]).without_notes();
        assert_eq!(growth(&resting), RESTING_TRAIL_LEN_MAX);
        assert_eq!(codec::decode(&codec::encode(&resting)), Some(resting));
    }
}

#[test]
fn a_change_leaves_a_trimmed_trails_floor_where_it_was() {
    let trimmed = history(&[put(), put()]).0.without_notes();
    let trail = apply(&put(), origin(7), Some(trimmed), turn(7)).unwrap().0.unwrap().trail.unwrap();
    assert_eq!((trail.floor(), trail.tick, trail.earlier_changes), (Tick(TODAY + 2), Tick(TODAY + 7), 2));
}

#[test]
fn a_record_that_release_0_3_stored_keeps_its_bytes_and_its_name() {
    #[derive(Debug, minicbor::Encode, minicbor::Decode)]
    struct Released(#[n(0)] minicbor::bytes::ByteVec, #[n(1)] minicbor::bytes::ByteVec, #[n(2)] Version);

    let released = Released(b"k".to_vec().into(), b"v".to_vec().into(), id(1));
    let plain: Record = codec::decode(&codec::encode(&released)).unwrap();
    assert_eq!((codec::encode(&plain), plain.name()), (codec::encode(&released), id(1)));
}

#[test]
fn a_set_stays_one_on_the_disk_and_for_readers() {
    let set = Record { kind: RecordKind::Set, ..history(&[put()]).0 };
    for record in [set.clone(), set.for_readers().unwrap()] {
        assert_eq!((record.kind, codec::decode(&codec::encode(&record))), (RecordKind::Set, Some(record)));
    }
}

#[test]
fn one_edit_of_two_values_makes_two_versions() {
    let version = |serial| Version { boot: Boot(1), serial };
    let write = Write::new("k".into(), Change::Edit(crate::types::Edit::Increment(1)), Vec::new());
    let after = |old: u64| {
        let tip = Record::new("k".into(), old.to_string().into(), version(old));
        apply(&write, origin(9), Some(tip), turn(9)).unwrap().1.version
    };
    assert_ne!(after(1), after(2));
}

#[test]
fn only_another_writers_second_delete_is_a_change() {
    let delete_by = |name: &str| Write { writer: Some(name.into()), ..write(Change::Delete, &[]) };
    for (second, step) in [("vandal", 2), ("editor", 3)] {
        let trail = history(&[put(), delete_by("vandal"), delete_by(second)]).0.trail.unwrap();
        assert_eq!((trail.writer.as_deref(), trail.tick), (Some(second), Tick(TODAY + step)));
    }
}

#[test]
fn a_delete_of_a_key_that_never_was_is_no_change() {
    let delete = Write { writer: Some("bot".into()), ..write(Change::Delete, &[]) };
    assert_eq!(history(&[delete]).0.trail.unwrap().time(), None);
}

#[test]
fn a_grave_has_a_new_version_only_with_a_new_revision() {
    let delete = || write(Change::Delete, &[]);
    let (first, again) = (history(&[put(), delete()]).0, history(&[put(), delete(), delete()]).0);
    assert_eq!((again.version, again.changed_at()), (first.version, first.changed_at()));
    let by_another = history(&[put(), delete(), Write { writer: Some("b".into()), ..delete() }]).0;
    assert!(by_another.version != first.version && by_another.changed_at() > first.changed_at());
}
