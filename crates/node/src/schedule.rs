//! What the kernel's scheduler has noted of a thread.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use ringkeep_core::{StrainMeter, Time};

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub ran: Duration,
    pub queued: Duration,
}

#[derive(Default)]
pub struct Schedule(Option<File>);

impl Schedule {
    pub fn of_this_thread() -> Schedule {
        Schedule(File::open("/proc/thread-self/schedstat").ok())
    }

    /// All zero on a kernel that keeps none.
    pub fn account(&self) -> Account {
        let mut bytes = [0; 64];
        let len = self.0.as_ref().and_then(|file| file.read_at(&mut bytes, 0).ok()).unwrap_or(0);
        let mut fields =
            str::from_utf8(&bytes[..len]).unwrap_or_default().split_whitespace().flat_map(str::parse);
        let [ran, queued] = [(); 2].map(|()| fields.next().unwrap_or(0));
        Account { ran: Duration::from_nanos(ran), queued: Duration::from_nanos(queued) }
    }

    fn busy(&self) -> Duration {
        let Account { ran, queued, .. } = self.account();
        ran + queued
    }
}

/// How long this thread's rounds take while it is short of processor time.
pub struct Strain {
    pub schedule: Schedule,
    meter: StrainMeter,
}

impl Strain {
    pub fn of_this_thread() -> Strain {
        let schedule = Schedule::of_this_thread();
        Strain { meter: StrainMeter::new(Time(0), schedule.busy()), schedule }
    }

    pub fn note_round(&mut self, now: Time, has_waiting_inputs: bool) -> Duration {
        self.meter.note_round(now, has_waiting_inputs, || self.schedule.busy())
    }
}
