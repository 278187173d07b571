//! A budget on a modelled line, whose rate it is not told.

use std::collections::BTreeMap;

use super::*;
use crate::types::{Progress, secs, test_peer};
use crate::wire::ring::{Echo, OverlayMessage};
use crate::wire::{Command, Pulse, Read, Reading, Submit, ToMember};

struct Line {
    budget: Budget,
    now: Time,
    /// Bytes a second.
    rate: f64,
    buffer: Duration,
    free_at: Time,
    pongs: BTreeMap<Time, (Id, u32)>,
    /// A neighbour that hears no ping.
    deaf: u8,
    /// This node's own socket drops all that comes.
    is_socket_full: bool,
    /// What each neighbour's own line adds to its answers.
    delays: [Duration; NEIGHBOURS],
    rng: fastrand::Rng,
}

/// What became of a stretch of load.
#[derive(Debug, Default)]
struct Tally {
    /// Of the line's rate.
    used: f64,
    longest_queue: Duration,
    vital_lost: usize,
}

/// Each is unlike the others, as the budget holds no message twice.
fn relay(to: Contact, step: u64, nth: u64) -> Message {
    let mut message = [step, nth].map(u64::to_le_bytes).concat();
    message.resize(900, 0);
    Message::Relay { to, message }
}

impl Line {
    fn new(mbit_s: f64, buffer: Duration) -> Line {
        let (budget, now, free_at, pongs) = Default::default();
        Line {
            budget,
            now,
            rate: mbit_s * 125_000.0,
            buffer,
            free_at,
            pongs,
            deaf: 0,
            is_socket_full: false,
            delays: Default::default(),
            rng: fastrand::Rng::with_seed(1),
        }
    }

    fn of_gateway(mbit_s: f64, buffer: Duration) -> Line {
        let mut line = Line::new(mbit_s, buffer);
        line.budget.set_has_lanes(true);
        line
    }

    /// When the bytes have left, unless the modem drops them.
    fn carry(&mut self, len: usize) -> Option<Time> {
        if self.free_at - self.now > self.buffer {
            return None;
        }
        self.free_at = self.free_at.max(self.now) + Duration::from_secs_f64(len as f64 / self.rate);
        Some(self.free_at)
    }

    /// Offers so many bytes of relays a second, and a vital message every 100 ms.
    fn offer(&mut self, rate: f64, time: Duration) -> Tally {
        let (mut tally, until, mut owed) = (Tally::default(), self.now + time, 0.0);
        while self.now < until {
            self.now = self.now + ms(1);
            self.budget.set_time(self.now);
            while let Some(pong) = self.pongs.first_entry().filter(|pong| *pong.key() <= self.now) {
                let (from, echo) = pong.remove();
                assert!(self.is_socket_full || self.budget.handle_pong(from, echo));
            }
            let (mut messages, to) = (Vec::new(), test_peer(1, "").contact);
            owed += rate / 1000.0;
            while owed > 0.0 {
                messages.push(relay(to, self.now.0, owed as u64));
                owed -= 1000.0;
            }
            if self.now.0 % 100_000 == 1_000 {
                messages.push(ToMember::Invite.into());
                tally.vital_lost += 1;
            }
            let mut outbox = Outbox::from_iter([((to, false), messages)]);
            self.budget.spend(&mut outbox, true);
            for message in outbox.into_values().flatten() {
                let len = codec::encoded_len(&message) + HEADERS_LEN;
                if self.carry(len).is_some() {
                    tally.used += len as f64 / self.rate / time.as_secs_f64();
                    tally.vital_lost =
                        tally.vital_lost.saturating_sub((message.kind() == Kind::Ballot).into());
                }
            }
            if self.budget.wants_ping() {
                let (nth, echo) = (self.rng.u8(1..=3), self.rng.u32(..));
                self.budget.note_ping(Id(nth.into()), echo);
                let back = ms(40 * u64::from(nth))
                    + self.delays[usize::from(nth) - 1]
                    + Duration::from_micros(self.rng.u64(..10_000));
                let left = self.carry(75).filter(|_| nth != self.deaf);
                self.pongs.extend(left.map(|left| (left + back, (Id(nth.into()), echo))));
            }
            tally.longest_queue = tally.longest_queue.max(self.free_at - self.now);
        }
        tally
    }
}

