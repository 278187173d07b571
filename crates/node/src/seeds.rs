//! Finding the ring through the addresses in `--join`, whose names are looked up afresh each time.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Contact, Status};
use ringkeep_net::{HelloError, Reachability, Refusal, Transport};
use tokio::net::lookup_host;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::error::Error;
use crate::report::{Board, Topic};

const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(10);
const REVISIT_MIN: Duration = Duration::from_secs(20);
const ADVERTISED_REFRESH: Duration = Duration::from_secs(60);

/// What the background tasks tell the driver.
pub enum Finding {
    /// This node itself only if it has no other, as when all of a ring's nodes are given the founder's address.
    Seed(Contact),
    Address(SocketAddr),
    /// Whether strangers' datagrams get through, for whatever reason.
    PortClosed(bool),
    /// What to tell the volunteer of the port. Nothing while the line is at fault.
    Port(Option<Reachability>),
}

/// Waits that double, each a little different so that nodes which started together drift apart.
pub struct Backoff(Duration);

impl Backoff {
    pub fn new() -> Backoff {
        Backoff(RETRY_MIN)
    }

    pub async fn wait(&mut self) {
        sleep(jittered(self.0)).await;
        self.0 = (self.0 * 2).min(RETRY_MAX);
    }
}

pub fn jittered(wait: Duration) -> Duration {
    wait.mul_f64(0.75 + fastrand::f64() / 2.0)
}

/// A name's addresses, with those of one family first. The system's order would put IPv6 first wherever there is any.
async fn look_up(name: &str, prefers_ipv6: bool) -> io::Result<Vec<SocketAddr>> {
    let mut found: Vec<_> = lookup_host(name).await?.collect();
    found.sort_by_key(|addr| addr.is_ipv6() != prefers_ipv6);
    Ok(found)
}

/// For the node's own addresses. It waits for a name, since at boot DNS may come up later than the node.
pub async fn resolve(name: &str, prefers_ipv6: bool, board: &Board) -> SocketAddr {
    let mut backoff = Backoff::new();
    loop {
        let why = match look_up(name, prefers_ipv6).await.as_deref() {
            Ok([first, ..]) => {
                board.clear(Topic::Name);
                return *first;
            }
            Ok([]) => "it has no address".into(),
            Err(error) => error.to_string(),
        };
        board.raise(Topic::Name, format!("cannot resolve {name} ({why}); still trying"));
        backoff.wait().await;
    }
}

pub enum Miss {
    Silent(String),
    Itself,
    Refused(Refusal),
}

async fn greet(transport: Transport, seed: String) -> Result<Contact, Miss> {
    let addrs = look_up(&seed, false).await.map_err(|error| Miss::Silent(error.to_string()))?;
    let (mut reasons, mut is_itself) = (Vec::new(), false);
    for addr in addrs {
        match transport.hello(addr).await {
            Ok(greeting) if greeting.contact.key == transport.contact().key => is_itself = true,
            Ok(greeting) => return Ok(greeting.contact),
            Err(HelloError::Unreachable(error)) => reasons.push(error.to_string()),
            Err(error @ (HelloError::OtherFamily(_) | HelloError::RingOutOfReach { .. })) => {
                reasons.push(error.to_string())
            }
            Err(HelloError::Refused(refusal)) => return Err(Miss::Refused(refusal)),
        }
    }
    Err(if is_itself { Miss::Itself } else { Miss::Silent(reasons.join("; ")) })
}

/// Greets every seed at once, so that a dead one delays nothing.
fn greet_all(transport: &Transport, seeds: &[String]) -> JoinSet<(String, Result<Contact, Miss>)> {
    let greet_one = |seed: &String| {
        let (seed, greeting) = (seed.clone(), greet(transport.clone(), seed.clone()));
        async { (seed, greeting.await) }
    };
    seeds.iter().map(greet_one).collect()
}

