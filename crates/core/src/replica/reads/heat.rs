//! Which keys this member is asked for too often, and what it grants their readers.
//!
//! Hot keys share a part of the uplink. Within a key's share, readers that keep to grants come first.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::crowd::Crowd;
use super::rate::{MEMORY, Rate};
use crate::context::Context;
use crate::types::{Id, Record, Time, codec, ms};
use crate::wire::{Class, Content, Grant, Read, Report, SHORT_MESSAGE_LEN};

const KEYS_MAX: usize = 1024;
/// How far a key may run ahead of its share before each further step of shedding.
const DEBT_STEP: Duration = ms(200);
/// Until replies queue for so long, readers that have no other way are answered beyond the share.
const QUEUE_MAX: Duration = ms(20);
/// A get must have time for a few tries.
const GAP_MAX_MS: u16 = 400;
/// A key with fewer reads in a second is not hot, however long its record.
const READS_MIN: f32 = 3.0;

#[derive(Default)]
struct Key {
    is_hot: bool,
    /// Gets in the whole ring, however few reads they have come to.
    gets: Rate,
    /// Of the readers that keep to grants: their reads, the bytes sent to them, and who they are.
    paced_reads: Rate,
    paced_len: Rate,
    paced: FxHashSet<Id>,
    paced_earlier: usize,
    /// Bytes sent to anyone.
    len: Rate,
    record_len: usize,
    /// When the key's share will have carried all of its replies so far.
    paid_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Treatment {
    /// The key has too few readers for anything to be worth keeping.
    Answer,
    /// `has_room` if it could afford to send every reader the record.
    AnswerOften {
        has_room: bool,
    },
    Refuse,
    /// Even refusals would fill the line.
    Ignore,
}

/// A grant comes with the answer if its key is hot.
pub(super) type Admitted = (Treatment, Option<Grant>);

#[derive(Default)]
pub(super) struct Heat {
    keys: FxHashMap<Id, Key>,
    crowd: Crowd,
    hot_keys: usize,
    hot_len: Rate,
    tidy_at: Time,
}

/// For a member that lacks processor time, whatever room its line has. A hub gains nothing by two reads in one of its rounds.
pub(super) fn cut_back(cx: &Context, grant: Grant) -> Grant {
    let round_ms = cx.links.strain.as_millis().min(GAP_MAX_MS.into()) as u16;
    Grant { gap_ms: grant.gap_ms.max(round_ms), direct: 0 }
}

impl Heat {
    /// Counts a read, unless it `is_repeat` of one that was answered.
    pub fn admit(
        &mut self,
        cx: &Context,
        from: Id,
        read: &Read,
        ring_size: usize,
        is_repeat: bool,
    ) -> Admitted {
        let (now, tuning) = (cx.now, &cx.config.tuning);
        self.tidy(now);
        let share = self.share(cx, read.id);
        let key = self.keys.entry(read.id).or_default();
        let readers = if is_repeat { 0 } else { read.readers.unwrap_or(1).into() };
        let is_plain = !(key.is_hot || read.readers.is_some() || is_repeat);
        self.crowd.add(now, is_plain.then_some(from), if key.is_hot { readers } else { 0 });
        let gets = key.gets.add(now, readers);
        if read.readers.is_some() && key.is_hot {
            key.paced.insert(from);
        }
        let debt = (key.paid_at - now).div_duration_f32(DEBT_STEP);
        // What it would take to answer everyone, most of them with the record.
        let direct_len = gets * (SHORT_MESSAGE_LEN + key.record_len * 2 / 3) as f32;
        let has_crowd =
            |gets: f32| gets > tuning.hot_key_reads.into() && ring_size >= tuning.crowded_ring_min;
        let was_hot = key.is_hot;
        // A full line leaves every key a small share. Hubs would combine nothing of the lesser ones, and multiply their tries.
        let of_idle_share = direct_len * tuning.hot_share_parts as f32 / cx.budget.rate() as f32;
        key.is_hot = debt > 1.0 && gets > READS_MIN && of_idle_share > 0.5
            || has_crowd(gets) && self.crowd.is_too_large(tuning)
            || was_hot && (of_idle_share > 0.25 || has_crowd(2.0 * gets));
        self.hot_keys = (self.hot_keys + usize::from(key.is_hot)).saturating_sub(was_hot.into());
        if key.is_hot && !was_hot {
            self.crowd.note_hot(gets);
        }
        let answer = Treatment::AnswerOften { has_room: 2.0 * direct_len < share };
        if !key.is_hot {
            return (if gets > READS_MIN { answer } else { Treatment::Answer }, None);
        }
        let treatment = match (debt as u32, read.may_be_shed) {
            (1.., _) if is_repeat => Treatment::Ignore,
            (0, _) | (1, false) => answer,
            // A hub that is ignored sends its readers to further hubs.
            _ if read.readers.is_some() => answer,
            // The write that waits for this costs less than its next canvass.
            _ if read.orderer == Some(cx.me.boot) => answer,
            // Writers that ask for the route come after hubs, or the writes of a key could take its gets down.
            (2, false) if read.assumed != 0 => answer,
            (_, false) if cx.budget.wait(Class::Request) < QUEUE_MAX => answer,
            (1, true) => Treatment::Refuse,
            _ => Treatment::Ignore,
        };
        let for_router =
            if ring_size < tuning.crowded_ring_min { 1.0 } else { self.crowd.direct(tuning, ring_size) };
        (treatment, Some(key.grant(share, direct_len, for_router)))
    }

