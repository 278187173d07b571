//! A follower of the change feed that keeps a copy, and the checks of promise 12.
//!
//! Each state that it is shown counts as a read in its key's history. A reply with nothing new counts as a read of
//! every key that it doesn't name as lagging, and that read must be explained by what the copy holds.

use ringkeep_core::{Changes, FeedRefusal, FeedStart, Follow, Id, Interest, Record, Request, Span, Tick};
use rustc_hash::FxHashMap;

use super::Clients;
use crate::history::{Entry, Step, Test, Value};
use crate::violation::demand;
use crate::{Checked, MS, Machine, Micros, Ring, SECOND, World, pick};

const BACKWARDS: &str = "promise 12: a key went back";
const CATCHING_UP_MAX: Micros = 30 * SECOND;

/// How a follower behaves.
#[derive(Clone, Debug)]
pub struct Habits {
    /// Whether it begins with every record.
    pub wants_all: bool,
    pub prefix: &'static str,
    pub limit: u32,
    /// The longest pause between a reply and the next request.
    pub pause_max: Micros,
    /// How often it turns to another node, and how often it fails to save a cursor.
    pub roam_percent: u8,
    pub forget_percent: u8,
    /// Whether it tells the node when it brings its last reply's cursor.
    pub says_it_continues: bool,
}

impl Habits {
    pub const STEADY: Habits = Habits {
        wants_all: true,
        prefix: "",
        limit: 1000,
        pause_max: 50 * MS,
        roam_percent: 0,
        forget_percent: 0,
        says_it_continues: false,
    };

    pub(crate) fn draw(rng: &mut fastrand::Rng) -> Habits {
        let kind = rng.u8(..);
        Habits {
            wants_all: kind & 1 == 0,
            says_it_continues: kind & 2 == 2,
            prefix: pick(rng, &["", "", "k", "k1"]),
            limit: pick(rng, &[1, 3, 1000]),
            pause_max: pick(rng, &[50 * MS, 50 * MS, SECOND, 15 * SECOND]),
            roam_percent: pick(rng, &[0, 10, 100]),
            forget_percent: pick(rng, &[0, 20]),
        }
    }
}

pub struct Follower {
    pub habits: Habits,
    pub entry: Option<usize>,
    start: FeedStart,
    /// Whether the cursor is that of the last reply.
    continues: bool,
    /// The place of its last request that did not continue, until it is told that it has caught up with that.
    owed_from: Option<i64>,
    pub(super) open: Option<u64>,
    ask_at: Micros,
    /// By key. One that is missing has not changed since `began`, or else is absent.
    copy: FxHashMap<usize, (Option<Value>, Tick)>,
    /// The place among calls and answers of its first request, and of the answer that gave its first cursor.
    first_called: Option<i64>,
    began: Option<i64>,
    /// For each key, the latest call by which it was known to be up to date.
    current_at: FxHashMap<usize, i64>,
    /// The place of the latest request that found nothing new or lagging.
    caught_up_at: i64,
    pub shown: u64,
    pub rereads: Vec<Span>,
    pub lagging: Vec<Span>,
}

impl Follower {
    fn known(&self, key: usize) -> Option<Option<Value>> {
        self.copy.get(&key).map(|(value, _)| *value).or(self.habits.wants_all.then_some(None))
    }
}

impl Clients {
    pub(crate) fn next_to_follow(&self) -> Micros {
        self.followers.iter().filter(|it| it.open.is_none()).map(|it| it.ask_at).min().unwrap_or(Micros::MAX)
    }

    pub(crate) fn follow(&mut self, world: &mut World) {
        for n in 0..self.followers.len() {
            let follower = &mut self.followers[n];
            if follower.open.is_some() || world.now < follower.ask_at {
                continue;
            }
            let stays = world.rng.u8(..100) >= follower.habits.roam_percent;
            let ready = world.select(Machine::is_ready);
            follower.entry =
                follower.entry.filter(|m| stays && ready.contains(m)).or_else(|| world.rng.choice(ready));
            follower.ask_at = world.now + 500 * MS;
            let Some(entry) = follower.entry else { continue };
            let interest = Interest { prefix: follower.habits.prefix.into(), keys_only: false };
            let continues = follower.continues && follower.habits.says_it_continues;
            let follow = Follow {
                client: 0,
                start: follower.start.clone(),
                interest,
                limit: follower.habits.limit,
                continues,
            };
            self.followers[n].open = Some(self.ask(world, entry, Request::Follow(follow)));
        }
    }

