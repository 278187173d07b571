//! The threads that a gateway has while its lanes are open: one for each lane, and a few that read and send datagrams.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Once};
use std::task::Waker;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ringkeep_core::{Packet, Sender, Serials, Shift, Transmit};
use ringkeep_net::Transport;

/// With fewer, the ports and the driver need them all.
const CORES_MIN: usize = 4;
const LANES_A_READER: usize = 2;
/// Past so many batches, datagrams wait in the socket, and the driver for the senders.
const QUEUED_MAX: usize = 64;
/// Lets datagrams gather.
const READING_GAP: Duration = Duration::from_millis(1);
const STOP_CHECK_GAP: Duration = Duration::from_millis(20);

/// How many lanes this machine has the cores for.
pub fn lanes() -> usize {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    if cores < CORES_MIN { 0 } else { (cores / 2).min(Serials::LANES - 1) }
}

pub enum Done {
    Shift(Shift),
    Read(Vec<(Sender, Packet)>),
}

pub struct Crew {
    lanes: Vec<SyncSender<Shift>>,
    senders: Vec<SyncSender<Vec<Transmit>>>,
    done: Receiver<Done>,
    /// Last, as they end once the channels have closed.
    _threads: Threads,
}

#[derive(Default)]
struct Threads {
    all: Vec<JoinHandle<()>>,
    should_stop: Arc<AtomicBool>,
}

impl Threads {
    fn start(&mut self, name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let runtime = tokio::runtime::Handle::current();
        let in_runtime = move || {
            let _entered = runtime.enter();
            work();
        };
        self.all.push(thread::Builder::new().name(name.into()).spawn(in_runtime)?);
        Ok(())
    }

    fn serve<T: Send + 'static>(
        &mut self,
        name: &str,
        each: impl FnMut(T) + Send + 'static,
    ) -> io::Result<SyncSender<T>> {
        let (queue, jobs) = sync_channel(QUEUED_MAX);
        self.start(name, move || jobs.into_iter().for_each(each)).map(|()| queue)
    }
}

/// The next run needs the port that they hold.
impl Drop for Threads {
    fn drop(&mut self) {
        self.should_stop.store(true, Relaxed);
        self.all.drain(..).for_each(|thread| drop(thread.join()));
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
        let ((results, done), mut lanes, mut senders) = (sync_channel(QUEUED_MAX), Vec::new(), Vec::new());
        let report = move |done| results.send(done).into_iter().for_each(|()| driver.wake_by_ref());
        for _ in 0..self::lanes().max(1) {
            let (report, transport) = (report.clone(), transport.clone());
            senders.push(threads.serve("sender", move |transmits| transport.send_all(transmits))?);
            lanes.push(threads.serve("lane", move |mut shift: Shift| {
                shift.run();
                report(Done::Shift(shift));
            })?);
        }
        for _ in 0..(lanes.len() / LANES_A_READER).max(1) {
            let mut reader = transport.reader();
            let (report, should_stop) = (report.clone(), Arc::clone(&threads.should_stop));
            threads.start("reader", move || {
                while !should_stop.load(Relaxed) {
                    let (packets, has_more) = reader.read();
                    if !packets.is_empty() {
                        report(Done::Read(packets));
                    }
                    if !has_more {
                        thread::sleep(READING_GAP);
                        reader.wait(STOP_CHECK_GAP);
                    }
                }
            })?;
        }
        Ok(Crew { lanes, senders, done, _threads: threads })
    }

    pub fn run(&self, shift: Shift) {
        let thread = &self.lanes[shift.lane() % self.lanes.len()];
        assert!(thread.send(shift).is_ok(), "a lane's thread has failed");
    }

    /// One peer's packets keep their order.
    pub fn send(&self, transmits: Vec<Transmit>) {
        let mut shares = vec![Vec::new(); self.senders.len()];
        transmits
            .into_iter()
            .for_each(|it| shares[usize::from(it.to.key.0[20]) % self.senders.len()].push(it));
        for (sender, share) in self.senders.iter().zip(shares).filter(|(_, share)| !share.is_empty()) {
            sender.send(share).expect("a sender outlives its queue");
        }
    }

    pub fn take_done(&self) -> Vec<Done> {
        self.done.try_iter().take(QUEUED_MAX).collect()
    }
}