    /// Bytes a second: what other hot keys leave, and at least an equal part.
    fn share(&self, cx: &Context, id: Id) -> f32 {
        let hot_len = if self.hot_keys == 0 { 0.0 } else { self.hot_len.per_second };
        let all = cx.budget.left_for(hot_len) / cx.config.tuning.hot_share_parts as f32;
        let own = self.keys.get(&id).filter(|key| key.is_hot).map_or(0.0, |key| key.len.per_second);
        let others = if self.hot_keys == 0 { 0.0 } else { (self.hot_len.per_second - own).max(0.0) };
        (all - others).max(all / self.hot_keys.max(1) as f32)
    }

    pub fn charge(&mut self, cx: &Context, read: &Read, reply: &Report) {
        let route_len = reply.route.as_ref().map_or(0, codec::encoded_len);
        self.charge_for(cx, read, reply.state.map(|it| it.content), reply.record.as_ref(), route_len);
    }

    /// For a reply that names `content`, and carries `record` and so many other bytes.
    pub fn charge_for(
        &mut self,
        cx: &Context,
        read: &Read,
        content: Option<Content>,
        record: Option<&Record>,
        more: usize,
    ) {
        let (now, share) = (cx.now, self.share(cx, read.id));
        let Some(key) = self.keys.get_mut(&read.id) else { return };
        // A long record goes behind all short messages, so it takes little from other keys.
        let record = record.map_or(0, |it| it.len().min(cx.config.tuning.piece_len as usize));
        let len = SHORT_MESSAGE_LEN + record + more;
        let cost = Duration::from_secs_f32(len as f32 / share.max(1.0));
        key.paid_at = (key.paid_at.max(now) + cost).min(now + 4 * DEBT_STEP);
        if let Some(Content::Present { len, .. }) = content {
            key.record_len = len as usize;
        }
        key.len.add(now, len);
        key.paced_reads.add(now, read.readers.is_some().into());
        key.paced_len.add(now, if read.readers.is_some() { len } else { 0 });
        self.hot_len.add(now, if key.is_hot { len } else { 0 });
    }

