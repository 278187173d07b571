//! Dates what a client sends by when it reached the node's socket, which may be long before the node reads it.
//!
//! Only the kernel dates bytes. Now and then the node reads its clock, and then asks how much a queue holds: whatever
//! comes after that much came later. A pause needs no detecting, as it leaves no such marks. Dates err on the early
//! side, where the cost is a refusal and not a write that its client has given up on.
//!
//! After a pause the kernel can still say when the last segment came. That dates the last request that waits, and all
//! of them if they came in one segment. It keeps no time for earlier segments.
//!
//! A socket that is full holds its sender back, and what waits there passes every mark as new. So a connection whose
//! backlog is overdue has fallen *behind*: its dates stand still until it has been silent for a while.

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use ringkeep_node::Moment;
use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::Instant;

use crate::tls::Records;

/// The connections that may wait to be accepted. The kernel allows one more.
pub(crate) const BACKLOG: u16 = 4096;
/// A socket that holds less than this, or than half of the room that it still offers, has not held its sender back.
const CROWD_BYTES: u64 = 4 << 10;
/// The kernel's ticks are no longer.
const TICK_MAX: Duration = Duration::from_millis(10);

/// Ties the clock by which the kernel dates segments, which stands still in a suspend, to the one that deadlines go by.
#[derive(Clone, Copy)]
struct Anchor(Moment, std::time::Instant);

impl Anchor {
    fn now() -> Anchor {
        Anchor(Moment::now(), std::time::Instant::now())
    }

    /// The earliest that a segment came, if that was after this. Any suspend is taken to have followed it.
    fn date(self, age: Duration, asked_at: std::time::Instant) -> Option<Moment> {
        Some(self.0 + (asked_at - self.1).checked_sub(age + TICK_MAX)?)
    }
}

/// When the items of one of the kernel's queues came: a connection's bytes, or a port's connections.
struct Marks {
    taken: u64,
    /// The next item came after this.
    date: Moment,
    /// The items from each place on came after its time. Both ascend.
    ahead: VecDeque<(u64, Moment)>,
}

impl Marks {
    fn new(date: Moment) -> Marks {
        Marks { taken: 0, date, ahead: VecDeque::new() }
    }

    /// Notes that at some time after `at`, no more than `waiting` items were left to take.
    fn mark(&mut self, at: Moment, waiting: u64) {
        let place = self.taken + waiting;
        while self.ahead.pop_back_if(|(later, _)| *later >= place).is_some() {}
        match waiting {
            0 => self.date = at,
            _ => self.ahead.push_back((place, at)),
        }
    }

    /// How many items precede the first that is newer than the next by over `gap`, and so should not share its date.
    fn before_gap(&self, gap: Duration) -> Option<u64> {
        self.ahead.iter().find(|(_, at)| *at - self.date > gap).map(|(place, _)| place - self.taken)
    }

    /// Returns the date of the first of them.
    fn take(&mut self, count: u64) -> Moment {
        let first = self.date;
        self.taken += count;
        while let Some((_, at)) = self.ahead.pop_front_if(|(place, _)| *place <= self.taken) {
            self.date = at;
        }
        first
    }
}

/// A port's queue of new connections.
pub(crate) struct Entrance {
    socket: TcpListener,
    marks: Marks,
    /// From before every connection that waits.
    anchor: Anchor,
    wait_max: Duration,
}

impl Entrance {
    /// Nothing was sent to `socket` before `bound_at`. What has waited for `wait_max` is overdue.
    pub fn new(socket: TcpListener, bound_at: Moment, wait_max: Duration) -> Entrance {
        let mut entrance = Entrance { socket, marks: Marks::new(bound_at), anchor: Anchor::now(), wait_max };
        entrance.mark();
        entrance
    }

