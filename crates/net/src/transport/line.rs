//! Tests this node's own line, to tell its volunteer what is wrong with it.
//!
//! A fault counts only if the paths to several peers all have it. The probes are those of a flow, which any node answers.

use std::sync::Arc;
use std::time::Duration;

use ringkeep_core::wire::Cargo;
use ringkeep_core::{Contact, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::Shared;
use super::framing::within;
use crate::flow::{Ack, write_probe};
use crate::wire::{Control, frame};

const PEERS: usize = 4;
const PEERS_MIN: usize = 2;
/// Short probes, far enough apart to load no line.
const TRICKLE: Train = Train { probes: 40, len: 0, gap: Duration::from_millis(50) };
/// About twice the least rate. The first half only fills a queue, or empties a policer's bucket.
const BURST: Train = Train { probes: 64, len: 1100, gap: Duration::from_millis(12) };
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);
/// Longer than any round trip on earth, or by satellite.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(800);
/// There and back.
const LOSS_MAX: f64 = 0.15;
/// Bytes a second.
const RATE_MIN: f64 = 50_000.0;
const UPLOAD_LEN: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LineFault {
    /// Peers answer over TCP, and no datagram comes back.
    UdpBlocked,
    /// TCP is much faster.
    UdpThrottled {
        bytes_a_second: u64,
    },
    Slow {
        bytes_a_second: u64,
    },
    LongQueue {
        round_trip: Duration,
    },
    HeavyLoss {
        percent: u8,
    },
}

#[derive(Clone, Copy)]
struct Train {
    probes: u32,
    len: usize,
    gap: Duration,
}

/// What became of a train that was answered.
#[derive(Clone, Copy)]
struct Echo {
    peer: Contact,
    round_trip: Duration,
    /// The share of probes that got no answer of their own.
    loss: f64,
    /// Bytes a second at which its second half arrived.
    rate: f64,
}

/// The trains that are under way, by their flows.
#[derive(Default)]
pub struct Trains(Vec<(u32, mpsc::Sender<(Ack, Instant)>)>);

impl Trains {
    pub fn note(&self, ack: Ack) {
        if let Some((_, acks)) = self.0.iter().find(|(flow, _)| *flow == ack.flow) {
            let _ = acks.try_send((ack, Instant::now()));
        }
    }
}

impl Shared {
    /// `None` if the line is well, or too few peers answer to tell.
    pub async fn test_line(self: &Arc<Self>) -> Option<LineFault> {
        let peers = self.state.lock().outsiders_called_lately(PEERS, self.now());
        let trickles: JoinSet<_> = peers.iter().map(|peer| self.clone().run_train(*peer, TRICKLE)).collect();
        let mut echoes: Vec<Echo> = trickles.join_all().await.into_iter().flatten().collect();
        if echoes.is_empty() {
            return (self.count_greeted(&peers).await >= PEERS_MIN).then_some(LineFault::UdpBlocked);
        }
        echoes.sort_by_key(|echo| echo.round_trip);
        let (nearest, loss) =
            (echoes.get(..PEERS_MIN)?, echoes.iter().map(|echo| echo.loss).fold(1.0, f64::min));
        if nearest[0].round_trip > ROUND_TRIP_MAX {
            return Some(LineFault::LongQueue { round_trip: nearest[0].round_trip });
        }
        // A line that is too slow for the node's traffic loses packets too, so its rate comes first.
        let mut rate: f64 = 0.0;
        for echo in nearest {
            if rate < RATE_MIN {
                rate =
                    rate.max(self.clone().run_train(echo.peer, BURST).await.map_or(0.0, |burst| burst.rate));
            }
        }
        if rate < RATE_MIN {
            if self.is_tcp_faster(RATE_MIN.max(2.0 * rate), echoes.clone()).await {
                return Some(LineFault::UdpThrottled { bytes_a_second: rate as u64 });
            } else if rate < RATE_MIN * (1.0 - loss) {
                return Some(LineFault::Slow { bytes_a_second: rate as u64 });
            }
        }
        let mean_loss = echoes.iter().map(|echo| echo.loss).sum::<f64>() / echoes.len() as f64;
        (loss > LOSS_MAX).then_some(LineFault::HeavyLoss { percent: (100.0 * mean_loss) as u8 })
    }

