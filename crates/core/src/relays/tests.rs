use std::net::SocketAddr;

use super::leases::Leases;
use super::*;
use crate::types::{Boot, NodeKey, PeerInfo, Position, ms};
use crate::wire::{Cargo, Envelope, Onward, Pass, Passed};

fn node(number: u8, change: impl FnOnce(&mut PeerInfo)) -> Peer {
    let contact = Contact { key: NodeKey([number; 32]), addr: ([10, 0, 0, number], 7402).into() };
    let mut info = PeerInfo::new(contact, Boot(1), format!("h{number}"));
    change(&mut info);
    Peer::new(info)
}

fn open(number: u8) -> Peer {
    node(number, |_| {})
}

fn addr(number: u8) -> SocketAddr {
    open(number).contact.addr
}

fn chosen(tenant: &Peer, candidates: &[Peer]) -> Vec<u8> {
    choose_relays(tenant, candidates).iter().map(|relay| relay.contact.key.0[0]).collect()
}

#[test]
fn relays_are_open_and_on_lines_of_their_own() {
    let candidates = [
        node(1, |it| it.set_relays(Some(vec![]))),
        node(2, |it| it.contact.addr = addr(9)),
        open(3),
        node(4, |it| it.host = "h3".into()),
        node(5, |it| it.contact.addr.set_ip(addr(3).ip())),
        open(6),
    ];
    assert_eq!(chosen(&open(9), &candidates), [3, 6]);
}

#[test]
fn no_zone_provider_or_region_has_all_the_relays_of_a_node_outside_it() {
    let moves: [fn(&mut PeerInfo, u8); 3] = [
        |peer, place| peer.profile.as_mut().unwrap().zone = Some(format!("z{place}").into()),
        |peer, place| peer.contact.addr.set_ip([20, place, 0, peer.contact.key.0[0]].into()),
        |peer, place| {
            let point = std::array::from_fn(|_| 60 * i16::from(place));
            peer.set_position(Position { point, height: 0, remoteness: 0 })
        },
    ];
    for put in moves {
        let at = |number, place| node(number, |peer| put(peer, place));
        let candidates = [at(1, 1), at(2, 1), at(3, 1), at(4, 1), at(5, 2)];
        assert_eq!(chosen(&at(9, 0), &candidates), [1, 2, 5]);
        assert_eq!(chosen(&at(9, 1), &candidates), [1, 2, 3]);
        assert_eq!(chosen(&at(9, 0), &candidates[..4]), [1, 2, 3]);
    }
}

#[test]
fn the_last_places_are_kept_for_members_and_a_lapsed_lease_frees_its_own() {
    let mut leases = Leases::default();
    let mut granted = |askers: std::ops::Range<u8>, is_pressing, now| {
        askers
            .filter_map(|it| leases.consider(&Sender::new(open(it).contact, Boot(1)), true, is_pressing, now))
            .count()
    };
    assert_eq!(granted(0..50, false, Time(0)), TENANTS_USUAL_MAX);
    assert_eq!(granted(50..100, true, Time(0)), TENANTS_MAX - TENANTS_USUAL_MAX);
    assert_eq!(granted(0..100, false, Time(0)), TENANTS_MAX);
    assert_eq!(granted(100..200, false, Time(0) + secs(10)), TENANTS_USUAL_MAX);
}

/// Node 1, which gives 100 KB/s to tenants 8 and 9.
fn relay(copy_rate: Option<u64>) -> Switchboard {
    let (mut board, tenants) = (Switchboard::default(), vec![open(8).contact, open(9).contact]);
    board.set_duties(Duties { is_needed: true, tenants, rate: 100_000, copy_rate, ..Duties::default() });
    board
}

fn pass_to(number: u8, cargo: Cargo) -> Pass {
    Pass { to: u64::from_be_bytes([number; 8]), cargo, open_port: None, onward: None, origin: None }
}

