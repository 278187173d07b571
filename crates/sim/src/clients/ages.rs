//! Gets that allow an age. Each answer must be explained as a plain get that began its age earlier.

use std::collections::BTreeMap;
use std::time::Duration;

use ringkeep_core::{Answer, Request, Response};

use super::Clients;
use super::answers::MALFORMED;
use crate::history::{Entry, Step, Test, is_linearizable};
use crate::violation::demand;
use crate::{Checked, Micros, Ring, SECOND, Violation, World, pick, seconds};

/// A machine that has thawed has heard the time by then.
const CORRECTION_TIME: Micros = 10 * SECOND;

#[derive(Default)]
pub(crate) struct Ages {
    are_drawn: bool,
    /// When each answer of any kind came, and its order.
    answers: Vec<(Micros, i64)>,
}

impl Ages {
    pub fn note_answer(&mut self, now: Micros, order: i64) {
        self.answers.push((now, order));
    }

    pub fn draw(&self, rng: &mut fastrand::Rng) -> Option<Duration> {
        (self.are_drawn && rng.bool()).then(|| Duration::from_secs(pick(rng, &[1, 2, 3, 5, 10, 600])))
    }

    /// That of a call at that time.
    fn order_at(&self, time: Micros) -> i64 {
        let before = &self.answers[..self.answers.partition_point(|(at, _)| *at < time)];
        before.last().map_or(0, |(_, order)| order + 1)
    }
}

impl Clients {
    pub fn aged_get(&mut self, world: &mut World, entry: usize, key: usize, max_age: Duration) -> u64 {
        let request = Request::read(self.keys[key].name.clone(), max_age, true);
        self.call(world, entry, request, Some(key), Step::default())
    }

    pub(super) fn take_aged(
        &mut self,
        world: &World,
        (key, tag): (usize, u64),
        (age, max_age): (Duration, Duration),
        found: &Response,
    ) -> Checked {
        let (Response::Value(record), true) = (found, age <= max_age) else {
            return Err(Violation::new(
                MALFORMED,
                format!("#{tag} allowed {max_age:?}, and got {found:?} of {age:?}"),
            ));
        };
        // Later requests are made from the newest state that is known, which this need not be.
        let known = (self.keys[key].latest, self.keys[key].doubtful.clone());
        let state = record.as_ref().map(|it| self.identify(key, it)).transpose()?;
        (self.keys[key].latest, self.keys[key].doubtful) = known;
        let call = &self.calls[tag as usize];
        let is_excused = world.may_have_lost_time(call.entry, call.at.saturating_sub(CORRECTION_TIME));
        let since = if is_excused { 0 } else { call.at.saturating_sub(age.as_micros() as Micros) };
        let step = Step { saw: vec![Test::exactly(state)], ..Step::default() };
        self.keys[key].aged.push(Entry {
            tag,
            called: self.ages.order_at(since),
            answered: self.order,
            step,
        });
        Ok(())
    }

    /// For histories that are linearizable. These answers may go backwards, so each is judged alone.
    pub(super) fn check_ages(&self) -> Checked {
        for key in &self.keys {
            // Of those that show one value, the first to end and the last to begin ask the most. Absences recur.
            let mut hardest = BTreeMap::<_, [&Entry; 2]>::new();
            for get in key.aged.iter().filter(|it| !key.forfeit || it.called > key.judged_after) {
                let group = match get.step.saw[0] {
                    Test::Is(value) => Ok(value),
                    _ => Err(key
                        .history
                        .iter()
                        .filter(|it| it.step.writes.is_some() && it.answered < get.called)
                        .count()),
                };
                let [_, last] = hardest.entry(group).or_insert([get; 2]);
                *last = if get.called > last.called { get } else { *last };
            }
            for get in hardest.into_values().flatten() {
                let call = &self.calls[get.tag as usize];
                demand!(
                    is_linearizable(&[&key.history[..], std::slice::from_ref(get)].concat()),
                    "promise 14: an answer is older than it says, or was never chosen",
                    "#{} at {:.4}: {:?} saw {:?}",
                    get.tag,
                    seconds(call.at),
                    call.request,
                    get.step.saw
                );
            }
        }
        Ok(())
    }
}

impl Ring {
    /// Half of the workload's gets allow some age from now on.
    pub fn allow_ages(&mut self) {
        self.clients.ages.are_drawn = true;
    }

    pub fn aged_get(&mut self, entry: usize, key: &str, max_age_s: u64) -> Checked<Answer> {
        let key = self.clients.key(key.as_bytes());
        let tag = self.clients.aged_get(&mut self.world, entry, key, Duration::from_secs(max_age_s));
        Ok(self.wait_for(&[tag])?.remove(0))
    }
}
