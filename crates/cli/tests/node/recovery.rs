use std::time::Duration;

use ringkeep_core::{Boot, Mandate, RecoveryPlan, Span, codec};
use ringkeep_json::{Blob, Check, Recover, RecoveryRisk, RingId};
use ringkeep_net::{Authority, Identity, Ledger};
use rustix::process::Signal;

use crate::harness::{Place, Process, signal};

fn check(place: &Place) -> Option<Check> {
    serde_json::from_slice(&place.run(&format!("check --json {}", place.at(0))).stdout).ok()
}

#[test]
fn a_node_that_missed_a_recovery_sets_its_records_aside_until_they_are_discarded() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    let (records, at) = (place.load(0, 100), place.at(0));
    // The import waits only for a quorum, and node 1 is to have every record.
    place.settle(0..3);
    ring.truncate(1);
    let _newcomers = [3, 4].map(|node| place.node(node));
    place.until("all ranges have lost their quorum", || {
        check(&place).is_some_and(|check| check.nodes == 3 && check.keys == 100 && check.no_quorum.len() == 3)
    });
    place.fails(&format!("recover --data node0 --range 00000000..00000001 --yes {at}"), "is not among");

    let lost = check(&place).unwrap().no_quorum;
    place.ok(&format!(
        "recover --data node0 --range {}..{} --yes --gone=all {at}",
        lost[0].start, lost[0].end
    ));
    let left = check(&place).unwrap().no_quorum;
    assert_eq!(left.len(), 2);
    for (left, lost) in left.iter().zip(&lost[1..]) {
        assert_eq!((left.start, left.end, &left.survivors), (lost.start, lost.end, &lost.survivors));
    }
    place.ok(&format!("recover --data node0 --yes --gone=all {at}"));
    place.settle([0, 3, 4]);
    place.ok(&format!("delete key7 {at}"));

    let mut missed = place.node(1);
    place.settle([0, 1, 3, 4]);
    assert_eq!(place.run(&format!("get key7 {}", place.at(1))).status.code(), Some(1));
    assert!(place.status(1).unwrap().problems.concat().contains("aside"));
    let leave = place.run(&format!("leave {}", place.at(1)));
    assert!(!leave.status.success() && String::from_utf8_lossy(&leave.stderr).contains("and then leave"));
    assert_eq!(place.send(1, "POST /v1/leave", ""), 409);
    assert!(missed.terminate().success());
    let set_aside = place.ok("set-aside --data node1");
    let mut set_aside: Vec<_> = set_aside.lines().collect();
    set_aside.sort();
    assert_eq!(set_aside, records);

    place.ok("set-aside --data node1 --discard");
    let _missed = place.node(1);
    place.settle([0, 1, 3, 4]);
    assert!(!place.status(1).unwrap().problems.concat().contains("aside"));
    assert_eq!(place.records(1).len(), 99);
}

/// To the three that are left, seven dead nodes look the same as a cut.
#[test]
fn recover_refuses_through_a_node_that_reaches_few_of_the_ring() {
    let place = Place::founded(9);
    let (mut ring, at) = (place.ring(10), place.at(0));
    let records = place.load(0, 20);
    place.settle(0..10);
    // All stop before any range can move.
    ring[3..].iter().for_each(|node| signal(node.pid(), Signal::STOP));
    ring.truncate(3);
    place.fails(&format!("recover --data node0 --yes {at}"), "behind a cut may still serve");
    assert_eq!(check(&place).unwrap().healthy_ranges, 0);
    place.ok(&format!("recover --data node0 --yes --gone=all {at}"));
    assert_eq!(place.records(0), records);
}

#[test]
fn an_undo_file_from_before_a_recovery_revives_nothing_and_a_new_one_does() {
    let place = Place::founded(3);
    let (mut ring, at) = (place.ring(3), place.at(0));
    let records = place.load(0, 20);
    place.ok(&format!("export --out backup {at}"));
    place.ok(&format!("delete --prefix key --yes {at}"));
    let make_undo_file =
        || std::fs::write(place.path("undo"), place.run(&format!("diff backup --undo {at}")).stdout);
    make_undo_file().unwrap();
    place.settle(0..3);
    ring.truncate(1);
    ring.extend([3, 4].map(|node| place.node(node)));
    place.until("the newcomers have joined", || check(&place).is_some_and(|check| check.nodes == 3));
    place.ok(&format!("recover --data node0 --yes --gone=all {at}"));
    place.settle([0, 3, 4]);

    assert_eq!(place.run(&format!("import undo {at}")).status.code(), Some(4));
    assert!(place.records(0).is_empty());
    make_undo_file().unwrap();
    place.ok(&format!("import undo {at}"));
    assert_eq!(place.records(0), records);
}

