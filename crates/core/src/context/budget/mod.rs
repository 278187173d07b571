//! One budget for all that a node sends: what the uplink can't take yet waits here, in order of urgency.
//!
//! In the modem's queue, the seal that would end a flood is dropped with the flood.

mod gauge;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use self::gauge::Gauge;
pub(crate) use self::gauge::NEIGHBOURS;
use super::Outbox;
use super::uplink::DATAGRAMS_LEN_MAX;
use crate::types::{Contact, Id, Kind, Spending, Time, codec, ms};
use crate::wire::{Class, Message, ToOrderer};

/// What a datagram has besides its messages.
const HEADERS_LEN: usize = 70;
/// What may go at once after a rest: this much time's worth, and a few writes on any line.
const BURST: Duration = ms(20);
const BURST_LEN_MIN: f64 = 16_000.0;
const MEMORY: Duration = ms(3000);
const LEFT_PARTS_MAX: f64 = 2.0;
/// About all that a slow line's queue holds. A fast one's is too long to search.
const REPEATS_SOUGHT: usize = 128;
/// So much of the line's time in replies keeps it busy. Further ones are better made when it has room.
pub(crate) const REPLIES_HELD: Duration = ms(20);
const FULL_WAIT: Duration = ms(40);
const WAKE_GAP: Duration = ms(2);

/// Its sender will have sent an older message again.
fn wait_max(kind: Kind) -> Duration {
    match kind.class() {
        Class::Vital | Class::Write => ms(1000),
        Class::Request => ms(300),
        Class::Background => ms(500),
    }
}

/// What a byte weighs when kinds compete. One that sends little goes at once, and a flood of one starves no other.
fn weight(kind: Kind) -> u64 {
    match kind.class() {
        Class::Vital | Class::Write => 1,
        // A reply ends work that a request has begun.
        Class::Request if kind == Kind::Reply => 2,
        Class::Request => 4,
        Class::Background => 16,
    }
}

fn kinds() -> impl Iterator<Item = Kind> {
    Kind::ALL.into_iter().map(|(kind, _)| kind)
}

struct Waiting {
    to: Contact,
    message: Message,
    len: usize,
    since: Time,
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<Waiting>,
    len: usize,
    /// The weight of what it has sent. Time spent empty earns it no turns.
    served: u64,
}

impl Queue {
    fn pop(&mut self) -> Option<Waiting> {
        self.messages.pop_front().inspect(|first| self.len -= first.len)
    }
}

/// Times are the driver's, since the line does not slow with the protocol's clock.
#[derive(Default)]
pub(crate) struct Budget {
    gauge: Gauge,
    queues: [Queue; Kind::ALL.len()],
    /// The weight served by the kind that sent last.
    served: u64,
    /// The bytes that the line has yet to carry, if it is as fast as it seems.
    backlog: f64,
    /// What the work that has begun since the last spending will send.
    expected_len: usize,
    now: Time,
    /// The bytes of long messages that the transport still holds.
    unsent_len: u64,
    /// Bytes a second that have lately gone in datagrams.
    usual: f64,
    spending: Spending,
    /// In a lane, the attempts that have ended while the node held messages.
    withdrawn: Option<Vec<u64>>,
}

impl Budget {
    /// The bytes a second that this node may send. It grows while it is used, until the line's limit is met.
    pub fn rate(&self) -> u64 {
        self.gauge.rate as u64
    }

    /// The bytes a second that it has lately sent in datagrams.
    pub fn usual(&self) -> u64 {
        self.usual as u64
    }

    /// What all else leaves of the rate to work that now sends so many bytes a second, and at least a part.
    pub fn left_for(&self, own: f32) -> f32 {
        (self.gauge.rate - (self.usual - f64::from(own)).max(0.0)).max(self.gauge.rate / LEFT_PARTS_MAX)
            as f32
    }

    /// How long a message of that class would wait here now.
    pub fn wait(&self, class: Class) -> Duration {
        let held = |classes: RangeInclusive<usize>| -> usize {
            let ahead = kinds().filter(|kind| classes.contains(&(kind.class() as usize)));
            ahead.map(|kind| self.queues[kind as usize].len).sum()
        };
        let (vital, rest) = (held(0..=0), held(1..=class as usize));
        // Vital messages take turns with the rest, so a flood of them at most doubles the wait.
        let len = rest + if class == Class::Vital { vital } else { vital.min(rest) };
        self.time_for(self.overdraft() + (len + self.expected_len) as f64)
    }

    /// Lets [`Budget::wait`] count messages that are still in the outbox, or yet to be made.
    pub fn expect(&mut self, len: usize) {
        self.expected_len += len;
    }

    /// Whether there is room for what can be done without, such as a spare copy.
    pub fn has_room(&self, class: Class) -> bool {
        self.wait(class).is_zero()
    }

