//! A thread that only sleeps, to show when the whole machine was frozen while its steady clock went on.
//!
//! The kernel accounts for every other reason to wake late. A thread that is stopped, or waits for a page, gets a
//! second turn on a CPU, and the time that it queues for one is counted.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use super::LOSS_MIN;
use crate::moment::Moment;
use crate::schedule::{Account, Schedule};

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
    let schedule = Schedule::of_this_thread();
    loop {
        let (before, began) = (schedule.account(), Instant::now());
        watch().nap_began = Some(began);
        WOKEN.notify_all();
        thread::sleep(NAP);
        let took = began.elapsed();
        if !is_explained(took, before, schedule.account()) {
            watch().thawed_at = Some(Moment::now());
        }
    }
}

fn is_explained(nap: Duration, before: Account, after: Account) -> bool {
    after.turns > before.turns + 1 || nap <= NAP + LOSS_MIN + after.queued.saturating_sub(before.queued)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_nap_is_a_freeze_unless_the_thread_was_stopped_or_queued() {
        let account =
            |queued, turns| Account { queued: Duration::from_secs(queued), turns, ..Account::default() };
        let explains = |after, nap| is_explained(Duration::from_secs(nap), account(50, 7), after);
        assert!(explains(account(50, 8), 3) && explains(account(50, 9), 60) && explains(account(108, 8), 60));
        // The second is of a process that was restored on another kernel.
        assert!(!explains(account(51, 8), 60) && !explains(account(0, 1), 60));
    }

    #[test]
    #[should_panic(expected = "a stop is taken for a freeze")]
    fn known_issue_with_no_schedstat_a_long_pause_counts_as_a_restart() {
        let none = Account::default();
        assert!(is_explained(Duration::from_secs(60), none, none), "a stop is taken for a freeze");
    }
}
