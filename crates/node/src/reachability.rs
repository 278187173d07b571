//! Whether peers can dial this node, checked before it joins and for as long as it runs.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::Contact;
use ringkeep_net::{Reachability, Transport};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::report::{Board, Topic};
use crate::seeds::{Finding, jittered};

const FIRST_CHECK: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// Longer than a router takes to restart, or UPnP to renew a mapping.
const HAND_OVER_AFTER: Duration = Duration::from_secs(180);

fn advice(reached: Reachability, public: SocketAddr, local: SocketAddr) -> String {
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

/// Whether a node that has not joined yet may do so. If not, says what to do.
pub async fn check_newcomer(transport: &Transport, seed: Contact, board: &Board) -> bool {
    let Ok(reached) = transport.check_reachable(transport.route_to(seed)).await else { return false };
    if reached.is_whole() {
        board.clear(Topic::Reachability);
    } else {
        let advice = advice(reached, transport.contact().addr, transport.local_addr());
        board.raise(Topic::Reachability, format!("{advice}, or run with --gateway"));
    }
    reached.is_whole()
}

/// A member that datagrams no longer reach gives up its ranges, until they do again.
pub async fn watch(transport: Transport, board: Arc<Board>, findings: mpsc::Sender<Finding>) {
    let mut closed_since = None;
    sleep(FIRST_CHECK).await;
    loop {
        if let Some(reached) = transport.recheck_reachable().await {
            closed_since = closed_since.or(Some(Instant::now())).filter(|_| !reached.udp);
            let is_lost = closed_since.is_some_and(|since| since.elapsed() >= HAND_OVER_AFTER);
            let _ = findings.send(Finding::Unreachable(is_lost)).await;
            if !reached.is_whole() {
                let advice = advice(reached, transport.contact().addr, transport.local_addr());
                let outlook = if reached.udp {
                    ""
                } else {
                    "; until then it serves its own clients, and lets others take its ranges"
                };
                board.raise(Topic::Reachability, format!("{advice}{outlook}"));
            } else if board.clear(Topic::Reachability) {
                tracing::info!("peers can reach this node again");
            }
        }
        match transport.outdated_caller() {
            Some(addr) => {
                let problem = format!(
                    "the node at {addr} runs release 0.1.0, and is refused; upgrade it to 0.2.0 first"
                );
                board.raise(Topic::Outdated, problem)
            }
            None => _ = board.clear(Topic::Outdated),
        }
        sleep(jittered(CHECK_INTERVAL)).await;
    }
}
