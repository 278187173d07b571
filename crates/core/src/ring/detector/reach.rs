//! Whether this node is on the smaller side of a cut in a large ring, as pings of random nodes tell.
//!
//! From there nearly everyone looks dead. Verdicts that got out as the cut healed would drop live nodes from every
//! table, so a verdict waits until answers lead silences by a margin that chance seldom gives the smaller side.

use std::time::Duration;

use crate::context::Context;
use crate::ring::signal::{Signal, TICK};
use crate::ring::view::View;
use crate::types::{Id, Time, ms, secs};

const LEAD_TO_BE_SURE: i32 = 8;
const LEAD_WHEN_CUT_OFF: i32 = -12;
const SAMPLES: usize = 16;
const SAMPLES_WHEN_CUT_OFF: usize = 3;
const ROUND_MIN: Duration = ms(500);
/// A round that nobody has answered lasts so long. This node's own line may have turned slow.
const UNANSWERED_ROUND: Duration = secs(1);
const SURE_TIME: Duration = secs(1);
/// After so long the rest of the ring is taken to be lost for good. Waiting spares news, whose cost grows with the ring.
const WAIT_PER_NODE: Duration = ms(100);
const WAIT_MAX: Duration = secs(300);

#[derive(Default)]
pub(super) struct Reach {
    poll: Option<Poll>,
    /// A silence that began before this needs no poll.
    sure_until: Time,
}

struct Poll {
    began: Time,
    /// Answers less silences.
    lead: i32,
    was_behind: bool,
    /// The nodes that have yet to answer, and when they count as silent.
    awaited: Vec<Id>,
    due: Time,
    asked_at: Time,
    has_answer: bool,
}

impl Reach {
    /// Whether this node knows which side it has been on since then. If not, it finds out.
    pub fn is_sure(&mut self, cx: &mut Context, view: &mut View, since: Time) -> bool {
        let is_sure = !view.is_ring_large(cx) || view.weather.is_cut_off || since < self.sure_until;
        if !is_sure && self.poll.is_none() {
            let (now, awaited) = (cx.now, Vec::new());
            self.poll = Some(Poll {
                began: now,
                lead: 0,
                was_behind: false,
                awaited,
                due: now,
                asked_at: now,
                has_answer: false,
            });
            view.signals.wake_at(cx.now);
        }
        is_sure
    }

    pub fn next_timer(&self) -> Time {
        self.poll.as_ref().map_or(Time::NEVER, |poll| poll.due)
    }

    /// Says whether a cut may just have healed.
    pub fn note_answer(&mut self, cx: &mut Context, view: &mut View, from: Id, lag: Duration) -> bool {
        let Some(poll) = &mut self.poll else { return false };
        let answers = poll.awaited.extract_if(.., |id| *id == from).count();
        poll.lead += answers as i32;
        if poll.lead - poll.awaited.len() as i32 >= LEAD_TO_BE_SURE {
            let was_behind = poll.was_behind;
            if self.conclude(view, cx.now + SURE_TIME) {
                view.weather.begin_reunion();
                // The rest of the ring holds this node dead, and would be slow to notice it again.
                view.signals.raise(Signal::CalledDead(cx.me.incarnation));
            }
            return was_behind;
        }
        if answers > 0 && !std::mem::replace(&mut poll.has_answer, true) && !view.weather.is_cut_off {
            // Whatever has held this answer up holds the rest up too.
            poll.due = (poll.asked_at + ROUND_MIN).max(cx.now + cx.links.stranger_timeout() + lag);
            view.signals.wake_at(poll.due);
        }
        if poll.awaited.is_empty() {
            // The end of a cut is then known in a few round trips.
            poll.due = cx.now;
            view.signals.wake_at(cx.now);
        } else if view.weather.is_cut_off && answers > 0 && poll.awaited.len() == 1 {
            // And one lost ping puts that off by a timeout, not by a whole round.
            poll.due = poll.due.min(poll.asked_at + cx.links.stranger_timeout());
            view.signals.wake_at(poll.due);
        }
        false
    }

    /// Says whether this node was cut off. If so, its verdicts have not reached the table, and are tried anew.
    fn conclude(&mut self, view: &mut View, sure_until: Time) -> bool {
        *self = Reach { poll: None, sure_until };
        if view.weather.is_cut_off {
            view.members.forget_verdicts();
        }
        std::mem::take(&mut view.weather.is_cut_off)
    }

    pub fn handle_timer(&mut self, cx: &mut Context, view: &mut View, lag: Duration) {
        let Some(poll) = self.poll.as_mut().filter(|poll| poll.due <= cx.now) else { return };
        let wait = WAIT_MAX.min(WAIT_PER_NODE * view.table.len() as u32);
        if cx.now - poll.began > wait {
            if self.conclude(view, cx.now + wait.max(SURE_TIME)) && view.chord.successors.is_empty() {
                view.table.clear(cx.now);
            }
            return;
        }
        let silences = std::mem::take(&mut poll.awaited).len();
        poll.lead = LEAD_WHEN_CUT_OFF.max(poll.lead - silences as i32);
        poll.was_behind |= poll.lead < 0;
        view.weather.is_cut_off |= poll.lead == LEAD_WHEN_CUT_OFF;
        let is_hopeless = poll.lead < LEAD_WHEN_CUT_OFF + SAMPLES_WHEN_CUT_OFF as i32;
        let (count, least_gap) = match view.weather.is_cut_off && is_hopeless && silences > 0 {
            true => (SAMPLES_WHEN_CUT_OFF, TICK),
            false if view.weather.is_cut_off => {
                (SAMPLES.min((LEAD_TO_BE_SURE + 1 - poll.lead).max(1) as usize), ROUND_MIN)
            }
            false => (SAMPLES, UNANSWERED_ROUND),
        };
        poll.due = cx.now + least_gap.max(cx.links.stranger_timeout() + lag);
        (poll.asked_at, poll.has_answer) = (cx.now, false);
        for _ in 0..count {
            match view.table.random(&mut cx.rng).filter(|peer| !cx.is_me(peer)) {
                Some(peer) => {
                    poll.awaited.push(peer.id());
                    view.chord.echoes.ping(cx, &peer.contact);
                }
                None => poll.lead += 1,
            }
        }
    }
}