#[test]
fn a_flood_fills_any_line_and_keeps_its_queue_short() {
    for mbit_s in [0.5, 1.0, 3.0, 10.0, 50.0] {
        for buffer in [ms(500), secs(2)] {
            let mut line = Line::new(mbit_s, buffer);
            line.offer(10_000.0, secs(10));
            line.offer(10.0 * line.rate, secs(5));
            let tally = line.offer(10.0 * line.rate, secs(20));
            assert!(tally.used > 0.8 && tally.longest_queue < ms(250), "{mbit_s}, {buffer:?}: {tally:?}");
            assert_eq!(tally.vital_lost, 0, "{mbit_s}, {buffer:?}");
        }
    }
}

#[test]
fn a_line_that_only_drops_is_found_by_its_losses() {
    let mut line = Line::new(1.0, ms(10));
    line.offer(20.0 * line.rate, secs(10));
    let tally = line.offer(20.0 * line.rate, secs(30));
    assert!(tally.used > 0.7 && tally.vital_lost < 60, "{tally:?}");
}

#[test]
fn a_line_that_recovers_is_used_again() {
    let mut line = Line::new(1.0, ms(500));
    line.offer(2e6, secs(20));
    line.rate *= 10.0;
    line.offer(2e6, secs(8));
    assert!(line.offer(2e6, secs(5)).used > 0.8);
}

#[test]
fn a_line_that_shrinks_to_a_tenth_soon_drops_nothing() {
    for seed in 0..20 {
        let mut line = Line { rng: fastrand::Rng::with_seed(seed), ..Line::new(10.0, ms(500)) };
        line.offer(900_000.0, secs(10));
        line.rate /= 10.0;
        line.offer(900_000.0, secs(4));
        assert_eq!(line.offer(900_000.0, secs(5)).vital_lost, 0, "{seed}");
    }
}

#[test]
fn a_delay_that_is_not_its_own_costs_a_busy_node_one_cut_at_most() {
    let mut line = Line::new(10.0, ms(500));
    line.offer(300_000.0, secs(10));
    line.delays = [ms(150); NEIGHBOURS];
    line.offer(300_000.0, secs(4));
    assert!(line.budget.rate() > 150_000, "{}", line.budget.rate());
}

#[test]
fn a_node_uses_its_line_again_soon_after_a_household_has_begun_to_upload() {
    let mut line = Line::new(1.0, ms(500));
    line.offer(100_000.0, secs(10));
    line.delays = [ms(400); NEIGHBOURS];
    line.offer(100_000.0, secs(3));
    let tally = line.offer(100_000.0, secs(1));
    assert!(tally.used > 0.4, "{tally:?}");
}

#[test]
fn a_queue_that_keeps_growing_is_no_stall_of_busy_processors() {
    let mut line = Line::new(10.0, secs(2));
    line.budget.set_strain(ms(1));
    line.offer(900_000.0, secs(10));
    let tally = line.offer(1.5 * line.rate, secs(3));
    assert!(tally.longest_queue < ms(450), "{tally:?}");
}

#[test]
fn a_neighbour_that_is_first_asked_behind_a_queue_does_not_hide_it() {
    let mut budget = Budget::default();
    let mut ping = |neighbour: u128, at: u64, took: u64| {
        budget.set_time(Time(0) + ms(at));
        budget.charge(100_000);
        budget.note_ping(Id(neighbour), at as u32);
        budget.set_time(Time(0) + ms(at + took));
        budget.handle_pong(Id(neighbour), at as u32);
        budget.rate()
    };
    let before = (0..6).map(|nth| ping(1, nth * 400, 40)).last();
    (0..2).for_each(|nth| _ = ping(1, 2400 + nth * 400, 340));
    assert!(Some(ping(2, 3200, 380)) < before.map(|rate| rate / 2));
}

#[test]
fn a_stall_of_busy_processors_is_no_limit_but_a_line_that_shrinks_is() {
    let mut line = Line::new(10.0, ms(500));
    line.budget.set_strain(ms(3));
    for _ in 0..10 {
        line.offer(150_000.0, secs(1));
        line.delays = [ms(200); NEIGHBOURS];
        line.offer(150_000.0, ms(500));
        line.delays = Default::default();
        assert!(line.budget.rate() >= gauge::RATE_FIRST as u64);
    }
    line.rate /= 20.0;
    line.offer(150_000.0, secs(4));
    let tally = line.offer(150_000.0, secs(10));
    assert!(tally.longest_queue < line.buffer && tally.vital_lost == 0, "{tally:?}");
}

