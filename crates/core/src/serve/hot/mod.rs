//! Gets of keys that have more readers than their members could answer, as a layer above plain reads.
//!
//! Such a get goes to the nearest of its key's *hubs*, which reads the key once for all the questions that have
//! reached it, as often as the members grant. It answers only from reads that began after the question came, so its
//! answers are as fresh as any. Every other get passes straight through to [`Reads`].

mod answers;
mod choice;
mod question;
mod standing;
mod word;

use std::collections::VecDeque;
use std::time::Duration;

use self::answers::Answers;
pub(super) use self::answers::Asker;
use self::choice::Choice;
pub(super) use self::choice::has_hubs;
use self::question::{Question, Step};
pub(super) use self::standing::Standing;
use super::Env;
use super::agenda::Agenda;
use super::arrivals::Outlook;
use super::read::{Progress, Reads};
use crate::types::{Id, Mode, Neighbourhood, Peer, Recent, Record, Sender, Time, secs};
use crate::wire::{Read, Report, ToEntry};

const HOT_KEYS_MAX: usize = 512;
/// A get that ends when nobody has called its key hot for so long shows that it has cooled.
const HEAT_LIFE: Duration = secs(20);
/// In hand at once, which across an internet is about a thousand a second.
const OWN_HUB_REQUESTS_MIN: usize = 128;

/// What earlier gets have shown of a key.
pub(super) struct Memory {
    /// If the key still has it, nobody need send it.
    pub record: Option<Record>,
    /// Whether it likely does.
    pub is_steady: bool,
}

#[derive(Clone, Copy, Default)]
struct Heat {
    said_at: Time,
    /// As in the members' [`crate::wire::Grant`].
    direct: u8,
    /// The least that the ring is thought to have been told. Only a fall below it is worth a word, so a key has few.
    told: u8,
}

#[derive(Default)]
pub(super) struct Gets {
    reads: Reads,
    questions: Agenda<Question>,
    answered: VecDeque<(u64, Progress)>,
    hot: Recent<Id, Heat>,
    choice: Choice,
    answers: Answers,
}

/// A read for which a hub could stand in.
fn sheddable(tag: u64, id: Id) -> Read {
    Read { may_be_shed: true, ..Read::of_route(tag, id, false) }
}

/// A read by one of the few nodes that the key's members share themselves among.
fn paced(tag: u64, id: Id, readers: usize) -> Read {
    Read { readers: Some(readers.clamp(1, u16::MAX.into()) as u16), ..Read::of_route(tag, id, false) }
}

/// A busy gateway has a hub's readers already, and is one address. Idle ones may be many, and would thin out the
/// grants of every hub. Lanes are open only in a busy node.
fn is_own_hub(env: &Env) -> bool {
    let is_in_lane = env.cx.starts_left.is_some();
    env.cx.config.gateway && (is_in_lane || env.cx.demand.peak() >= OWN_HUB_REQUESTS_MIN)
}

impl Gets {
    /// A get for `peers` goes to the members whatever the heat, or hubs could wait for each other.
    pub fn begin(
        &mut self,
        env: &mut Env,
        (tag, id): (u64, Id),
        cached: Option<Record>,
        peers: usize,
        wants_value: bool,
    ) {
        let begin = if wants_value { Reads::begin } else { Reads::measure };
        if peers > 0 || is_own_hub(env) && self.hot.peek(&id).is_some() || !has_hubs(env, id) {
            let is_far = peers > 0 && Standing::of(env, id).is_remote();
            return begin(&mut self.reads, env, Read { is_far, ..paced(tag, id, peers) }, cached);
        }
        let Some(heat) = self.hot.peek(&id) else {
            return begin(&mut self.reads, env, sheddable(tag, id), cached);
        };
        let standing = Standing::of(env, id);
        let (is_direct, is_far) = (standing.is_among(heat.direct), standing.is_remote());
        let question = Question::new(tag, id, standing, cached.clone());
        if is_direct {
            begin(&mut self.reads, env, Read { is_far, ..sheddable(tag, id) }, cached);
            self.questions.insert(tag, question.after_members(self.reads.timeout_at(tag)));
        } else {
            self.questions.insert(tag, question);
            self.wake(env, tag);
        }
    }