    async fn count_greeted(self: &Arc<Self>, peers: &[Contact]) -> usize {
        let greet = |peer: &Contact| {
            let (shared, addr) = (self.clone(), peer.addr);
            async move { shared.hello(addr, None).await.is_ok() }
        };
        peers.iter().map(greet).collect::<JoinSet<_>>().join_all().await.into_iter().filter(|it| *it).count()
    }

    async fn run_train(self: Arc<Self>, peer: Contact, train: Train) -> Option<Echo> {
        let (flow, (sender, mut acks)) = (fastrand::u32(..), mpsc::channel(2 * train.probes as usize));
        {
            let trains = &mut self.state.lock().trains.0;
            trains.retain(|(_, acks)| !acks.is_closed());
            trains.push((flow, sender));
        }
        let mut sent_at = Vec::new();
        for serial in 0..train.probes {
            if let Some(first) = sent_at.first() {
                sleep_until(*first + serial * train.gap).await;
            }
            let mut probe = Vec::new();
            write_probe(flow, serial, true, &mut probe);
            probe.resize(probe.len().max(train.len), 0);
            sent_at.push(Instant::now());
            self.seal_piece(&mut self.state.lock(), peer, Cargo::Value, &probe);
        }
        let (mut answers, mut round_trip) = (Vec::new(), ANSWER_TIMEOUT);
        while let Ok(Some((ack, at))) =
            timeout_at(Instant::now() + ANSWER_TIMEOUT.min(2 * round_trip + ROUND_TRIP_MAX), acks.recv())
                .await
        {
            round_trip = round_trip.min(at - *sent_at.get(ack.newest as usize)?);
            answers.push(ack);
            if answers.len() == sent_at.len() {
                break;
            }
        }
        let (half, last) = (train.probes / 2, answers.iter().max_by_key(|ack| ack.newest)?);
        let first =
            answers.iter().filter(|ack| ack.newest >= half).min_by_key(|ack| ack.newest).unwrap_or(last);
        let span =
            Duration::from_micros(last.arrived.wrapping_sub(first.arrived).into()).max(half * train.gap);
        let arrived = (half..train.probes).filter(|serial| last.has(*serial) == Some(true)).count().max(1);
        let rate = (arrived * train.len) as f64 / span.as_secs_f64();
        Some(Echo { peer, round_trip, loss: 1.0 - answers.len() as f64 / sent_at.len() as f64, rate })
    }

    /// One upload decides, so it goes to the peer that loses least, of those whose own port is open and queue short.
    async fn is_tcp_faster(&self, rate: f64, mut echoes: Vec<Echo>) -> bool {
        echoes.sort_by_key(|echo| (echo.round_trip > ROUND_TRIP_MAX, (echo.loss * 100.0) as u8));
        for Echo { peer, round_trip, .. } in echoes {
            if let Ok(stream) = within(ROUND_TRIP_MAX + round_trip, self.dial(peer)).await {
                let sending = Duration::from_secs_f64(UPLOAD_LEN as f64 / rate);
                return within(sending + 2 * round_trip, self.upload(stream, peer)).await.is_ok();
            }
        }
        false
    }

    /// Returns once the peer has read it all, and closed.
    async fn upload(&self, mut stream: TcpStream, to: Contact) -> std::io::Result<()> {
        let mut ping = codec::encode(&Control::Ping);
        let (opening, mut cipher) = self.open_stream(to)?;
        ping.resize(UPLOAD_LEN, 0);
        stream.write_all(&[opening, cipher.seal(frame::CONTROL, &ping)].concat()).await?;
        stream.shutdown().await?;
        stream.read(&mut [0]).await.map(drop)
    }
}
