//! What the process knows about itself, apart from the protocol's state.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use ringkeep_core::{Boot, Delays, HostCondition, Line, RelayStatus, RequestCounts, Status};

/// How late the driver may be before it counts as stuck.
const LATENESS_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub version: &'static str,
    pub uptime: Duration,
    /// Changes whenever the protocol starts afresh, as after a disk fault.
    pub boot: Boot,
    pub gateway: bool,
    /// It was revoked, or a seed has refused it. `problems` says which.
    pub is_turned_away: bool,
    /// It has agreed to leave, which holds for its later boots too.
    pub is_leaving: bool,
    /// Its folder says that it has left.
    pub has_left: bool,
    /// Its folder had an authority key when it started, or when it left.
    pub has_authority_key: bool,
    /// The earliest release that the ring talks to. `None` until the node knows its ring.
    pub oldest_fellow: Option<ringkeep_core::Release>,
    /// The size of the data folder.
    pub disk_bytes: u64,
    pub disk_free_bytes: u64,
    /// `--max-disk`, in bytes.
    pub disk_cap: Option<u64>,
    /// `--max-upload`, in bytes a second.
    pub upload_cap: Option<u64>,
    /// `--max-traffic`, and what counts against it.
    pub traffic_cap: Option<u64>,
    pub month_bytes_sent: u64,
    /// Bytes a second to peers, over the last minute.
    pub send_rate: u64,
    /// Batches synced, and the time that took.
    pub syncs: u64,
    pub sync_time: Duration,
    pub rounds: Rounds,
    pub delays: Delays,
    pub traffic: Traffic,
    pub relaying: RelayStatus,
    /// How a hidden node could do without relays.
    pub port_advice: Option<String>,
    /// What needs a person's attention, in plain words. Empty when all is well.
    pub problems: Vec<String>,
    /// The latest status seen, for when `Request::Inspect(None)` fails because the disk has.
    pub last_status: Option<Status>,
}

/// Totals of the protocol's thread since the current boot, as of the last round that took a request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rounds {
    pub count: u64,
    /// Those that took as many requests as one may.
    pub full: u64,
    /// From when each read reached this machine until a round took it. A port dates writes early, to be safe.
    pub inbox_wait: Duration,
}

/// Totals between this node and its peers since the current boot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub packets_sent: u64,
    pub packets_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// Packets that were malformed, replayed or not from a member.
    pub packets_rejected: u64,
    /// Packets lost to full queues and failed connections.
    pub packets_dropped: u64,
    /// Distinct remote addresses in the last 30 s.
    pub addresses_met: u64,
    /// The part of `bytes_sent` that went through relays.
    pub relayed_bytes_sent: u64,
    /// What this node has passed on as a relay, and what it has shed for want of budget.
    pub forwarded_bytes: u64,
    pub shed_bytes: u64,
}

impl From<ringkeep_net::Traffic> for Traffic {
    fn from(traffic: ringkeep_net::Traffic) -> Traffic {
        Traffic {
            packets_sent: traffic.datagrams_sent,
            packets_received: traffic.datagrams_received,
            bytes_sent: traffic.bytes_sent,
            bytes_received: traffic.bytes_received,
            packets_rejected: traffic.rejected,
            packets_dropped: traffic.dropped,
            addresses_met: traffic.addresses_met,
            relayed_bytes_sent: traffic.relayed_bytes_sent,
            forwarded_bytes: traffic.forwarded_bytes,
            shed_bytes: traffic.shed_bytes,
        }
    }
}

/// Each has at most one problem at a time. The gravest comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Disk,
    Stall,
    Damage,
    Folder,
    Founding,
    Space,
    Traffic,
    PutOut,
    Revoked,
    Refused,
    Release,
    Name,
    Reachability,
    RouterTable,
    Tenants,
    Line,
    Width,
    Seeds,
    Outdated,
    OtherArchive,
}

/// Gets, writes and failures.
#[derive(Debug, Default)]
pub(crate) struct RequestTally([AtomicU64; 3]);

impl RequestTally {
    pub fn add(&self, RequestCounts { gets, writes, failures }: RequestCounts) {
        for (tally, count) in self.0.iter().zip([gets, writes, failures]).filter(|(_, count)| *count > 0) {
            tally.fetch_add(count, Ordering::Relaxed);
        }
    }

    fn take(&self) -> RequestCounts {
        let [gets, writes, failures] = self.0.each_ref().map(|tally| tally.swap(0, Ordering::Relaxed));
        RequestCounts { gets, writes, failures }
    }
}

