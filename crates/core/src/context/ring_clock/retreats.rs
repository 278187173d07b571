//! The steps back that this node and its fellows have lately made. A right clock among slow ones looks like a fast one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::types::{Id, ms};
use crate::wire::{Retreat, RingTime};

/// Fellows are told once it has given back so much more. A calm ring's corrections stay well under it.
const UNTOLD_MAX: Duration = ms(250);
/// Steps that are closer together than one part in so many of their life count as one, at the later time.
const PARTS: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct Retreats {
    life_micros: i64,
    /// The oldest first.
    own: Vec<Retreat>,
    untold: Duration,
    heard: BTreeMap<Id, Vec<Retreat>>,
}

impl Retreats {
    pub(super) fn kept_for(life: Duration) -> Retreats {
        Retreats { life_micros: life.as_micros() as i64, ..Retreats::default() }
    }

    pub(super) fn forget_old(&mut self, now: RingTime) {
        let is_recent = |it: &Retreat| now.lead_over(it.to).abs() < self.life_micros;
        self.heard.retain(|_, known| known.iter().any(is_recent));
        self.own.retain(is_recent);
        if self.own.is_empty() {
            self.untold = Duration::ZERO;
        }
    }

    pub(super) fn add(&mut self, step: Duration, now: RingTime) {
        self.untold += step;
        let part = |time: RingTime| time.0 / (self.life_micros as u64 / PARTS as u64).max(1);
        let joined = self.own.extract_if(.., |it| part(it.to) >= part(now)).map(|it| it.by_ms);
        let by_ms = joined.fold(step.as_millis().try_into().unwrap_or(u32::MAX), u32::saturating_add);
        self.own.push(Retreat { to: now, by_ms });
    }

    pub fn take_news(&mut self) -> Option<Vec<Retreat>> {
        (self.untold > UNTOLD_MAX).then(|| {
            self.untold = Duration::ZERO;
            self.own.clone()
        })
    }

    pub fn hear(&mut self, from: Id, mut retreats: Vec<Retreat>) {
        retreats.drain(..retreats.len().saturating_sub(2 * PARTS));
        let (known, last) = (self.heard.entry(from).or_default(), |it: &[Retreat]| it.last().map(|it| it.to));
        if last(&retreats) >= last(known) {
            *known = retreats;
        }
    }

    /// This node's own, and those of each peer that passes.
    pub fn of(&self, counts: impl Fn(Id) -> bool) -> impl Iterator<Item = &[Retreat]> {
        let heard = self.heard.iter().filter(move |(id, _)| counts(**id)).map(|(_, it)| it);
        heard.chain([&self.own]).map(Vec::as_slice)
    }
}

/// The ring's clock runs at each rate, and the right one steps back at each interval and phase. A write has 9 s of 10.
#[test]
fn no_write_begins_after_its_deadline_by_a_right_clock_nor_is_refused_long_before() {
    use crate::wire::Date;
    let life = Duration::from_secs(15);
    for (percent, gap) in (12..100).flat_map(|percent| [250, 600, 1000].map(|gap| (percent, gap))) {
        let ring_time = |real_ms: u64| RingTime(real_ms * 10 * percent);
        for arrived in (20_000..21_000).step_by(125) {
            let (mut member, mut orderer) = (Retreats::kept_for(life), Retreats::kept_for(life));
            let begin_by = RingTime(ring_time(arrived).0 + 9_000_000);
            let date = Date::plain(begin_by, 9000);
            let refused_at = (0..).step_by(25).find(|&real| {
                let now = ring_time(real);
                if real % gap == 0 {
                    member.forget_old(now);
                    member.add(ms(gap * (100 - percent) / 100), now);
                    member.take_news().into_iter().for_each(|news| orderer.hear(Id(1), news));
                }
                now >= begin_by || orderer.of(|_| true).any(|it| date.is_past_without(it, now))
            });
            let lasted = refused_at.unwrap() - arrived;
            let least = if percent < 50 { 0 } else { 7000 };
            assert!((least..=10_000).contains(&lasted), "{lasted} ms at {percent}%, in steps of {gap} ms");
        }
    }
}