/// A loaded ring whose ranges are recovered onto nodes 0, 3 and 4, while nodes 1 and 2 are away.
struct Recovered {
    place: Place,
    ring: Vec<Process>,
    /// Together they are a quorum of every old roster.
    away: [RingId; 2],
    paused: Vec<Process>,
}

fn with_no_seed(place: &Place, node: u16) -> Process {
    place.spawn(place.node_line(node, node).split(" --join").next().unwrap(), &format!("node{node}"))
}

impl Recovered {
    /// Those two are off, or else have no seeds and are paused.
    fn new(pauses: bool) -> Recovered {
        let place = Place::founded(3);
        let mut ring = place.ring(3);
        let away = [1, 2].map(|node| place.status(node).unwrap().id);
        place.load(0, 100);
        ring.truncate(1);
        let mut paused = Vec::new();
        if pauses {
            paused.extend([1, 2].map(|node| with_no_seed(&place, node)));
            place.settle(0..3);
            paused.iter().for_each(|node| signal(node.pid(), Signal::STOP));
        }
        ring.extend([3, 4].map(|node| place.node(node)));
        place.until("the newcomers have joined", || check(&place).is_some_and(|check| check.nodes == 3));
        place.ok(&format!("recover --data node0 --yes --gone=all {}", place.at(0)));
        Recovered { place, ring, away, paused }
    }

    fn revoked(pauses: bool) -> Recovered {
        let it = Recovered::new(pauses);
        for id in it.away {
            it.place.ok(&format!("revoke node {id} --data node0 --unseen --now {}", it.place.at(0)));
        }
        it
    }
}

#[test]
fn a_revocation_names_the_records_that_its_node_has_set_aside() {
    let Recovered { place, away: [id, _], .. } = &Recovered::new(false);
    let at = place.at(0);
    let mut missed = place.node(1);
    place.until("it sets records aside", || place.status(1).is_some_and(|it| it.has_set_aside));
    place.settle([0, 1, 3, 4]);
    let said = place.ok(&format!("revoke node {id} --data node0 --wait 60s {at}"));
    assert!(said.contains("ringkeep set-aside"), "{said}");
    assert!(missed.wait().success() && place.read("node1.log").contains("keep the data folder"));
}

#[test]
fn the_key_that_retires_another_vouches_for_its_recoveries() {
    let Recovered { place, .. } = &Recovered::new(false);
    let (at, old) = (place.at(0), Authority::load(&place.path("node0").join(Authority::FILE)).unwrap());
    place.settle([0, 3, 4]);
    place.ok(&format!("authority add --data node0 --out second {at}"));
    place.ok(&format!("authority retire {} --now --data second {at}", old.id()));
    let mut ledger = Ledger::new(old.ring());
    let identity = Identity::load(&place.path("node0").join(Identity::FILE)).unwrap();
    identity.notices().iter().for_each(|notice| assert_eq!(ledger.insert(notice.clone()), Ok(true)));
    let authorities = ledger.for_core();
    let vouched = authorities.vouched.concat();
    assert!(vouched.iter().all(|mandate| authorities.have_signed(mandate)));
    assert_eq!(Span::ALL.without_all(vouched.iter().map(|mandate| mandate.span)), []);
    assert!(!authorities.have_signed(&Mandate::for_past(Span::ALL, 1 << 40, |text| old.sign_mandate(text))));
}

#[test]
fn a_node_that_was_revoked_while_it_was_off_learns_so_with_no_seed_and_serves_nothing() {
    let Recovered { place, .. } = &Recovered::revoked(false);
    let _revoked = [1, 2].map(|node| with_no_seed(place, node));
    await_shut_out(place);
}