    /// Whether more than a burst waits here.
    pub fn is_full(&self) -> bool {
        self.wait(Class::Request) > FULL_WAIT
    }

    /// Whether the replies that wait here, and so many bytes more, could leave the line idle.
    pub fn has_room_for_replies(&self, len: usize) -> bool {
        self.time_for((self.queues[Kind::Reply as usize].len + len) as f64) < REPLIES_HELD
    }

    /// What has been [expected](Budget::expect) since the last spending.
    pub fn expected_len(&self) -> usize {
        self.expected_len
    }

    /// How long so many bytes may take between this node and another, whose line is not known.
    pub fn transfer_time(&self, len: usize) -> Duration {
        Duration::from_secs_f64(len as f64 / self.gauge.rate.min(gauge::RATE_FIRST))
    }

    fn time_for(&self, len: f64) -> Duration {
        Duration::from_secs_f64(len.max(0.0) / self.gauge.rate)
    }

    fn overdraft(&self) -> f64 {
        // A node that seldom gets to run must send more each time.
        let burst = BURST + 2 * self.gauge.strain;
        self.backlog - (self.gauge.rate * burst.as_secs_f64()).max(BURST_LEN_MIN)
    }

    fn is_holding(&self) -> bool {
        self.queues.iter().any(|queue| queue.len > 0)
    }

    pub fn spending(&self) -> Spending {
        Spending { rate: self.rate(), ..self.spending }
    }

    pub fn next_timer(&self) -> Time {
        if self.is_holding() { self.now + self.time_for(self.overdraft()).max(WAKE_GAP) } else { Time::NEVER }
    }

    pub fn set_time(&mut self, now: Time) {
        self.gauge.forget_old_limit(now);
        let elapsed = now - std::mem::replace(&mut self.now, now);
        self.usual *= MEMORY.div_duration_f64(MEMORY + elapsed);
        self.backlog = (self.backlog - self.gauge.rate * elapsed.as_secs_f64()).max(0.0);
    }

    pub fn set_strain(&mut self, round: Duration) {
        self.gauge.strain = round;
    }

    pub fn set_has_lanes(&mut self, has_lanes: bool) {
        self.gauge.has_lanes = has_lanes;
    }

    pub fn note_pause(&mut self) {
        self.gauge.forget_samples();
    }

    /// The line has changed, so what was learned of it is out of date.
    pub fn forget_limit(&mut self) {
        self.gauge.forget_limit();
    }

    /// Long messages fill the line too, as they leave.
    pub fn note_unsent(&mut self, len: u64) {
        self.gauge.total += std::mem::replace(&mut self.unsent_len, len).saturating_sub(len);
    }

    pub fn wants_ping(&self) -> bool {
        self.gauge.wants_ping(self.now, self.is_holding())
    }

    pub fn is_ignored_by(&self, neighbour: Id, timeout: Duration) -> bool {
        self.gauge.is_ignored_by(neighbour, self.now, timeout)
    }

    /// See [`Gauge::note_way`].
    pub fn note_way(&mut self, to: Id, way: u64) {
        self.gauge.note_way(to, way);
    }

    pub fn note_ping(&mut self, to: Id, echo: u32) {
        self.gauge.note_ping(self.now, to, echo);
    }

    /// Whether the ping was the budget's own.
    pub fn handle_pong(&mut self, from: Id, echo: u32) -> bool {
        self.gauge.handle_pong(self.now, from, echo)
    }

    /// Leaves in the outbox what may go now. Messages that cross no uplink are only counted.
    pub fn spend(&mut self, outbox: &mut Outbox, crosses_uplink: bool) {
        self.expected_len = 0;
        outbox.retain(|&(to, is_bulk), messages| {
            let (was_empty, mut headers_len) = (messages.is_empty(), HEADERS_LEN);
            messages.retain_mut(|message| {
                let len = codec::encoded_len(message) + std::mem::take(&mut headers_len);
                let has_passed = self.pass(message, len, is_bulk, crosses_uplink);
                if !has_passed {
                    self.hold(to, std::mem::replace(message, Message::DirectPathWorks), len);
                }
                has_passed
            });
            was_empty || !messages.is_empty()
        });
        if self.is_holding() {
            self.release(outbox);
        }
    }

    /// For a short message with a packet to itself. If it must wait, it is left to [`Budget::spend`].
    pub fn pass_alone(&mut self, message: &Message, len: usize, crosses_uplink: bool) -> bool {
        self.pass(message, HEADERS_LEN + len, false, crosses_uplink)
    }