#[test]
fn stalls_of_a_busy_gateway_and_drops_in_its_socket_set_no_limit() {
    let mut line = Line::of_gateway(1000.0, ms(500));
    line.offer(20e6, secs(3));
    for (delay, is_socket_full) in [(80, false), (250, false), (0, true)].repeat(2) {
        (line.delays, line.is_socket_full) = ([ms(delay); NEIGHBOURS], is_socket_full);
        line.offer(20e6, ms(500));
        (line.delays, line.is_socket_full) = Default::default();
        line.offer(20e6, ms(700));
        assert!(line.budget.rate() > 40_000_000, "{delay}: {}", line.budget.rate());
    }
}

#[test]
fn a_gateway_soon_climbs_back_from_a_long_stall_though_short_ones_go_on() {
    let mut line = Line::of_gateway(1000.0, ms(500));
    line.offer(20e6, secs(3));
    line.rate /= 30.0;
    line.offer(20e6, secs(4));
    assert!(line.budget.rate() < 8_000_000, "{}", line.budget.rate());
    line.rate *= 30.0;
    for (delay, time) in [(0, 700), (90, 300)].repeat(4) {
        line.delays = [ms(delay); NEIGHBOURS];
        line.offer(20e6, ms(time));
    }
    assert!(line.budget.rate() > 20_000_000, "{}", line.budget.rate());
}

#[test]
fn a_gateway_does_not_flood_a_home_line() {
    for (mbit_s, queue_max) in [(1.0, ms(250)), (10.0, ms(250)), (50.0, ms(450))] {
        for buffer in [ms(500), secs(2)] {
            let mut line = Line::of_gateway(mbit_s, buffer);
            line.offer(10_000.0, secs(10));
            line.offer(4.0 * line.rate, secs(8));
            let tally = line.offer(4.0 * line.rate, secs(20));
            assert!(tally.used > 0.8 && tally.longest_queue < queue_max, "{mbit_s}, {buffer:?}: {tally:?}");
            assert_eq!(tally.vital_lost, 0, "{mbit_s}, {buffer:?}");
        }
    }
}

#[test]
fn a_line_that_holds_some_pings_back_has_no_limit_for_that() {
    let mut line = Line::new(10.0, ms(500));
    for (delay, time) in [(0, 1000), (80, 500)].repeat(10) {
        line.delays = [ms(delay); NEIGHBOURS];
        line.offer(100_000.0, ms(time));
        assert!(line.budget.rate() >= gauge::RATE_FIRST as u64);
    }
}

#[test]
fn the_answers_of_a_neighbour_that_was_paused_are_no_sign_of_a_queue() {
    let mut line = Line::new(10.0, ms(500));
    line.offer(150_000.0, secs(5));
    (0..3).for_each(|echo| line.budget.note_ping(Id(1), echo));
    line.deaf = 1;
    line.offer(150_000.0, secs(6));
    line.pongs.clear();
    line.budget.note_ping(Id(2), 3);
    line.budget.set_time(line.now + ms(200));
    for (from, echo) in [(1, 0), (1, 1), (1, 2), (2, 3)] {
        assert!(line.budget.handle_pong(Id(from), echo));
    }
    assert!(line.budget.rate() >= gauge::RATE_FIRST as u64);
}

#[test]
fn the_queue_of_a_household_does_not_lower_the_rate_of_a_quiet_node() {
    let mut line = Line::new(10.0, secs(2));
    line.offer(15_000.0, secs(10));
    for _ in 0..10 {
        line.free_at = line.now + ms(1500);
        line.offer(15_000.0, secs(1));
    }
    assert_eq!(line.budget.rate(), gauge::RATE_FIRST as u64);
}

#[test]
fn requests_pass_a_flood_of_relays_which_is_shed_but_not_starved() {
    let (mut budget, to) = (Budget::default(), test_peer(1, "").contact);
    for step in 0..1000 {
        let relays = Vec::from_iter((0..5).map(|nth| relay(to, step, nth)));
        let reads = Vec::from_iter((0..5).map(|key| Read::of_route(step, Id(key), false).into()));
        budget.set_time(Time(0) + ms(step));
        budget.spend(&mut Outbox::from_iter([((to, false), [relays, reads].concat())]), true);
    }
    let Spending { sent, shed, .. } = budget.spending();
    assert_eq!(shed[Kind::Request as usize], 0);
    assert!(sent[Kind::Relay as usize] > 100_000 && shed[Kind::Relay as usize] > 4_000_000);
    assert!(budget.wait(Class::Request) < ms(20) && budget.wait(Class::Background) > ms(400));
}

