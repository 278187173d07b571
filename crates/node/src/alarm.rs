//! The driver's timer. The runtime's own wakes its thread at each level of its wheel, and again for a time that was put
//! off. On a quiet node that would be a third of all wakeups. It also stands still while the machine is suspended.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    pub fn new() -> io::Result<Alarm> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        #[allow(deprecated, reason = "its successor is unsafe, and an owned descriptor is sound here")]
        AsyncFd::with_interest(timer, Interest::READABLE).map(Alarm)
    }

    /// Replaces any earlier setting.
    pub fn set(&self, wait: Duration) {
        // Zero would turn it off.
        let it_value = wait.max(Duration::from_nanos(1)).try_into().expect("a wait fits in a timespec");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and the time are valid");
    }

    /// It may ring for an earlier setting too.
    pub async fn ring(&self) {
        self.0.readable().await.expect("the runtime is running").clear_ready();
    }
}
