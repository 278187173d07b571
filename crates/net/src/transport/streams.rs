//! Accepts connections, and reads the streams of both the accepted and the dialled.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Contact, Sender};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{Instant, sleep};

use super::datagrams::Frame;
use super::framing::{self, FrameCipher, OPENING_TIMEOUT, SEALED_LEN_MAX, invalid, read_frame, within};
use super::links::Outlet;
use super::{Incoming, Shared, sockets};
use crate::crypto::prefix;
use crate::session::PREFACE_LEN;
use crate::wire::{Control, Introduction, Lane, WIRE_VERSION, canonical};

/// How many streams are remembered, to refuse a replay of one.
pub const REMEMBERED_MAX: usize = 14_000;
const ACCEPTED_MAX: usize = 640;
/// Of those, the ones that have not yet shown a credential.
const STRANGERS_MAX: usize = 256;
const OPENING_LEN_MAX: usize = 256;
/// The longest that a frame may take to arrive, on the slowest uplink worth serving.
const FRAME_TIMEOUT: Duration = Duration::from_secs(120);

/// When a connection last carried a frame, either way. The reader holds the sender, so the writer
/// also learns here that the peer has closed.
pub type Activity = watch::Sender<Instant>;

/// The reading half of a stream whose sender has proved who it is.
struct Inlet {
    half: OwnedReadHalf,
    cipher: FrameCipher,
    peer: Introduction,
    ip: IpAddr,
}