    pub fn cancel(&mut self, tag: u64) {
        self.reads.cancel(tag);
        self.questions.remove(tag);
    }

    pub fn note_orderer_failed(&mut self, tag: u64) {
        self.reads.note_orderer_failed(tag);
    }

    pub fn try_another_source(&mut self, env: &mut Env, tag: u64, outlook: Outlook) {
        self.reads.try_another_source(env, tag, outlook);
    }

    /// Ends a get that has an answer.
    pub fn finish(&mut self, env: &mut Env, tag: u64, id: Id) {
        self.cancel(tag);
        let Some(&Heat { said_at, direct, told }) = self.hot.peek(&id) else { return };
        if env.cx.now - said_at >= HEAT_LIFE {
            self.hot.remove(&id, |_| 1);
        } else if direct < told - told / 4 {
            self.note_told(id, direct);
            word::maybe_start(env, id, direct);
        }
    }

    fn note_told(&mut self, id: Id, direct: u8) {
        let heat = self.hot.touch(id, HOT_KEYS_MAX, Heat::default, |_| 1);
        heat.told = heat.told.min(direct);
    }

    /// Returns whether it is news. The gets that went to the members for want of it then get a hub to turn to.
    fn note_hot(&mut self, env: &mut Env, id: Id, direct: u8) -> bool {
        let known = self.hot.peek(&id).map(|heat| heat.told);
        let heat = Heat { said_at: env.cx.now, direct, told: known.unwrap_or(direct) };
        *self.hot.touch(id, HOT_KEYS_MAX, Heat::default, |_| 1) = heat;
        if known.is_none() {
            for Read { tag, .. } in self.reads.of_key(id).filter(|read| read.may_be_shed) {
                self.questions.insert(
                    tag,
                    Question::new(tag, id, Standing::of(env, id), None)
                        .after_members(self.reads.timeout_at(tag)),
                );
            }
        }
        known.is_none()
    }

    /// While a key is hot, its `direct`.
    pub fn heat(&self, id: Id) -> Option<u8> {
        self.hot.peek(&id).map(|heat| heat.direct)
    }

    /// Takes in what the answer to a peek has said of its key.
    pub fn hear_heat(&mut self, env: &mut Env, id: Id, direct: Option<u8>, may_spread: bool) {
        if let Some(direct) = direct
            && self.note_hot(env, id, direct)
            && may_spread
        {
            word::maybe_start(env, id, direct);
        }
    }

