//! Accepts connections, and reads their streams.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::{Contact, Sender};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;

use super::datagrams::Frame;
use super::framing::{self, FrameCipher, OPENING_TIMEOUT, SEALED_LEN_MAX, invalid, read_frame, within};
use super::{Incoming, Shared, sockets};
use crate::crypto::prefix;
use crate::session::PREFACE_LEN;
use crate::wire::{Control, Introduction, WIRE_VERSION, canonical};

/// How many streams are remembered, to refuse a replay of one.
pub const REMEMBERED_MAX: usize = 14_000;
const ACCEPTED_MAX: usize = 640;
/// Of those, the ones that have not yet shown a credential.
const STRANGERS_MAX: usize = 256;
const OPENING_LEN_MAX: usize = 256;
/// The longest that a frame may take to arrive, on the slowest uplink worth serving.
const FRAME_TIMEOUT: Duration = Duration::from_secs(120);

/// A stream whose sender has proved who it is.
struct Inlet {
    stream: TcpStream,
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
            if self.has_emulated_nat() {
                continue;
            }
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
            opened = self.greet(stream, ip) => opened?,
            _ = evicted => None,
        };
        let Some(inlet) = opened else { return Ok(()) };
        self.read_stream(inlet).await
    }

    /// `None` if the connection was for a hello or a knock.
    async fn greet(self: &Arc<Self>, mut stream: TcpStream, ip: IpAddr) -> io::Result<Option<Inlet>> {
        sockets::tune(&stream)?;
        let began = tokio::time::Instant::now();
        let banner = within(OPENING_TIMEOUT, framing::read_banner(&mut stream)).await?;
        let time_left = OPENING_TIMEOUT.saturating_sub(began.elapsed());
        if banner != (WIRE_VERSION, framing::HELLO) {
            return within(time_left, self.open_by_banner(banner, stream, ip)).await;
        }
        let reply = within(time_left, self.reply_to_hello(&mut stream, ip)).await?;
        within(framing::time_for_parts(reply.len()), stream.write_all(&reply)).await.map(|()| None)
    }

    async fn open_by_banner(
        self: &Arc<Self>,
        banner: (u8, u8),
        mut stream: TcpStream,
        ip: IpAddr,
    ) -> io::Result<Option<Inlet>> {
        match banner {
            (WIRE_VERSION, framing::KNOCK) => {
                let number = stream.read_u64().await?;
                self.state.lock().probes.note(number, |it| it.reached.tcp = true);
                Ok(None)
            }
            (WIRE_VERSION, framing::STREAM) => self.open_inlet(stream, ip).await.map(Some),
            _ => {
                stream.write_all(&framing::banner(framing::HELLO)).await?;
                stream.shutdown().await?;
                // Closing with bytes unread would reset the connection, and could lose the banner.
                tokio::io::copy(&mut stream.take(1 << 16), &mut tokio::io::sink()).await?;
                Err(invalid("the peer speaks another wire version"))
            }
        }
    }

    async fn open_inlet(&self, mut stream: TcpStream, ip: IpAddr) -> io::Result<Inlet> {
        let mut preface = [0; PREFACE_LEN];
        stream.read_exact(&mut preface).await?;
        let mut opening = read_frame(&mut stream, OPENING_LEN_MAX).await?;
        let (state, now) = (&mut *self.state.lock(), self.now());
        state.meter.counts.bytes_received += (PREFACE_LEN + 4 + opening.len()) as u64;
        let accepted = state.sessions.accept_stream(&preface, now);
        let (peer, cipher) =
            accepted.ok_or_else(|| invalid("the stream is not from a member to this node"))?;
        let mut cipher = FrameCipher::new(cipher);
        cipher.open(&mut opening)?;
        let name = u64::from_ne_bytes(prefix(&peer.salt));
        if state.streams_seen.peek(name).is_some() {
            return Err(invalid("the stream is a replay"));
        }
        state.streams_seen.insert(name, (), now);
        Ok(Inlet { stream, cipher, peer, ip })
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

    async fn read_stream(self: &Arc<Self>, mut inlet: Inlet) -> io::Result<()> {
        let room = self.state.lock().inbox.room.clone();
        let (credential, mut verified_under) = (inlet.peer.credential, None);
        loop {
            let mut sealed = within(FRAME_TIMEOUT, read_frame(&mut inlet.stream, SEALED_LEN_MAX)).await?;
            let len = sealed.len();
            let (kind, payload) = inlet.cipher.open(&mut sealed)?;
            let held = room.clone().acquire_many_owned(len as u32).await.ok();
            let (from, state) = (self.sender_of(&inlet), &mut *self.state.lock());
            let membership = &mut state.sessions.membership;
            // A retirement can undo a credential that held when the stream opened.
            let has_news = verified_under.replace(membership.digest()) != Some(membership.digest());
            if membership.is_shut_out(&credential.node(), Some(credential.invitation()))
                || inlet.peer.release() < membership.identity().oldest_fellow()
                || has_news && membership.verify(&credential).is_none()
            {
                return Err(invalid("the peer is shut out"));
            }
            state.meter.counts.bytes_received += 4 + len as u64;
            state.meter.meet(from.contact.addr, None, self.now());
            match Frame::decode(kind, payload) {
                Some(Frame::Packet(mut packet)) => {
                    state.drop_forgeries(&from, &mut packet, self.now());
                    state.inbox.push_holding(Incoming::Packet(from, packet), held)
                }
                Some(Frame::Control(Control::Probe(nonce))) => {
                    state.probes.note(nonce, |it| it.reached.tcp = true)
                }
                Some(Frame::Control(control)) => self.obey(state, from, control),
                None => {}
            }
        }
    }
}
