//! The threads that a gateway has while its lanes are open. Each *hand* keeps a hatch, and runs one lane's shifts.
//!
//! A thread for each job would be woken three times as often, and would queue behind the others for a core.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, SyncSender, TrySendError, channel, sync_channel};
use std::sync::{Arc, Once};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ringkeep_core::{Arrivals, Queries, Serials, Shift, Transmit, share_of};
use ringkeep_net::{Hatch, Transport};

/// With fewer, the ports and the driver need them all.
const CORES_MIN: usize = 4;
/// More would only contend for the transport's lock.
const HANDS_MAX: usize = 14;
/// Past so many batches, datagrams wait in the socket, and the driver for the hands.
const QUEUED_MAX: usize = 64;
/// Lets datagrams gather. A hand that is awake anyway reads after half of it.
const READING_GAP: Duration = Duration::from_millis(2);
/// Replies end work, so they go first. But a flood of datagrams must not stop all else.
const READS_A_JOB_MAX: usize = 4;

fn cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

fn hands() -> usize {
    (cores() - 1).clamp(1, HANDS_MAX)
}

/// How many lanes this machine has the cores for.
pub fn lanes() -> usize {
    if cores() < CORES_MIN { 0 } else { hands().min(Serials::LANES - 1) }
}

enum Job {
    Run(Shift),
    Send(Share),
}

pub enum Done {
    Shift(Shift),
    Read(Box<Arrivals>),
}

/// What one hand is to send of a round's packets.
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
    hands: Vec<SyncSender<Job>>,
    unsent: Arc<AtomicUsize>,
    shifts: Receiver<Shift>,
    reads: Receiver<Box<Arrivals>>,
    /// Last, as they end once the channels have closed.
    threads: Threads,
}

#[derive(Default)]
struct Threads(Vec<JoinHandle<()>>);

/// The next run needs the port that they hold.
impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// It never waits for the driver, which may be waiting for it.
struct Hand {
    hatch: Hatch,
    unsent: Arc<AtomicUsize>,
    shifts: Sender<Shift>,
    reads: SyncSender<Box<Arrivals>>,
    driver: Waker,
}

impl Hand {
    fn work(mut self, jobs: &Receiver<Job>) {
        let (mut read_at, mut arrivals, mut untaken) = (Instant::now(), Arrivals::default(), None);
        loop {
            match jobs.recv_timeout(READING_GAP.saturating_sub(read_at.elapsed())) {
                Ok(Job::Run(mut shift)) => {
                    shift.run();
                    self.shifts.send(shift).into_iter().for_each(|()| self.driver.wake_by_ref());
                }
                Ok(Job::Send(share)) => {
                    let transmits = share.into_transmits();
                    let count = transmits.len();
                    self.hatch.send(transmits);
                    self.unsent.fetch_sub(count, Relaxed);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if read_at.elapsed() >= READING_GAP / 2 {
                (0..READS_A_JOB_MAX).all(|_| self.read(&mut arrivals, &mut untaken));
                read_at = Instant::now();
            }
        }
    }

    /// Returns whether there is more to read, and room for it.
    fn read(&mut self, arrivals: &mut Arrivals, untaken: &mut Option<Box<Arrivals>>) -> bool {
        let has_more = untaken.is_some() || self.hatch.read(|from, packet| arrivals.push(from, packet));
        if arrivals.packet_count() > 0 {
            *untaken = Some(std::mem::replace(arrivals, Arrivals::like(arrivals)).into());
        }
        match untaken.take().map(|read| self.reads.try_send(read)) {
            Some(Ok(())) => self.driver.wake_by_ref(),
            Some(Err(TrySendError::Full(read))) => *untaken = Some(read),
            Some(Err(TrySendError::Disconnected(_))) | None => {}
        }
        has_more && untaken.is_none()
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
        let ((to_shifts, shifts), (to_reads, reads)) = (channel(), sync_channel(QUEUED_MAX));
        let (hands, unsent, threads) = Default::default();
        let mut crew = Crew { hands, unsent, shifts, reads, threads };
        for hatch in transport.hatches(self::hands())? {
            let (shifts, reads, driver) = (to_shifts.clone(), to_reads.clone(), driver.clone());
            let hand = Hand { hatch, unsent: Arc::clone(&crew.unsent), shifts, reads, driver };
            let (runtime, (queue, jobs)) = (tokio::runtime::Handle::current(), sync_channel(QUEUED_MAX));
            let work = move || {
                let _entered = runtime.enter();
                hand.work(&jobs);
            };
            crew.hands.push(queue);
            crew.threads.0.push(thread::Builder::new().name("lane".into()).spawn(work)?);
        }
        Ok(crew)
    }

    pub fn run(&self, shift: Shift) {
        self.give(shift.lane() % self.hands.len(), Job::Run(shift));
    }

    fn give(&self, hand: usize, job: Job) {
        assert!(self.hands[hand].send(job).is_ok(), "a gateway's thread has failed");
    }

    /// One peer's packets keep their order.
    pub fn send(&self, transmits: Vec<Transmit>, queries: Option<Queries>) {
        let (count, queries) = (self.hands.len(), queries.map(Arc::new));
        self.unsent.fetch_add(transmits.len() + queries.as_ref().map_or(0, |it| it.packet_count()), Relaxed);
        let mut shares = Vec::from_iter(self.hands.iter().map(|_| Vec::new()));
        transmits.into_iter().for_each(|it| shares[share_of(&it.to, count)].push(it));
        for (place, transmits) in shares.into_iter().enumerate() {
            let queries = queries.clone().filter(|it| it.has_share(place, count));
            if queries.is_some() || !transmits.is_empty() {
                self.give(place, Job::Send(Share { transmits, queries, place: (place, count) }));
            }
        }
    }

    pub fn unsent(&self) -> usize {
        self.unsent.load(Relaxed)
    }

    pub fn take_done(&self) -> Vec<Done> {
        let reads = self.reads.try_iter().take(QUEUED_MAX).map(Done::Read);
        self.shifts.try_iter().map(Done::Shift).chain(reads).collect()
    }
}
