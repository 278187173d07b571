//! What the node has sent to peers in the last 30 days, and whether `--max-traffic` leaves room for its ranges.
//!
//! Traffic follows the ranges that a node holds, so those are what it gives up. No request is refused for it.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use bytesize::ByteSize;
use ringkeep_core::Intake;

pub const FILE: &str = "traffic.json";
const DAYS: u64 = 30;
const DAY: Duration = Duration::from_secs(24 * 3600);
/// What a node with no ranges still sends in a day to keep its place in a large ring, with room to spare.
const IDLE_A_DAY: u64 = 120_000_000;
/// The days by which the pace is judged.
const WEEK: u64 = 7;
/// A crash forgets at most this long, or this share of the cap.
const SAVE_INTERVAL: Duration = Duration::from_secs(3600);
const SAVES_A_CAP: u64 = 1000;
const RATE_WINDOW: Duration = Duration::from_secs(60);

pub struct Allowance {
    cap: Option<u64>,
    /// Bytes by the day since 1970.
    sent: BTreeMap<u64, u64>,
    unsaved: u64,
    saved_at: Instant,
    /// The latest readings, as their times and the bytes since the one before.
    recent: VecDeque<(Instant, u64)>,
    intake: Intake,
}

pub fn today() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / DAY.as_secs()
}

