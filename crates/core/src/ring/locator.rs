//! Learning this node's position, and deciding when it is worth publishing.
//!
//! A newcomer measures its first position before it joins, so that one broadcast and one placement do. After
//! that the position is checked against round trips that other traffic has measured. Only if those speak
//! against it does a survey ping some peers, to make sure.

use std::time::Duration;

use super::env::Env;
use super::identity::Identity;
use super::signal::Signal;
use super::view::View;
use crate::context::Context;
use crate::placement::{Sample, better_position, fit_position};
use crate::types::{Id, Peer, Position, Span, Time, ms, secs, shard_of};

const LANDMARKS: usize = 32;
/// Fewer round trips than this fit some other position better by chance, unless they are to half of the ring.
const SAMPLES_MIN: usize = 16;
/// If most round trips are off by this much, a few will do. An idle node takes minutes to measure more.
const FAR_OFF_MS: f32 = 100.0;
/// So many of a ring's first positions are measured one at a time.
const ONE_BY_ONE: usize = 12;
const STALLED_REVIEWS: usize = 12;
const ROUNDS: u8 = 3;
const ROUND_TIME: Duration = ms(700);
/// Reviews are this far apart for each node of the ring, so that all of it publishes 20 positions a second at most.
const GAP_PER_NODE: Duration = ms(50);
/// For first positions, which take 20,000 nodes two minutes.
const FIRST_GAP_PER_NODE: Duration = ms(6);
const GAP_MIN: Duration = secs(3);
/// Gaps double with each survey, up to this or twice the least.
const GAP_MAX: Duration = secs(300);
/// If four fifths of the peers are equally far to within this, the ring is on one network and needs no positions.
/// The rest may only be slow.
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
    /// A join or the next node in turn waits for it, so each round ends with its last answer.
    is_awaited: bool,
    due: Time,
}

pub(super) struct Locator {
    survey: Option<Survey>,
    reviewed_at: Time,
    /// The part of the gap that this node waits, so that nodes that start together don't publish together.
    phase: f32,
    surveys: u32,
    /// Lookups of the ring's first nodes since the last answer. All go to one node, whose line they could keep full.
    unanswered: u32,
    /// The first node that this one waited for at the last review, and for how many reviews that has been so.
    stalled: (Option<Id>, usize),
    /// How many landmarks the position rests on, if this run measured it with too few.
    provisional: Option<usize>,
    /// The successor that a newcomer will ask once it has its position.
    joining_at: Option<Peer>,
}

impl Locator {
    pub fn new(cx: &mut Context) -> Locator {
        Locator {
            survey: None,
            reviewed_at: cx.now,
            phase: cx.rng.f32(),
            surveys: 0,
            unanswered: 0,
            stalled: (None, 0),
            provisional: None,
            joining_at: None,
        }
    }

    pub fn next_timer(&self) -> Time {
        self.survey.as_ref().map_or(Time::NEVER, |survey| survey.due)
    }

    /// Asks the owner of this node's place to be its successor. A newcomer first pings its successors, once.
    pub fn join_at(&mut self, Env { cx, view, .. }: &mut Env, owner: &Peer, successors: &[Peer]) {
        let is_newcomer = !view.chord.has_joined && !view.chord.is_gateway && cx.me.position().is_none();
        let landmarks = successors.iter().filter(|peer| peer.position().is_some() && !cx.is_me(peer));
        if is_newcomer && self.surveys == 0 && 2 * landmarks.clone().count() > successors.len() {
            self.begin(cx, landmarks.take(LANDMARKS).cloned().collect(), 1);
        }
        if is_newcomer && self.survey.is_some() {
            self.joining_at = Some(owner.clone());
        } else {
            view.chord.consider(cx, owner);
        }
    }