#[test]
fn a_relay_forwards_only_to_or_from_a_tenant() {
    let next = |from, to, onward| {
        let pass = Pass { onward, ..pass_to(to, Cargo::Short) };
        relay(None).forward(addr(from), pass, 100, Time(0)).map(|(next, _)| next)
    };
    let elsewhere = Some(Onward::Node(addr(7)));
    assert_eq!([next(2, 9, None), next(2, 9, elsewhere)], [Some(addr(9)); 2]);
    assert_eq!(next(9, 7, elsewhere), Some(addr(7)));
    assert_eq!([next(2, 7, None), next(2, 7, elsewhere), next(9, 7, None)], [None; 3]);
}

#[test]
fn a_relay_keeps_to_its_budget_and_sheds_copies_first_and_a_quiet_tenant_never() {
    // Kilobytes that pass in 100 s, of floods for one tenant, and of a trickle for the other.
    let passed = |floods: &[Cargo], copy_rate| {
        let (mut board, mut counts) = (relay(copy_rate), vec![0; floods.len() + 1]);
        for step in 0..100_000 {
            let trickle = (step % 200 == 0).then_some((8, Cargo::Short));
            let offers = floods.iter().map(|cargo| (9, *cargo)).chain(trickle);
            for (count, (to, cargo)) in counts.iter_mut().zip(offers) {
                let now = Time(0) + ms(step);
                *count += usize::from(board.forward(addr(2), pass_to(to, cargo), 1000, now).is_some());
            }
        }
        assert!((counts.iter().sum::<usize>()) < 10_500 && counts.pop() == Some(500), "{counts:?}");
        counts
    };
    assert!(passed(&[Cargo::Copy], None)[0] > 9_000);
    assert!((2_000..2_100).contains(&passed(&[Cargo::Copy], Some(20_000))[0]));
    assert!(passed(&[Cargo::Copy, Cargo::Value], None)[0] < 100);
    assert!(passed(&[Cargo::Value, Cargo::Short], None)[0] < 400);
}

/// Node 5 calls node 9, which is behind relays 1, 2 and 3.
/// The flag says whether it sends pings.
struct Caller(Switchboard, bool);

impl Caller {
    fn new(own_relays: &[u8]) -> Caller {
        let (mut board, relays) = (Switchboard::default(), own_relays.iter().map(|it| addr(*it)).collect());
        let is_tunnelled = !own_relays.is_empty();
        board.set_duties(Duties { is_needed: true, relays, is_tunnelled, ..Duties::default() });
        Caller(board, true)
    }

    fn paths(&mut self, cargo: Cargo, is_silent: bool, at_ms: u64) -> Paths {
        let hidden = node(9, |it| it.set_relays(Some([1, 2, 3].map(addr).into())));
        let (to, now) = (hidden.contact, Time(0) + ms(at_ms));
        self.0.note_hint(&to, Hint { hidden: Some(hidden), is_silent, is_ping: self.1 }, now);
        self.0.paths(&to, cargo, now)
    }

    fn next(&mut self, cargo: Cargo, is_silent: bool, at_ms: u64) -> Vec<SocketAddr> {
        let paths = self.paths(cargo, is_silent, at_ms);
        let mut next: Vec<_> = paths.iter().map(Path::next).collect();
        next.sort();
        next
    }
}

#[test]
fn a_hidden_peer_is_called_as_it_was_heard_and_pinged_by_every_way_once_it_is_silent() {
    let (mut caller, lent) = (Caller::new(&[]), SocketAddr::new(addr(9).ip(), 50_000));
    assert_eq!(caller.next(Cargo::Short, false, 1), [addr(2)]);
    caller.0.note_heard(&Contact { addr: lent, ..open(9).contact }, None, Time(0) + ms(2));
    assert_eq!(caller.next(Cargo::Short, false, 3), [lent]);
    assert_eq!(caller.next(Cargo::Short, true, 4), [addr(1), addr(2), addr(3), lent]);
    assert_eq!(caller.next(Cargo::Short, false, 21_000), [addr(3)]);
    caller.1 = false;
    assert_eq!(
        [1, 2, 3].map(|at| caller.next(Cargo::Short, true, 22_000 + at)),
        [1, 2, 3].map(|it| [addr(it)])
    );
}

