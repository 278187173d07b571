//! Puts sessions on a UDP socket and a TCP listener.
//!
//! The caller's own task reads and writes datagrams, with no queue between. Only streams and the
//! timer of flows run in background tasks, and nothing wakes while the node is idle.

mod address;
mod agreeing;
mod callers;
mod datagrams;
mod flows;
mod framing;
mod hatch;
mod hello;
mod housemates;
mod inbox;
mod knock;
mod line;
mod links;
mod masked;
mod new_flows;
mod notices;
mod reach;
mod relaying;
mod router;
mod sockets;
mod streams;
#[cfg(test)]
mod tests;
mod traffic;
pub(crate) mod udp;
mod writers;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use address::{AddressVotes, scope};
use flows::Flows;
pub use hatch::Hatch;
pub use hello::{Greeting, HelloError};
use inbox::Inbox;
pub use line::LineFault;
use links::Links;
use parking_lot::Mutex;
pub use reach::Reachability;
use ringkeep_core::relays::{Duties, Hint};
use ringkeep_core::{Boot, Contact, Directory, Packet, Sender, Transmit, Uplink};
pub use router::PortMapping;
use sockets::Sockets;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use traffic::Meter;
pub use traffic::Traffic;

use crate::emulation::{DELAY_LINE_ENV, EMULATE_ENV, Emulator};
use crate::keys::{Acquaintance, Identity, Ledger, Membership, Notice, Unauthorized};
use crate::session::{Recent, Sessions, TICKS_A_SECOND, Tick, draw_boot, tick_at};

const LAST_SAVE_WAIT: Duration = Duration::from_secs(1);
const LAST_HANDLE_WAIT: Duration = Duration::from_secs(2);
const OUTDATED_REPORT_GAP: Tick = 20 * TICKS_A_SECOND;

pub struct TransportConfig {
    pub identity: Identity,
    pub boot: Boot,
    /// It will hold no records, so a lone node admits it too.
    pub is_gateway: bool,
    /// One port number for UDP and TCP. Port 0 picks a free one.
    pub listen: SocketAddr,
    /// Without it, the address is `listen` until seeds and peers see the node elsewhere.
    pub advertise: Option<SocketAddr>,
    /// Where peers saw the node in an earlier run, which holds until they say otherwise.
    pub remembered_ip: Option<IpAddr>,
    /// Members from an earlier run, who are asked about newcomers until this one has found its ring.
    pub remembered_peers: Vec<Contact>,
    /// Bytes a second for bulk traffic, to all peers together.
    pub bulk_rate: Option<u64>,
    /// If given, the router is asked to forward the port.
    pub mapping: Option<PortMapping>,
    /// The file of an [`Emulation`](crate::Emulation).
    pub emulate: Option<PathBuf>,
    /// The pipe of a [`DelayLine`](crate::DelayLine), for that emulation to use.
    pub delay_line: Option<PathBuf>,
}

impl TransportConfig {
    /// Draws a boot, and reads [`EMULATE_ENV`] and [`DELAY_LINE_ENV`].
    pub fn new(identity: Identity, listen: SocketAddr) -> TransportConfig {
        let boot = draw_boot(&identity.key());
        let path_in = |name| std::env::var_os(name).filter(|path| !path.is_empty()).map(PathBuf::from);
        TransportConfig {
            identity,
            boot,
            is_gateway: false,
            listen,
            advertise: None,
            remembered_ip: None,
            remembered_peers: Vec::new(),
            bulk_rate: None,
            mapping: None,
            emulate: path_in(EMULATE_ENV),
            delay_line: path_in(DELAY_LINE_ENV),
        }
    }

    /// Keeps this run out of its peers' [acquaintances](Transport::acquaintances), however it ends.
    pub fn mark_as_scout(&mut self) {
        self.boot = Boot(crate::wire::SCOUTS_MARK << 32 | self.boot.0 >> 32);
    }
}

#[derive(Debug, PartialEq)]
pub enum Incoming {
    Packet(Sender, Packet),
    /// Peers now see this node at another address.
    AddressChanged(SocketAddr),
    /// This node was revoked, and should leave. Repeated at every start.
    Revoked,
    /// [`Transport::why_put_out`] has changed. A later retirement may keep an invitation that had lapsed.
    PutOut(bool),
    ReplicasRaised(u8),
    /// [`Transport::release_min`], [`Transport::oldest_fellow`] or [`Transport::has_grown`] has changed.
    ReleaseRequired,
    /// A node of the ring was refused, as its release is before [`Transport::oldest_fellow`].
    Outdated(IpAddr),
}