    /// For a hot key's peek, which goes no further than the hub.
    pub fn nearest_hub<'a>(&self, env: &'a Env, id: Id) -> Option<&'a Peer> {
        self.hot.peek(&id).and_then(|_| self.choice.nearest(env, id, &Standing::default(), &[]))
    }

    pub fn warm(&self, tags: impl Iterator<Item = u64>) {
        self.reads.warm(tags);
    }

    pub fn awaits_reports(&self, tag: u64) -> bool {
        self.reads.get(tag).is_some()
    }

    pub fn handle_report(&mut self, env: &mut Env, from: &Sender, report: Report) {
        let hot = self.reads.get(report.tag).filter(|_| report.is_hot);
        let is_refusal = report.state.is_none() && report.sealed_state.is_none();
        self.reads.handle_report(env, from, report);
        let Some(Read { tag, id, may_be_shed, .. }) = hot else { return };
        let direct = env.grants.direct(id, env.cx.config.replicas).unwrap_or_default();
        if self.note_hot(env, id, direct) && may_be_shed {
            word::maybe_start(env, id, direct);
        }
        if is_refusal {
            self.questions.update(tag, |question| question.hasten(env.cx.now));
        }
    }

    pub fn handle_found(&mut self, env: &mut Env, tag: u64, found: &Option<Neighbourhood>) {
        self.reads.handle_found(env, tag, found);
    }

    /// The messages between hubs and their readers, but for the questions themselves.
    pub fn handle(&mut self, env: &mut Env, from: &Sender, message: ToEntry) {
        match message {
            // Any node can guess a tag.
            ToEntry::Told { tag, .. } | ToEntry::Taken { tag, .. }
                if !self.questions.get(tag).is_some_and(|question| question.was_put_to(from)) => {}
            ToEntry::Told { tag, told, direct, .. } => {
                let id = self.questions.get(tag).map(|question| question.id);
                self.questions.update(tag, |question| question.handle_told(env, from, told));
                if let Some((id, direct)) = id.zip(direct) {
                    self.note_hot(env, id, direct);
                }
                self.answered.extend(self.questions.get(tag).and_then(Question::answer));
            }
            ToEntry::Taken { tag, likely, len } => {
                self.questions.update(tag, |question| question.handle_taken(env, from, likely, len));
                self.answered.extend(self.questions.get(tag).and_then(Question::answer));
            }
            ToEntry::HubFull { tag } => {
                self.choice.note_busy(from.id(), env.cx.now);
                self.questions.update(tag, |question| question.handle_refusal(env, from));
            }
            ToEntry::Hot { id, direct, span } => {
                self.note_hot(env, id, direct);
                self.note_told(id, direct);
                word::pass_on(env, id, direct, span);
            }
            _ => {}
        }
    }

    /// Replies to a question that is put to this node as a hub, and returns whether it will be answered.
    pub fn take(&mut self, env: &mut Env, asker: &mut Asker, memory: Memory, has_room: bool) -> bool {
        let takes = has_room && !self.answers.is_busy(env.cx.now) && !env.cx.budget.is_full();
        if takes {
            self.answers.acknowledge(env, asker, memory);
        } else {
            env.cx.modes.note(Mode::HubFull);
            env.cx.send(&asker.contact, ToEntry::HubFull { tag: asker.tag });
        }
        takes
    }

    /// Answers a question that was put to this node as a hub.
    pub fn tell(&mut self, env: &mut Env, asker: Asker, id: Id, record: Option<&Record>) {
        self.answers.tell(env, asker, record, self.heat(id));
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        self.questions.due(env.cx.now).into_iter().for_each(|tag| self.wake(env, tag));
        self.reads.handle_timer(env);
        self.answers.handle_timer(env);
    }

    fn wake(&mut self, env: &mut Env, tag: u64) {
        let Some(step) = self.questions.update(tag, |it| it.handle_timer(env, &self.choice)) else { return };
        let Some(&Question { id, ref cached, .. }) = self.questions.get(tag) else { return };
        match step {
            Step::Waiting => {}
            Step::LeaveMembers => self.reads.cancel(tag),
            Step::HubsFail { has_any_taken: true, .. } if env.ring.weather().is_cut_off() => {
                self.answered.push_back((tag, Progress::OutOfReach));
            }
            // If the fault lies with the members, every reader in the ring comes to this at once.
            Step::HubsFail { has_any_replied, .. } => {
                if !has_any_replied
                    || self.hot.peek(&id).is_none_or(|heat| env.cx.rng.u8(..u8::MAX) < heat.direct)
                {
                    self.reads.begin(env, sheddable(tag, id), cached.clone());
                }
            }
            Step::Alone => {
                self.reads.begin(env, paced(tag, id, 1), cached.clone());
                self.questions.remove(tag);
            }
        }
    }

    /// The caller finishes a get that is done.
    pub fn poll(&mut self, env: &mut Env) -> Option<(u64, Progress)> {
        self.reads.poll(env).or_else(|| self.answered.pop_front())
    }

    pub fn next_timer(&self) -> Time {
        self.reads.next_timer().min(self.questions.next_timer()).min(self.answers.next_timer())
    }
}