/// Where the driver posts what a [`crate::Handle`] must be able to read even when the driver is stuck.
#[derive(Debug)]
pub(crate) struct Board {
    ready: AtomicBool,
    pub has_been_ready: AtomicBool,
    pub is_catching_up: AtomicBool,
    /// When the node last found that it may have been put back with its memory.
    pub put_back_at: std::sync::RwLock<Option<crate::Moment>>,
    pub witness_changes: std::sync::atomic::AtomicU64,
    /// Writes that are dated to before now have just become void.
    pub dates_voided: std::sync::Arc<tokio::sync::Notify>,
    pub is_read_only: AtomicBool,
    /// The ring's log may have notices that are not in force here.
    pub log_changed: tokio::sync::Notify,
    started: Instant,
    /// When the driver means to wake next, in milliseconds from `started`.
    due: AtomicU64,
    line: AtomicU64,
    pub ranges_for_bundles: AtomicUsize,
    pub new_requests: RequestTally,
    posted: Mutex<(Report, BTreeMap<Topic, String>)>,
}

impl Board {
    pub fn new() -> Board {
        let report = Report { version: env!("CARGO_PKG_VERSION"), ..Report::default() };
        Board {
            ready: false.into(),
            has_been_ready: false.into(),
            is_catching_up: false.into(),
            put_back_at: Default::default(),
            witness_changes: Default::default(),
            dates_voided: Default::default(),
            is_read_only: false.into(),
            log_changed: Default::default(),
            started: Instant::now(),
            due: u64::MAX.into(),
            line: 0.into(),
            ranges_for_bundles: 0.into(),
            new_requests: RequestTally::default(),
            posted: Mutex::new((report, BTreeMap::new())),
        }
    }

    pub fn put_back_at(&self) -> Option<crate::Moment> {
        *self.put_back_at.read().expect("nothing panics under this lock")
    }

    pub fn is_ready(&self) -> bool {
        self.ready.load(Ordering::Relaxed) && !self.is_stuck()
    }

    /// `None` while no driver runs.
    pub fn expect_driver(&self, within: Option<Duration>) {
        let due = within.map_or(u64::MAX, |wait| (self.started.elapsed() + wait).as_millis() as u64);
        self.due.store(due, Ordering::Relaxed);
    }

    fn is_stuck(&self) -> bool {
        let due = Duration::from_millis(self.due.load(Ordering::Relaxed));
        self.started.elapsed().saturating_sub(due) > LATENESS_MAX
    }

    pub fn set_line(&self, Line { len, gap_nanos }: Line) {
        self.line.store(u64::from(len) << 32 | u64::from(gap_nanos), Ordering::Relaxed);
    }

    pub fn line(&self) -> Line {
        let line = self.line.load(Ordering::Relaxed);
        Line { len: (line >> 32) as u32, gap_nanos: line as u32 }
    }

    pub fn set_ready(&self, ready: bool) {
        self.ready.store(ready, Ordering::Relaxed);
    }

    pub fn report(&self) -> Report {
        let (report, problems) = &*self.lock();
        Report {
            uptime: self.started.elapsed(),
            is_turned_away: [Topic::PutOut, Topic::Revoked, Topic::Refused]
                .iter()
                .any(|it| problems.contains_key(it)),
            problems: self.in_words(problems),
            ..report.clone()
        }
    }

    pub fn host_condition(&self) -> HostCondition {
        let (report, problems) = &*self.lock();
        let under_cap = report.disk_cap.map_or(u64::MAX, |cap| cap.saturating_sub(report.disk_bytes));
        let room_bytes = under_cap.min(report.disk_free_bytes);
        HostCondition {
            used_bytes: report.disk_bytes,
            room_bytes,
            problems: self.in_words(problems),
            new_requests: self.new_requests.take(),
            ..HostCondition::default()
        }
    }

    fn in_words(&self, problems: &BTreeMap<Topic, String>) -> Vec<String> {
        let stuck =
            self.is_stuck().then(|| "the node is stuck, most likely on a disk that does not answer".into());
        stuck.into_iter().chain(problems.values().cloned()).collect()
    }

    pub fn update(&self, update: impl FnOnce(&mut Report)) {
        update(&mut self.lock().0);
    }

    /// Logs the problem if its topic had none, so that retries stay quiet.
    pub fn raise(&self, topic: Topic, problem: String) {
        let earlier = self.lock().1.insert(topic, problem.clone());
        if earlier.is_none() {
            tracing::warn!("{problem}");
        }
    }

    pub fn is_raised(&self, topic: Topic) -> bool {
        self.lock().1.contains_key(&topic)
    }

    /// Returns whether there was a problem.
    pub fn clear(&self, topic: Topic) -> bool {
        self.lock().1.remove(&topic).is_some()
    }

    fn lock(&self) -> MutexGuard<'_, (Report, BTreeMap<Topic, String>)> {
        self.posted.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