fn await_shut_out(place: &Place) {
    place
        .until("it knows", || place.status(1).is_some_and(|it| it.problems.concat().contains("is shut out")));
    assert!((0..100).all(|n| place.http_status(1, &format!("/v1/keys/key{n}")) == 503));
}

#[test]
fn a_node_that_was_revoked_while_it_was_paused_learns_so_with_no_seed() {
    let Recovered { place, paused, .. } = &Recovered::revoked(true);
    paused.iter().for_each(|node| signal(node.pid(), Signal::CONT));
    await_shut_out(place);
}

#[test]
fn a_node_that_was_revoked_out_of_reach_learns_so_once_its_ring_is_back() {
    let Recovered { place, paused, ring, away } = &mut Recovered::revoked(true);
    ring.clear();
    paused.iter().for_each(|node| signal(node.pid(), Signal::CONT));
    place.until("the two are alone", || {
        place.status(1).is_some_and(|it| it.successors.iter().all(|peer| away.contains(&peer.id)))
    });
    let _founder = place.node(0);
    await_shut_out(place);
}

#[test]
fn the_only_node_of_a_ring_is_recovered_from_what_its_damaged_store_still_yields() {
    let place = Place::founded(1);
    let _ring = place.ring(1);
    let records = place.load(0, 1000);
    place.flip_a_stored_byte(0);
    place.until("its range is lost", || check(&place).is_some_and(|check| !check.no_quorum.is_empty()));
    assert_eq!(place.run(&format!("get key1 {}", place.at(0))).status.code(), Some(2));

    place.ok(&format!("recover --data node0 --yes --gone=all {}", place.at(0)));
    place.settle([0]);
    let salvaged = place.records(0);
    assert!(salvaged.len() > 900 && salvaged.iter().all(|record| records.contains(record)));
}

#[test]
fn keys_that_a_damaged_disk_may_have_seen_deleted_are_named_and_can_be_set_aside() {
    let place = Place::founded(3);
    let (mut ring, at) = (place.ring(3), place.at(0));
    let records = place.load(0, 100);
    place.ok(&format!("put withdrawn value {at}"));
    place.settle(0..3);
    ring.pop();
    place.until("it is deleted", || {
        place.run(&format!("delete withdrawn {at}"));
        place.http_status(0, "/v1/keys/withdrawn") == 404
    });
    ring.clear();
    std::fs::remove_dir_all(place.path("node1/store")).unwrap();
    for file in std::fs::read_dir(place.path("node0/store")).unwrap().map(|it| it.unwrap().path()) {
        let mut bytes = std::fs::read(&file).unwrap();
        let hits = Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(b"withdrawn")));
        hits.iter().for_each(|at| bytes[*at] ^= 1);
        hits.first().inspect(|_| std::fs::write(&file, &bytes).unwrap());
    }
    let mut ring = [0, 1, 2].map(|node| place.node(node));
    place.until("all are back", || check(&place).is_some_and(|check| check.nodes == 3));

    let asked = place.run(&format!("recover --data node0 --yes --gone=all {at}"));
    let said = String::from_utf8_lossy(&asked.stdout);
    assert_eq!(asked.status.code(), Some(4), "{said}");
    assert!(said.contains("in doubt: \"withdrawn\"") && said.contains("about 1 had been deleted"), "{said}");
    assert_eq!(place.http_status(0, "/v1/keys/withdrawn"), 503);

    place.ok(&format!("recover --data node0 --yes --gone=all --doubtful set-aside {at}"));
    place.settle(0..3);
    assert_eq!(place.http_status(0, "/v1/keys/withdrawn"), 404);
    let served = place.records(0);
    assert!(ring[1].terminate().success());
    let aside = place.ok("set-aside --data node1");
    assert!(aside.contains("withdrawn") && aside.lines().count() == said.matches("in doubt: ").count());
    assert!(records.iter().all(|record| served.contains(record) != aside.contains(record)));
}