    /// Counts a message as sent, unless it must wait.
    fn pass(&mut self, message: &Message, len: usize, is_bulk: bool, crosses_uplink: bool) -> bool {
        let kind = if is_bulk && message.kind() != Kind::News { Kind::Copy } else { message.kind() };
        if crosses_uplink && (is_bulk || len > DATAGRAMS_LEN_MAX) {
            self.unsent_len += len as u64;
        } else if crosses_uplink {
            // A pulse must reach a node that was put back before the requests that follow it.
            let may_wait = !matches!(message, Message::Pulse(_));
            if may_wait && (self.is_holding() || self.overdraft() > 0.0) {
                return false;
            }
            self.charge(len);
        }
        self.spending.sent[kind as usize] += len as u64;
        true
    }

    /// Counts bytes that go along with a message which has passed.
    pub fn add_to(&mut self, message: &Message, len: usize, crosses_uplink: bool) {
        self.spending.sent[message.kind() as usize] += len as u64;
        if crosses_uplink {
            self.charge(len);
        }
    }

    fn charge(&mut self, len: usize) {
        // A modem would have dropped what is further behind.
        self.backlog = (self.backlog + len as f64).min(self.gauge.rate);
        self.gauge.total += len as u64;
        self.usual += len as f64 / MEMORY.as_secs_f64();
    }

    fn hold(&mut self, to: Contact, message: Message, len: usize) {
        let queue = &mut self.queues[message.kind() as usize];
        // A message that is sent again while it still waits here would only hold up others.
        let mut latest = queue.messages.iter().rev().take(REPEATS_SOUGHT);
        if latest.any(|it| it.len.abs_diff(len) <= HEADERS_LEN && it.to == to && it.message == message) {
            self.spending.shed[message.kind() as usize] += len as u64;
            return;
        }
        (queue.len, queue.served) = (queue.len + len, queue.served.max(self.served));
        queue.messages.push_back(Waiting { to, message, len, since: self.now });
    }

    /// Drops the copies of an attempt that has ended.
    pub fn withdraw(&mut self, serial: u64) {
        match &mut self.withdrawn {
            Some(withdrawn) => withdrawn.push(serial),
            None => self.withdraw_all(&[serial]),
        }
    }

    /// Makes a lane's budget tell the same waits as the node's, which alone holds messages.
    pub fn mirror(&mut self, node: &Budget) {
        (self.gauge.rate, self.gauge.strain) = (node.gauge.rate, node.gauge.strain);
        (self.backlog, self.expected_len, self.usual) = (node.backlog, node.expected_len, node.usual);
        self.queues.iter_mut().zip(&node.queues).for_each(|(own, theirs)| own.len = theirs.len);
        self.withdrawn = node.is_holding().then(Vec::new);
    }

    pub fn withdraw_as(&mut self, lane: &mut Budget) {
        if let Some(serials) = lane.withdrawn.take().filter(|serials| !serials.is_empty()) {
            self.withdraw_all(&serials);
        }
    }

    fn withdraw_all(&mut self, serials: &[u64]) {
        let is_copy = |it: &mut Waiting| matches!(&it.message, Message::Orderer(ToOrderer::Submit(submit)) if serials.contains(&submit.serial));
        for (queue, shed) in self.queues.iter_mut().zip(&mut self.spending.shed) {
            queue.messages.retain_mut(|waiting| {
                let len = if is_copy(waiting) { waiting.len } else { 0 };
                (queue.len, *shed) = (queue.len - len, *shed + len as u64);
                len == 0
            });
        }
    }

    fn release(&mut self, outbox: &mut Outbox) {
        self.shed(|age, _| age);
        while self.overdraft() <= 0.0
            && let Some(kind) = self.next_kind()
            && let Some(Waiting { to, message, len, .. }) = self.queues[kind as usize].pop()
        {
            self.served = self.queues[kind as usize].served;
            self.queues[kind as usize].served += weight(kind) * len as u64;
            self.charge(len);
            self.spending.sent[kind as usize] += len as u64;
            outbox.entry((to, false)).or_default().push(message);
        }
        // The oldest go, so that what does get through a flood is fresh.
        self.shed(|_, time_to_send| time_to_send);
    }

    fn next_kind(&self) -> Option<Kind> {
        let queue = |kind: &Kind| &self.queues[*kind as usize];
        kinds().filter(|kind| queue(kind).len > 0).min_by_key(|kind| queue(kind).served)
    }

    /// `wait` is given the age of a queue's first message, and the time that the whole queue would take.
    fn shed(&mut self, wait: impl Fn(Duration, Duration) -> Duration) {
        for kind in kinds() {
            let at = kind as usize;
            while let Some(first) = self.queues[at].messages.front()
                && wait(self.now - first.since, self.time_for(self.queues[at].len as f64)) > wait_max(kind)
            {
                self.spending.shed[at] += first.len as u64;
                self.queues[at].pop();
            }
        }
    }
}
