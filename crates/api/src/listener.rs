//! Accepts clients, and keeps their number bounded.
//!
//! A full port makes room by closing its idlest connection, so silent clients can't lock others out.
//! When memory runs short, those that sit on it are closed likewise. Neither befalls one that is owed old values.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use ringkeep_node::Moment;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::{self, AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout, timeout_at};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;

use crate::arrival::{Dated, Entrance};
use crate::credentials::Current;
use crate::local_user::LocalUsers;
use crate::memory::Pool;
use crate::metrics::PortMetrics;
use crate::service::TimeLimit;
use crate::tls::ReadByRead;

/// How long a client may take over one request's bytes, or go without taking any of its replies.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
/// As long as a first request may take. Thousands of handshakes that begin together all end late.
const HANDSHAKE_WAIT: Duration = Duration::from_secs(60);
/// A connection that was used more recently is never closed to make room.
const IDLE_MIN: Duration = Duration::from_secs(1);
/// When memory is short, how long a client that holds some may fail to [keep pace](keeps_pace).
pub(crate) const HOARDING_MIN: Duration = Duration::from_millis(500);
const SEARCH_INTERVAL: Duration = Duration::from_millis(100);
const LINGER: Duration = Duration::from_secs(2);
const DELIVERY_POLL: Duration = Duration::from_millis(50);
const FLUSH_WAIT: Duration = Duration::from_secs(1);
/// For replies with the only copies of old values. The service's unit allows a stop 15 s in all.
const OLD_VALUES_WAIT: Duration = Duration::from_secs(8);
const ACCEPT_RETRY: Duration = Duration::from_millis(50);
/// How often the kernel's queues are marked within a deadline's margin. A date may be early by one interval.
const MARKS_A_MARGIN: u32 = 4;
/// A port with no connection needs marks only to get past a suspend. Most nodes' ports are so all day.
const UNUSED_MARKS_APART: u32 = 8;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

pub(crate) struct Client {
    pub stream: Box<dyn Stream>,
    pub arrival: Dated,
    /// Whether it is root or the node's own user, on a port with no tokens.
    pub is_owner: bool,
    pub activity: Activity,
    /// For bytes that wait on the client: requests half sent, and replies not yet taken.
    pub pool: Pool,
    /// Changes when the node stops.
    pub stopping: watch::Receiver<()>,
}

/// In the order in which connections are closed to make room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    NeverServed(Instant),
    Idle(Instant),
    Busy,
}

