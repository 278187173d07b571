//! A counter and a set that many clients edit, while their orderers die, pause and are cut off.

use std::time::Duration;

use rayon::prelude::*;
use ringkeep_core::{
    Answer, Change, Edit, Edited, Failure, Members, Request, Response, Tag, TagRefusal, Write, parse_integer,
    reserved_key,
};
use ringkeep_history::tally::{self, Op, Told};
use ringkeep_sim::{Checked, Cut, Latency, MS, Machine, Micros, Ring, SECOND, Settings, is};

/// Scans and audits leave reserved keys out, so only this story judges them.
const COUNTER: u8 = 0;
const SET: u8 = 1;
/// Well within the time for which an idempotency key holds.
const PATIENCE: Micros = 15 * SECOND;

struct Open {
    key: u8,
    request: Request,
    tag: u64,
    sent: Micros,
    may_have_applied: bool,
}

#[derive(Default)]
struct Editors {
    open: Vec<Open>,
    ops: [Vec<Op>; 2],
    begun: u64,
}

fn send(ring: &mut Ring, request: Request) -> u64 {
    let ready = ring.world.select(Machine::is_ready);
    let entry = ready[ring.world.rng.usize(..ready.len())];
    let tag = ring.begin(entry, request);
    ring.watch(tag);
    tag
}

fn told(answer: Response) -> Told {
    match answer {
        Response::Value(None) => Told::Read(0),
        Response::Value(Some(set)) if set.is_set() => Told::Read(Members::within(&set.value).len() as u64),
        Response::Value(Some(counter)) => Told::Read(parse_integer(&counter.value).unwrap() as u64),
        Response::Written(written) => match written.edited {
            Some(Edited::Number(count)) => Told::Made(count as u64),
            Some(Edited::Members { added: 1, removed: 0, count }) => Told::Made(count.into()),
            other => panic!("an edit was told {other:?}"),
        },
        other => panic!("{other:?}"),
    }
}

impl Editors {
    fn begin(&mut self, ring: &mut Ring, key: u8, edits: bool) {
        self.begun += 1;
        // These take the set past the length at which it travels in pieces.
        let name = format!("{:0>150}", self.begun);
        let edit = match key {
            COUNTER => Edit::Increment(1),
            _ => Edit::Members { add: Members::new([name.as_bytes()]), remove: Members::new([]) },
        };
        let mut write = Write::new(reserved_key(key), Change::Edit(edit), Vec::new());
        write.tag = ring.world.rng.bool().then(|| Tag::new(name.as_bytes(), &write, Duration::from_secs(40)));
        let request = if edits { Request::Write(write) } else { Request::Get { key: write.key } };
        let (sent, tag) = (ring.world.now, send(ring, request.clone()));
        self.open.push(Open { key, request, tag, sent, may_have_applied: false });
    }

    fn take(&mut self, ring: &mut Ring, mut open: Open, answer: Answer) {
        open.may_have_applied |= answer == Err(Failure::OutcomeUnknown);
        let told = match (answer, &open.request) {
            (Ok(response), _) => told(response),
            (_, Request::Write(write)) if write.tag.is_some() && ring.world.now < open.sent + PATIENCE => {
                return self.open.push(Open { tag: send(ring, open.request.clone()), ..open });
            }
            (_, Request::Write(_)) if open.may_have_applied => Told::Unknown,
            _ => return,
        };
        self.ops[usize::from(open.key)].push(Op { sent: open.sent, ended: ring.world.now, told });
    }

    fn run_for(&mut self, ring: &mut Ring, time: Micros, is_busy: bool) -> Checked {
        for _ in 0..time / (20 * MS) {
            if is_busy && ring.world.rng.u8(..4) == 0 {
                let (key, edits) = (ring.world.rng.u8(COUNTER..=SET), ring.world.rng.u8(..4) > 0);
                self.begin(ring, key, edits);
            }
            ring.run_for(20 * MS)?;
            for open in std::mem::take(&mut self.open) {
                match ring.take_watched(open.tag) {
                    Some(answer) => self.take(ring, open, answer),
                    None => self.open.push(open),
                }
            }
        }
        Ok(())
    }
}

fn orderer_of(ring: &mut Ring, key: u8) -> usize {
    let (id, running) = (ringkeep_core::Id::of_key(&reserved_key(key)), ring.running());
    running.into_iter().min_by_key(|&m| ring.world.machines[m].id().0.wrapping_sub(id.0)).unwrap()
}

