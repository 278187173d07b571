//! Learning this node's position, and deciding when it is worth publishing.
//!
//! A newcomer measures its first position before it joins, so that one broadcast and one placement do. After
//! that the position is checked against round trips that other traffic has measured. Only if those speak
//! against it does a survey ping some peers, to make sure.

use std::time::Duration;

use crate::context::Context;
use crate::placement::{Sample, better_position, fit_position};
use crate::types::{Contact, Id, Peer, Position, Time, ms, secs};

pub(super) const LANDMARKS: usize = 32;
/// Fewer round trips than this fit some other position better by chance, unless they are to half of the ring.
const SAMPLES_MIN: usize = 16;
const ROUNDS: u8 = 3;
const ROUND_TIME: Duration = ms(700);
/// Reviews are this far apart for each node of the ring, so that all of it publishes 20 positions a second at most.
const GAP_PER_NODE: Duration = ms(50);
const GAP_MIN: Duration = secs(3);
/// Gaps double with each survey, up to this or twice the least.
const GAP_MAX: Duration = secs(300);
/// If all peers are equally far to within this, the ring is on one network and needs no positions.
const ONE_NETWORK_MS: f32 = 20.0;

struct Landmark {
    peer: Peer,
    round_trips_ms: Vec<f32>,
}

impl Landmark {
    /// The shortest round trip. Given several tries, it counts only if another bears it out.
    fn round_trip_ms(&self, tries: u8) -> Option<f32> {
        let least = self.round_trips_ms.iter().copied().min_by(f32::total_cmp)?;
        let alike = self.round_trips_ms.iter().filter(|other| **other <= 1.1 * least + 10.0).count();
        (alike > 1 || tries == 1).then_some(least)
    }
}

struct Survey {
    landmarks: Vec<Landmark>,
    rounds: u8,
    rounds_begun: u8,
    due: Time,
}

pub(super) enum Step {
    Ping(Vec<Contact>),
    /// The survey is over, perhaps with a position to publish.
    Done(Option<Position>),
}

pub(super) struct Locator {
    survey: Option<Survey>,
    reviewed_at: Time,
    /// The part of the gap that this node waits, so that nodes that start together don't publish together.
    phase: f32,
    surveys: u32,
}

impl Locator {
    pub fn new(cx: &mut Context) -> Locator {
        Locator { survey: None, reviewed_at: cx.now, phase: cx.rng.f32(), surveys: 0 }
    }

    pub fn next_timer(&self) -> Time {
        self.survey.as_ref().map_or(Time::NEVER, |survey| survey.due)
    }

    /// Says whether the join must wait. It waits for one round of pings, once.
    pub fn survey_before_joining(&mut self, cx: &Context, successors: &[Peer]) -> bool {
        let landmarks = successors.iter().filter(|peer| peer.position().is_some() && !cx.is_me(peer));
        if self.surveys == 0 && cx.me.position().is_none() && landmarks.clone().next().is_some() {
            self.begin(cx, landmarks.take(LANDMARKS).cloned().collect(), 1);
        }
        self.survey.is_some()
    }

    pub fn take_review(&mut self, cx: &mut Context, ring_size: usize) -> bool {
        let least = GAP_MIN.max(GAP_PER_NODE * ring_size as u32);
        let gap = (least * (1 << self.surveys.min(8))).min(GAP_MAX.max(2 * least));
        let is_due = self.survey.is_none() && cx.now - self.reviewed_at >= gap.mul_f32(self.phase);
        if is_due {
            (self.reviewed_at, self.phase) = (cx.now, 0.5 + cx.rng.f32() / 2.0);
        }
        is_due
    }

    /// Whether the round trips that are known anyway call for a survey.
    pub fn is_in_doubt(cx: &mut Context, measured: &[Sample], ring_size: usize) -> bool {
        cx.me.position().is_none_or(|present| {
            measured.len() >= SAMPLES_MIN.min(ring_size / 2)
                && better_position(present, measured, &mut cx.rng).is_some()
        })
    }

    /// If none of the landmarks has a position, this node is to be the first with one.
    pub fn survey(&mut self, cx: &Context, landmarks: Vec<Peer>) {
        self.begin(cx, landmarks, ROUNDS);
    }

    fn begin(&mut self, cx: &Context, landmarks: Vec<Peer>, rounds: u8) {
        let landmarks =
            landmarks.into_iter().map(|peer| Landmark { peer, round_trips_ms: Vec::new() }).collect();
        self.survey = Some(Survey { landmarks, rounds, rounds_begun: 0, due: cx.now });
        self.surveys += 1;
    }

    pub fn note_round_trip(&mut self, id: Id, took: Duration, now: Time) {
        let Some(survey) = &mut self.survey else { return };
        let has_room =
            |it: &&mut Landmark| it.peer.id() == id && it.round_trips_ms.len() < 2 * usize::from(ROUNDS);
        if let Some(landmark) = survey.landmarks.iter_mut().find(has_room) {
            landmark.round_trips_ms.push(took.as_secs_f32() * 1000.0);
        }
        if survey.rounds == 1 && survey.landmarks.iter().all(|it| !it.round_trips_ms.is_empty()) {
            survey.due = now;
        }
    }

    pub fn handle_timer(&mut self, cx: &mut Context) -> Option<Step> {
        let survey = self.survey.as_mut().filter(|survey| survey.due <= cx.now)?;
        if survey.rounds_begun < survey.rounds {
            (survey.rounds_begun, survey.due) = (survey.rounds_begun + 1, cx.now + ROUND_TIME);
            return Some(Step::Ping(survey.landmarks.iter().map(|it| it.peer.contact).collect()));
        }
        Some(Step::Done(self.survey.take()?.conclude(cx)))
    }
}

impl Survey {
    fn conclude(self, cx: &mut Context) -> Option<Position> {
        let measured =
            || self.landmarks.iter().filter_map(|it| Some((&it.peer, it.round_trip_ms(self.rounds)?)));
        // An overloaded machine measures its own queues, and a node that is cut off sees one side.
        if cx.pace.is_slowed() || 2 * measured().count() <= self.landmarks.len() {
            return None;
        }
        let sample =
            |(peer, round_trip_ms): (&Peer, f32)| Some(Sample { landmark: peer.position()?, round_trip_ms });
        let samples: Vec<Sample> = measured().filter_map(sample).collect();
        match cx.me.position() {
            Some(present) => better_position(present, &samples, &mut cx.rng),
            None => fit_position(&samples, &mut cx.rng).or_else(|| {
                let least = measured().map(|(_, round_trip)| round_trip).min_by(f32::total_cmp)?;
                let is_spread = measured().any(|(_, round_trip)| round_trip > least + ONE_NETWORK_MS);
                is_spread.then(|| Position { height: (least / 2.0) as u16, ..Position::default() })
            }),
        }
    }
}