    /// `reply` is `None` for a failure. The answer to a script's own request is not judged.
    pub(super) fn take_changes(
        &mut self,
        world: &mut World,
        tag: u64,
        reply: Option<&Result<Changes, FeedRefusal>>,
    ) -> Checked {
        let Some(n) = self.followers.iter().position(|follower| follower.open == Some(tag)) else {
            return Ok(());
        };
        let mut follower = self.followers.remove(n);
        follower.open = None;
        let verdict = match reply {
            Some(Ok(changes)) => self.apply_changes(world, &mut follower, tag, changes),
            None | Some(Err(FeedRefusal::NoTrails)) => {
                follower.entry = None;
                Ok(())
            }
            Some(Err(refusal)) => {
                Err(crate::Violation::new("promise 12: a cursor is refused", refusal.to_string()))
            }
        };
        self.followers.insert(n, follower);
        verdict
    }

    fn apply_changes(
        &mut self,
        world: &mut World,
        follower: &mut Follower,
        tag: u64,
        changes: &Changes,
    ) -> Checked {
        let Changes { records, reread, lagging, is_caught_up, cursor, .. } = changes;
        let called = self.calls[tag as usize].order;
        follower.first_called.get_or_insert(called);
        follower.began.get_or_insert(self.order);
        demand!(
            records.len() <= follower.habits.limit as usize,
            "promise 12: a reply exceeds its limit",
            "#{tag}"
        );
        let is_within = |spans: &[Span], id: Id| spans.iter().any(|span| span.contains(id));
        let followed = (0..self.keys.len())
            .filter(|key| self.keys[*key].name.starts_with(follower.habits.prefix.as_bytes()));
        let followed = Vec::from_iter(followed);
        for &key in followed.iter().filter(|key| is_within(reread, self.keys[**key].id)) {
            if records.iter().all(|record| record.key != self.keys[key].name) {
                follower.copy.entry(key).or_default().0 = None;
            }
        }
        for record in records {
            let key = followed.iter().copied().find(|key| self.keys[*key].name == record.key);
            demand!(
                key.is_some(),
                "promise 12: a change of a key that is not followed",
                "#{tag}: {record:?}"
            );
            key.into_iter().try_for_each(|key| self.show(follower, tag, key, record))?;
        }
        let flowing =
            Vec::from_iter(followed.into_iter().filter(|key| !is_within(lagging, self.keys[*key].id)));
        if follower.habits.says_it_continues && !follower.continues {
            follower.owed_from = Some(called);
        }
        let owed_from = follower.owed_from.take_if(|_| *is_caught_up);
        if records.is_empty() && reread.is_empty() {
            flowing.into_iter().try_for_each(|key| self.vouch(follower, tag, key))?;
            follower.caught_up_at = if lagging.is_empty() { called } else { follower.caught_up_at };
        } else if let Some(called) = owed_from {
            for key in flowing {
                if let Some(value) = follower.known(key).filter(|_| called > self.keys[key].judged_after) {
                    let step = Step { saw: vec![Test::exactly(value)], ..Step::default() };
                    self.keys[key].history.push(Entry { tag, called, answered: self.order, step });
                }
            }
        }
        follower.shown += records.len() as u64;
        follower.rereads.extend(reread);
        follower.lagging.clone_from(lagging);
        follower.ask_at = world.now + world.rng.u64(..=follower.habits.pause_max);
        follower.continues =
            follower.start == FeedStart::Now || world.rng.u8(..100) >= follower.habits.forget_percent;
        if follower.continues {
            follower.start = FeedStart::At(cursor.clone());
        }
        Ok(())
    }