#[test]
fn a_flood_of_ballots_holds_back_no_heartbeat_and_starves_no_request() {
    let (mut budget, to) = (Budget::default(), test_peer(1, "").contact);
    for step in 0..1000 {
        let mut messages =
            Vec::from_iter((0..100).map(|key| ToMember::Recall { id: Id(key), salt: step }.into()));
        messages.extend([
            OverlayMessage::Ping(Echo(step as u32)).into(),
            Read::of_route(step, Id(1), false).into(),
        ]);
        budget.set_time(Time(0) + ms(step));
        budget.spend(&mut Outbox::from_iter([((to, false), messages)]), true);
        assert!(budget.queues[Kind::Heartbeat as usize].messages.len() < 4);
    }
    assert!(budget.wait(Class::Vital) > ms(500) && budget.wait(Class::Write) < ms(10));
    let shed = budget.spending().shed;
    assert!(shed[Kind::Ballot as usize] > 0 && shed[Kind::Request as usize] == 0);
}

#[test]
fn work_that_has_begun_counts_before_its_messages_are_made() {
    let mut budget = Budget::default();
    budget.expect(100_000);
    assert!(budget.wait(Class::Request) > ms(100));
    budget.spend(&mut Outbox::default(), true);
    assert!(budget.has_room(Class::Request));
}

#[test]
fn a_write_that_is_given_up_while_it_waits_here_is_not_sent() {
    let (mut budget, to) = (Budget::default(), test_peer(1, "").contact);
    let submit = |serial| {
        let (orderer, command) = (Default::default(), Command::Get(Id::MIN));
        Message::from(ToOrderer::Submit(Submit {
            serial,
            open_from: 1,
            orderer,
            command,
            resend: None,
            expiry: None,
        }))
    };
    budget.charge(50_000);
    let mut outbox = Outbox::from_iter([((to, false), vec![submit(1), submit(2)])]);
    budget.spend(&mut outbox, true);
    assert!(outbox.is_empty());
    budget.withdraw(1);
    budget.set_time(Time(0) + ms(100));
    budget.spend(&mut outbox, true);
    assert_eq!(outbox[&(to, false)], [submit(2)]);
}

#[test]
fn a_node_that_falls_quiet_forgets_its_limit() {
    let mut line = Line::new(0.5, ms(500));
    line.offer(1e6, secs(10));
    assert!(line.budget.rate() < 100_000);
    line.offer(5_000.0, secs(3));
    assert_eq!(line.budget.rate(), gauge::RATE_FIRST as u64);
}

#[test]
fn a_neighbour_that_was_deaf_for_a_while_is_no_sign_of_a_full_line() {
    let mut line = Line::new(10.0, ms(500));
    for deaf in [0, 1, 0, 2, 0] {
        line.deaf = deaf;
        for _ in 0..50 {
            line.offer(100_000.0, ms(200));
            assert!(line.budget.rate() >= gauge::RATE_FIRST as u64);
        }
    }
}

#[test]
fn a_pulse_never_waits() {
    let (mut budget, to) = (Budget::default(), test_peer(1, "").contact);
    let mine = Reading { progress: Progress { life: 1, batches: 1 }, seconds: 0, sum: None };
    let pulse = Pulse {
        millis: None,
        suspends: None,
        set_clock: None,
        mine,
        yours: None,
        is_question: false,
        nonce: None,
        batches_at_open: 0,
        distrusts_clock: false,
        has_slept: false,
        epoch_max: None,
        has_lost_seats: false,
        gap: None,
        old_run: None,
        your_last_vote: None,
    };
    let mut outbox = Outbox::default();
    let flood = (0..20_000).map(|_| Message::Relay { to, message: vec![0; 900] });
    outbox.insert((to, false), flood.chain([Message::Pulse(pulse)]).collect());
    budget.spend(&mut outbox, true);
    assert!(budget.is_holding() && outbox[&(to, false)].contains(&Message::Pulse(pulse)));
}

#[test]
fn a_message_that_is_sent_again_while_it_waits_leaves_once() {
    let (mut budget, [to, other]) = (Budget::default(), [1, 2].map(|key| test_peer(key, "").contact));
    budget.charge(100_000);
    for to in [to, other, to] {
        budget.spend(&mut Outbox::from_iter([((to, false), vec![ToMember::Invite.into()])]), true);
    }
    let mut outbox = Outbox::default();
    budget.set_time(Time(0) + ms(500));
    budget.spend(&mut outbox, true);
    assert_eq!([to, other].map(|to| outbox[&(to, false)].len()), [1, 1]);
}