/// A cheap handle. The sockets close soon after the last clone is dropped.
#[derive(Clone)]
pub struct Transport {
    shared: Arc<Shared>,
    _tasks: Arc<StopTasks>,
}

struct Shared {
    boot: Boot,
    is_gateway: bool,
    sockets: Sockets,
    emulator: Option<Emulator>,
    started: Instant,
    runtime: Handle,
    /// False while the router is first being asked for the port. It is dropped after `sockets`.
    is_port_settled: watch::Sender<bool>,
    pieces_due_sooner: Notify,
    versions: watch::Sender<notices::Versions>,
    state: Mutex<State>,
    /// `None` once the last handle is gone.
    tasks: Mutex<Option<JoinSet<()>>>,
}

struct State {
    sessions: Sessions,
    inbox: Inbox,
    held_writes: writers::HeldWrites,
    opinions: hello::Opinions,
    flows: Flows,
    links: Links,
    meter: Meter,
    votes: AddressVotes,
    /// The announced address, if it is one of several that this machine may have.
    own_ip: Option<IpAddr>,
    housemates: housemates::Housemates,
    new_flows: new_flows::NewFlows,
    relaying: relaying::Relaying,
    probes: reach::Probes,
    trains: line::Trains,
    streams_seen: Recent<()>,
    repairs: notices::Repairs,
    is_ring_lone: Option<bool>,
    tidy_due: Tick,
    outdated_report_due: Tick,
    batch: udp::Batch,
    /// Whether the last read left the socket empty, which spares the next.
    is_drained: bool,
    run: udp::Run,
}

impl State {
    fn report_outdated(&mut self, ip: IpAddr, now: Tick) {
        if now >= self.outdated_report_due {
            self.outdated_report_due = now + OUTDATED_REPORT_GAP;
            self.inbox.push(Incoming::Outdated(ip));
        }
    }
}

struct StopTasks(Arc<Shared>);

impl Drop for StopTasks {
    fn drop(&mut self) {
        let tasks = self.0.tasks.lock().take();
        drop(tasks);
    }
}

impl Shared {
    fn now(&self) -> Tick {
        tick_at(self.started.elapsed())
    }

    fn me(&self) -> Contact {
        self.state.lock().sessions.me
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = &mut *self.tasks.lock() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(task, &self.runtime);
        }
    }
}

impl Transport {
    /// Must be called inside a tokio runtime.
    pub fn bind(config: TransportConfig) -> io::Result<Transport> {
        let emulator =
            config.emulate.map(|path| Emulator::load(path, config.delay_line.as_deref())).transpose()?;
        let (sockets, listener) = Sockets::bind(config.listen, config.is_gateway)?;
        let mut inbox = Inbox::default();
        if config.identity.is_revoked() {
            inbox.push(Incoming::Revoked);
        }
        let is_open = config.advertise.is_none() && !sockets.local.ip().is_loopback();
        let is_better = |ip: &IpAddr| sockets.speaks(*ip) && scope(*ip) > scope(sockets.local.ip());
        let remembered = config.remembered_ip.filter(|ip| is_open && is_better(ip));
        let remembered = remembered.map(|ip| SocketAddr::new(ip, sockets.local.port()));
        let addr = config.advertise.or(remembered).unwrap_or(sockets.local);
        let state = State {
            sessions: Sessions::new(Membership::new(config.identity), config.boot, addr),
            inbox,
            held_writes: writers::HeldWrites::default(),
            opinions: hello::Opinions { remembered_peers: config.remembered_peers, last_cleared: None },
            flows: Flows::new(config.bulk_rate, config.is_gateway),
            links: Links::default(),
            meter: Meter::new(),
            votes: AddressVotes::new(is_open, remembered.is_some()),
            own_ip: None,
            housemates: housemates::Housemates::default(),
            new_flows: new_flows::NewFlows::default(),
            relaying: relaying::Relaying::default(),
            probes: reach::Probes::default(),
            trains: line::Trains::default(),
            streams_seen: Recent::new(streams::REMEMBERED_MAX),
            repairs: notices::Repairs::default(),
            is_ring_lone: None,
            tidy_due: 0,
            outdated_report_due: 0,
            batch: udp::Batch::default(),
            is_drained: false,
            run: udp::Run::default(),
        };
        let shared = Arc::new(Shared {
            boot: config.boot,
            is_gateway: config.is_gateway,
            sockets,
            emulator,
            started: Instant::now(),
            runtime: Handle::current(),
            is_port_settled: watch::Sender::new(config.mapping.is_none()),
            pieces_due_sooner: Notify::new(),
            versions: watch::Sender::default(),
            state: Mutex::new(state),
            tasks: Mutex::new(Some(JoinSet::new())),
        });
        shared.announce(&mut shared.state.lock(), addr);
        shared.spawn(shared.clone().accept(listener));
        shared.spawn(shared.clone().send_delayed());
        shared.spawn(shared.clone().keep_notices_saved());
        shared.spawn(shared.clone().send_pieces_on_time());
        if let Some(mapping) = config.mapping {
            shared.spawn(shared.clone().keep_port_mapped(mapping));
        }
        Ok(Transport { _tasks: Arc::new(StopTasks(shared.clone())), shared })
    }

