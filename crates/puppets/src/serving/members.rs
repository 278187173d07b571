//! What a member answers to the gateway.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use ringkeep_core::wire::{
    AsOf, ChangePage, Command, Content, Expiry, Glimpse, Grant, KeyState, Outcome, Peek, Peeked, Poll,
    Polled, Postmark, Read, Report, RingTime, SharedOutcome, Submit, TimeCheck, Timeline, TimelineName,
    ToEntry, ToMember, ToOrderer, Told,
};
use ringkeep_core::{
    Era, Id, Message, Packet, Page, Record, Sender, Span, Stamp, Tick, Version, Vote, Written, majority,
};

use super::ForOverlay;
use super::stage::{BYTE_TIME, Stage};
use super::wheel::Wheel;
use crate::FIRST_IP;
use crate::ring::{LINEAGE, REPLICAS};

const SYNC_TIME: Duration = Duration::from_millis(2);
/// A real stamp counts all of its range's writes, and so takes more bytes than a small number.
const FIRST_SEQ: u64 = 1000;
/// What the default upload cap allows.
const PAGE_LEN: usize = 250_000;
/// Its orderer sends so many copies, and a member passes one on.
const COPIES: u32 = 3;
/// What a copy has beside the key and the value.
const ACCEPT_LEN: usize = 200;
/// A flow is sealed at once, and would hold its member's other replies back until it is due.
const OUTCOMES_A_DATAGRAM: usize = 24;
const OVERHEARING_THREADS: usize = 4;
const TIMELINE: TimelineName = TimelineName(1);
/// A real state is so old when it is vouched for, by the clocks' errors and the confirmation.
const VOUCH_DELAY_MICROS: u64 = 800_000;
const VOUCH_GAP_MICROS: u64 = 4_000_000;
/// About what the members of the busiest key grant, at Tidewell's load.
const GRANT: Grant = Grant { gap_ms: 20, direct: 18 };
/// A question waits up to so long for its hub's next read.
const HUB_WAIT_MS_MAX: u64 = 30;
/// A hub answers twice.
const ECHO_GAP: Duration = Duration::from_millis(10);

fn ring_time(after: Duration) -> RingTime {
    RingTime((UNIX_EPOCH.elapsed().unwrap_or_default() + after).as_micros() as u64)
}

fn vote(seat: usize) -> Vote {
    Vote { keeps_trails: true, ..Vote::fresh(seat as u8) }
}

fn len_of(record: &Record) -> u32 {
    (record.key.len() + record.value.len()) as u32
}

fn content_of(record: Option<&Record>) -> Content {
    record.map_or(Content::Absent, |it| Content::Present { version: it.version, len: len_of(it) })
}

/// Real homes would check the gateway's signatures side by side, where the threads that serve would take seconds.
fn introduce_to_all(stage: &'static Stage, datagram: &[u8]) {
    for part in stage.puppets.chunks(stage.puppets.len().div_ceil(OVERHEARING_THREADS)) {
        let datagram = datagram.to_vec();
        std::thread::spawn(move || part.iter().all(|puppet| puppet.lock().overhear(&datagram, stage.age())));
    }
}

pub fn hear(
    stage: &'static Stage,
    wheel: &mut Wheel,
    at: Ipv4Addr,
    (source, datagram): (SocketAddr, &[u8]),
    overlay: &ForOverlay,
) {
    wheel.tally.datagrams_out += 1;
    wheel.tally.bytes_out += datagram.len() as u64;
    let me = at.to_bits().wrapping_sub(FIRST_IP.to_bits()) as usize;
    let Some(puppet) = stage.puppets.get(me).filter(|_| !stage.loses_one()) else { return };
    if !stage.has_met_gateway.load(Relaxed)
        && puppet.lock().overhear(datagram, stage.age())
        && !stage.has_met_gateway.swap(true, Relaxed)
    {
        introduce_to_all(stage, datagram);
    }
    let spent = stage.gateways_way(me);
    let packets = puppet.lock().open((source, datagram), stage.age(), |it| wheel.put(me, source, spent, it));
    for (from, packet) in packets {
        Visit { stage, wheel, me, from, spent }.handle(packet, overlay);
    }
}