    pub fn tick(&mut self, Env { cx, view, .. }: &mut Env) {
        let is_placed = cx.me.position().is_some();
        // Until a node has a position its ranges are open to the loss of a region, so it doesn't wait for calm.
        let must_wait =
            view.weather.is_cut_off || is_too_busy(cx) || (is_placed && view.weather.is_storming());
        let has_ring =
            view.chord.successor().is_some() && (view.chord.predecessor.is_some() || view.chord.is_gateway);
        if !has_ring || must_wait || self.survey.is_some() {
            return;
        }
        // A gateway publishes nothing, so it need not wait its turn.
        let is_early = !is_placed
            && (view.chord.is_gateway
                || view.table.within(Span::ALL).flatten().take(LANDMARKS).any(|peer| cx.is_me(peer)));
        let gap_per_node = if is_placed { GAP_PER_NODE } else { FIRST_GAP_PER_NODE };
        // One whose survey failed has had its turn to publish, and until it does, its hot gets go to any hub.
        let is_prompt = is_early || (!is_placed && self.surveys > 0);
        let least_gap = GAP_MIN.max(gap_per_node * if is_prompt { 0 } else { view.table.len() as u32 });
        let awaits_turn = is_early && self.surveys + self.unanswered == 0;
        if !awaits_turn && !self.take_review(cx, least_gap) {
            return;
        }
        let is_unsure = is_unsure(cx, view);
        if !is_placed && view.table.is_capped() && view.known_peers().iter().any(has_position) {
            self.unanswered += 1;
            view.signals.raise(Signal::FirstNodesSought);
        } else if is_unsure || self.provisional.is_some() {
            let landmarks = self.choose_landmarks(cx, view, &view.known_peers());
            if !landmarks.is_empty() && (is_unsure || self.is_outgrown(landmarks.len())) {
                self.begin(cx, landmarks, ROUNDS);
            }
        }
    }

    /// A node whose table lacks the ring's first nodes has looked them up. Its neighbours alone would not do as
    /// landmarks: each node would rest on the one before it, and the errors would add up.
    pub fn handle_first_nodes(&mut self, Env { cx, view, .. }: &mut Env, mut peers: Vec<Peer>) {
        self.unanswered = 0;
        peers.extend(view.known_peers());
        peers.sort_by_key(|peer| peer.id());
        peers.dedup_by_key(|peer| peer.id());
        if cx.me.position().is_none() && self.survey.is_none() {
            let landmarks = self.choose_landmarks(cx, view, &peers);
            if !landmarks.is_empty() {
                self.begin(cx, landmarks, ROUNDS);
            }
        }
    }

    fn is_outgrown(&self, landmarks: usize) -> bool {
        self.provisional.is_some_and(|had| landmarks > 3 * had.max(1))
    }

    /// Random nodes that have a position, or none if it is not this node's turn. Nodes that all fit themselves to
    /// a few landmarks at once end in a tangle that no single move improves. So the first ones go in ID order,
    /// and the very first measures nodes that have no position.
    fn choose_landmarks(&mut self, cx: &mut Context, view: &View, peers: &[Peer]) -> Vec<Peer> {
        let others = || peers.iter().filter(|peer| peer.id() != view.me.id());
        let mut landmarks = cx.rng.choose_multiple(others().filter(|peer| has_position(peer)), LANDMARKS);
        if cx.me.position().is_none() && landmarks.len() < LANDMARKS {
            // One that doesn't know the others yet could take itself for the first.
            let last_needed = if landmarks.is_empty() { u8::MAX } else { shard_of(cx.me.id()) };
            let is_filling = (0..=last_needed).any(|shard| view.table.is_filling(shard));
            let waiting = others().take_while(|peer| peer.id() < view.me.id()).filter(|it| !has_position(it));
            let (first, ahead) =
                (waiting.clone().next().map(|it| it.id()), waiting.count() + usize::from(is_filling));
            // One that can't measure must not hold the rest up for ever, nor each of them anew.
            let (had, reviews) = self.stalled;
            self.stalled = (first, if !landmarks.is_empty() && had == first { reviews + 1 } else { 0 });
            if ahead > landmarks.len().saturating_sub(ONE_BY_ONE) + self.stalled.1 / STALLED_REVIEWS {
                landmarks.clear();
            } else if landmarks.is_empty()
                && peers.len() > cx.config.replicas.into()
                && view.chord.is_member()
                && !has_queues(cx)
            {
                landmarks = cx.rng.choose_multiple(others(), LANDMARKS);
            }
        }
        landmarks.into_iter().cloned().collect()
    }

    fn take_review(&mut self, cx: &mut Context, least: Duration) -> bool {
        let gap = (least * (1 << (self.surveys + self.unanswered).min(8))).min(GAP_MAX.max(2 * least));
        let is_due = cx.now - self.reviewed_at >= gap.mul_f32(self.phase);
        if is_due {
            (self.reviewed_at, self.phase) = (cx.now, 0.5 + cx.rng.f32() / 2.0);
        }
        is_due
    }

    fn begin(&mut self, cx: &Context, landmarks: Vec<Peer>, rounds: u8) {
        let landmarks =
            landmarks.into_iter().map(|peer| Landmark { peer, round_trips_ms: Vec::new() }).collect();
        let is_awaited = cx.me.position().is_none();
        self.survey = Some(Survey { landmarks, rounds, rounds_begun: 0, is_awaited, due: cx.now });
        self.surveys += 1;
    }