/// Tries until a seed admits this node, or all of them refuse it.
pub async fn first_contact(transport: &Transport, seeds: &[String], board: &Board) -> Result<Contact, Error> {
    let mut backoff = Backoff::new();
    loop {
        let (mut greetings, mut reasons, mut refusals) = (greet_all(transport, seeds), Vec::new(), 0);
        while let Some(Ok((seed, greeting))) = greetings.join_next().await {
            match greeting {
                Ok(contact) => {
                    board.clear(Topic::Seeds);
                    return Ok(contact);
                }
                Err(Miss::Silent(why)) => reasons.push(format!("{seed}: {why}")),
                Err(Miss::Itself) => reasons.push(format!("{seed}: it is this node")),
                Err(Miss::Refused(refusal)) if refusals + 1 == seeds.len() => {
                    return Err(Error::Refused { seed, refusal });
                }
                Err(Miss::Refused(refusal)) => {
                    refusals += 1;
                    reasons.push(format!("{seed}: {refusal}"));
                }
            }
        }
        raise_silence(board, &reasons);
        backoff.wait().await;
    }
}

fn raise_silence(board: &Board, reasons: &[String]) {
    let reasons = reasons.join("; ");
    board.raise(
        Topic::Seeds,
        format!("no seed answers ({reasons}); still trying. --join takes a node's peer port"),
    );
}

/// Offers the seeds often while the node is not ready, and now and then afterwards, which mends a split ring.
pub async fn keep_offering(
    transport: Transport,
    seeds: Vec<String>,
    mut has_just_met: bool,
    board: Arc<Board>,
    findings: mpsc::Sender<Finding>,
) {
    let mut backoff = Backoff::new();
    loop {
        let mut is_revoked = false;
        if !std::mem::take(&mut has_just_met) {
            let (mut greetings, mut others) = (greet_all(&transport, &seeds), seeds.len());
            let mut silent = Vec::new();
            while let Some(Ok((seed, greeting))) = greetings.join_next().await {
                match greeting {
                    Ok(contact) => {
                        let _ = findings.send(Finding::Seed(contact)).await;
                    }
                    Err(Miss::Refused(refusal)) => {
                        is_revoked |= refusal.puts_out() || refusal == Refusal::InvitationRevoked;
                        if !board.is_ready() {
                            board.raise(Topic::Refused, Error::Refused { seed, refusal }.to_string());
                        }
                    }
                    Err(Miss::Itself) => others -= 1,
                    Err(Miss::Silent(why)) => silent.push(format!("{seed}: {why}")),
                }
            }
            if others == 0 {
                let _ = findings.send(Finding::Seed(transport.contact())).await;
            } else if silent.len() == others && !board.is_ready() {
                raise_silence(&board, &silent);
            } else {
                board.clear(Topic::Seeds);
            }
        }
        let (offered_at, patience) = (Instant::now(), 0.75 + fastrand::f64() / 2.0);
        backoff.wait().await;
        while board.is_ready()
            && offered_at.elapsed() < revisit_interval(board.report().last_status.as_ref()).mul_f64(patience)
        {
            board.clear(Topic::Seeds);
            // A revoked node can seem ready for a while, from the peers that it remembers.
            if !is_revoked {
                board.clear(Topic::Refused);
            }
            sleep(RETRY_MAX).await;
        }
    }
}

/// A second for each node in the ring, so that a seed is greeted once a second however large the ring grows.
/// A node that has lost all of its neighbours waits no longer than a newcomer.
fn revisit_interval(status: Option<&Status>) -> Duration {
    if status.is_some_and(|status| status.successors.is_empty()) {
        return Duration::ZERO;
    }
    Duration::from_secs(status.and_then(estimate_ring_size).unwrap_or(0).into()).max(REVISIT_MIN)
}

fn estimate_ring_size(status: &Status) -> Option<u32> {
    let spacing =
        status.me.id().distance_to(status.successors.last()?.id()) / status.successors.len() as u128;
    u128::MAX.checked_div(spacing)?.try_into().ok()
}

/// Follows a dynamic DNS name.
pub async fn follow_name(name: String, mut addr: SocketAddr, findings: mpsc::Sender<Finding>) {
    loop {
        sleep(ADVERTISED_REFRESH).await;
        let found = look_up(&name, addr.is_ipv6()).await.unwrap_or_default();
        if !found.contains(&addr)
            && let Some(&moved) = found.first().filter(|moved| moved.is_ipv6() == addr.is_ipv6())
        {
            addr = moved;
            let _ = findings.send(Finding::Address(addr)).await;
        }
    }
}