/// One packet's stay at a member.
struct Visit<'a> {
    stage: &'static Stage,
    wheel: &'a mut Wheel,
    me: usize,
    from: Sender,
    /// On the way there.
    spent: Duration,
}

impl Visit<'_> {
    fn reply(&mut self, member: usize, after: Duration, mut messages: Vec<Message>) {
        messages.insert(0, Message::Postmark(Postmark::new(Some(ring_time(self.spent + after)), None)));
        let packet = Packet { lineage: Some(LINEAGE), messages };
        let ready = self.spent + after + self.stage.lateness();
        self.wheel.send(member, &self.from.contact, ready + self.stage.stall(member, ready), &packet);
    }

    fn handle(&mut self, Packet { lineage, messages }: Packet, overlay: &ForOverlay) {
        let (mut replies, mut others) = (Vec::new(), Vec::new());
        for message in messages {
            match message {
                Message::Member(ToMember::Read(read)) => {
                    replies.push(ToEntry::Report(self.report(read)).into())
                }
                Message::Member(ToMember::Peek(peek)) => {
                    replies.push(ToEntry::Peeked(self.peek(peek)).into())
                }
                Message::Orderer(ToOrderer::Submit(submit))
                    if matches!(submit.command, Command::Bundle(_)) =>
                {
                    self.order_bundle(submit)
                }
                Message::Orderer(ToOrderer::Submit(submit)) => self.order(submit),
                Message::Orderer(ToOrderer::Poll(poll)) => self.poll(poll),
                Message::Time(TimeCheck::Ask { nonce, standing, .. }) => {
                    let time = ring_time(self.spent);
                    let timeline = Some(Timeline { name: TIMELINE, ..Timeline::default() });
                    let (seconded, is_unproven) = (standing.map(|_| time), None);
                    replies.push(
                        TimeCheck::Tell {
                            nonce,
                            time,
                            is_set: true,
                            seconded,
                            timeline,
                            is_unproven,
                            has_lost_seat: None,
                        }
                        .into(),
                    );
                }
                Message::Entry(ToEntry::Ask { tag, id, have, .. }) => {
                    replies.push(ToEntry::Taken { tag, likely: None, len: None }.into());
                    self.answer_as_hub(tag, id, have);
                }
                Message::Overlay(_) => others.push(message),
                _ => {}
            }
        }
        if !replies.is_empty() {
            self.reply(self.me, Duration::ZERO, replies);
        }
        if !others.is_empty() {
            _ = overlay.send((
                self.stage.peers[self.me].id(),
                self.from,
                Packet { lineage, messages: others },
            ));
        }
    }

    fn report(&mut self, read: Read) -> Report {
        let range = self.stage.range(read.id);
        let (seat, ballot) = (range.seats.iter().position(|seat| *seat == self.me), range.route.ballot);
        let (mut record, writes) = seat.map(|_| self.stage.archive.read(read.id)).unwrap_or_default();
        let content = content_of(record.as_ref());
        let stamp = Stamp { ballot, seq: FIRST_SEQ + writes };
        let state = seat.map(|seat| KeyState { size: REPLICAS, vote: vote(seat), stamp, content });
        let knows_route = read.assumed == range.fingerprint
            || state.is_some()
                && (read.orderer == Some(ballot.boot) || read.len_max == 0 && read.assumed != 0);
        let withheld = record.take_if(|it| Some(it.version) == read.have || len_of(it) > read.len_max);
        self.wheel.tally.reads += 1;
        self.wheel.tally.records += u64::from(record.is_some());
        let (route, sum) = ((!knows_route).then(|| range.route.clone()), withheld.and_then(|it| it.sum));
        Report { state, record, route, sum, ..Report::empty(read.tag, self.grant(read.id)) }
    }

    fn grant(&self, id: Id) -> Option<Grant> {
        self.stage.archive.is_among_busiest(id, self.stage.hot_keys).then_some(GRANT)
    }

    fn answer_as_hub(&mut self, tag: u64, id: Id, have: Option<Version>) {
        let wait = Duration::from_millis(fastrand::u64(..HUB_WAIT_MS_MAX));
        let after = wait + self.quorum_time(&self.stage.range(id).seats) - SYNC_TIME;
        let (record, _) = self.stage.archive.read(id);
        let echo = record.as_ref().map_or(Told::Value(None), |it| Told::Version(it.version));
        let is_known = have.is_some() && record.as_ref().map(|it| it.version) == have;
        let first = if is_known { echo.clone() } else { Told::Value(record) };
        for (told, after) in [(first, after), (echo, after + ECHO_GAP)] {
            let told = ToEntry::Told { tag, told, is_hot: true, direct: Some(GRANT.direct) };
            self.reply(self.me, after, vec![told.into()]);
        }
    }

    /// The record is the latest, which is as true an answer as any. It has the age of its range's last vouch.
    fn peek(&mut self, peek: Peek) -> Peeked {
        let range = self.stage.range(peek.id);
        let now = ring_time(self.spent).0;
        let elapsed = VOUCH_DELAY_MICROS + (now + u64::from(range.fingerprint)) % VOUCH_GAP_MICROS;
        self.wheel.tally.reads += 1;
        let glimpse = if !range.seats.contains(&self.me) {
            Glimpse::Elsewhere(Some(range.route.clone().into()))
        } else if elapsed / 1000 > peek.max_age_ms.into() {
            Glimpse::Unvouched
        } else {
            let (record, _) = self.stage.archive.read(peek.id);
            let content = content_of(record.as_ref());
            let record = record.filter(|it| Some(it.version) != peek.have && len_of(it) <= peek.len_max);
            self.wheel.tally.records += u64::from(record.is_some());
            let as_of = AsOf { time: RingTime(now - elapsed), timeline: TIMELINE };
            Glimpse::Vouched { as_of, elapsed_ms: elapsed.div_ceil(1000) as u32, content, record }
        };
        Peeked { tag: peek.tag, glimpse, direct: None }
    }

    /// The part of a span that is in the range of its first ID.
    fn first_part(&self, span: Span) -> Span {
        let successor = self.stage.peers[self.stage.successor(span.first)].id();
        Span::new(span.first, if span.first <= successor { span.last.min(successor) } else { span.last })
    }

    /// Enough to give an import its cursor: the page never has a change.
    fn poll(&mut self, Poll { tag, span, .. }: Poll) {
        let (range, own) = (self.stage.range(span.first), self.first_part(span));
        let reply = match range.orderer() == self.me {
            true => Polled::Page(Box::new(ChangePage {
                cut_at: (own != span).then_some(own.last),
                ordered: (own != span).then_some(own),
                closed: Tick(1),
                recovered_at: 0,
                is_whole: false,
                records: Vec::new(),
                forgotten_until: Some(Tick(0)),
                era: Some(Era::default()),
                replaced: None,
                lead: None,
            })),
            false => Polled::Refused(Some(range.route.clone())),
        };
        self.reply(self.me, self.quorum_time(&range.seats), vec![ToEntry::Polled { tag, reply }.into()]);
    }

    /// Its members send no receipts.
    fn order_bundle(&mut self, bundle: Submit) {
        self.wheel.tally.submits += 1;
        let (stage, me, serial) = (self.stage, self.me, bundle.serial);
        let (mut outcomes, mut after) = (Vec::<SharedOutcome>::new(), Duration::ZERO);
        let (is_resent, mut len) = (bundle.resend.is_some(), 0);
        for (place, Submit { serial, command, resend, .. }) in bundle.unbundled() {
            let (id, place) = (command.id(), place.unwrap_or_default());
            let range = stage.range(id);
            let outcome = match command {
                Command::Write(write) if range.orderer() == me => {
                    if after.is_zero() {
                        after = self.quorum_time(&range.seats);
                    }
                    len += ACCEPT_LEN + write.key.len() + write.change.payload_len();
                    let version =
                        Version { boot: self.from.boot, serial: serial - resend.map_or(0, |it| it.after) };
                    Outcome::Written(stage.archive.write(id, version, &write).0)
                }
                _ => Outcome::Refused(Some(range.route.clone())),
            };
            SharedOutcome::add_to(&mut outcomes, place, outcome);
        }
        if len > 0 {
            after += self.copying_time(if is_resent { 0 } else { len });
        }
        for outcomes in outcomes.chunks(OUTCOMES_A_DATAGRAM) {
            self.reply(me, after, vec![ToEntry::Outcomes { serial, outcomes: outcomes.into() }.into()]);
        }
    }

    /// Bundles queue for their orderer's uplink, and for no other member's.
    fn copying_time(&self, len: usize) -> Duration {
        let (mut clear_at, now) = (self.stage.copies_clear_at[self.me].lock(), self.stage.age());
        let one_copy = BYTE_TIME * len as u32;
        *clear_at = now.max(*clear_at) + COPIES * one_copy;
        *clear_at - now + one_copy
    }

    fn quorum_time(&self, seats: &[usize]) -> Duration {
        let vote =
            |member: &usize| self.stage.way(self.me, *member) + SYNC_TIME + self.stage.way(*member, self.me);
        let mut votes = Vec::from_iter(seats.iter().map(vote));
        votes.sort();
        votes[majority(votes.len()) - 1]
    }

    fn order(&mut self, Submit { serial, command, expiry, resend, .. }: Submit) {
        self.wheel.tally.submits += 1;
        let (stage, me, id) = (self.stage, self.me, command.id());
        let range = stage.range(id);
        let outcome = match command {
            _ if expiry == Some(Expiry::ONLY_ASKING) => {
                Outcome::Expired { clock: stage.age().as_micros() as u64, route: None }
            }
            _ if range.orderer() != me => Outcome::Refused(Some(range.route.clone())),
            Command::Bundle(_) => return,
            Command::Scan { span, limit, filter, .. } => {
                let own = self.first_part(span);
                let (records, next) = stage.archive.list(own, limit as usize, PAGE_LEN);
                let next = next.or((own.last < span.last).then(|| own.last.next()));
                let coming = Outcome::PageComing { len: records.iter().map(len_of).sum() };
                self.reply(me, Duration::ZERO, vec![ToEntry::Outcome { serial, outcome: coming }.into()]);
                let outcome = Outcome::Page(filter.apply(Page { records, next, left_out: None }));
                return self.reply(
                    me,
                    self.quorum_time(&range.seats),
                    vec![ToEntry::Outcome { serial, outcome }.into()],
                );
            }
            Command::Get(_) => {
                let (previous, _) = stage.archive.read(id);
                Outcome::Written(Written {
                    applied: true,
                    version: None,
                    existed: None,
                    previous,
                    edited: None,
                })
            }
            Command::Write(write) => {
                let version =
                    Version { boot: self.from.boot, serial: serial - resend.map_or(0, |it| it.after) };
                let (written, is_first) = stage.archive.write(id, version, &write);
                for (seat, &member) in range.seats.iter().enumerate() {
                    let synced = stage.way(me, member) + SYNC_TIME;
                    if is_first {
                        let (size, vote, written) = (REPLICAS, vote(seat), written.clone());
                        self.reply(
                            member,
                            synced,
                            vec![ToEntry::Receipt { serial, size, vote, written }.into()],
                        );
                    }
                }
                let outcome = ToEntry::Outcome { serial, outcome: Outcome::Written(written) };
                return self.reply(me, self.quorum_time(&range.seats), vec![outcome.into()]);
            }
        };
        self.reply(me, Duration::ZERO, vec![ToEntry::Outcome { serial, outcome }.into()]);
    }
}