    pub fn note_round_trip(&mut self, id: Id, took: Duration, now: Time) {
        let Some(survey) = &mut self.survey else { return };
        let has_room =
            |it: &&mut Landmark| it.peer.id() == id && it.round_trips_ms.len() < 2 * usize::from(ROUNDS);
        if let Some(landmark) = survey.landmarks.iter_mut().find(has_room) {
            landmark.round_trips_ms.push(took.as_secs_f32() * 1000.0);
        }
        let has_answered = |it: &Landmark| it.round_trips_ms.len() >= survey.rounds_begun.into();
        if survey.is_awaited && survey.landmarks.iter().all(has_answered) {
            survey.due = now;
        }
    }

    pub fn handle_timer(&mut self, env: &mut Env) {
        let Some(survey) = self.survey.as_mut().filter(|survey| survey.due <= env.cx.now) else { return };
        if survey.rounds_begun < survey.rounds {
            (survey.rounds_begun, survey.due) = (survey.rounds_begun + 1, env.cx.now + ROUND_TIME);
            return survey
                .landmarks
                .iter()
                .for_each(|it| env.view.chord.echoes.ping(env.cx, &it.peer.contact));
        }
        if let Some((position, landmarks)) =
            self.survey.take().and_then(|survey| self.conclude(env.cx, &survey))
        {
            if env.cx.me.position().is_none() {
                // A first position may be rough, and surveys that came to nothing must not put off its review.
                self.surveys = 1;
            }
            self.provisional = Some(landmarks).filter(|count| *count < LANDMARKS / 3);
            Identity::revise(env, |me| me.set_position(position));
        }
        if let Some(successor) = self.joining_at.take() {
            env.view.chord.consider(env.cx, &successor);
        }
    }

    /// The position to publish, if any, and how many landmarks it rests on.
    fn conclude(&self, cx: &Context, survey: &Survey) -> Option<(Position, usize)> {
        let measured =
            || survey.landmarks.iter().filter_map(|it| Some((&it.peer, it.round_trip_ms(survey.rounds)?)));
        // An overloaded machine measures its own queues, and a node that is cut off sees one side.
        if is_too_busy(cx) || 2 * measured().count() <= survey.landmarks.len() {
            return None;
        }
        let sample =
            |(peer, round_trip_ms): (&Peer, f32)| Some(Sample { landmark: peer.position()?, round_trip_ms });
        let samples: Vec<Sample> = measured().filter_map(sample).collect();
        let position = match cx.me.position().filter(|_| !self.is_outgrown(samples.len())) {
            Some(present) => better_position(present, &samples),
            None => fit_position(&samples).or_else(|| {
                let least = measured().map(|(_, round_trip)| round_trip).min_by(f32::total_cmp)?;
                let farther =
                    measured().filter(|(_, round_trip)| *round_trip > least + ONE_NETWORK_MS).count();
                let is_spread = 5 * farther > measured().count() && !has_queues(cx);
                is_spread.then(|| Position {
                    height: (least / 2.0) as u16,
                    remoteness: least as u16,
                    ..Position::default()
                })
            }),
        };
        Some((position?, samples.len()))
    }
}

fn has_position(peer: &Peer) -> bool {
    peer.position().is_some()
}

/// A first position that is a little off is better than none.
fn is_too_busy(cx: &Context) -> bool {
    if cx.me.position().is_some() { cx.pace.is_slowed() || has_queues(cx) } else { cx.pace.is_swamped() }
}

/// They would make one network seem spread out, or a position seem wrong.
fn has_queues(cx: &Context) -> bool {
    cx.links.has_queues_of(Duration::from_secs_f32(ONE_NETWORK_MS / 1000.0))
}

/// Whether the round trips that are known anyway call for a survey.
fn is_unsure(cx: &Context, view: &View) -> bool {
    let Some(present) = cx.me.position() else { return true };
    let sample = |(id, took): (Id, Duration)| {
        Some(Sample { landmark: view.peer(id)?.position()?, round_trip_ms: took.as_secs_f32() * 1000.0 })
    };
    let samples: Vec<Sample> = cx.links.shortest_round_trips().filter_map(sample).take(LANDMARKS).collect();
    let is_far_off =
        |it: &&Sample| (present.round_trip_ms(it.landmark) as f32 - it.round_trip_ms).abs() > FAR_OFF_MS;
    let is_flagrant = samples.iter().filter(is_far_off).count() > (samples.len() / 2).max(2);
    (is_flagrant || samples.len() >= SAMPLES_MIN.min(view.known_peer_count() / 2))
        && better_position(present, &samples).is_some()
}
