//! The threads that a gateway has while its lanes are open: one for each lane, and some that send and read datagrams.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, TrySendError, sync_channel};
use std::sync::{Arc, Once};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ringkeep_core::{Arrivals, Queries, Serials, Shift, Transmit, share_of};
use ringkeep_net::{Hatch, Transport};

/// With fewer, the ports and the driver need them all.
const CORES_MIN: usize = 4;
/// Past so many batches, datagrams wait in the socket, and the driver for the hatches.
const QUEUED_MAX: usize = 64;
/// Lets datagrams gather.
const READING_GAP: Duration = Duration::from_millis(2);
/// Replies end work, so they go first. But a flood of datagrams must not stop all sending.
const READS_A_SEND_MAX: usize = 4;
/// Each turn at the lock may cost a sleep, so a hatch that is behind takes about so many packets at once.
const SENT_TOGETHER: usize = 96;

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// How many lanes this machine has the cores for.
pub fn lanes() -> usize {
    if cores() < CORES_MIN { 0 } else { (cores() / 2).min(Serials::LANES - 1) }
}

/// Datagrams are over half of the work, if each holds one request's. And a hatch often waits for the transport's lock.
fn hatches() -> usize {
    (2 * lanes()).max(1)
}

pub enum Done {
    Shift(Shift),
    Read(Box<Arrivals>),
}

/// What one hatch is to send of a round's packets.
struct Share {
    transmits: Vec<Transmit>,
    queries: Option<Arc<Queries>>,
    /// Which of how many it is.
    place: (usize, usize),
}

impl Share {
    fn into_transmits(mut self) -> Vec<Transmit> {
        let (share, shares) = self.place;
        self.transmits.extend(self.queries.iter().flat_map(|it| it.transmits(share, shares)));
        self.transmits
    }
}

pub struct Crew {
    lanes: Vec<SyncSender<Shift>>,
    hatches: Vec<SyncSender<Share>>,
    unsent: Arc<AtomicUsize>,
    done: Receiver<Done>,
    /// Last, as they end once the channels have closed.
    _threads: Threads,
}

#[derive(Default)]
struct Threads(Vec<JoinHandle<()>>);

impl Threads {
    /// Returns the queue of its jobs.
    fn start<T: Send + 'static>(
        &mut self,
        name: &str,
        work: impl FnOnce(Receiver<T>) + Send + 'static,
    ) -> io::Result<SyncSender<T>> {
        let (runtime, (queue, jobs)) = (tokio::runtime::Handle::current(), sync_channel(QUEUED_MAX));
        let in_runtime = move || {
            let _entered = runtime.enter();
            work(jobs);
        };
        self.0.push(thread::Builder::new().name(name.into()).spawn(in_runtime)?);
        Ok(queue)
    }
}

/// The next run needs the port that they hold.
impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn run_shifts(shifts: Receiver<Shift>, results: &SyncSender<Done>, driver: &Waker) {
    for mut shift in shifts {
        shift.run();
        results.send(Done::Shift(shift)).into_iter().for_each(|()| driver.wake_by_ref());
    }
}

/// It never waits for the driver, which may be waiting for it.
fn keep_hatch(
    mut hatch: Hatch,
    (to_send, unsent): (Receiver<Share>, &AtomicUsize),
    results: &SyncSender<Done>,
    driver: &Waker,
) {
    let (mut read_at, mut arrivals, mut untaken) = (Instant::now(), Arrivals::default(), None);
    loop {
        match to_send.recv_timeout(read_at.saturating_duration_since(Instant::now())) {
            Ok(share) => {
                let mut transmits = share.into_transmits();
                while transmits.len() < SENT_TOGETHER
                    && let Ok(more) = to_send.try_recv()
                {
                    transmits.extend(more.into_transmits());
                }
                let count = transmits.len();
                hatch.send(transmits);
                unsent.fetch_sub(count, Relaxed);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        for _ in 0..READS_A_SEND_MAX {
            let now = Instant::now();
            if now < read_at {
                break;
            }
            read_at = now + READING_GAP;
            if untaken.is_none() {
                let has_more = hatch.read(|from, packet| arrivals.push(from, packet));
                if arrivals.packet_count() > 0 {
                    let next = Arrivals::like(&arrivals);
                    untaken = Some(Done::Read(std::mem::replace(&mut arrivals, next).into()));
                }
                read_at = if has_more { now } else { read_at };
            }
            match untaken.take().map(|read| results.try_send(read)) {
                Some(Ok(())) => driver.wake_by_ref(),
                Some(Err(TrySendError::Full(read))) => untaken = Some(read),
                Some(Err(TrySendError::Disconnected(_))) | None => {}
            }
        }
    }
}

impl Crew {
    pub fn start(transport: &Transport, driver: Waker) -> io::Result<Crew> {
        static ADVICE: Once = Once::new();
        if let Some(len) = transport.missing_receive_buffer_len() {
            ADVICE.call_once(|| {
                tracing::info!(
                    "this gateway is busy, and in a large ring its socket may drop replies; \
                     run `sysctl -w net.core.rmem_max={len}` and restart it"
                )
            });
        }
        let mut threads = Threads::default();
        let ((results, done), mut lanes, mut hatches) = (sync_channel(QUEUED_MAX), Vec::new(), Vec::new());
        let unsent = Arc::default();
        for hatch in transport.hatches(self::hatches())? {
            let (to, waker, unsent) = (results.clone(), driver.clone(), Arc::clone(&unsent));
            hatches
                .push(threads.start("hatch", move |queue| keep_hatch(hatch, (queue, &unsent), &to, &waker))?);
        }
        for _ in 0..self::lanes().max(1) {
            let (to, waker) = (results.clone(), driver.clone());
            lanes.push(threads.start("lane", move |shifts| run_shifts(shifts, &to, &waker))?);
        }
        Ok(Crew { lanes, hatches, unsent, done, _threads: threads })
    }

    pub fn run(&self, shift: Shift) {
        let thread = &self.lanes[shift.lane() % self.lanes.len()];
        assert!(thread.send(shift).is_ok(), "a lane's thread has failed");
    }

    /// One peer's packets keep their order.
    pub fn send(&self, transmits: Vec<Transmit>, queries: Option<Queries>) {
        let (count, queries) = (self.hatches.len(), queries.map(Arc::new));
        self.unsent.fetch_add(transmits.len() + queries.as_ref().map_or(0, |it| it.packet_count()), Relaxed);
        let mut shares = Vec::from_iter(self.hatches.iter().map(|_| Vec::new()));
        transmits.into_iter().for_each(|it| shares[share_of(&it.to, count)].push(it));
        for (place, (hatch, transmits)) in self.hatches.iter().zip(shares).enumerate() {
            let queries = queries.clone().filter(|it| it.has_share(place, count));
            if queries.is_some() || !transmits.is_empty() {
                let share = Share { transmits, queries, place: (place, count) };
                hatch.send(share).expect("a hatch outlives its queue");
            }
        }
    }

    pub fn unsent(&self) -> usize {
        self.unsent.load(Relaxed)
    }

    pub fn take_done(&self) -> Vec<Done> {
        self.done.try_iter().take(QUEUED_MAX).collect()
    }
}