    /// Stops the background tasks, and waits for the port to be free. An aborted task may still have a handle.
    pub async fn close(self) {
        self.notices_saved(LAST_SAVE_WAIT).await;
        let tasks = self.shared.tasks.lock().take();
        tasks.unwrap_or_default().shutdown().await;
        let mut in_use = self.shared.is_port_settled.subscribe();
        drop(self);
        let _ = tokio::time::timeout(LAST_HANDLE_WAIT, in_use.wait_for(|_| false)).await;
    }

    pub fn boot(&self) -> Boot {
        self.shared.boot
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.shared.sockets.local
    }

    /// This node's key, and its advertised or learned address.
    pub fn contact(&self) -> Contact {
        self.shared.me()
    }

    /// Replaces the advertised address, as when a DNS name has moved. Peers then need no proof of it.
    pub fn advertise(&self, addr: SocketAddr) {
        self.shared.announce(&mut self.shared.state.lock(), addr);
    }

    /// Under three signed copies, a new member is admitted only if the ring has several already.
    pub fn set_ring_lone(&self, is_lone: Option<bool>) {
        self.shared.state.lock().is_ring_lone = is_lone;
    }

    pub fn set_duties(&self, duties: Duties) {
        self.shared.state.lock().relaying.switchboard.set_duties(duties);
    }

    /// Comes before the packet that it is for.
    pub fn note_hint(&self, to: &Contact, hint: Hint) {
        self.shared.state.lock().relaying.switchboard.note_hint(to, hint, self.shared.time());
    }

    /// Begins a test whose outcome [`Transport::do_new_flows_pass`] gives.
    pub fn test_new_flows(&self) {
        self.shared.test_new_flows();
    }

    /// Whether the router's table has just been shown to have room.
    pub fn do_new_flows_pass(&self) -> bool {
        self.shared.state.lock().new_flows.pass(self.shared.now())
    }

    /// Whether it calls nobody but its relays.
    pub fn is_tunnelled(&self) -> bool {
        self.shared.state.lock().relaying.switchboard.is_tunnelled()
    }

    /// Whether an [`Emulation`](crate::Emulation) has put it behind a NAT.
    pub fn has_emulated_nat(&self) -> bool {
        self.shared.has_emulated_nat()
    }

    /// Never waits. What can't be sent is dropped and counted.
    pub fn send(&self, mut transmit: Transmit) {
        self.add_credentials(&mut transmit.packet);
        self.shared.send(&mut self.shared.state.lock(), &transmit);
    }

    /// Fills in what the protocol knows nothing of.
    fn add_credentials(&self, packet: &mut Packet) {
        self.shared.endorse_relayed(packet);
        for vitals in packet.vitals_mut() {
            let sessions = &self.shared.state.lock().sessions;
            vitals.guests = sessions.guests(self.shared.now());
            for writer in &mut vitals.writers {
                writer.invitation = sessions.invitation_of(&writer.entry.key).map(u64::from);
            }
        }
    }

    /// Seals any bytes as a frame, so that a fuzzer can reach what lies behind the seal.
    #[doc(hidden)]
    pub fn send_frame(&self, to: &Contact, kind: u8, payload: &[u8]) {
        self.shared.send_frame(&mut self.shared.state.lock(), *to, kind, payload.to_vec());
    }