    fn tidy(&mut self, now: Time) {
        if self.keys.len() >= KEYS_MAX {
            self.keys.retain(|_, key| key.gets.per_second > READS_MIN && now - key.gets.at < MEMORY);
        }
        if now >= self.tidy_at {
            self.tidy_at = now + MEMORY / 3;
            self.keys.retain(|_, key| now - key.gets.at < MEMORY);
            self.keys.values_mut().for_each(|key| key.paced_earlier = std::mem::take(&mut key.paced).len());
            self.hot_keys = self.keys.values().filter(|key| key.is_hot).count();
        }
    }
}

impl Key {
    /// Direct readers may have half of the share, or what bare stamps for the hubs leave of it. Those that keep to
    /// grants split the rest. Neither figure follows from how well the last grant was used, so they can't swing.
    fn grant(&self, share: f32, direct_len: f32, for_router: f32) -> Grant {
        let for_paced = (share - (self.len.per_second - self.paced_len.per_second)).max(share / 2.0);
        let reply_len = self.paced_len.per_second / self.paced_reads.per_second.max(f32::MIN_POSITIVE);
        let readers = self.paced.len().max(self.paced_earlier) as f32;
        let stamps_len = readers * SHORT_MESSAGE_LEN as f32 / Grant::EASY_GAP.as_secs_f32();
        let for_direct = (share - stamps_len).clamp(0.0, share / 2.0);
        let direct = for_router.min(for_direct / direct_len);
        Grant {
            gap_ms: GAP_MAX_MS.min((1000.0 * readers * reply_len / for_paced) as u16),
            direct: (f32::from(u8::MAX) * direct) as u8,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::env::Bench;
    use crate::types::{Boot, Version};

    const RECORD_LEN: usize = 500;

    struct Member {
        bench: Bench,
        heat: Heat,
        ring_size: usize,
        sent_len: usize,
        /// How many nodes take turns to read, hubs aside.
        entry_nodes: u64,
    }

    impl Member {
        fn of_ring(ring_size: usize) -> Member {
            Member {
                bench: Bench::new(),
                heat: Heat::default(),
                ring_size,
                sent_len: 0,
                entry_nodes: ring_size as u64,
            }
        }

        /// A read by that hub, or else by a reader that has one to turn to.
        fn read(&mut self, key: u128, hub: Option<u128>) -> (Treatment, Option<Grant>) {
            let read = Read {
                may_be_shed: hub.is_none(),
                readers: hub.map(|_| 1),
                ..Read::of_route(1, Id(key), false)
            };
            let from = Id(hub.unwrap_or_else(|| self.bench.cx.rng.u64(..self.entry_nodes).into()));
            let (treatment, grant) = self.heat.admit(&self.bench.cx, from, &read, self.ring_size, false);
            let value = vec![0; RECORD_LEN].into();
            let record = Some(Record::new("".into(), value, Version { boot: Boot(1), serial: 1 }))
                .filter(|_| treatment != Treatment::Refuse);
            if treatment != Treatment::Ignore {
                self.sent_len += SHORT_MESSAGE_LEN + record.as_ref().map_or(0, Record::len);
                self.heat.charge(&self.bench.cx, &read, &Report { record, ..Report::empty(1, grant) });
            }
            (treatment, grant)
        }

        /// Calls `step` so many times a second, for ten seconds.
        fn run(&mut self, rate: u64, mut step: impl FnMut(&mut Member, u128)) {
            for nth in 0..10 * rate {
                self.bench.cx.now = Time(self.bench.cx.now.0 + 1_000_000 / rate);
                step(self, nth.into());
            }
        }

        fn share(&self) -> usize {
            self.bench.cx.budget.rate() as usize / 2
        }
    }

    #[test]
    fn a_crowd_spends_only_its_keys_share_and_comes_after_hubs_and_other_keys() {
        let mut member = Member::of_ring(20_000);
        member.run(20_000, |member, nth| {
            member.read(1, None);
            if nth % 200 == 0 {
                assert!(
                    nth == 0 || matches!(member.read(1, Some(nth % 32)).0, Treatment::AnswerOften { .. })
                );
                assert_eq!(member.read(1_000 + nth, None), (Treatment::Answer, None));
            }
        });
        let other_keys_len = 100 * (SHORT_MESSAGE_LEN + RECORD_LEN);
        assert!(member.sent_len / 10 < member.share() * 11 / 10 + other_keys_len, "{}", member.sent_len);
    }

    #[test]
    fn hubs_that_keep_to_their_grants_fill_the_share_and_no_more() {
        for (keys, hubs) in [(1, 32), (1, 100), (2, 32)] {
            let (mut member, mut next_at) = (Member::of_ring(20_000), vec![Time(0); keys * hubs]);
            for _ in 0..2 {
                member.sent_len = 0;
                member.run(200, |member, _| {
                    let now = member.bench.cx.now;
                    for (hub, at) in next_at.iter_mut().enumerate().filter(|(_, at)| **at <= now) {
                        let (_, grant) = member.read((hub % keys) as u128, Some(hub as u128));
                        *at = now + ms(grant.map_or(0, |grant| grant.gap_ms.into()));
                    }
                });
            }
            let percent = 10 * member.sent_len / member.share();
            assert!((80..=110).contains(&percent), "{keys} keys, {hubs} hubs: {percent}%");
        }
    }

    #[test]
    fn a_full_line_does_not_make_its_lesser_keys_hot() {
        let mut member = Member::of_ring(1_000);
        member.run(2_000, |member, nth| {
            (0..16).for_each(|heavy| _ = member.read(heavy, None));
            assert!(nth % 40 > 0 || member.read(99, None).1.is_none());
        });
        assert!(member.read(0, None).1.is_some());
    }

    #[test]
    fn a_lesser_key_is_hot_only_at_a_busy_member_of_a_large_ring_and_until_it_has_cooled() {
        let grant_after = |ring_size, other_reads, rates: &[u64]| {
            let (mut member, mut grant) = (Member::of_ring(ring_size), None);
            for rate in rates {
                member.run(*rate, |member, nth| {
                    (0..other_reads).for_each(|other| _ = member.read(1_000 + 10 * nth + other, None));
                    grant = member.read(1, None).1;
                });
            }
            grant
        };
        assert_eq!(grant_after(20_000, 0, &[50]), None);
        assert_eq!(grant_after(1_000, 3, &[50]), None);
        assert!(grant_after(20_000, 3, &[50, 8]).is_some());
        assert_eq!(grant_after(20_000, 3, &[50, 3]), None);
        assert!((15..=19).contains(&grant_after(20_000, 0, &[3_000]).unwrap().direct));
    }

    #[test]
    fn two_gateways_are_no_crowd() {
        let mut member = Member { entry_nodes: 2, ..Member::of_ring(20_000) };
        member.run(100, |member, nth| {
            (0..3).for_each(|other| _ = member.read(1_000 + 10 * nth + other, None));
            assert_eq!(member.read(1, None).1, None);
        });
    }
}
