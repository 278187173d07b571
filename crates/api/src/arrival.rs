//! Dates what a client sends by when it reached this machine, which may be long before the node reads it.
//!
//! Bytes wait in the kernel while the process is paused or suspended, and while their connection is busy with earlier
//! requests. Either way they came after their socket was last known to be empty, so that is their date.
//! It errs on the early side, where the cost is a refusal and not a write that its client has given up on.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use ringkeep_node::Moment;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::coop::has_budget_remaining;
use tokio::time::sleep;

/// Half of the ready sockets that one turn of the runtime takes, and runs the tasks of.
const SOCKETS_A_TURN: usize = 512;

/// Shows when the ports' thread has not been running.
#[derive(Clone)]
pub(crate) struct Pulse {
    interval: Duration,
    last_beat: Arc<Mutex<Moment>>,
}

impl Pulse {
    /// A pause shorter than `tolerance` may go unnoticed.
    pub fn new(tolerance: Duration) -> Pulse {
        Pulse { interval: tolerance / 2, last_beat: Arc::new(Mutex::new(Moment::now())) }
    }

    /// Runs on the thread that serves the ports. After a pause, the beat waits until what piled up has been read.
    pub async fn beat(&self) {
        loop {
            sleep(self.interval).await;
            let woke_at = Moment::now();
            if self.caught_up_to() < woke_at {
                // Each socket holds the pulse.
                for _ in 0..2 + Arc::strong_count(&self.last_beat) / SOCKETS_A_TURN {
                    tokio::task::yield_now().await;
                }
            }
            *lock(&self.last_beat) = woke_at;
        }
    }

    /// The time up to which the thread has kept up with its sockets: now, unless a beat is overdue.
    fn caught_up_to(&self) -> Moment {
        let (last, now) = (*lock(&self.last_beat), Moment::now());
        if now - last > self.interval * 3 / 2 { last } else { now }
    }
}

/// What is known of one of the kernel's queues: a connection's bytes, or a port's new connections.
pub(crate) struct Backlog {
    pulse: Pulse,
    empty_at: Moment,
    /// Whether a task waits on the queue, and so takes what comes as soon as the thread runs.
    is_watched: bool,
}

impl Backlog {
    pub fn new(pulse: Pulse) -> Backlog {
        Backlog { empty_at: pulse.caught_up_to(), pulse, is_watched: false }
    }

    /// Notes the outcome of a poll of the queue.
    pub fn note<T>(&mut self, poll: &Poll<T>) {
        if poll.is_pending() {
            // Tokio also says "pending" to a task that has run for too long.
            self.is_watched |= has_budget_remaining();
        } else if std::mem::take(&mut self.is_watched) {
            self.note_empty();
        }
    }

    fn note_empty(&mut self) {
        self.empty_at = self.empty_at.max(self.pulse.caught_up_to());
    }

    /// Dates the bytes of the connection that was just taken from this queue.
    pub fn date(&self, stream: TcpStream) -> Dated {
        let backlog = Backlog { pulse: self.pulse.clone(), empty_at: self.empty_at, is_watched: false };
        // Tokio says that a new socket has nothing to read, whatever it holds.
        let has_early_bytes = SockRef::from(&stream).peek(&mut [MaybeUninit::uninit()]).is_ok();
        let dates = Dates { latest_read: self.empty_at, backlog, has_early_bytes };
        Dated { stream, arrival: Arrival(Arc::new(Mutex::new(dates))) }
    }
}

struct Dates {
    latest_read: Moment,
    backlog: Backlog,
    /// Whether bytes that came before the connection was accepted have yet to be read.
    has_early_bytes: bool,
}

/// Tells the protocol above a [`Dated`] stream when its bytes came.
#[derive(Clone)]
pub(crate) struct Arrival(Arc<Mutex<Dates>>);

impl Arrival {
    pub fn of_latest_read(&self) -> Moment {
        lock(&self.0).latest_read
    }

    /// A client that is getting answers to the start of a long pipeline has not given up on the rest, so the
    /// rest is dated from now. What has waited for `wait_max` with no answer stays overdue.
    pub fn note_answer(&self, wait_max: Duration) {
        let (dates, now) = (&mut *lock(&self.0), Moment::now());
        for date in [&mut dates.latest_read, &mut dates.backlog.empty_at] {
            if now - *date < wait_max {
                *date = now;
            }
        }
    }
}

pub(crate) struct Dated {
    stream: TcpStream,
    pub arrival: Arrival,
}

impl Dated {
    /// Called before a reply goes out, since the client may send its next request at once.
    fn look(&self) {
        if self.stream.try_io(Interest::READABLE, || Ok(())).is_err() {
            lock(&self.arrival.0).backlog.note_empty();
        }
    }
}

impl AsyncRead for Dated {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        let began = Moment::now();
        let poll = Pin::new(&mut self.stream).poll_read(cx, buf);
        let mut dates = lock(&self.arrival.0);
        if !dates.has_early_bytes {
            dates.backlog.note(&poll);
        }
        if poll.is_ready() {
            (dates.latest_read, dates.has_early_bytes) = (dates.backlog.empty_at, false);
            // A short read is the kernel's own word that nothing was left, even just after a pause.
            if buf.remaining() > 0 {
                dates.backlog.empty_at = dates.backlog.empty_at.max(began);
            }
        }
        poll
    }
}

impl AsyncWrite for Dated {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.look();
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.look();
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
