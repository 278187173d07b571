//! Puts the driver to sleep until a datagram comes, its alarm rings or another thread has something for it.
//!
//! A quiet node wakes with cold caches for each datagram, and an async runtime's layers were a sixth of that cost.
//! Its timer also wakes at each level of its wheel, and stands still while the machine is suspended.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Wake, Waker};
use std::time::Duration;

use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

struct Bell {
    is_rung: AtomicBool,
    /// Only a sleeper needs a system call to hear it.
    is_awaited: AtomicBool,
    event: OwnedFd,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.is_rung.store(true, SeqCst);
        if self.is_awaited.swap(false, SeqCst) {
            rustix::io::write(&self.event, &1u64.to_ne_bytes()).expect("the count can't overflow");
        }
    }
}

pub struct Sleeper {
    sources: OwnedFd,
    alarm: OwnedFd,
    bell: Arc<Bell>,
}

impl Sleeper {
    pub fn new(socket: BorrowedFd) -> io::Result<Sleeper> {
        let sources = epoll::create(CreateFlags::CLOEXEC)?;
        let alarm = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        let event = eventfd(0, EventfdFlags::CLOEXEC)?;
        // Those that only report a change need never be read.
        let change = EventFlags::IN | EventFlags::ET;
        for (source, flags) in [(socket, EventFlags::IN), (alarm.as_fd(), change), (event.as_fd(), change)] {
            epoll::add(&sources, source, EventData::new_u64(0), flags)?;
        }
        let bell = Arc::new(Bell { is_rung: true.into(), is_awaited: false.into(), event });
        Ok(Sleeper { sources, alarm, bell })
    }

    pub fn heed_socket(&self, socket: BorrowedFd, is_heeded: bool) {
        let flags = if is_heeded { EventFlags::IN } else { EventFlags::empty() };
        epoll::modify(&self.sources, socket, EventData::new_u64(0), flags).expect("it is a source");
    }

    /// Rings the bell.
    pub fn waker(&self) -> Waker {
        Arc::clone(&self.bell).into()
    }

    /// Replaces any earlier setting.
    pub fn set_alarm(&self, wait: Duration) {
        // Zero would turn it off.
        let it_value = wait.max(Duration::from_nanos(1)).try_into().expect("a wait fits in a timespec");
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)
            .expect("the timer and the time are valid");
    }

    /// Returns whether the bell has rung since the last call. It may also return for no reason, as after a signal.
    pub fn sleep(&self) -> bool {
        self.bell.is_awaited.store(true, SeqCst);
        if !self.bell.is_rung.load(SeqCst) {
            _ = epoll::wait(&self.sources, &mut [MaybeUninit::uninit(); 3], None);
        }
        self.bell.is_awaited.store(false, SeqCst);
        self.bell.is_rung.swap(false, SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixDatagram;
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn each_source_ends_a_sleep_and_only_the_bell_is_reported() {
        let (socket, peer) = UnixDatagram::pair().unwrap();
        let sleeper = Sleeper::new(socket.as_fd()).unwrap();
        assert!(sleeper.sleep(), "channels know the waker only once they have been polled");
        for _ in 0..2 {
            sleeper.set_alarm(Duration::ZERO);
            assert!(!sleeper.sleep());
        }
        peer.send(b"unread").unwrap();
        assert!(!sleeper.sleep() && !sleeper.sleep());
    }

    #[test]
    fn no_ring_is_missed_however_it_races_with_a_sleep() {
        let (socket, _peer) = UnixDatagram::pair().unwrap();
        let (sleeper, (ask, asked)) = (Sleeper::new(socket.as_fd()).unwrap(), mpsc::channel::<Waker>());
        std::thread::spawn(move || asked.into_iter().for_each(Waker::wake));
        for _ in 0..20_000 {
            while !sleeper.sleep() {}
            ask.send(sleeper.waker()).unwrap();
        }
    }
}