    /// The kernel says only whether this queue is empty.
    pub fn mark(&mut self) {
        let now = Anchor::now();
        let ready =
            rustix::event::poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&Timespec::default()));
        self.marks.mark(now.0, if ready == Ok(0) { 0 } else { u64::from(BACKLOG) + 1 });
        if ready == Ok(0) {
            self.anchor = now;
        }
    }

    /// The kernel knows a connection's age, so a port that is seldom marked dates it no worse, but for a suspend.
    pub fn poll_accept(
        &mut self,
        cx: &mut Context,
    ) -> Poll<io::Result<(TcpStream, std::net::SocketAddr, Moment)>> {
        let Poll::Ready((stream, from)) = self.socket.poll_accept(cx)? else {
            self.mark();
            return Poll::Pending;
        };
        let (asked_at, info) = (std::time::Instant::now(), tcp_info(&stream));
        let opened = self.anchor.date(info.unanswered_for, asked_at).filter(|_| info.segments > 0);
        Poll::Ready(Ok((stream, from, self.marks.take(1).max(opened.unwrap_or_default()))))
    }

    pub fn date(&self, stream: TcpStream, connected: Moment) -> Dated {
        let mut socket = Socket {
            stream,
            marks: Marks::new(connected),
            wait_max: self.wait_max,
            latest_read: (0, connected),
            read_at: connected,
            marked_at: connected,
            anchor: self.anchor,
            segments_read: 0,
            last_of_backlog: None,
            woke_at: connected,
            room: (0, connected),
            behind: None,
            records: None,
            moved_at: Instant::now(),
        };
        socket.mark();
        Dated(Arc::new(Mutex::new(socket)))
    }
}

struct Socket {
    stream: TcpStream,
    marks: Marks,
    wait_max: Duration,
    /// The place and the date of its first byte.
    latest_read: (u64, Moment),
    read_at: Moment,
    marked_at: Moment,
    anchor: Anchor,
    /// At least.
    segments_read: u32,
    /// The place of the last byte that came during a pause, if it has a date of its own.
    last_of_backlog: Option<u64>,
    woke_at: Moment,
    /// What it offered its sender, and when. That was long after a read, which would have made room.
    room: (u64, Moment),
    behind: Option<Behind>,
    /// Under TLS.
    records: Option<Records>,
    moved_at: Instant,
}

struct Behind {
    since: Moment,
    /// That of the overdue backlog, and so of all that follows it.
    date: Moment,
}

struct TcpInfo {
    /// The window that the socket last advertised. Before 6.2 Linux leaves it zero.
    offered_window: u64,
    /// How many have brought data.
    segments: u32,
    last_segment_age: Duration,
    /// Since it last sent data, or else since it was opened.
    unanswered_for: Duration,
    /// Whether some of what was written has yet to be sent or acknowledged, and still can be.
    is_sending: bool,
    /// The bytes that have reached either end.
    carried: u64,
}

#[expect(unsafe_code, reason = "no wrapper has these fields")]
fn tcp_info(stream: &TcpStream) -> TcpInfo {
    // `struct tcp_info`, as far as `tcpi_rcv_wnd`.
    let mut info = [0u32; 59];
    let (pointer, mut len) = (info.as_mut_ptr().cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `len` bytes there.
    unsafe { libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut len) };
    const CLOSED: u8 = 7;
    let long = |at: usize| {
        let halves = [info[at], info[at + 1]].map(u32::to_ne_bytes);
        u64::from_ne_bytes(std::array::from_fn(|byte| halves.as_flattened()[byte]))
    };
    TcpInfo {
        is_sending: info[0].to_ne_bytes()[0] != CLOSED && (info[6], info[36]) != (0, 0),
        carried: long(30) + long(32),
        offered_window: info[58].into(),
        segments: info[38],
        last_segment_age: Duration::from_millis(info[13].into()),
        unanswered_for: Duration::from_millis(info[11].into()),
    }
}

impl Socket {
    fn waiting(&self) -> Option<u64> {
        rustix::io::ioctl_fionread(&self.stream).ok()
    }

    /// A running node marks its sockets many times in each `wait_max`.
    fn pause_min(&self) -> Duration {
        self.wait_max / 3
    }

    fn was_paused(&self, now: Moment) -> bool {
        now - self.marked_at > self.pause_min()
    }

    fn awake_since(&self, now: Moment) -> Moment {
        if self.was_paused(now) { now } else { self.woke_at }
    }

    /// A segment that comes meanwhile takes the date of the one before, which is early enough for both.
    fn date_backlog(&mut self) -> Option<()> {
        let (asked_at, info) = (std::time::Instant::now(), tcp_info(&self.stream));
        let date = self.anchor.date(info.last_segment_age, asked_at).filter(|_| info.segments > 0)?;
        let crowd = CROWD_BYTES.max(info.offered_window / 2);
        let waiting = self.waiting().filter(|waiting| (1..crowd).contains(waiting))?;
        if info.segments.wrapping_sub(self.segments_read) == 1 {
            self.marks.mark(date, 0);
        } else {
            self.marks.mark(date, waiting - 1);
            self.last_of_backlog = Some(self.marks.taken + waiting - 1);
        }
        Some(())
    }

