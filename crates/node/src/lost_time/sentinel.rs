//! A thread that only sleeps, to show when the whole machine was frozen while its steady clock went on.
//!
//! The kernel accounts for every other reason to wake late. A thread that is stopped or suspended, or waits for a page,
//! gets a second turn on a CPU, and the time that it queues for one is counted.

use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use super::LOSS_MIN;
use crate::moment::Moment;
use crate::schedule::Schedule;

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
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        thread::Builder::new().name("sentinel".into()).spawn(move || keep_watch(&timer))?;
        watch.nap_began = Some(Instant::now());
    }
    Ok(())
}

/// Waits for the verdict on a nap that is overdue.
pub fn saw_freeze_since(then: Moment) -> bool {
    let is_overdue = |watch: &mut Watch| watch.nap_began.is_some_and(|at| at.elapsed() > NAP + LOSS_MIN);
    WOKEN.wait_while(watch(), is_overdue).unwrap_or_else(PoisonError::into_inner).thawed_at > Some(then)
}

fn keep_watch(timer: &TimerFd) {
    let schedule = Schedule::of_this_thread();
    loop {
        let (before, began) = (Account::of(&schedule), Instant::now());
        watch().nap_began = Some(began);
        WOKEN.notify_all();
        nap(timer, NAP);
        let took = began.elapsed();
        if !is_explained(took, before, Account::of(&schedule)) {
            watch().thawed_at = Some(Moment::now());
        }
    }
}

/// Linux's freezer holds a thread in `sleep` where it lies, with no turn. One that reads a file must be woken first.
fn nap(timer: &TimerFd, time: Duration) {
    let set = timer.set(Expiration::OneShot(time.into()), TimerSetTimeFlags::empty());
    set.and_then(|()| timer.wait()).expect("the timer and the time are valid");
}

#[derive(Clone, Copy)]
struct Account {
    queued: Duration,
    turns: std::ffi::c_long,
}

impl Account {
    fn of(schedule: &Schedule) -> Account {
        let usage = getrusage(UsageWho::RUSAGE_THREAD).expect("every thread has its usage");
        let turns = usage.voluntary_context_switches() + usage.involuntary_context_switches();
        Account { queued: schedule.account().queued, turns }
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
        let account = |queued, turns| Account { queued: Duration::from_secs(queued), turns };
        let explains = |after, nap| is_explained(Duration::from_secs(nap), account(50, 7), after);
        assert!(explains(account(50, 8), 3) && explains(account(50, 9), 60) && explains(account(108, 8), 60));
        // The second is of a process that was restored on another kernel.
        assert!(!explains(account(51, 8), 60) && !explains(account(0, 1), 60));
    }

    #[test]
    fn a_second_turn_explains_a_long_nap_with_no_schedstat() {
        let (none, timer) =
            (Schedule::default(), TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::empty()).unwrap());
        let before = Account::of(&none);
        (0..2).for_each(|_| nap(&timer, Duration::from_millis(50)));
        assert!(is_explained(Duration::from_secs(60), before, Account::of(&none)));
    }
}
