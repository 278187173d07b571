use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::history::Action::{self, Delete, Get, Put, PutIfAbsent, PutIfValue};
use crate::history::Failure;
use crate::history::Outcome::{Absent, Applied, ConditionFailed, Failed, Found, Garbled};
use crate::workload::{Generator, Intent, Workload};

const UNKNOWN: Outcome = Failed(Failure::Unknown);

type Step = (Micros, Micros, Action, Outcome);

fn history(steps: impl IntoIterator<Item = Step>) -> History {
    let record = |(sent, done, action, outcome): Step| {
        let took = (done - sent) as u32;
        Record { key: 0, action, outcome, sent, late: 0, took, entry: 0, generator: 0, entry_killed: false }
    };
    History { dataset: Dataset::new(1, 1), records: steps.into_iter().map(record).collect() }
}

/// Checks the steps alone, and at the end of a history that is too long to search.
#[track_caller]
fn assert_violations(count: usize, steps: &[Step]) {
    let padding = (0..SEARCH_LEN_MAX as Micros).map(|at| (at, at, Get, Found(0)));
    let later =
        steps.iter().map(|&(sent, done, action, outcome)| (sent + 9000, done + 9000, action, outcome));
    for history in [history(steps.iter().copied()), history(padding.chain(later))] {
        let verdict = check(&history, Duration::ZERO);
        assert_eq!((verdict.violations.len(), verdict.undecided.len()), (count, 0), "{verdict}");
    }
}

#[test]
fn known_bad_histories_are_rejected() {
    let swap = |write| PutIfValue { expected: 0, write };
    let bad: [&[Step]; 11] = [
        // A stale read, a lost write, and a value that goes back.
        &[(1, 2, Put(1), Applied), (3, 4, Get, Found(0))],
        &[(1, 2, Put(1), Applied), (3, 4, Get, Absent)],
        &[(1, 9, Put(1), Applied), (2, 3, Get, Found(1)), (4, 5, Get, Found(0))],
        // A delete undone, and one that takes effect twice.
        &[(1, 2, Put(1), Applied), (3, 4, Delete, Applied), (5, 6, Get, Found(1))],
        &[(1, 2, Delete, Applied), (3, 4, Put(1), Applied), (5, 6, Get, Absent)],
        // A refused write that is applied, and an unknown one that is applied twice.
        &[(1, 2, Put(1), Failed(Failure::Refused)), (3, 4, Get, Found(1))],
        &[(1, 2, Put(1), UNKNOWN), (3, 4, Get, Found(1)), (5, 6, Put(2), Applied), (7, 8, Get, Found(1))],
        // Two winners on one version, and a create over a value.
        &[(1, 4, swap(1), Applied), (2, 3, swap(2), Applied)],
        &[(1, 2, PutIfAbsent(1), Applied)],
        // A value from the future, and damaged bytes.
        &[(1, 2, Get, Found(1)), (3, 4, Put(1), Applied)],
        &[(1, 2, Get, Garbled)],
    ];
    bad.iter().for_each(|steps| assert_violations(1, steps));
    let needless_refusal = history([(1, 2, swap(1), ConditionFailed)]);
    assert_eq!(check(&needless_refusal, Duration::ZERO).violations.len(), 1);
}

#[test]
fn an_unknown_write_may_land_late_or_never() {
    assert_violations(0, &[(1, 2, Put(1), UNKNOWN), (3, 4, Get, Found(0))]);
    assert_violations(0, &[(1, 2, Put(1), UNKNOWN), (3, 4, Put(2), Applied), (5, 6, Get, Found(1))]);
    assert_violations(0, &[(1, 2, Delete, UNKNOWN), (3, 4, Put(2), Applied), (5, 6, Get, Absent)]);
    assert_violations(
        0,
        &[(1, 2, Put(1), UNKNOWN), (5, 6, PutIfValue { expected: 0, write: 2 }, ConditionFailed)],
    );
}

#[test]
fn a_delete_that_returns_after_the_put_that_followed_it_is_decided() {
    let steps = [
        (1, 8, Delete, Applied),
        (2, 7, Get, Absent),
        (3, 6, Put(1), Applied),
        (9, 10, PutIfAbsent(2), ConditionFailed),
    ];
    assert_violations(0, &steps);
}

#[test]
fn skew_excuses_only_what_it_could_cause() {
    let stale = history([(100_000, 101_000, Put(1), Applied), (131_000, 132_000, Get, Found(0))]);
    assert!(check(&stale, Duration::from_millis(30)).passed());
    assert!(!check(&stale, Duration::from_millis(29)).passed());
}