fn story(seed: u64) -> Checked {
    let settings = Settings { replicas: 7, latency: Latency::Wan, ..Settings::default() };
    let (mut ring, mut editors) = (Ring::formed(seed, settings, 0..12)?, Editors::default());
    for _ in 0..4 {
        editors.run_for(&mut ring, 6 * SECOND, true)?;
        let (key, fault) = (ring.world.rng.u8(COUNTER..=SET), ring.world.rng.u8(..5));
        let orderer = orderer_of(&mut ring, key);
        match fault {
            0 => ring.world.crash(orderer),
            1 => ring.world.pause(orderer),
            2 => ring.world.cuts.push(Cut::Apart(vec![orderer])),
            3 => ring.world.cuts.push(Cut::Deaf(vec![orderer])),
            _ => ring.world.leave(orderer),
        }
        let length = ring.world.rng.u64(100 * MS..5 * SECOND);
        editors.run_for(&mut ring, length, true)?;
        match fault {
            0 => ring.world.start(orderer),
            1 => ring.world.resume(orderer),
            _ => ring.world.cuts.clear(),
        }
    }
    editors.run_for(&mut ring, 40 * SECOND, false)?;
    [COUNTER, SET].into_iter().for_each(|key| editors.begin(&mut ring, key, false));
    editors.run_for(&mut ring, 3 * SECOND, false)?;
    assert!(editors.open.is_empty(), "seed {seed}");
    for ops in &editors.ops {
        assert!(
            matches!(ops.last().unwrap().told, Told::Read(50..)),
            "seed {seed} ends with {:?}",
            ops.last()
        );
        assert_eq!(tally::check(ops), Ok(()), "seed {seed}");
    }
    Ok(())
}

#[test]
fn counters_are_exact_and_sets_complete_whatever_befalls_their_orderers() -> Checked {
    (0..32).into_par_iter().try_for_each(story)
}

/// A member that misses several, or restarts, is sent more until it has caught up.
#[test]
fn a_long_set_takes_a_hundred_additions_a_second_on_home_lines() -> Checked {
    let settings =
        Settings { replicas: 7, latency: Latency::Wan, uplink_mbit_s: Some(10.0), ..Settings::default() };
    let mut ring = Ring::formed(1, settings, 0..7)?;
    let orderer = orderer_of(&mut ring, SET);
    let [entry, laggard] = [1, 2].map(|after| (orderer + after) % 7);
    let add = |ring: &mut Ring, names: std::ops::Range<u64>| {
        let names = Vec::from_iter(names.map(|name| format!("/books/OL{name:010}M")));
        let edit =
            Edit::Members { add: Members::new(names.iter().map(String::as_bytes)), remove: Members::new([]) };
        let tag =
            ring.begin(entry, Request::Write(Write::new(reserved_key(SET), Change::Edit(edit), Vec::new())));
        ring.watch(tag);
        tag
    };
    add(&mut ring, 0..3000);
    ring.run_for(5 * SECOND)?;
    let mut tags = Vec::new();
    for name in 3000..4000 {
        match name {
            3200 => ring.world.screen([laggard], is!(Member(Accept(_)))),
            3220 => _ = ring.world.lift_snares(),
            3500 => ring.world.crash(laggard),
            3700 => ring.world.start(laggard),
            _ => {}
        }
        tags.push(add(&mut ring, name..name + 1));
        ring.run_for(10 * MS)?;
    }
    let waits = ring.waits(&tags)?;
    assert!(
        waits.percentile(50) < 500 * MS && waits.longest() < 5 * SECOND,
        "{:?}",
        [50, 100].map(|it| waits.percentile(it))
    );
    assert_eq!(ring.ask(laggard, Request::Get { key: reserved_key(SET) })?.map(told), Ok(Told::Read(4000)));
    Ok(())
}

#[test]
fn busy_keys_on_home_lines_take_them_through_every_change_of_orderer() -> Checked {
    let settings =
        Settings { replicas: 7, latency: Latency::Wan, uplink_mbit_s: Some(10.0), ..Settings::default() };
    let mut ring = Ring::formed(0, settings, 0..10)?;
    ring.pad_values_to(500);
    let keys = Vec::from_iter(ring.keys_of(1).take(4));
    let stream = |ring: &mut Ring, phase: &str| {
        let mut tags = Vec::new();
        for key in keys.iter().cycle().take(360) {
            tags.push(ring.begin_keyed_put(0, key));
            ring.watch(tags[tags.len() - 1]);
            ring.run_for(16 * MS)?;
        }
        ring.waits(&tags)?;
        let is_untold =
            |tag: &&u64| ring.take_watched(**tag) == Some(Err(Failure::Tag(TagRefusal::CannotTell)));
        assert_eq!(tags.iter().filter(is_untold).count(), 0, "{phase}");
        Ok(())
    };
    for orderer in 1..4 {
        stream(&mut ring, "calm")?;
        ring.world.crash(orderer);
        stream(&mut ring, "dead")?;
        ring.world.start(orderer);
        stream(&mut ring, "restarted")?;
        ring.world.pause(orderer);
        stream(&mut ring, "paused")?;
        ring.world.resume(orderer);
        stream(&mut ring, "resumed")?;
        ring.world.cuts.push(Cut::Apart(vec![orderer]));
        stream(&mut ring, "cut off")?;
        ring.world.cuts.clear();
        ring.join_at(ring.world.machines[orderer + 1].id().next(), 20 + orderer);
        stream(&mut ring, "joined")?;
        ring.world.leave(orderer);
        stream(&mut ring, "left")?;
    }
    Ok(())
}
