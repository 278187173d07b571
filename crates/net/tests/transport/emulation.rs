use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ringkeep_core::Transmit;
use ringkeep_net::{DelayLine, Emulation, HelloError, Ports, RegionBy, Wan};
use tokio::time::sleep;

use crate::ring::{Node, Ring, packet};

pub fn flat(round_trip_ms: f64, uplink_mbit_s: f64) -> Option<Wan> {
    Some(Wan { share: vec![1.0], round_trip_ms: vec![vec![round_trip_ms]], uplink_mbit_s, ..Wan::default() })
}

async fn emulated_pair(emulation: &Emulation) -> (Ring, Node, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("net.json");
    emulation.write(&path).unwrap();
    let ring = Ring::found_with(|config| config.emulate = Some(path.clone()));
    let node = ring.join_with(|config| config.emulate = Some(path)).await;
    (ring, node, folder)
}

#[tokio::test]
async fn datagrams_fragments_and_flows_are_delayed_and_capped() {
    let (ring, node, _folder) =
        emulated_pair(&Emulation { wan: flat(100.0, 8.0), ..Emulation::default() }).await;
    // Half a round trip, and a microsecond a byte.
    for (len, least_ms, datagrams) in
        [(10, 50, 1..2), (3000, 53, 4..5), (5000, 55, 6..9), (300_000, 350, 255..300)]
    {
        let (start, before) = (Instant::now(), node.traffic().datagrams_sent);
        node.deliver(&ring.founder, &packet(len)).await;
        assert!(start.elapsed() >= Duration::from_millis(least_ms), "{len} bytes took {:?}", start.elapsed());
        assert!(datagrams.contains(&(node.traffic().datagrams_sent - before)), "{:?}", node.traffic());
    }
}

#[tokio::test]
async fn peers_need_no_tcp_and_lose_nothing_on_a_lossy_network() {
    let (ring, node, folder) =
        emulated_pair(&Emulation { wan: flat(10.0, 0.0), watch: true, ..Emulation::default() }).await;
    node.deliver(&ring.founder, &packet(10)).await;
    ring.founder.deliver(&node, &packet(10)).await;
    node.deliver(&ring.founder, &packet(10)).await;
    let wan = flat(10.0, 0.0).map(|wan| Wan { loss_percent: 3.0, ..wan });
    Emulation { wan, ..Emulation::default() }.write(&folder.path().join("net.json")).unwrap();
    for len in [4000, 17_000, 1 << 20] {
        node.deliver(&ring.founder, &packet(len)).await;
        ring.founder.deliver(&node, &packet(len)).await;
    }
    // Longer than what a fast link is given in one turn.
    let copy = packet(600_000);
    node.send(Transmit { to: ring.founder.contact(), packet: copy.clone(), bulk: true });
    assert!(node.uplink().copies.unsent_bytes > 200_000);
    tokio::select! {
        (_, arrived) = ring.founder.next_packet() => assert!(arrived == copy),
        () = node.idle() => unreachable!(),
    }
    assert_eq!((node.traffic().streams_open, node.traffic().dropped), (0, 0));
}

#[tokio::test]
async fn a_delay_line_delivers_in_its_senders_name_even_after_the_sender_has_gone() {
    let folder = tempfile::tempdir().unwrap();
    let (plan, pipe) = (folder.path().join("net.json"), folder.path().join("line"));
    Emulation { wan: flat(400.0, 0.0), ..Emulation::default() }.write(&plan).unwrap();
    let _line = DelayLine::start(&pipe, [127, 0, 0, 1].into(), None).unwrap();
    let ring = Ring::found_with(|config| config.emulate = Some(plan.clone()));
    let node = ring.join_with(|config| (config.emulate, config.delay_line) = (Some(plan), Some(pipe))).await;
    let (start, sender, sent) = (Instant::now(), node.contact(), packet(5000));
    node.tell(ring.founder.contact(), &sent);
    node.transport.close().await;
    let (from, arrived) = ring.founder.next_packet().await;
    assert_eq!((from.contact, arrived), (sender, sent));
    assert!(start.elapsed() >= Duration::from_millis(199));
}

