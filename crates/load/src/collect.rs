//! Moves histories to the machines that will check them, over plain TCP, each key to one collector.
//!
//! The collector sends its time, reads one history, and sends [`SAVED`]. A sender that loses its connection
//! starts again from the beginning, and [`crate::archive::Archive`] drops the repeats.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::archive::{Frame, Reader, Shard, Writer};
use crate::clock;

const SAVED: &[u8] = b"saved\n";
const SENDERS_MAX: usize = 4096;
const POLL_EVERY: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_secs(1);
const ANSWER_LIMIT: Duration = Duration::from_secs(30);
/// How long to keep trying once the history is complete.
const PATIENCE: Duration = Duration::from_secs(60);
/// A generator may wait this long for its start, or be cut off.
const SILENCE_MAX: Duration = Duration::from_secs(3600);

/// Saves each connection's history to a new file in `dir`, for ever.
pub fn collect(listener: &TcpListener, dir: &Path) -> Result<()> {
    std::fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let dir: Arc<Path> = dir.into();
    loop {
        let (stream, sender) = listener.accept()?;
        if Arc::strong_count(&dir) <= SENDERS_MAX {
            let dir = dir.clone();
            thread::spawn(move || {
                let path = dir.join(format!("{}-{:08x}.history", sender.ip(), rand::random::<u32>()));
                if let Err(error) = receive(&stream, &path) {
                    eprintln!("from {sender}: {error:#}");
                }
            });
        }
    }
}

fn receive(mut stream: &TcpStream, path: &Path) -> Result<()> {
    stream.set_read_timeout(Some(SILENCE_MAX))?;
    stream.write_all(&clock::now().to_le_bytes())?;
    let mut reader = Reader::new(BufReader::new(stream))?;
    let mut writer = Writer::create(path, &reader.dataset)?;
    while let Some(frame) = reader.next_frame()? {
        writer.write(&frame)?;
    }
    ensure!(!reader.torn, "the stream broke off");
    Ok(stream.write_all(SAVED)?)
}

/// Sends a history file to the collectors while it grows.
pub struct Shipment {
    complete: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Result<ClockLead>>>,
}

/// Bounds, in milliseconds, on how far this machine's clock is ahead of a collector's.
pub type ClockLead = [f64; 2];

impl Shipment {
    /// Every sender must list the same collectors in the same order.
    pub fn start(path: &Path, collectors: &[String]) -> Shipment {
        let complete = Arc::new(AtomicBool::new(false));
        let spawn = |(collector, index): (&String, u64)| {
            let shard = Shard { index, count: collectors.len() as u64 };
            let (path, collector, complete) = (path.to_owned(), collector.clone(), complete.clone());
            thread::spawn(move || keep_sending(path, &collector, shard, &complete))
        };
        Shipment { threads: collectors.iter().zip(0..).map(spawn).collect(), complete }
    }

    /// Call once the file is complete. Waits until every collector has saved its share.
    pub fn finish(self) -> Result<Vec<ClockLead>> {
        self.complete.store(true, Ordering::Release);
        let results: Vec<_> =
            self.threads.into_iter().map(|thread| thread.join().expect("a sender panicked")).collect();
        results.into_iter().collect()
    }
}

fn keep_sending(path: PathBuf, collector: &str, shard: Shard, complete: &AtomicBool) -> Result<ClockLead> {
    let mut complete_since = None;
    loop {
        let error = match send(&path, collector, shard, complete) {
            Ok(lead) => return Ok(lead),
            Err(error) => error.context(format!("cannot send {} to {collector}", path.display())),
        };
        if complete.load(Ordering::Acquire)
            && complete_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE
        {
            return Err(error.context("use `ringkeep-load send` once the collector is back"));
        }
        thread::sleep(RETRY_EVERY);
    }
}

fn send(path: &Path, collector: &str, shard: Shard, complete: &AtomicBool) -> Result<ClockLead> {
    let addr = collector.to_socket_addrs()?.next().context("it has no address")?;
    let (asked, mut stream) = (clock::now(), TcpStream::connect_timeout(&addr, ANSWER_LIMIT)?);
    stream.set_read_timeout(Some(ANSWER_LIMIT))?;
    stream.set_write_timeout(Some(ANSWER_LIMIT))?;
    let mut time = [0; 8];
    stream.read_exact(&mut time)?;
    let lead = [asked, clock::now()].map(|ours| (ours as f64 - u64::from_le_bytes(time) as f64) / 1e3);

    let mut reader = Reader::new(BufReader::new(Growing { file: File::open(path)?, complete }))?;
    let mut writer = Writer::new(&stream, &reader.dataset)?;
    writer.write(&Frame::Shard(shard))?;
    while let Some(mut frame) = reader.next_frame()? {
        if let Frame::Records(records) = &mut frame {
            records.retain(|record| shard.holds(record.key));
        }
        writer.write(&frame)?;
    }
    stream.shutdown(Shutdown::Write)?;
    let mut answer = [0; SAVED.len()];
    stream.read_exact(&mut answer)?;
    ensure!(answer == SAVED, "it is not a collector");
    Ok(lead)
}

/// A file that has no end until it is complete.
struct Growing<'a> {
    file: File,
    complete: &'a AtomicBool,
}

impl Read for Growing<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let complete = self.complete.load(Ordering::Acquire);
            match self.file.read(buffer)? {
                0 if !complete => thread::sleep(POLL_EVERY),
                len => return Ok(len),
            }
        }
    }
}