impl Use {
    fn idle_since(self) -> Option<Instant> {
        match self {
            Use::NeverServed(since) | Use::Idle(since) => Some(since),
            Use::Busy => None,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Activity(Arc<Mutex<Use>>);

impl Activity {
    /// A busy connection waits for the ring, and not the other way round.
    pub fn set_busy(&self, busy: bool) {
        let state = if busy { Use::Busy } else { Use::Idle(Instant::now()) };
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = state;
    }

    /// Its client has shown a right to the port, so it no longer goes first, and its bytes count as use.
    pub fn note_admitted(&self) {
        if let Use::NeverServed(_) = self.get() {
            self.set_busy(false);
        }
    }

    fn get(&self) -> Use {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(crate) struct Listener {
    /// The queues are marked at once then, or fresh writes would share the fate of those that have waited.
    pub dates_voided: Arc<tokio::sync::Notify>,
    pub credentials: Current,
    /// Present on a port with no tokens.
    pub local_users: Option<LocalUsers>,
    pub bound_at: Moment,
    pub limit: TimeLimit,
    pub clients_max: usize,
    pub pool: Pool,
    pub metrics: PortMetrics,
}

struct Connection {
    socket: Dated,
    activity: Activity,
    pool: Pool,
    task: AbortHandle,
    /// What it had carried when it was last seen to keep pace, and when.
    stride: (u64, Instant),
}

/// Whether a client that has moved so much in [`HOARDING_MIN`] would be through with what it holds within [`PATIENCE`].
pub(crate) fn keeps_pace(moved: u64, held: usize) -> bool {
    u128::from(moved) * PATIENCE.as_millis() >= held as u128 * HOARDING_MIN.as_millis()
}

impl Connection {
    /// Since when it has sat on memory, and on how much, if it may be closed for that.
    fn hoard(&mut self) -> Option<(Instant, usize)> {
        let debt = *self.pool.debt();
        let since = debt.since?.max(self.activity.get().idle_since()?);
        let (carried, still_for) = self.socket.carried();
        if keeps_pace(carried.saturating_sub(self.stride.0), debt.bytes) {
            self.stride = (carried, Instant::now().checked_sub(still_for).unwrap_or(since));
        }
        let since = since.max(self.stride.1);
        (!debt.is_waiting && !debt.has_old_values && since.elapsed() >= HOARDING_MIN)
            .then_some((since, debt.bytes))
    }

    /// `None` unless it may be closed to make room.
    fn idleness(&self, now: Instant) -> Option<Use> {
        let state = match self.activity.get() {
            Use::Idle(since) => Use::Idle(since.max(self.socket.moved_at())),
            state => state,
        };
        (now - state.idle_since()? >= IDLE_MIN && !self.is_owed_old_values()).then_some(state)
    }

    /// The kernel would drop those that it holds, if the client sent anything after the closing.
    fn is_owed_old_values(&self) -> bool {
        let debt = *self.pool.debt();
        debt.has_old_values
            || debt.has_had_old_values
                && self.socket.moved_at().elapsed() < PATIENCE
                && self.socket.is_sending()
    }
}

type Open = HashMap<task::Id, Connection>;

impl Listener {
    pub async fn run<S, F>(self, socket: std::net::TcpListener, serve: S, stop: impl Future<Output = ()>)
    where
        S: Fn(Client) -> F + Clone + Send + 'static,
        F: Future<Output = ()> + Send,
    {
        let mut entrance = match TcpListener::from_std(socket) {
            Ok(socket) => Entrance::new(socket, self.bound_at, self.limit.wait_max()),
            Err(error) => return tracing::error!("a client port failed; restart the node: {error}"),
        };
        let (announce_stop, stopping) = watch::channel(());
        let (mut tasks, mut open) = (JoinSet::new(), Open::new());
        let mut idlest = Idlest { found: Vec::new(), search_at: Instant::now() };
        let mut marking = interval((self.limit.margin / MARKS_A_MARGIN).max(Duration::from_millis(1)));
        marking.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let next_strain = || async {
            self.pool.strained().await;
            sleep(SEARCH_INTERVAL).await;
        };
        let (mut stop, mut strain) = (pin!(stop), pin!(next_strain()));
        let mut voided = pin!(self.dates_voided.notified());
        loop {
            self.metrics.open.set(open.len() as i64);
            let accepted = tokio::select! {
                biased;
                () = &mut stop => break,
                _ = marking.tick() => {
                    entrance.mark();
                    open.values().for_each(|connection| connection.socket.mark());
                    if open.is_empty() {
                        marking.reset_after(marking.period() * UNUSED_MARKS_APART);
                    }
                    continue;
                }
                () = &mut voided => {
                    voided.set(self.dates_voided.notified());
                    marking.reset_immediately();
                    continue;
                }
                () = &mut strain => {
                    self.metrics.shed.inc_by(close_hoarders(&mut open, self.pool.excess()));
                    strain.set(next_strain());
                    continue;
                }
                Some(ended) = tasks.join_next_with_id() => {
                    open.remove(&ended.map_or_else(|error| error.id(), |(id, ())| id));
                    continue;
                }
                accepted = poll_fn(|cx| entrance.poll_accept(cx)) => accepted,
            };
            let Ok((stream, from, connected)) = accepted else {
                // Most likely the process is out of file descriptors.
                self.metrics.shed.inc();
                idlest.close_one(&mut open);
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            if open.len() >= self.clients_max {
                self.metrics.shed.inc();
                if idlest.close_one(&mut open).is_none() {
                    continue;
                }
            }
            let is_owner = (self.local_users.as_ref())
                .is_some_and(|users| stream.local_addr().is_ok_and(|port| users.is_owner(from, port)));
            let socket = entrance.date(stream, connected);
            let activity = Activity(Arc::new(Mutex::new(Use::NeverServed(Instant::now()))));
            let (pool, tls, serve) =
                (self.pool.for_new_borrower(), self.credentials.get().tls.clone(), serve.clone());
            let parts = (socket.clone(), activity.clone(), pool.clone(), stopping.clone());
            let task = tasks.spawn(async move {
                let (arrival, activity, pool, stopping) = parts;
                if let Ok(stream) = prepare(arrival.clone(), tls).await {
                    serve(Client { stream, arrival, is_owner, activity, pool, stopping }).await;
                }
            });
            if open.is_empty() {
                marking.reset();
            }
            open.insert(task.id(), Connection { socket, activity, pool, task, stride: (0, Instant::now()) });
        }
        drop(entrance);
        let pools = Vec::from_iter(open.into_values().map(|connection| (connection.task, connection.pool)));
        announce_stop.send_replace(());
        let _ = timeout(FLUSH_WAIT, async { while tasks.join_next().await.is_some() {} }).await;
        let old_values_sent = async {
            while pools.iter().any(|(task, pool)| !task.is_finished() && pool.debt().has_had_old_values) {
                sleep(SEARCH_INTERVAL).await;
            }
        };
        let _ = timeout(OLD_VALUES_WAIT, old_values_sent).await;
    }
}

/// The connections that may be closed to make room. A search looks at every one, so it serves for a while.
struct Idlest {
    /// The idlest last.
    found: Vec<(Use, task::Id)>,
    search_at: Instant,
}

impl Idlest {
    fn close_one(&mut self, open: &mut Open) -> Option<()> {
        let now = Instant::now();
        if now >= self.search_at {
            self.found = Vec::from_iter(open.iter().filter_map(|(id, it)| Some((it.idleness(now)?, *id))));
            self.found.sort_unstable_by(|one, other| other.cmp(one));
            self.search_at = now + SEARCH_INTERVAL;
        }
        let is_still_idle =
            |(_, id): &(_, task::Id)| open.get(id).is_some_and(|it| it.idleness(now).is_some());
        let (_, id) = std::iter::from_fn(|| self.found.pop()).find(is_still_idle)?;
        open.remove(&id).map(|connection| connection.task.abort())
    }
}

/// Frees `excess` bytes from those that have longest kept memory waiting on themselves. Returns how many.
fn close_hoarders(open: &mut Open, mut excess: usize) -> u64 {
    let mut hoarders = Vec::from_iter(open.iter_mut().filter_map(|(id, it)| Some((it.hoard()?, *id))));
    hoarders.sort_unstable();
    let mut closed = 0;
    for ((_, bytes), id) in hoarders {
        if excess > 0
            && let Some(connection) = open.remove(&id)
        {
            connection.task.abort();
            excess = excess.saturating_sub(bytes);
            closed += 1;
        }
    }
    closed
}

async fn prepare(stream: Dated, tls: Option<TlsAcceptor>) -> io::Result<Box<dyn Stream>> {
    if tls.is_some() {
        stream.expect_records();
    }
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(PATIENCE));
    let stream = Box::pin(stream);
    Ok(match tls {
        Some(tls) => Box::new(ReadByRead(timeout(HANDSHAKE_WAIT, tls.accept(stream)).await??)),
        None => Box::new(stream),
    })
}

impl Client {
    /// Input that is unread at the closing, or comes after it, would reset the connection and wipe out the last replies.
    pub async fn close(self) {
        let Client { mut stream, arrival, pool, stopping, .. } = self;
        let _ = stream.shutdown().await;
        let delivered = || {
            timeout_at(arrival.moved_at() + PATIENCE, async {
                while arrival.is_sending() {
                    sleep(DELIVERY_POLL).await;
                }
            })
        };
        let lingered = async {
            let _ = delivered().await;
            if pool.debt().has_had_old_values || stopping.has_changed().is_ok_and(|stopping| !stopping) {
                sleep(LINGER).await;
            }
        };
        let mut sink = tokio::io::sink();
        tokio::select! {
            () = lingered => return,
            _ = tokio::io::copy(&mut stream, &mut sink) => {}
        }
        // A container's network ends with its process.
        if pool.debt().has_had_old_values {
            let _ = delivered().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};
    use prometheus::{IntCounter, IntGauge};
    use tokio::io::AsyncReadExt;
    use tokio::sync::{Notify, mpsc};

    use super::*;
    use crate::Args;
    use crate::credentials::Source;

    #[tokio::test]
    async fn a_connection_hoards_memory_only_if_it_moves_too_little_to_finish() {
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
        let mut entrance = Entrance::new(socket, Moment::now(), PATIENCE);
        let (stream, _, connected) = poll_fn(|cx| entrance.poll_accept(cx)).await.unwrap();
        let (pool, opened) = (Pool::default(), Instant::now());
        let mut lease = pool.lease();
        assert!(lease.resize(1 << 20));
        let mut connection = Connection {
            socket: entrance.date(stream, connected),
            activity: Activity(Arc::new(Mutex::new(Use::Idle(opened)))),
            pool,
            task: tokio::spawn(async {}).abort_handle(),
            stride: (0, opened),
        };
        sleep(HOARDING_MIN).await;
        for (len, is_hoarding) in [(100, true), (32 << 10, false)] {
            io::Write::write_all(&mut client, &vec![0; len]).unwrap();
            connection.socket.read_exact(&mut vec![0; len]).await.unwrap();
            assert_eq!(connection.hoard().is_some(), is_hoarding);
        }
    }

    /// The margin is so wide that no routine mark falls within the test.
    #[tokio::test]
    async fn what_is_sent_after_dates_are_voided_is_not_dated_before() {
        let args = Args::from_arg_matches(&Args::augment_args(clap::Command::new("")).get_matches_from([""]));
        let source = Source { args: args.unwrap(), is_exposed: false };
        let (first, voided, hour) =
            (source.read().unwrap(), Arc::new(Notify::new()), Duration::from_secs(3600));
        let listener = Listener {
            dates_voided: voided.clone(),
            credentials: Current::new(source, first),
            local_users: None,
            bound_at: Moment::now(),
            limit: TimeLimit { whole: 4 * hour, margin: hour },
            clients_max: 1,
            pool: Pool::default(),
            metrics: PortMetrics {
                open: IntGauge::new("a", "a").unwrap(),
                shed: IntCounter::new("b", "b").unwrap(),
            },
        };
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap().into_std().unwrap();
        let mut sender = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
        let (accepted, mut clients) = mpsc::unbounded_channel();
        let serve = move |client| {
            accepted.send(client).ok().unwrap();
            std::future::pending()
        };
        tokio::spawn(listener.run(socket, serve, std::future::pending()));
        let mut client: Client = clients.recv().await.unwrap();
        // The listener shares this thread, so it has done all that is due before a sleep ends.
        sleep(SEARCH_INTERVAL).await;
        let voided_at = Moment::now();
        voided.notify_waiters();
        for _ in 0..2 {
            sleep(SEARCH_INTERVAL).await;
        }
        io::Write::write_all(&mut sender, b"new").unwrap();
        client.stream.read_u8().await.unwrap();
        assert!(client.arrival.of_latest_read() >= voided_at);
    }
}