/// What clients of a true register would record, with about `overlap` operations in flight.
fn simulate(workload: Workload, len: u64, overlap: u64, unknown_share: f64, seed: u64) -> History {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut generator = Generator::new(Workload { new_share: 0.0, missing_share: 0.0, ..workload }, 1, seed);
    let mut states = vec![Some(0)];
    history((0..len).map(|turn| {
        let (before, after) = (rng.random_range(0..=overlap * 10), rng.random_range(0..=overlap * 10));
        let state = states[turn as usize];
        let seen = states[turn.saturating_sub(before / 10 + 1) as usize];
        let (action, mut outcome, mut next) = match (generator.next_request().intent, seen) {
            (Intent::Get, _) => (Get, state.map_or(Absent, Found), state),
            (Intent::Put(write), _) => (Put(write), Applied, Some(write)),
            (Intent::Delete, _) => (Delete, Applied, None),
            (Intent::Create(write) | Intent::Swap(write), _) => {
                let action = seen.map_or(PutIfAbsent(write), |expected| PutIfValue { expected, write });
                if state == seen { (action, Applied, Some(write)) } else { (action, ConditionFailed, state) }
            }
        };
        if rng.random_bool(unknown_share) {
            outcome = UNKNOWN;
            next = if rng.random() { next } else { state };
        }
        states.push(next);
        let time = 1_000_000 + turn * 10;
        (time - before, time + after, action, outcome)
    }))
}

#[test]
fn hot_keys_with_unknown_outcomes_are_decided() {
    for (workload, overlaps) in [
        (Workload::rivals(), [2, 50, 2000]),
        (Workload::contended(), [2, 50, 2000]),
        (Workload::conditional(), [2, 10, 100]),
    ] {
        for overlap in overlaps {
            let mut history = simulate(workload.clone(), 200_000, overlap, 0.01, overlap);
            let verdict = check(&history, Duration::ZERO);
            assert!(verdict.passed(), "{workload:?} with {overlap} in flight: {verdict}");

            let mut found = history.records.iter_mut().filter(|record| matches!(record.outcome, Found(_)));
            let old = found.nth(20_000).unwrap().outcome;
            found.nth(20_000).unwrap().outcome = old;
            assert_eq!(check(&history, Duration::ZERO).violations.len(), 1);
        }
    }
}

#[test]
fn the_shortcuts_agree_with_a_whole_search() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut rejected = 0;
    for seed in 0..3000 {
        let workload = Workload { delete_share: 0.25, ..Workload::conditional() };
        let mut history = simulate(workload, 24, 1 + seed % 5, 0.1, seed);
        let moved = &mut history.records[rng.random_range(0..24)];
        moved.sent = moved.sent + rng.random_range(0..200) - 100;
        let ops: Vec<Op> = history.records.iter().filter_map(|record| Op::new(0, record, 0)).collect();
        let truth = model::search(Some(0), &ops, None);
        assert_eq!(decide(Some(0), &ops).0, truth, "seed {seed}");
        rejected += usize::from(truth == CheckResult::Illegal);
    }
    assert!((500..2500).contains(&rejected), "{rejected} rejected");
}

#[test]
fn a_wrong_order_is_not_accepted() {
    let history = history([(1, 2, Put(1), Applied), (3, 6, Put(2), Applied), (4, 5, Get, Found(1))]);
    let ops: Vec<Op> = history.records.iter().filter_map(|record| Op::new(0, record, 0)).collect();
    assert!(model::accepts(None, &ops, &[0, 2, 1]));
    for order in [&[0, 1, 2][..], &[1, 0, 2], &[0, 2], &[0, 2, 2, 1]] {
        assert!(!model::accepts(None, &ops, order), "{order:?}");
    }
}

#[test]
fn histories_that_defeat_the_sweep_are_decided() {
    let workload = Workload { delete_share: 0.1, ..Workload::conditional() };
    for (seed, unknown_share) in (0..100).flat_map(|seed| [(seed, 0.0), (seed, 0.05)]) {
        let history = simulate(workload.clone(), 2 * SEARCH_LEN_MAX as u64, 3, unknown_share, seed);
        let verdict = check(&history, Duration::ZERO);
        assert!(verdict.passed(), "seed {seed}: {verdict}");
    }
}

const AGED: Action = Action::AgedGet { millis: 1 };