    fn mark(&mut self) {
        let anchor @ Anchor(now, _) = Anchor::now();
        if self.was_paused(now) {
            self.date_backlog();
        }
        let segments = (self.read_at > self.marked_at).then(|| tcp_info(&self.stream).segments);
        (self.woke_at, self.marked_at, self.anchor) = (self.awake_since(now), now, anchor);
        let Some(waiting) = self.waiting() else { return };
        self.segments_read = segments.filter(|_| waiting == 0).unwrap_or(self.segments_read);
        self.marks.mark(now, waiting);
        self.behind.take_if(|_| waiting == 0 && now - self.read_at > self.wait_max);
    }

    fn note_room(&mut self, now: Moment) {
        if now - self.read_at > self.wait_max / 2 {
            self.room = (tcp_info(&self.stream).offered_window, now);
        }
    }

    fn write(
        &mut self,
        write: impl FnOnce(Pin<&mut TcpStream>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let count = ready!(write(Pin::new(&mut self.stream)));
        self.moved_at = Instant::now();
        Poll::Ready(count)
    }

    fn note_read(&mut self, bytes: &[u8]) {
        let (place, date) = (self.marks.taken, self.marks.take(bytes.len() as u64));
        let waited = self.records.as_mut().map(|records| records.pass(bytes, self.read_at - date));
        let waited = waited.filter(|_| self.last_of_backlog != Some(place)).unwrap_or_default();
        self.latest_read = (place, date.min(self.read_at - waited));
        self.date_latest_read();
    }

    fn date_latest_read(&mut self) -> Moment {
        let ((place, date), now) = (self.latest_read, Moment::now());
        self.note_room(now);
        let crowd = CROWD_BYTES.max(if date < self.room.1 { self.room.0 / 2 } else { 0 });
        if self.behind.is_none()
            && now - date > self.wait_max
            && self.waiting().is_none_or(|waiting| self.marks.taken + waiting - place >= crowd)
        {
            self.behind = Some(Behind { since: now, date });
        }
        self.behind.as_ref().map_or(date, |behind| behind.date)
    }
}

/// A client's socket. A clone tells the protocol above it when its bytes came.
#[derive(Clone)]
pub(crate) struct Dated(Arc<Mutex<Socket>>);

impl Dated {
    fn lock(&self) -> MutexGuard<'_, Socket> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn mark(&self) {
        self.lock().mark();
    }

    /// Says, before the first read, that its bytes are those of TLS.
    pub fn expect_records(&self) {
        self.lock().records = Some(Records::default());
    }

    /// For a caller that is about to act on the bytes that it read last.
    pub fn of_latest_read(&self) -> Moment {
        self.lock().date_latest_read()
    }

    /// Whether the latest read ends what came during a pause, none of which the node held back. A request that ends
    /// there has not waited for the node, however old its first bytes may be.
    pub fn ends_backlog(&self) -> bool {
        let socket = self.lock();
        socket.last_of_backlog == Some(socket.latest_read.0)
    }

    /// When the node's last pause ended.
    pub fn awake_since(&self, now: Moment) -> Moment {
        self.lock().awake_since(now)
    }

    /// Whether the client has closed its end, if only for sending.
    pub fn has_hung_up(&self) -> bool {
        let socket = self.lock();
        rustix::event::poll(&mut [PollFd::new(&socket.stream, PollFlags::RDHUP)], Some(&Timespec::default()))
            == Ok(1)
    }

    /// Whether the kernel holds bytes that have not reached the client.
    pub fn is_sending(&self) -> bool {
        tcp_info(&self.lock().stream).is_sending
    }

    /// The bytes that have crossed the line either way, and how long ago the last did. Writes come in bursts.
    pub fn carried(&self) -> (u64, Duration) {
        let info = tcp_info(&self.lock().stream);
        (info.carried, info.last_segment_age.min(info.unanswered_for))
    }

    /// When bytes last went either way.
    pub fn moved_at(&self) -> Instant {
        self.lock().moved_at
    }

    /// Since when all that it brings has counted as overdue, if it does.
    pub fn behind_since(&self) -> Option<Moment> {
        self.lock().behind.as_ref().map(|behind| behind.since)
    }
}

