//! A thread that only sleeps, to show when the whole machine was frozen while its steady clock went on.
//!
//! The kernel accounts for every other reason to wake late. A thread that is stopped, or waits for a page, gets a
//! second turn on a CPU, and the time that it queues for one is counted.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use super::LOSS_MIN;
use crate::moment::Moment;

const NAP: Duration = Duration::from_secs(2);

struct Watch {
    /// On the clock that naps go by, which stands still in a suspend.
    nap_began: Option<Instant>,
    thawed_at: Option<Moment>,
}

static WATCH: Mutex<Watch> = Mutex::new(Watch { nap_began: None, thawed_at: None });
static WOKEN: Condvar = Condvar::new();

fn watch() -> MutexGuard<'static, Watch> {
    WATCH.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Starts the process's one sentinel, unless it runs already.
pub fn post() -> io::Result<()> {
    let mut watch = watch();
    if watch.nap_began.is_none() {
        thread::Builder::new().name("sentinel".into()).spawn(keep_watch)?;
        watch.nap_began = Some(Instant::now());
    }
    Ok(())
}

/// Waits for the verdict on a nap that is overdue.
pub fn saw_freeze_since(then: Moment) -> bool {
    let is_overdue = |watch: &mut Watch| watch.nap_began.is_some_and(|at| at.elapsed() > NAP + LOSS_MIN);
    WOKEN.wait_while(watch(), is_overdue).unwrap_or_else(PoisonError::into_inner).thawed_at > Some(then)
}

fn keep_watch() {
    let schedstat = File::open("/proc/thread-self/schedstat").ok();
    let account = || schedstat.as_ref().and_then(Account::read).unwrap_or_default();
    loop {
        let (before, began) = (account(), Instant::now());
        watch().nap_began = Some(began);
        WOKEN.notify_all();
        thread::sleep(NAP);
        let took = began.elapsed();
        if !account().explains(before, took) {
            watch().thawed_at = Some(Moment::now());
        }
    }
}

/// What the scheduler has noted of this thread.
#[derive(Clone, Copy, Default)]
struct Account {
    queued: Duration,
    turns: u64,
}

impl Account {
    fn read(schedstat: &File) -> Option<Account> {
        let mut bytes = [0; 64];
        let len = schedstat.read_at(&mut bytes, 0).ok()?;
        let mut fields = str::from_utf8(&bytes[..len]).ok()?.split_whitespace().flat_map(str::parse);
        Some(Account { queued: Duration::from_nanos(fields.nth(1)?), turns: fields.next()? })
    }

    fn explains(self, before: Account, nap: Duration) -> bool {
        self.turns > before.turns + 1 || nap <= NAP + LOSS_MIN + self.queued.saturating_sub(before.queued)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_nap_is_a_freeze_unless_the_thread_was_stopped_or_queued() {
        let account = |queued, turns| Account { queued: Duration::from_secs(queued), turns };
        let explains = |after: Account, nap| after.explains(account(50, 7), Duration::from_secs(nap));
        assert!(explains(account(50, 8), 3) && explains(account(50, 9), 60) && explains(account(108, 8), 60));
        // The second is of a process that was restored on another kernel.
        assert!(!explains(account(51, 8), 60) && !explains(account(0, 1), 60));
    }
}