    fn show(&mut self, follower: &mut Follower, tag: u64, key: usize, record: &Record) -> Checked {
        let value = (!record.is_grave()).then(|| self.identify(key, record)).transpose()?;
        let is_a_delete =
            |call: &super::Call| call.key == Some(key) && call.step.writes == Some(None) && !call.refused;
        demand!(
            value.is_some() || self.calls.iter().any(is_a_delete),
            "promise 12: nobody deleted",
            "{record:?}"
        );
        self.rare.note_shown(key, record.changed_at(), value.is_none(), self.order);
        let earlier = follower.copy.insert(key, (value, record.changed_at()));
        // A recovery may take a key back.
        if let Some((earlier, tick)) = earlier.filter(|_| !self.keys[key].forfeit) {
            let is_later = record.changed_at() > tick || record.changed_at() == tick && value == earlier;
            demand!(is_later, BACKWARDS, "#{tag}: {record:?} after {earlier:?} at {tick:?}");
            if let Some((new, old)) =
                value.zip(earlier).map(|(new, old)| (&self.calls[new as usize], &self.calls[old as usize]))
            {
                let was_over = !new.has_failed && new.answered_at.is_some_and(|at| at < old.at);
                demand!(!was_over, BACKWARDS, "#{tag}: put #{value:?} had ended before #{earlier:?} began");
            }
        }
        // It was read after the last reply that vouched for the key.
        let called = follower.current_at.get(&key).copied().or(follower.first_called).unwrap_or_default();
        if value.is_some()
            && earlier.is_none_or(|(earlier, _)| earlier != value)
            && called > self.keys[key].judged_after
        {
            let step = Step { saw: vec![Test::exactly(value)], ..Step::default() };
            self.keys[key].history.push(Entry { tag, called, answered: self.order, step });
        }
        Ok(())
    }

    /// The feed has said that the copy is up to date.
    fn vouch(&mut self, follower: &mut Follower, tag: u64, key: usize) -> Checked {
        let called = self.calls[tag as usize].order;
        follower.current_at.insert(key, called);
        let Some(value) = follower.known(key) else {
            let is_missed = |it: &&Entry| {
                let has_changed = it.step.writes.flatten().is_some() || it.step.saw.contains(&Test::Present);
                it.step.applied == Some(true)
                    && has_changed
                    && Some(it.called) > follower.began
                    && it.answered < called
            };
            let missed = self.keys[key].history.iter().find(is_missed).filter(|_| !self.keys[key].forfeit);
            demand!(missed.is_none(), "promise 12: a change was missed", "by #{tag}: {missed:?}");
            return Ok(());
        };
        let step = Step { saw: vec![Test::exactly(value)], ..Step::default() };
        // The same read again, with no write between, would only lengthen the search.
        let last = self.keys[key].history.last().filter(|_| self.keys[key].open == 0);
        if last.is_none_or(|last| {
            last.step.saw != step.saw || last.step.writes.is_some() || !self.keys[key].doubtful.is_empty()
        }) {
            self.record(key, tag, step);
        }
        Ok(())
    }
}

impl Ring {
    /// Starts a follower, and returns its number.
    pub fn start_follower(&mut self, habits: Habits) -> usize {
        let start = if habits.wants_all { FeedStart::Beginning } else { FeedStart::Now };
        let (
            entry,
            continues,
            open,
            copy,
            first_called,
            began,
            current_at,
            caught_up_at,
            shown,
            rereads,
            lagging,
        ) = Default::default();
        self.clients.followers.push(Follower {
            habits,
            entry,
            start,
            continues,
            open,
            owed_from: None,
            ask_at: self.world.now,
            copy,
            first_called,
            began,
            current_at,
            caught_up_at,
            shown,
            rereads,
            lagging,
        });
        self.clients.followers.len() - 1
    }

    /// For every put from now on.
    pub fn set_value_len(&mut self, len: usize) {
        (self.clients.value_len_min, self.clients.value_len_max) = (len, len);
    }

    pub fn follower(&mut self, n: usize) -> &mut Follower {
        &mut self.clients.followers[n]
    }

    /// Runs until every follower has been told that it has all. No writes may be under way.
    pub fn let_followers_catch_up(&mut self) -> Checked {
        let (give_up, now) = (self.world.now + CATCHING_UP_MAX, self.clients.order);
        for follower in &mut self.clients.followers {
            let Habits { wants_all, prefix, limit, .. } = follower.habits;
            // One that takes longer to go round the ring than a grave lives is sent every span whole each time.
            follower.habits = match self.world.settings.trails.grave_life.as_secs() < 60 {
                true => Habits { wants_all, prefix, ..Habits::STEADY },
                false => Habits { pause_max: MS, limit: limit.max(3), ..follower.habits },
            };
            follower.ask_at = self.world.now;
        }
        while let Some(late) = self.clients.followers.iter().find(|follower| follower.caught_up_at <= now) {
            let (habits, lagging) = (&late.habits, &late.lagging);
            demand!(
                self.world.now < give_up,
                "promise 12: a follower does not catch up",
                "{habits:?} {lagging:?}"
            );
            self.run_for(100 * MS)?;
        }
        Ok(())
    }

    /// Its last request may still be answered.
    pub fn stop_followers(&mut self) {
        self.clients.followers.clear();
    }
}