impl AsyncRead for Dated {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (socket, began) = (&mut *self.lock(), Moment::now());
        if socket.was_paused(began) {
            socket.mark();
        }
        socket.note_room(began);
        let room = socket
            .marks
            .before_gap(socket.pause_min())
            .map_or(usize::MAX, |len| len as usize)
            .min(buf.remaining());
        let filled = buf.filled().len();
        ready!(Pin::new(&mut (&mut socket.stream).take(room as u64)).poll_read(cx, buf))?;
        let count = buf.filled().len() - filled;
        socket.read_at = Moment::now();
        if count > 0 {
            socket.note_read(&buf.filled()[filled..]);
        }
        socket.moved_at = Instant::now();
        if count < room {
            socket.marks.mark(began, 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Dated {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.lock().write(|stream| stream.poll_write(cx, buf))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        bufs: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.lock().write(|stream| stream.poll_write_vectored(cx, bufs))
    }

    fn is_write_vectored(&self) -> bool {
        self.lock().stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.lock().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.lock().stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_is_never_empty_keeps_up_with_the_time() {
        let second = |count| Moment::default() + Duration::from_secs(count);
        let mut marks = Marks::new(second(0));
        for now in 1..100 {
            marks.mark(second(now), 1025);
            assert_eq!(marks.take(600), second(now.saturating_sub(2)));
        }
        marks.mark(second(100), 0);
        assert_eq!((marks.take(5000), marks.take(1)), (second(100), second(100)));
    }

    /// Whether a connection has fallen behind when so many bytes have waited too long, and the room that it had left.
    async fn overdue(len: usize) -> (bool, u64) {
        let wait_max = Duration::from_millis(200);
        let entrance =
            Entrance::new(TcpListener::bind("127.0.0.1:0").await.unwrap(), Moment::now(), wait_max);
        let client = TcpStream::connect(entrance.socket.local_addr().unwrap()).await.unwrap();
        let mut dated = entrance.date(entrance.socket.accept().await.unwrap().0, Moment::now());
        client.writable().await.unwrap();
        client.try_write(&vec![0; len]).unwrap();
        tokio::time::sleep(2 * wait_max).await;
        let room = tcp_info(&dated.lock().stream).offered_window;
        assert!(dated.read(&mut vec![0; len]).await.unwrap() > 0);
        (dated.behind_since().is_some(), room)
    }

    #[tokio::test]
    async fn a_backlog_stops_a_connections_dates_only_if_it_may_have_held_the_sender_back() {
        let (is_behind, room) = overdue(10_000).await;
        assert_eq!(is_behind, room == 0);
        assert!(overdue(2 << 20).await.0);
    }

    #[tokio::test]
    async fn a_connection_is_dated_by_its_opening_however_old_the_last_mark_is() {
        let (socket, wait) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Duration::from_millis(200));
        let mut entrance = Entrance::new(socket, Moment::now(), wait);
        std::thread::sleep(wait);
        let before = Moment::now();
        let mut client = std::net::TcpStream::connect(entrance.socket.local_addr().unwrap()).unwrap();
        let after = Moment::now();
        std::thread::sleep(wait);
        io::Write::write_all(&mut client, b"later").unwrap();
        let (_, _, date) = std::future::poll_fn(|cx| entrance.poll_accept(cx)).await.unwrap();
        assert!((before - wait / 2..=after).contains(&date), "{before:?} {date:?} {after:?}");
    }

    #[tokio::test]
    async fn what_comes_between_a_woken_nodes_first_look_and_its_first_read_is_new() {
        let wait_max = Duration::from_millis(200);
        let entrance =
            Entrance::new(TcpListener::bind("127.0.0.1:0").await.unwrap(), Moment::now(), wait_max);
        let mut client = std::net::TcpStream::connect(entrance.socket.local_addr().unwrap()).unwrap();
        let mut dated = entrance.date(entrance.socket.accept().await.unwrap().0, Moment::now());
        io::Write::write_all(&mut client, b"old").unwrap();
        std::thread::sleep(2 * wait_max);
        let woke_at = Moment::now();
        dated.mark();
        io::Write::write_all(&mut client, b"new").unwrap();
        let mut are_new = Vec::new();
        while are_new.len() < 6 {
            let count = dated.read(&mut [0; 64]).await.unwrap();
            are_new.extend(vec![dated.of_latest_read() >= woke_at; count]);
        }
        assert_eq!(are_new, [false, false, false, true, true, true]);
    }
}