#[tokio::test]
async fn a_block_runs_one_way_and_follows_the_file() {
    let mut emulation = Emulation { watch: true, ..Emulation::default() };
    let (ring, node, folder) = emulated_pair(&emulation).await;
    let rewrite = async |emulation: &Emulation| {
        emulation.write(&folder.path().join("net.json")).unwrap();
        sleep(Duration::from_millis(110)).await;
    };
    emulation.blocked =
        vec![(Ports::One(node.local_addr().port()), Ports::Many(vec![ring.founder.local_addr().port()]))];
    rewrite(&emulation).await;
    node.tell(ring.founder.contact(), &packet(10));
    ring.founder.deliver(&node, &packet(10)).await;
    assert!(matches!(node.hello(ring.founder.local_addr()).await, Err(HelloError::Unreachable(_))));

    emulation.blocked.clear();
    rewrite(&emulation).await;
    node.deliver(&ring.founder, &packet(20)).await;
    node.deliver(&ring.founder, &packet(100_000)).await;
}

#[test]
fn regions_slow_nodes_and_cuts_follow_their_shares() {
    let wan = Wan { share: vec![0.7, 0.3], round_trip_ms: vec![vec![1.0; 2]; 2], ..Wan::default() };
    let mut emulation =
        Emulation { wan: Some(wan), slow_percent: 5.0, cut_pair_percent: 10.0, ..Emulation::default() };
    let addrs: Vec<SocketAddr> = (1..=10_000).map(|port| ([127, 0, 0, 1], port).into()).collect();
    let count = |holds: &dyn Fn(SocketAddr) -> bool| addrs.iter().filter(|addr| holds(**addr)).count();
    assert!(count(&|addr| emulation.region_of(addr) == 1).abs_diff(3000) < 200);
    assert!(count(&|addr| emulation.is_slow(addr)).abs_diff(500) < 100);
    assert!(count(&|addr| emulation.is_blocked(addr, addrs[0])).abs_diff(1000) < 150);
    assert_eq!(
        count(&|addr| emulation.is_blocked(addr, addrs[0]) != emulation.is_blocked(addrs[0], addr)),
        0
    );
    emulation.region_by = RegionBy::Ip;
    assert_eq!(count(&|addr| emulation.region_of(addr) != emulation.region_of(addrs[0])), 0);
}

#[test]
fn a_file_that_makes_no_sense_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (text, complaint) in [
        (r#"{"slow_precent": 1}"#, "slow_precent"),
        (r#"{"slow_ms": -1}"#, "slow_ms"),
        (r#"{"wan": {"share": [0.5, 0.5], "round_trip_ms": [[1]]}}"#, "round_trip_ms"),
    ] {
        std::fs::write(file.path(), text).unwrap();
        assert!(Emulation::read(file.path()).unwrap_err().to_string().contains(complaint));
    }
}

#[tokio::test]
async fn a_key_that_was_thrown_away_on_a_dead_line_is_not_listed() {
    let open = Emulation { watch: true, ..Emulation::default() };
    let (ring, _, folder) = emulated_pair(&open).await;
    let scout = ring.join_with(|config| {
        config.emulate = Some(folder.path().join("net.json"));
        config.mark_as_scout();
    });
    let scout = scout.await;
    scout.deliver(&ring.founder, &packet(1)).await;
    Emulation { cut_pair_percent: 100.0, ..open.clone() }.write(&folder.path().join("net.json")).unwrap();
    sleep(Duration::from_millis(500)).await;
    open.write(&folder.path().join("net.json")).unwrap();
    let began = Instant::now();
    crate::ring::run_until(&[&ring.founder, &scout], || began.elapsed() > Duration::from_secs(1)).await;
    assert_eq!(ring.founder.acquaintances().len(), 1, "the key is still listed");
}