impl Allowance {
    pub fn load(folder: &Path, cap: Option<u64>) -> Allowance {
        let read = fs::read(folder.join(FILE)).and_then(|json| Ok(serde_json::from_slice(&json)?));
        let sent = read.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!("cannot read {FILE}, so the month's traffic is counted from zero: {error}");
            }
            BTreeMap::new()
        });
        Allowance {
            cap,
            sent,
            unsaved: 0,
            saved_at: Instant::now(),
            recent: VecDeque::new(),
            intake: Intake::Open,
        }
    }

    pub fn note_sent(&mut self, now: Instant, today: u64, bytes: u64) {
        // Today is not over, so 30 days reach into a 31st.
        self.sent.retain(|&day, _| day >= today.saturating_sub(DAYS));
        let sum = self.sent.entry(today).or_default();
        *sum = sum.saturating_add(bytes);
        self.unsaved += bytes;
        self.recent.push_back((now, bytes));
        while self.recent.pop_front_if(|(at, _)| now - *at > RATE_WINDOW).is_some() {}
    }

    pub fn sent(&self) -> u64 {
        self.sent.values().copied().fold(0, u64::saturating_add)
    }

    /// Bytes a second, over about a minute.
    pub fn rate(&self) -> u64 {
        let (Some((first, _)), Some((last, _))) = (self.recent.front(), self.recent.back()) else { return 0 };
        let bytes: u64 = self.recent.iter().skip(1).map(|(_, bytes)| bytes).sum();
        (bytes as f64 / (*last - *first).as_secs_f64().max(1.0)) as u64
    }

    /// `held` is the bytes of the node's records, which it may have to send to hand them over.
    pub fn decide(&mut self, today: u64, held: u64) -> Intake {
        let Some(cap) = self.cap else { return Intake::Open };
        // Each day's upkeep is set aside in advance, since it goes on whatever the node holds.
        let idle = IDLE_A_DAY.min(cap / 2 / DAYS);
        let room = (cap - idle * DAYS) as f64;
        let spent_since =
            |day: u64| self.sent.range(day..).map(|(_, sent)| sent.saturating_sub(idle) as f64).sum::<f64>();
        let month = (spent_since(0) + held as f64) / room;
        let pace = spent_since(today.saturating_sub(WEEK - 1)) / room * DAYS as f64 / WEEK as f64;
        self.intake = match self.intake {
            _ if month > 0.9 => Intake::Closed,
            // Handing over lowers `held`, which must not reopen the node at once.
            Intake::Closed if month > 0.6 || pace > 0.6 => Intake::Closed,
            _ if month > 0.7 || pace > 0.8 => Intake::Full,
            Intake::Full if month > 0.6 || pace > 0.6 => Intake::Full,
            _ => Intake::Open,
        };
        self.intake
    }

    /// Relaying is the first thing that a node gives up for its cap.
    pub fn is_short(&self) -> bool {
        self.intake != Intake::Open
    }

    /// Only when the cap is not being kept, or costs the ring this node's ranges.
    pub fn problem(&self) -> Option<String> {
        let (cap, sent) = (self.cap.filter(|_| self.intake.is_closed())?, self.sent());
        let effect = match sent > cap {
            true => {
                "it has passed the cap, because it still keeps its place in the ring, serves its own clients, and \
                     holds any range that no other host can take"
            }
            false => "it hands its ranges to others until older days drop out of the count",
        };
        let [sent, cap] = [sent, cap].map(|bytes| ByteSize(bytes).display().si());
        Some(format!(
            "this node has sent {sent} in 30 days, of the {cap} that --max-traffic allows; {effect}"
        ))
    }

    pub fn is_save_due(&self) -> bool {
        self.saved_at.elapsed() > SAVE_INTERVAL
            || self.cap.is_some_and(|cap| self.unsaved > cap / SAVES_A_CAP)
    }

    /// Saves on another thread, since the disk may hang.
    pub fn save(
        &mut self,
        folder: impl std::ops::Deref<Target = Path> + Send + 'static,
    ) -> tokio::task::JoinHandle<()> {
        (self.unsaved, self.saved_at) = (0, Instant::now());
        let json = serde_json::to_vec(&self.sent).expect("numbers always serialize");
        tokio::task::spawn_blocking(move || {
            let draft = folder.join(FILE).with_added_extension("new");
            let synced = fs::write(&draft, json).and_then(|()| fs::File::open(&draft)?.sync_data());
            if let Err(error) = synced.and_then(|()| fs::rename(&draft, folder.join(FILE))) {
                tracing::debug!("cannot save {FILE}: {error}");
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;
    const HOURS: u64 = 24;

    /// A year of a node that sends `busy` a day while it holds 1 GB of ranges, and sends them all to hand them over.
    /// Gives the most sent in any 30 days, and the share of the time for which it held them.
    fn year(cap: u64, busy: u64) -> (u64, f64) {
        let mut allowance = Allowance::load(Path::new("/nonexistent"), Some(cap));
        let (mut held, mut hours, mut holding) = (GB, Vec::new(), 0);
        for hour in 0..365 * HOURS {
            let mut sent = if held > 0 { busy } else { 100_000_000 } / HOURS;
            match allowance.decide(hour / HOURS, held) {
                Intake::Open => held = GB,
                Intake::Full => {}
                _ => sent += std::mem::take(&mut held),
            }
            allowance.note_sent(Instant::now(), hour / HOURS, sent);
            hours.push(sent);
            holding += u32::from(held > 0);
        }
        let worst = hours.windows((DAYS * HOURS) as usize).map(|month| month.iter().sum()).max().unwrap();
        (worst, f64::from(holding) / hours.len() as f64)
    }

    #[test]
    fn no_thirty_days_pass_the_cap_and_the_node_stays_of_use() {
        for (cap, busy, share_min) in
            [(100, 2, 1.0), (50, 2, 0.5), (20, 2, 0.15), (10, 2, 0.05), (50, 20, 0.04)]
        {
            let (worst, share) = year(cap * GB, busy * GB);
            assert!(worst <= cap * GB && share >= share_min, "cap {cap}, busy {busy}: {worst}, {share}");
        }
    }

    #[test]
    fn a_node_declines_new_ranges_before_it_gives_any_up() {
        let mut allowance = Allowance::load(Path::new("/nonexistent"), Some(50 * GB));
        let mut decisions: Vec<Intake> = (0..30)
            .map(|day| {
                allowance.note_sent(Instant::now(), day, 2 * GB);
                allowance.decide(day, GB)
            })
            .collect();
        decisions.dedup();
        assert_eq!(decisions, [Intake::Open, Intake::Full, Intake::Closed]);
    }

    #[tokio::test]
    async fn the_count_outlives_a_restart_and_a_clock_that_starts_at_1970() {
        let folder = tempfile::tempdir().unwrap();
        let mut allowance = Allowance::load(folder.path(), None);
        allowance.note_sent(Instant::now(), 20_000, GB);
        allowance.save(folder.path().to_owned()).await.unwrap();
        let mut allowance = Allowance::load(folder.path(), Some(GB));
        allowance.note_sent(Instant::now(), 0, 0);
        assert_eq!((allowance.sent(), allowance.decide(0, 0)), (GB, Intake::Closed));
    }
}
