//! Clients that give a write an idempotency key, and send it again through other nodes: after a failure, at once as a
//! proxy might, or long after its answer. All its tries are one request in the history, and must get one answer.

use std::collections::BTreeMap;
use std::time::Duration;

use ringkeep_core::{Answer, Failure, Request, Response, TAG_LIFE, Tag, TagRefusal, Write, Written};

use super::Clients;
use crate::violation::demand;
use crate::world::trace;
use crate::{Checked, Machine, Micros, Plight, Ring, SECOND, World, log_uniform, pick};

/// A later try's tag has its number from this bit up.
const NTH_BIT: u32 = 40;
const TRIES_MAX: u64 = 12;
/// For a client that says when it first tried. Any other stops at [`TAG_LIFE`].
const PATIENCE: Micros = 90 * SECOND;
/// Nodes look this much further back than a tag's life, as their clocks may run at different rates.
const CLOCKS_ALLOWANCE: Micros = 10 * SECOND;
/// For a client that says when it first tried: its deadline, with the same allowance and a gap between dates.
const FIRST_TRY_LOOK_BACK: Micros = 14 * SECOND;

#[derive(Default)]
pub(crate) struct Tries {
    /// The share of the workload's writes that have a key.
    percent: u8,
    is_next_keyed: bool,
    /// By the first try's tag, while another may come.
    writes: BTreeMap<u64, Tried>,
}

struct Tried {
    write: Write,
    first_at: Micros,
    says_first_try: bool,
    sent: u64,
    open: usize,
    due: Option<Micros>,
    /// The first answer, or else the gravest failure so far.
    told: Option<Result<Written, Failure>>,
}

impl Tried {
    fn next(&mut self, world: &World, tag: u64) -> Write {
        let since =
            if self.says_first_try { Duration::from_micros(world.now - self.first_at) } else { TAG_LIFE };
        (self.sent, self.open) = (self.sent + 1, self.open + 1);
        let tag = Tag::new(&tag.to_be_bytes(), &self.write, since + world.settings.deadline);
        Write { tag: Some(tag), ..self.write.clone() }
    }

    fn plan(&mut self, world: &mut World, wait_max: Micros) {
        let due = world.now + log_uniform(&mut world.rng, wait_max / 1000, wait_max);
        self.due = (self.sent < TRIES_MAX).then_some(due);
    }

    /// For all that a node is told, it may have been tried before a recovery, which can lose that try's note.
    fn may_predate_a_recovery(&self, world: &World) -> bool {
        let id = ringkeep_core::Id::of_key(&self.write.key);
        let Some(at) = world.last_recovery_of(id) else { return false };
        // An orderer is told only of dates as old as a tag's life, so a new one starts its own afresh.
        let dated_from = at.max(world.last_bid_for(id).unwrap_or(at));
        self.first_at < at + TAG_LIFE.as_micros() as u64 + CLOCKS_ALLOWANCE
            && (!self.says_first_try || self.first_at < dated_from + FIRST_TRY_LOOK_BACK)
    }

    fn may_go_on(&self, world: &World) -> bool {
        world.now - self.first_at < if self.says_first_try { PATIENCE } else { TAG_LIFE.as_micros() as u64 }
    }
}

impl Clients {
    pub(super) fn may_key_next_write(&mut self, world: &mut World) {
        self.tries.is_next_keyed = self.tries.percent > 0 && world.rng.u8(..100) < self.tries.percent;
    }

    /// The write as its first try, which is the next request.
    pub(super) fn first_try(&mut self, world: &mut World, write: Write) -> Write {
        if !std::mem::take(&mut self.tries.is_next_keyed) {
            return write;
        }
        let wants_previous = write.wants_previous && self.rare.are_sent;
        let (tag, write) = (self.calls.len() as u64, Write { wants_previous, ..write });
        let (first_at, says_first_try) = (world.now, self.tries.percent > 0 && world.rng.bool());
        let due = (world.rng.u8(..8) == 0).then_some(first_at);
        let tried = Tried { write, first_at, says_first_try, sent: 0, open: 0, due, told: None };
        self.tries.writes.entry(tag).or_insert(tried).next(world, tag)
    }