    /// Safe to cancel. One task at a time may wait here.
    pub async fn recv(&self) -> Incoming {
        std::future::poll_fn(|cx| self.poll_recv(cx)).await
    }

    pub fn poll_recv(&self, cx: &mut Context<'_>) -> Poll<Incoming> {
        self.shared.poll_recv(cx)
    }

    /// Reads straight from the socket.
    pub fn try_recv(&self) -> Option<Incoming> {
        self.shared.try_recv(None)
    }

    /// After `None`, the caller waits for `waker`, or for the [socket](Transport::socket) to be readable.
    pub fn try_recv_or_wake(&self, waker: &Waker) -> Option<Incoming> {
        self.shared.try_recv(Some(waker))
    }

    /// The same for a caller that leaves the socket to [`Hatch`]es.
    pub fn take_or_wake(&self, waker: &Waker) -> Option<Incoming> {
        let inbox = &mut self.shared.state.lock().inbox;
        let incoming = inbox.pop();
        inbox.waker = incoming.is_none().then(|| waker.clone());
        incoming
    }

    /// Where datagrams arrive.
    pub fn socket(&self) -> BorrowedFd<'_> {
        self.shared.sockets.udp.socket.as_fd()
    }

    /// Learns a seed's key, and has it admit this node if it is new. Needs no `recv`.
    pub async fn hello(&self, seed: SocketAddr) -> Result<Greeting, HelloError> {
        self.shared.greet_ring(seed, false).await
    }

    /// Until this is known, the node stops none of those that a switch has shut out.
    pub fn set_lineage(&self, lineage: Option<ringkeep_core::Lineage>) {
        self.shared.state.lock().sessions.lineage = lineage;
    }

    /// Greets peers in the background. If this node was put out while it was away, they answer with the notice.
    pub fn ask_if_put_out(&self, peers: impl IntoIterator<Item = Contact>) {
        for peer in peers {
            let shared = self.shared.clone();
            self.shared.spawn(async move { drop(shared.hello(peer.addr, None).await) });
        }
    }

    /// Why no peer that has heard the notices accepts this node, if none does.
    pub fn why_put_out(&self) -> Option<crate::Refusal> {
        self.shared.state.lock().sessions.membership.why_put_out()
    }

    pub fn is_put_out(&self) -> bool {
        self.why_put_out().is_some()
    }

    /// The address that this node dials for a peer, which for one behind the same router is on the LAN.
    pub fn route_to(&self, peer: Contact) -> SocketAddr {
        self.shared.state.lock().inside(peer, self.shared.now()).addr
    }

    /// Has the seed ask other peers to dial this node's address. Needs no `recv`.
    pub async fn check_reachable(&self, seed: SocketAddr) -> Result<Reachability, HelloError> {
        self.shared.check_reachable(seed).await
    }

    /// Has peers that it talks to dial this node's address. `None` if too few answered. Needs a caller in `recv`.
    pub async fn recheck_reachable(&self) -> Option<Reachability> {
        self.shared.recheck_reachable().await
    }

    /// Takes some seconds, and sends up to 220 KB. Needs a caller in `recv`.
    pub async fn test_line(&self) -> Option<LineFault> {
        self.shared.test_line().await
    }

    pub fn traffic(&self) -> Traffic {
        let state = self.shared.state.lock();
        let (now, sessions) = (self.shared.now(), &state.sessions);
        let counts = state.meter.read(now);
        Traffic {
            datagrams_missed: sessions.missed.max(0) as u64 + state.flows.sender.pieces_lost(),
            first_contacts: sessions.first_contacts,
            forwarded_bytes: state.relaying.switchboard.traffic.forwarded,
            shed_bytes: state.relaying.switchboard.traffic.shed,
            dropped: counts.dropped + state.flows.sender.dropped,
            is_link_narrow: sessions.own_link.is_narrow(now),
            ..counts
        }
    }

    pub fn uplink(&self) -> Uplink {
        let state = self.shared.state.lock();
        let mut uplink = state.flows.uplink(self.shared.seconds());
        uplink.outflows.extend(state.links.outflows());
        uplink.is_loopback_local = self.shared.is_on_this_machine((std::net::Ipv4Addr::LOCALHOST, 0).into());
        uplink
    }

    /// Members that it lists need show no credential. It should be replaced every few seconds.
    pub fn set_directory(&self, directory: Directory) {
        if self.shared.is_gateway {
            self.shared.spawn(self.shared.clone().agree_on_keys(directory.clone()));
        }
        self.shared.state.lock().sessions.set_directory(directory, self.shared.now());
    }

    /// Returns the order inside what [`Authority::sign_order`](crate::Authority::sign_order) made.
    /// Each is accepted once.
    pub fn verify_order(&self, signed: &[u8]) -> Result<Vec<u8>, Unauthorized> {
        self.shared.state.lock().sessions.membership.take_order(self.shared.boot, signed)
    }

    /// For [`Config::authorities`](ringkeep_core::Config::authorities).
    pub fn authorities(&self) -> ringkeep_core::Authorities {
        self.shared.state.lock().sessions.membership.identity().ledger.for_core()
    }

    /// For [`Config::secret`](ringkeep_core::Config::secret).
    pub fn secret(&self) -> ringkeep_core::Secret {
        ringkeep_core::Secret(
            self.shared.state.lock().sessions.membership.identity().secret_name(b"progress"),
        )
    }

    /// Puts a notice in force here, from where it spreads to every node.
    pub fn publish(&self, notice: Notice) -> Result<(), Unauthorized> {
        self.shared.learn(&mut self.shared.state.lock(), vec![notice])
    }

    /// As [`Transport::publish`], but passes over those that are void. Returns all that is then in force.
    pub fn learn(&self, notices: Vec<Notice>) -> Ledger {
        let state = &mut *self.shared.state.lock();
        self.shared.learn(state, notices).unwrap_or_default();
        state.sessions.membership.identity().ledger.clone()
    }

    /// Whether the notices that are in force now reach the disk within `patience`.
    pub fn notices_saved(&self, patience: Duration) -> impl Future<Output = bool> + use<> {
        self.shared.notices_saved(patience)
    }

    pub fn is_shut_out(&self, peer: &Contact) -> bool {
        let sessions = &self.shared.state.lock().sessions;
        sessions.membership.is_shut_out(&peer.key, sessions.invitation_of(&peer.key))
    }

    /// Whether one of `members` shows within `patience` that it has this node's notices. Needs a caller in `recv`.
    pub fn notices_confirmed(
        &self,
        members: Vec<Contact>,
        enough: usize,
        patience: Duration,
    ) -> impl Future<Output = bool> + use<> {
        let ((confirm, confirmed), shared) = (oneshot::channel(), self.shared.clone());
        // As one of the transport's tasks, it keeps no socket open.
        self.shared.spawn(async move {
            let _ = confirm.send(timeout(patience, shared.await_confirmation(members, enough)).await.is_ok());
        });
        async { confirmed.await == Ok(true) }
    }

    /// Makes sure that the peer is among the [acquaintances](Transport::acquaintances) once it has been heard.
    pub fn require_credential(&self, peer: &Contact) {
        let state = &mut *self.shared.state.lock();
        // Asking first spares its answer the round trip of a challenge.
        if peer.key != state.sessions.me.key
            && state.sessions.require_credential(&peer.key, self.shared.now())
        {
            self.shared.send_control(state, *peer, &crate::wire::Control::ShowCredential);
        }
    }

    /// This node, and those whose credentials it has seen.
    pub fn acquaintances(&self) -> Vec<Acquaintance> {
        self.shared.state.lock().sessions.acquaintances(self.shared.now())
    }

    pub fn notices(&self) -> Vec<Notice> {
        self.shared.state.lock().sessions.membership.identity().notices().to_vec()
    }

    pub fn release_min(&self) -> Option<ringkeep_core::Release> {
        self.shared.state.lock().sessions.membership.identity().release_min()
    }

    pub fn has_grown(&self) -> bool {
        self.shared.state.lock().sessions.membership.identity().has_grown()
    }

    /// The earliest release that this node talks to.
    pub fn oldest_fellow(&self) -> ringkeep_core::Release {
        self.shared.state.lock().sessions.membership.identity().oldest_fellow()
    }

    /// The ring's count of copies, which its welcome may have raised above the invitation's.
    pub fn replicas(&self) -> u8 {
        self.shared.state.lock().sessions.membership.identity().replicas()
    }
}