#[test]
fn a_key_whose_deletion_was_lost_with_the_end_of_a_journal_is_named() {
    let place = Place::founded(1);
    let (mut ring, at) = (place.ring(1), place.at(0));
    place.ok(&format!("put withdrawn value {at}"));
    let files = std::fs::read_dir(place.path("node0/store")).unwrap().map(|it| it.unwrap().path());
    let journal = files.filter(|it| it.extension().is_some_and(|it| it == "jnl")).max().unwrap();
    let before = std::fs::read(&journal).unwrap();
    place.ok(&format!("delete withdrawn {at}"));
    ring.clear();
    std::fs::write(&journal, before).unwrap();
    // What the salvage could not vouch for must outlast a restart.
    for _ in 0..2 {
        ring.clear();
        ring.push(place.node(0));
        place.until("its range is lost", || check(&place).is_some_and(|check| !check.no_quorum.is_empty()));
    }
    let asked = place.run(&format!("recover --data node0 --yes --gone=all {at}"));
    let said = String::from_utf8_lossy(&asked.stdout);
    assert!(asked.status.code() == Some(4) && said.contains("in doubt: \"withdrawn\""), "{said}");
}

#[test]
fn after_a_power_cut_the_ranges_with_an_intact_majority_are_explained_and_recovered_apart_from_the_rest() {
    let place = Place::founded(3);
    let ring = place.ring(4);
    let at = place.at(0);
    drop(ring);
    // Of four ranges, two have one of these among their members, and two have both.
    (2..4).for_each(|node| std::fs::remove_dir_all(place.path(&format!("node{node}/store"))).unwrap());
    let _ring: Vec<_> = (0..4).map(|node| place.node(node)).collect();
    let risks = || {
        let lost = check(&place).map(|check| check.no_quorum).unwrap_or_default();
        let mut risks: Vec<_> =
            lost.iter().map(|it| (it.recovery_risk, it.blank.len(), it.restarted.len())).collect();
        risks.sort();
        risks
    };
    let (intact, harmed) =
        ((RecoveryRisk::NoneUnlessRestored, 1, 2), (RecoveryRisk::AcknowledgedWrites, 2, 1));
    place.until("every range is explained", || risks() == [intact, intact, harmed, harmed]);
    let problems = place.status(0).unwrap().problems.concat();
    let words = ["on host host2", "on host host3", "Restarted", "may lose acknowledged writes"];
    assert!(words.iter().all(|word| problems.contains(word)), "{problems}");
    let said = String::from_utf8(place.run(&format!("check {at}")).stdout).unwrap();
    assert!(
        ["no vote", "loses nothing", "recover --intact"].iter().all(|word| said.contains(word)),
        "{said}"
    );

    assert_eq!(place.run(&format!("recover --intact --data node0 --yes {at}")).status.code(), Some(4));
    assert_eq!(risks(), [harmed, harmed]);
    place.ok(&format!("recover --data node0 --yes --gone=all {at}"));
    place.settle(0..4);
}

#[test]
fn recover_does_not_do_without_a_copy_that_it_listed() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    let records = place.load(0, 100);
    ring.truncate(1);
    let _newcomers = [3, 4, 5].map(|node| place.node(node));
    place.until("the newcomers have joined", || check(&place).is_some_and(|check| check.nodes == 4));
    let mut command =
        place.spawn(&format!("recover --data node0 --yes --gone=all {}", place.at(3)), "recover");
    place.until("the copy is listed", || place.read("recover.log").contains("Recovery keeps"));
    ring.pop();
    // Long enough to have started the ranges empty.
    std::thread::sleep(Duration::from_secs(15));
    let _survivor = place.node(0);
    assert!(command.wait().success(), "{}", place.read("recover.log"));
    assert_eq!(place.records(3), records);
}

#[test]
fn a_recovery_on_two_hosts_changes_nothing_and_asks_for_a_third() {
    let place = Place::founded(5);
    let mut ring = place.ring(5);
    let (records, at) = (place.load(0, 20), place.at(0));
    ring.truncate(2);
    for line in ["check --quorum-only", "recover --data node0 --yes", "check --quorum-only", "ring"] {
        assert_eq!(place.run(&format!("{line} {at}")).status.code(), Some(4), "{line}");
    }
    let recover = format!("recover --data node0 --yes {at}");
    assert!(String::from_utf8_lossy(&place.run(&recover).stdout).contains("recovered onto three hosts"));
    let told = String::from_utf8(place.run(&format!("{recover} --intact")).stdout).unwrap();
    assert!(told.contains("no intact majority") && !told.contains("Add nodes"), "{told}");
    let _third = place.node(5);
    place.until("it has joined", || check(&place).is_some_and(|check| check.nodes == 3));
    place.ok(&format!("{recover} --gone=all"));
    place.settle([0, 1, 5]);
    assert_eq!(place.records(5), records);
}