    /// Takes any answer. Only the one that ends a request goes on to be history.
    pub fn take_try(&mut self, world: &mut World, tag: u64, answer: &Answer) -> Checked {
        let first = tag % (1 << NTH_BIT);
        let Some(tried) = self.tries.writes.get_mut(&first) else {
            return self.take_answer(world, tag, answer);
        };
        trace!(world, "TRY {} OF #{first} {answer:?}", tag >> NTH_BIT);
        tried.open -= 1;
        self.open -= usize::from(tag != first);
        match (answer, &tried.told) {
            (Ok(Response::Written(again)), Some(Ok(told))) => {
                world.totals.plights.note(Plight::TryAnsweredAgain);
                let is_forfeit = self.calls[first as usize].key.is_some_and(|key| self.keys[key].forfeit)
                    || self.editors.is_forfeit(first);
                let kind = "promise 4: a write's tries got different answers";
                demand!(again == told || is_forfeit, kind, "#{first}: {told:?}, and then {again:?}");
            }
            (Ok(Response::Written(written)), earlier) => {
                if matches!(earlier, Some(Err(Failure::OutcomeUnknown))) {
                    world.totals.plights.note(Plight::TrySettledDoubt);
                }
                tried.told = Some(Ok(written.clone()));
                if world.rng.u8(..3) == 0 {
                    tried.plan(world, PATIENCE);
                }
                self.take_answer(world, first, answer)?;
            }
            (Ok(_), _) => return self.take_answer(world, first, answer),
            (Err(failure), earlier) => {
                let is_reused = *failure == Failure::Tag(TagRefusal::Reused);
                demand!(!is_reused, "promise 4: a write was taken for another", "#{first}");
                if *failure == Failure::Tag(TagRefusal::CannotTell) {
                    world.totals.plights.note(Plight::TryUntold);
                }
                if !matches!(earlier, Some(Ok(_))) {
                    if !matches!(earlier, Some(Err(Failure::OutcomeUnknown))) {
                        tried.told = Some(Err(*failure));
                    }
                    // Promise 9 is judged by a write's first failure.
                    if !self.must_succeed {
                        tried.plan(world, 4 * SECOND);
                    }
                }
            }
        }
        self.end_if_over(world, first)
    }

    fn end_if_over(&mut self, world: &mut World, first: u64) -> Checked {
        let is_over = |tried: &Tried| tried.open == 0 && tried.due.is_none();
        let tried = self.tries.writes.extract_if(first..=first, |_, tried| is_over(tried)).next();
        let Some((_, tried @ Tried { told: Some(Err(failure)), .. })) = tried else { return Ok(()) };
        // Most seeds give notes and graves far less room and time than a real ring does.
        let can_tell = world.settings.trails == Default::default() && !tried.may_predate_a_recovery(world);
        let must_succeed = self.must_succeed;
        self.must_succeed &= failure != Failure::Tag(TagRefusal::CannotTell) || can_tell;
        let judged = self.take_answer(world, first, &Err(failure));
        self.must_succeed = must_succeed;
        judged
    }

    /// Sends the tries that are due. Once the clients are stopping, it gives up all.
    pub fn try_again(&mut self, world: &mut World, is_stopping: bool) -> Checked {
        let is_due = |tried: &Tried| tried.due.is_some_and(|due| is_stopping || due <= world.now);
        let due = Vec::from_iter(self.tries.writes.iter().filter(|(_, it)| is_due(it)).map(|(tag, _)| *tag));
        for first in due {
            let (entries, tried) = (world.select(Machine::is_ready), self.tries.writes.get_mut(&first));
            let tried = tried.expect("it has just been listed");
            tried.due = None;
            if is_stopping || entries.is_empty() || !tried.may_go_on(world) {
                self.end_if_over(world, first)?;
                continue;
            }
            let (entry, tag) = (pick(&mut world.rng, &entries), first | tried.sent << NTH_BIT);
            let write = tried.next(world, first);
            trace!(world, "{:?} TRY {} OF #{first}", world.machines[entry].id(), tag >> NTH_BIT);
            self.open += 1;
            world.request(entry, tag, Request::Write(write));
        }
        Ok(())
    }
}

impl Ring {
    /// From now on, so many of the workload's writes in a hundred have an idempotency key.
    pub fn give_writes_keys(&mut self, percent: u8) {
        self.clients.tries.percent = percent;
    }

    /// A put with a new key. Only while there is a workload is it tried again.
    pub fn begin_keyed_put(&mut self, entry: usize, key: &str) -> u64 {
        self.clients.tries.is_next_keyed = true;
        self.begin_write(entry, key, true)
    }
}