#[test]
fn an_open_node_also_pings_a_silent_hidden_peer_directly() {
    let mut caller = Caller::new(&[]);
    caller.0.set_duties(Duties { is_needed: true, is_open: true, ..Duties::default() });
    assert_eq!(caller.next(Cargo::Short, false, 1), [addr(2)]);
    assert_eq!(caller.next(Cargo::Short, true, 2), [1, 2, 3, 9].map(addr));
}

#[test]
fn an_answer_takes_another_relay_once_the_callers_is_short_of_budget() {
    let (mut relay, mut caller) = (relay(None), Caller::new(&[]));
    let mut answer_after = |len, at_ms| {
        let now = Time(0) + ms(at_ms);
        relay.forward(addr(7), pass_to(8, Cargo::Value), len, now);
        let Some((_, Envelope::Passed(passed))) = relay.forward(addr(9), pass_to(8, Cargo::Short), 100, now)
        else {
            panic!()
        };
        caller.0.note_heard(&open(9).contact, Some((addr(2), &passed)), now);
        caller.next(Cargo::Short, false, at_ms)
    };
    assert_eq!(answer_after(1_000, 1), [addr(2)]);
    assert_eq!(answer_after(200_000, 2), [addr(3), addr(9)]);
    assert_eq!(answer_after(0, 3), [addr(3)]);
    assert_eq!(answer_after(0, 5_000), [addr(2)]);
}

#[test]
fn a_hidden_peer_that_is_heard_directly_is_not_called_through_its_busy_relay() {
    let (mut caller, peer) = (Caller::new(&[]), open(9).contact);
    let passed = Passed { origin: addr(9), is_open: false, first_relay: None, is_busy: true };
    caller.0.note_heard(&peer, None, Time(0) + ms(1));
    caller.0.note_heard(&peer, Some((addr(2), &passed)), Time(0) + ms(500));
    assert_eq!(caller.next(Cargo::Short, false, 501), [addr(9)]);
    // Its answers show that the direct way has failed.
    caller.0.note_heard(&peer, Some((addr(2), &passed)), Time(0) + ms(2500));
    assert_eq!(caller.next(Cargo::Value, false, 2501), [addr(3)]);
}

#[test]
fn a_flow_that_is_not_acknowledged_moves_to_another_relay() {
    let mut caller = Caller::new(&[]);
    let mut tried: Vec<_> = (1..200).flat_map(|step| caller.next(Cargo::Copy, false, 10 * step)).collect();
    tried.dedup();
    assert_eq!(tried, [2, 3, 1].map(addr));
}

#[test]
fn a_tunnelled_node_calls_only_its_own_relays_and_is_answered_through_them() {
    let mut caller = Caller::new(&[6, 7]);
    assert!(caller.next(Cargo::Short, true, 1).iter().all(|next| [addr(6), addr(7)].contains(next)));
    let (first, pass) = caller.paths(Cargo::Short, false, 2)[0].relay.unwrap();
    // Tenant 8 stands for the caller.
    let Some((second, Envelope::Pass(pass))) = relay(None).forward(addr(8), pass, 100, Time(0)) else {
        panic!()
    };
    let Some((to, Envelope::Passed(passed))) = relay(None).forward(first, pass, 100, Time(0)) else {
        panic!()
    };
    assert_eq!((to, passed.origin), (addr(9), addr(8)));
    let mut callee = Switchboard::default();
    callee.note_heard(&open(8).contact, Some((second, &passed)), Time(1));
    assert_eq!(callee.paths(&open(8).contact, Cargo::Short, Time(2))[0].relay.unwrap().0, first);
}

#[test]
fn a_relay_has_the_rank_that_release_0_4_1_gives_it() {
    let rank = |relay: &str| super::switchboard::rank_of(relay.parse().unwrap(), 0x1122_3344_5566_7788);
    assert_eq!(
        ["192.0.2.1:7402", "[2001:db8::1]:7402"].map(rank),
        [17_510_404_167_082_385_918, 10_373_914_582_714_774_108]
    );
}