impl Shared {
    pub async fn accept(self: Arc<Self>, listener: TcpListener) {
        let seats = Arc::new(Semaphore::new(ACCEPTED_MAX));
        // Dropping one closes its connection, so idle strangers can't keep members out.
        let mut strangers: VecDeque<oneshot::Sender<()>> = VecDeque::new();
        while let Ok(seat) = seats.clone().acquire_owned().await {
            let (stream, source) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "can't accept a peer's connection");
                    sleep(Duration::from_secs(1)).await;
                    continue;
                }
            };
            strangers.retain(|stranger| !stranger.is_closed());
            if strangers.len() == STRANGERS_MAX {
                strangers.pop_front();
            }
            let (shared, (stranger, evicted)) = (self.clone(), oneshot::channel());
            strangers.push_back(stranger);
            self.spawn(async move {
                let result = shared.serve(stream, canonical(source).ip(), evicted).await;
                shared.note_end(result);
                drop(seat);
            });
        }
    }

    fn note_end(&self, result: io::Result<()>) {
        if let Err(error) = result
            && error.kind() == io::ErrorKind::InvalidData
        {
            tracing::debug!(%error, "closing a peer's connection");
            self.state.lock().meter.counts.rejected += 1;
        }
    }

    async fn serve(
        self: &Arc<Self>,
        stream: TcpStream,
        ip: IpAddr,
        evicted: oneshot::Receiver<()>,
    ) -> io::Result<()> {
        let opened = tokio::select! {
            opened = within(OPENING_TIMEOUT, self.greet(stream, ip)) => opened?,
            _ = evicted => None,
        };
        let Some((inlet, lane, half)) = opened else { return Ok(()) };
        let activity = Activity::new(Instant::now());
        let outlet = Outlet { half, is_dialled: false, activity: activity.subscribe() };
        self.offer(self.sender_of(&inlet).contact, lane, outlet);
        self.read_stream(inlet, activity).await
    }

    /// `None` if the connection was for a hello or a knock.
    async fn greet(
        self: &Arc<Self>,
        mut stream: TcpStream,
        ip: IpAddr,
    ) -> io::Result<Option<(Inlet, Lane, OwnedWriteHalf)>> {
        sockets::tune(&stream)?;
        match framing::read_banner(&mut stream).await? {
            (WIRE_VERSION, framing::HELLO) => self.answer_hello(stream, ip).await.map(|()| None),
            (WIRE_VERSION, framing::KNOCK) => {
                let number = stream.read_u64().await?;
                self.state.lock().probes.note(number, |it| it.reached.tcp = true);
                Ok(None)
            }
            (WIRE_VERSION, framing::STREAM) => {
                let (half, write_half) = stream.into_split();
                let (inlet, lane) = self.open_inlet(half, ip).await?;
                Ok(Some((inlet, lane, write_half)))
            }
            _ => {
                stream.write_all(&framing::banner(framing::HELLO)).await?;
                stream.shutdown().await?;
                // Closing with bytes unread would reset the connection, and could lose the banner.
                tokio::io::copy(&mut stream.take(1 << 16), &mut tokio::io::sink()).await?;
                Err(invalid("the peer speaks another wire version"))
            }
        }
    }

    /// Reads what comes back on a connection that this node dialled.
    pub async fn read_dialled(self: Arc<Self>, half: OwnedReadHalf, ip: IpAddr, activity: Activity) {
        let read = async {
            // The peer says nothing until it has something to send, so this lasts as long as our writer.
            let orphaned = async {
                activity.closed().await;
                sleep(OPENING_TIMEOUT).await;
            };
            let (inlet, _) = tokio::select! {
                opened = self.open_inlet(half, ip) => opened?,
                () = orphaned => return Ok(()),
            };
            self.read_stream(inlet, activity).await
        };
        self.note_end(read.await);
    }

    async fn open_inlet(&self, mut half: OwnedReadHalf, ip: IpAddr) -> io::Result<(Inlet, Lane)> {
        let mut preface = [0; PREFACE_LEN];
        half.read_exact(&mut preface).await?;
        let mut opening = read_frame(&mut half, OPENING_LEN_MAX).await?;
        let (state, now) = (&mut *self.state.lock(), self.now());
        state.meter.counts.bytes_received += (PREFACE_LEN + 4 + opening.len()) as u64;
        let accepted = state.sessions.accept_stream(&preface, now);
        let (peer, cipher) =
            accepted.ok_or_else(|| invalid("the stream is not from a member to this node"))?;
        let mut cipher = FrameCipher::new(cipher);
        let lane = minicbor::decode(cipher.open(&mut opening)?.1).map_err(|_| invalid("an unknown lane"))?;
        let name = u64::from_ne_bytes(prefix(&peer.salt));
        if state.streams_seen.peek(name).is_some() {
            return Err(invalid("the stream is a replay"));
        }
        state.streams_seen.insert(name, (), now);
        Ok((Inlet { half, cipher, peer, ip }, lane))
    }

    /// TCP has proved the IP address. The port is the one that the peer's datagrams come from.
    fn sender_of(&self, Inlet { peer, ip, .. }: &Inlet) -> Sender {
        let key = peer.credential.node();
        let source = self.state.lock().sessions.source_of(&key, self.now());
        let source = source.filter(|(_, boot)| *boot == peer.boot);
        let addr = source.map_or(SocketAddr::new(*ip, peer.addr.port()), |(addr, _)| addr);
        Sender {
            contact: Contact { key, addr },
            boot: peer.boot,
            is_read_only: peer.credential.is_read_only(),
        }
    }

    async fn read_stream(self: &Arc<Self>, mut inlet: Inlet, activity: Activity) -> io::Result<()> {
        let room = self.state.lock().inbox.room.clone();
        let (credential, mut verified_under) = (inlet.peer.credential, None);
        loop {
            let mut sealed = within(FRAME_TIMEOUT, read_frame(&mut inlet.half, SEALED_LEN_MAX)).await?;
            let len = sealed.len();
            activity.send_replace(Instant::now());
            let (kind, payload) = inlet.cipher.open(&mut sealed)?;
            let held = room.clone().acquire_many_owned(len as u32).await.ok();
            let (from, state) = (self.sender_of(&inlet), &mut *self.state.lock());
            let membership = &mut state.sessions.membership;
            // A retirement can undo a credential that held when the stream opened.
            let has_news = verified_under.replace(membership.digest()) != Some(membership.digest());
            if membership.is_shut_out(&credential.node(), Some(credential.invitation()))
                || has_news && membership.verify(&credential).is_none()
            {
                return Err(invalid("the peer is shut out"));
            }
            state.meter.counts.bytes_received += 4 + len as u64;
            state.meter.meet(from.contact.addr, None, self.now());
            match Frame::decode(kind, payload) {
                Some(Frame::Packet(packet)) => state.inbox.push_holding(Incoming::Packet(from, packet), held),
                Some(Frame::Control(Control::Probe(nonce))) => {
                    state.probes.note(nonce, |it| it.reached.tcp = true)
                }
                Some(Frame::Control(control)) => self.obey(state, from, control),
                None => {}
            }
        }
    }
}
