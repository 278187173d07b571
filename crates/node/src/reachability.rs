//! Whether peers can dial this node, checked before it joins and for as long as it runs, and what ails its line.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::Contact;
use ringkeep_net::{LineFault, Reachability, Traffic, Transport};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::report::{Board, Topic};
use crate::seeds::{Finding, jittered};

const FIRST_CHECK: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// A check of the port that takes longer has met a loss or a queue.
const PROMPT: Duration = Duration::from_millis(1500);
/// Bytes a second.
const SUSPECT_RATE: u64 = 60_000;
const SUSPECT_LOSS: f64 = 0.05;
/// A test costs traffic, so one that has said nothing new is not soon repeated.
const LINE_TEST_REST: Duration = Duration::from_secs(90);
const CONFIRM_AFTER: Duration = Duration::from_secs(10);

fn line_advice(fault: LineFault, port: u16) -> String {
    let kbit_s = |bytes_a_second: u64| (bytes_a_second.max(1) as f64 / 1250.0).ceil() * 10.0;
    match fault {
        LineFault::UdpBlocked => format!(
            "peers answer over TCP, but UDP is blocked; allow UDP port {port} both ways in the firewalls, or ask the provider to"
        ),
        LineFault::UdpThrottled { bytes_a_second } => format!(
            "UDP is throttled on this node's line: a test got about {} kbit/s through, while TCP is faster; turn off the \
             router's UDP flood limit, or ask the provider",
            kbit_s(bytes_a_second)
        ),
        LineFault::Slow { bytes_a_second } => format!(
            "this node's line is slow, and leaves it about {} kbit/s; pause other uploads, or run with --gateway",
            kbit_s(bytes_a_second)
        ),
        LineFault::LongQueue { round_trip } => format!(
            "packets wait in a long queue on this node's line, and take {:.1} s to any peer and back; limit other uploads, \
             or turn on the router's queue management (SQM)",
            round_trip.as_secs_f64()
        ),
        LineFault::HeavyLoss { percent } => format!(
            "this node's line has heavy packet loss, about {percent}% to any peer and back; check its Wi-Fi, cable or modem"
        ),
    }
}

pub fn advice(reached: Reachability, public: SocketAddr, local: SocketAddr) -> String {
    let closed = match reached {
        Reachability { udp: true, .. } => "TCP",
        Reachability { tcp: true, .. } => "UDP",
        Reachability { .. } => "UDP and TCP",
    };
    let cure = if public.is_ipv4() {
        let (outer, inner) = (public.port(), local.port());
        format!(
            "forward {closed} port {outer} on the router to port {inner} of this machine and open it in the firewall"
        )
    } else if local.is_ipv4() {
        "this node listens only on IPv4, so give --advertise an IPv4 address".into()
    } else {
        format!("open {closed} port {} in the firewalls of the router and this machine", public.port())
    };
    format!("peers cannot reach this node at {public}: {cure}")
}

/// Whether a node that has not joined yet must do so as a hidden one. `None` if its seed has gone.
pub async fn is_newcomers_port_closed(transport: &Transport, seed: Contact) -> Option<bool> {
    let reached = transport.check_reachable(transport.route_to(seed)).await.ok()?;
    if !reached.udp {
        let advice = advice(reached, transport.contact().addr, transport.local_addr());
        tracing::info!("{advice}, if you can; meanwhile it does without");
    }
    Some(!reached.udp)
}

/// What a node sees of its line at no cost.
#[derive(Default)]
struct Signs {
    traffic: Traffic,
    /// In a row.
    slow_checks: u32,
}

impl Signs {
    /// Whether the line has seemed bad since the last review.
    fn review(&mut self, transport: &Transport, is_check_slow: bool) -> bool {
        let slow_checks = if is_check_slow { self.slow_checks + 1 } else { 0 };
        let before = std::mem::replace(self, Signs { traffic: transport.traffic(), slow_checks });
        let missed = self.traffic.datagrams_missed.saturating_sub(before.traffic.datagrams_missed);
        let received = self.traffic.datagrams_received - before.traffic.datagrams_received;
        slow_checks > 1
            || missed as f64 > SUSPECT_LOSS * received as f64
            || transport.uplink().copies.rate < SUSPECT_RATE
    }
}

/// Two tests must agree. `None` if they don't, which leaves the question open.
async fn find_fault(transport: &Transport, known: Option<LineFault>) -> Option<Option<LineFault>> {
    let kind = |fault: Option<LineFault>| fault.as_ref().map(std::mem::discriminant);
    let first = transport.test_line().await;
    if kind(first) == kind(known) {
        return Some(first);
    }
    sleep(CONFIRM_AFTER).await;
    Some(transport.test_line().await).filter(|second| kind(*second) == kind(first))
}

pub async fn watch(
    transport: Transport,
    is_closed: bool,
    board: Arc<Board>,
    findings: mpsc::Sender<Finding>,
) {
    let (mut fault, mut test_at) = (None, Instant::now());
    let (mut is_told_of_port, mut signs) = (is_closed, Signs::default());
    sleep(FIRST_CHECK).await;
    loop {
        // The tests would fill the router's table, and fail for it.
        while transport.is_tunnelled() {
            board.clear(Topic::Line);
            sleep(CHECK_INTERVAL).await;
        }
        let began = Instant::now();
        let mut reached = transport.recheck_reachable().await;
        if let Some(reached) = reached {
            let _ = findings.send(Finding::PortClosed(!reached.udp)).await;
        }
        let seems_closed = reached.is_some_and(|reached| !reached.is_whole());
        let is_slow = began.elapsed() > PROMPT && !(seems_closed && is_told_of_port);
        let is_suspect = signs.review(&transport, reached.is_none() || is_slow);
        // A bad line makes an open port look closed, so it is ruled out before that is said.
        let is_news = seems_closed && !is_told_of_port && fault.is_none();
        if is_news || (is_suspect || fault.is_some()) && Instant::now() >= test_at {
            match find_fault(&transport, fault).await {
                Some(found) => (fault, test_at) = (found, Instant::now() + LINE_TEST_REST),
                None => reached = None,
            }
        }
        if let Some(fault) = fault {
            let _ = findings.send(Finding::Port(None)).await;
            board.raise(Topic::Line, line_advice(fault, transport.local_addr().port()));
            (reached, is_told_of_port) = (None, false);
        } else if board.clear(Topic::Line) {
            tracing::info!("this node's line is well again");
        }
        if let Some(reached) = reached {
            is_told_of_port = !reached.is_whole();
            let _ = findings.send(Finding::Port(Some(reached))).await;
        }
        sleep(jittered(if signs.slow_checks == 1 { CONFIRM_AFTER } else { CHECK_INTERVAL })).await;
    }
}