#[test]
fn an_order_whose_kind_was_changed_on_the_way_is_refused() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    ring.truncate(1);
    let lost = check(&place).unwrap().no_quorum.remove(0);
    let plan: RecoveryPlan = codec::decode(&lost.plan.unwrap().0).unwrap();
    let mut order = plan.order(Span::point(lost.end.0), &plan, Duration::ZERO).unwrap();
    order.is_intact = true;
    let authority = Authority::load(&place.path("node0").join(Authority::FILE)).unwrap();
    let boot = Boot(u64::from_str_radix(&place.status(0).unwrap().boot, 16).unwrap());
    let signed = order.clone().signed(|text| authority.sign_mandate(text));
    for (order, intact, status) in [(&signed, false, 403), (&order, true, 403), (&signed, true, 202)] {
        let order = Blob(authority.sign_order(boot, &codec::encode(order)).into());
        let body = Recover { first: lost.end, last: lost.end, intact, order };
        assert_eq!(place.send(0, "POST /v1/recover", &serde_json::to_string(&body).unwrap()), status);
    }
}

#[test]
fn the_command_outlasts_its_orders_when_the_quorum_comes_back() {
    let place = Place::founded(3);
    let ring = place.ring(3);
    place.load(0, 100);
    ring[1..].iter().for_each(|node| signal(node.pid(), Signal::STOP));
    let _newcomers = [3, 4].map(|node| place.node(node));
    place.until("the newcomers have joined", || check(&place).is_some_and(|check| check.nodes == 3));
    let mut command =
        place.spawn(&format!("recover --data node0 --yes --gone=all {}", place.at(3)), "recover");
    place.until("it has an order", || place.status(0).is_some_and(|it| !it.recovering.is_empty()));
    signal(ring[0].pid(), Signal::STOP);
    ring[1..].iter().for_each(|node| signal(node.pid(), Signal::CONT));
    place.settle(1..5);
    std::thread::sleep(Duration::from_secs(10));
    assert!(!place.read("recover.log").contains("Recovered"), "the paused agent has its order still");
    signal(ring[0].pid(), Signal::CONT);
    assert!(command.wait().success() && place.read("recover.log").contains("Recovered"));
    assert_eq!(place.status(0).unwrap().recovering, []);
}

#[test]
fn the_command_does_not_wait_for_an_agent_that_has_left_after_its_work() {
    let place = Place::founded(3);
    let mut ring = place.ring(3);
    place.load(0, 100);
    ring.truncate(1);
    let _newcomers = [3, 4, 5].map(|node| place.node(node));
    place.until("the newcomers have joined", || check(&place).is_some_and(|check| check.nodes == 4));
    assert_eq!(place.send(0, "POST /v1/leave", ""), 202);
    let began = std::time::Instant::now();
    place.ok(&format!("recover --data node0 --yes --gone=all {}", place.at(3)));
    assert!(began.elapsed() < ringkeep_core::RecoveryOrder::SILENCE_MAX);
    assert!(ring[0].wait().success());
}

#[test]
fn a_damaged_node_whose_peers_are_all_gone_is_recovered_with_the_newcomers_that_call_it() {
    let place = Place::founded(3);
    let ring = place.ring(3);
    let records = place.load(0, 100);
    place.settle(0..3);
    place.until("it remembers a peer", || place.read("node0/state.json").contains("addr"));
    drop(ring);
    std::fs::remove_file(place.path("node0/store/witness")).unwrap();
    let _ring = [0, 3, 4].map(|node| place.node(node));
    place.until("they are one ring", || check(&place).is_some_and(|check| check.nodes == 3));
    place.ok(&format!("recover --data node0 --yes --gone=all --doubtful keep {}", place.at(3)));
    assert_eq!(place.records(3), records);
}