#[test]
fn an_aged_answer_is_rejected_if_it_is_too_old_unchosen_or_refused() {
    let refused = Failed(Failure::Refused);
    let bad: [&[Step]; 8] = [
        // Too old: by a write's answer, by a read of an unknown write, and after a delete.
        &[(1, 2, Put(1), Applied), (1003, 1004, AGED, Found(0))],
        &[(1, 2, Put(1), UNKNOWN), (3, 4, Get, Found(1)), (1005, 1006, AGED, Found(0))],
        &[(1, 2, Delete, Applied), (3, 4, Put(1), Applied), (1005, 1006, AGED, Absent)],
        // Refused, lost to a rival, and with a condition that failed.
        &[(1, 2, Put(1), refused), (3, 4, AGED, Found(1))],
        &[
            (1, 2, PutIfValue { expected: 0, write: 1 }, UNKNOWN),
            (3, 4, AGED, Found(1)),
            (5, 6, PutIfValue { expected: 0, write: 2 }, Applied),
        ],
        &[(1, 2, PutIfAbsent(1), ConditionFailed), (3, 4, AGED, Found(1))],
        // From the future, and never had.
        &[(1, 2, AGED, Found(1)), (3, 4, Put(1), Applied)],
        &[(1, 2, AGED, Absent)],
    ];
    bad.iter().for_each(|steps| assert_violations(1, steps));
}

#[test]
fn aged_answers_may_be_old_and_go_backwards() {
    assert_violations(0, &[(1, 2, Put(1), Applied), (3, 4, AGED, Found(1)), (1002, 1003, AGED, Found(0))]);
    assert_violations(0, &[(1, 2, Put(1), UNKNOWN), (3, 4, AGED, Found(1)), (2000, 2001, AGED, Found(1))]);
    for last in [1, 2] {
        assert_violations(
            0,
            &[(1, 9, Put(1), Applied), (2, 8, Put(2), Applied), (2000, 2001, AGED, Found(last))],
        );
    }
}

/// Gives most gets the state of an earlier one, which was sent up to `lag` before.
fn age_the_gets(history: &mut History, lag: Micros, rng: &mut Xoshiro256PlusPlus) {
    let is_read = |it: &&Record| it.is_get() && it.failure().is_none();
    let reads = Vec::from_iter(history.records.iter().filter(is_read).copied());
    for (turn, get) in history.records.iter_mut().filter(|it| is_read(&&**it)).enumerate() {
        let earlier = reads[turn.saturating_sub(rng.random_range(0..=lag as usize / 10))];
        if earlier.sent + lag >= get.sent && rng.random_ratio(9, 10) {
            (get.action, get.outcome) = (AGED, earlier.outcome);
        }
    }
}

#[test]
fn a_hot_keys_aged_answers_are_decided() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    for overlap in [2, 20] {
        let mut history = simulate(Workload::contended(), 20_000, overlap, 0.01, overlap);
        let mut too_old = history.clone();
        age_the_gets(&mut history, 1000, &mut rng);
        let verdict = check(&history, Duration::ZERO);
        assert!(verdict.passed(), "{overlap} in flight: {verdict}");
        age_the_gets(&mut too_old, 2000, &mut rng);
        assert_eq!(check(&too_old, Duration::ZERO).violations.len(), 1);
    }
}

#[test]
fn an_order_clears_only_the_aged_answers_that_a_whole_search_would() {
    let (mut rng, mut rejected) = (Xoshiro256PlusPlus::seed_from_u64(1), 0);
    for seed in 0..2000 {
        let workload = Workload { delete_share: 0.25, ..Workload::conditional() };
        let history = simulate(workload, 16, 1 + seed % 5, 0.1, seed);
        let ops = Vec::from_iter(history.records.iter().filter_map(|record| Op::new(0, record, 0)));
        let aged = [(); 3].map(|()| {
            let write = ops[rng.random_range(0..ops.len())];
            let call = write.call + rng.random_range(-60..60);
            let test = model::Test::Is(write.set.unwrap_or(None));
            Op { call, ret: call + rng.random_range(0..150), test, set: None, record: 0 }
        });
        let passes =
            |get: &Op| model::search(Some(0), &[&ops[..], &[*get]].concat(), None) == CheckResult::Ok;
        let truth = if aged.iter().all(passes) { CheckResult::Ok } else { CheckResult::Illegal };
        assert_eq!(ages::judge(Some(0), ops, aged.to_vec()).0, truth, "seed {seed}");
        rejected += usize::from(truth == CheckResult::Illegal);
    }
    assert!((200..1800).contains(&rejected), "{rejected} rejected");
}
